// Package opinion has another station repeat a piece of work, so that no root rests on one machine's processor and memory.
//
// A station sends a [Question] while it does the work itself, and then compares the answers. If they differ, it asks
// further stations until two agree. One that fails, stands still or is slow only changes who is asked.
//
// This guards against faults. A station that lies can simply not ask. See journal/second-opinions.md.
package opinion

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

const (
	// mostAsked bounds the stations that one question may go to.
	mostAsked = 8
	// outvotedTime is how long a station is asked last once two others have agreed against it.
	outvotedTime = 30 * time.Minute
	// For behindTime after stations were too far behind to answer, the next questions wait for them only briefly.
	behindTime = 30 * time.Second
	// stillTimeout is how long the last stations that can be asked may show no progress. On a thin link a question, or its answer,
	// queues behind other rows. Giving up would only send it all again, and the link itself finds out if a station has gone.
	stillTimeout = time.Minute
	// movedInterval is how often a station says that its work is getting on.
	movedInterval = 200 * time.Millisecond
)

// A Panel is the stations that may be asked. It is safe for concurrent use.
type Panel struct {
	x            *exchange.Exchange
	stillTimeout time.Duration
	outvoted     sync.Map                  // member.ID → time.Time
	gaveUp       atomic.Pointer[time.Time] // when a poll last gave up on stations that were behind
}

// NewPanel returns the stations of a peer's roster.
func NewPanel(x *exchange.Exchange) *Panel { return &Panel{x: x, stillTimeout: stillTimeout} }

// Empty reports that the atlas has no other station.
func (p *Panel) Empty() bool { return len(peers.Others(p.x)) == 0 }

// SoundFirst moves to the end the stations that are down, slow or have been outvoted.
func (p *Panel) SoundFirst(ids []member.ID) []member.ID {
	var sound, outvoted []member.ID
	for _, id := range ids {
		if at, ok := p.outvoted.Load(id); ok && time.Since(at.(time.Time)) < outvotedTime {
			outvoted = append(outvoted, id)
		} else {
			sound = append(sound, id)
		}
	}
	return p.x.Health.UpFirst(append(sound, outvoted...))
}

// Others lists the stations apart from this one, each once.
func (p *Panel) Others(order iter.Seq[member.ID]) (ids []member.ID) {
	listed := map[member.ID]bool{p.x.Self.ID(): true}
	for id := range order {
		if !listed[id] {
			ids, listed[id] = append(ids, id), true
		}
	}
	return slices.Clip(ids)
}

// A reply that has no answer, and no full disk, says that the work has got somewhere.
type reply[T any] struct {
	Answer   *T   `cbor:"1,keyasint,omitempty"`
	DiskFull bool `cbor:"2,keyasint,omitempty"`
	Behind   bool `cbor:"3,keyasint,omitempty"` // as in Progress
}

// Progress is what the asker hears of some work.
type Progress struct{ moved, behind atomic.Bool }

// Moved says that the work has got somewhere.
func (p *Progress) Moved() { p.moved.Store(true) }

// SetBehind says whether the work has yet to begin, as the station must first fetch what it starts from.
func (p *Progress) SetBehind(behind bool) {
	p.behind.Store(behind)
	p.Moved()
}

// Give answers a question with the result of work. Its reports and fetches count as progress.
func Give[T any](ctx context.Context, p *Panel, stream *link.Stream, work func(context.Context, *Progress) (T, error)) error {
	var progress Progress
	var telling sync.WaitGroup
	ctx, cancel := context.WithCancel(op.WithTimeout(ctx, peers.FetchTimeout(p.x)))
	defer cancel()
	telling.Go(func() {
		for op.Sleep(ctx, movedInterval) == nil {
			if progress.moved.Swap(false) {
				_ = stream.Send(reply[T]{Behind: progress.behind.Load()}) // if the stream has broken, ctx ends
			}
		}
	})
	answer, err := work(op.WithAdvances(op.WithProgress(ctx, func(op.Progress) { progress.Moved() }), progress.Moved), &progress)
	cancel()
	if telling.Wait(); errors.Is(err, chunk.ErrDiskFull) {
		return errors.Join(err, stream.Send(reply[T]{DiskFull: true}))
	} else if err != nil {
		return err
	}
	return stream.Send(reply[T]{Answer: &answer})
}
