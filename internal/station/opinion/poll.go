package opinion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
)

const (
	// hedgeAfter is how long all that have been asked may stand still before one more is.
	hedgeAfter = time.Second
	// tick is how often that is looked at. Waits are counted in ticks, so that a process that was paused blames nobody.
	tick = 100 * time.Millisecond
)

// errUnable says that none of the stations in reach can do the work for now, by no fault of the asker's.
var errUnable = errors.New("the other stations in reach have full disks, or have yet to copy what the work starts from")

// A Question is some work for another station, whose handler calls [Give].
type Question struct {
	Method link.Method
	// Send writes all that the work needs. It is called for each station that is asked, perhaps concurrently.
	Send func(context.Context, *link.Stream) error
	// Moved, if set, is called when the work has got somewhere there.
	Moved func()
	// Takes is about how long the work takes, if the asker doesn't do it too.
	Takes time.Duration
}

// An Answer is what one station has made of a question.
type Answer[T comparable] struct {
	From  member.ID
	Value T
}

// A Poll puts one question to some stations in turn. It is for one goroutine, and must be closed.
type Poll[T comparable] struct {
	Question
	panel   *Panel
	ctx     context.Context
	cancel  context.CancelFunc
	began   time.Time
	running sync.WaitGroup
	open    int             // searches for an answer that Next has not seen the end of
	ends    chan *Answer[T] // nil for one that ran out of stations
	moves   chan bool       // whether that station is behind
	last    member.ID

	mu       sync.Mutex
	unasked  []member.ID
	silence  error // of the first station that was out of reach
	refusal  error // of the first that failed otherwise
	diskFull bool
	behind   map[member.ID]bool // those that are at work, and last said so
}

// Ask sends a question to the first sound one of some stations, and does not wait.
func Ask[T comparable](ctx context.Context, panel *Panel, stations []member.ID, q Question) *Poll[T] {
	stations = panel.SoundFirst(stations)
	p := &Poll[T]{Question: q, panel: panel, began: time.Now(), behind: map[member.ID]bool{}, unasked: stations[:min(len(stations), mostAsked)],
		ends: make(chan *Answer[T], mostAsked), moves: make(chan bool, mostAsked)}
	p.ctx, p.cancel = context.WithCancel(ctx)
	p.askAnother()
	return p
}

// Close stops the other stations' work, and returns once Send is no longer running.
func (p *Poll[T]) Close() {
	p.cancel()
	p.running.Wait()
}

// Agreed returns the value on which two stations agree, where own is this one's. It fails with [settle.ErrSums] if all
// that answer differ. If nobody is able to, own stands: a station that is full, or is filling, must not stop the others' calls.
func (p *Poll[T]) Agreed(own T) (T, error) {
	x := p.panel.x
	for answers := []Answer[T]{{x.Self.ID(), own}}; ; {
		next, err := p.Next()
		switch {
		case err != nil && len(answers) > 1 && p.ctx.Err() == nil:
			return own, fmt.Errorf("%w: stations %s and %s differ over the same work, and no other agrees with either; check their memory and disks",
				settle.ErrSums, answers[0].From, answers[1].From)
		case errors.Is(err, errUnable):
			x.Log.Warn("no second station has checked this one's work", "error", err)
			return own, nil
		case err != nil:
			return own, fmt.Errorf("no second station has checked the work: %w", err)
		case !slices.ContainsFunc(answers, func(a Answer[T]) bool { return a.Value == next.Value }):
			answers = append(answers, next)
			continue
		}
		for _, a := range answers {
			if a.Value != next.Value {
				x.Log.Error("a station's work differs from that of two others; check its memory and disk, or retire it", "station", a.From)
				p.panel.outvoted.Store(a.From, time.Now())
			}
		}
		return next.Value, nil
	}
}

// Next waits for the answer of one more station. It gives up once all have failed or stand still.
func (p *Poll[T]) Next() (Answer[T], error) {
	if p.open == 0 {
		p.askAnother()
	}
	p.Takes = cmp.Or(p.Takes, time.Since(p.began))
	ticker, hedge := time.NewTicker(tick), hedgeAfter+p.panel.x.Slack()/5
	defer ticker.Stop()
	patience := peers.FetchTimeout(p.panel.x) + 2*p.Takes
	if at := p.panel.gaveUp.Load(); at != nil && time.Since(*at) < behindTime {
		patience = hedge
	}
	// These count from when one more was asked, when any last moved, and when any last did that was not behind.
	var waited, still, unbegun time.Duration
	for p.open > 0 {
		select {
		case answer := <-p.ends:
			if p.open--; answer != nil {
				p.last = answer.From
				return *answer, nil
			}
		case behind := <-p.moves:
			if !behind {
				unbegun = 0
			}
			if still = 0; p.Moved != nil {
				p.Moved()
			}
		case <-ticker.C:
			waited, still, unbegun = waited+tick, still+tick, unbegun+tick
			if (still > hedge || waited > 2*(hedge+p.Takes)) && p.askAnother() {
				waited, still = 0, 0
			} else if still > p.panel.stillTimeout || unbegun > patience && waited > hedge && p.onlyBehindAreLeft() {
				return Answer[T]{}, p.failure()
			}
		case <-p.ctx.Done():
			return Answer[T]{}, context.Cause(p.ctx)
		}
	}
	return Answer[T]{}, p.failure()
}

// Last returns the station whose answer came last.
func (p *Poll[T]) Last() member.ID { return p.last }

// onlyBehindAreLeft reports whether all have been asked, and waiting on is not the only way to go on.
func (p *Poll[T]) onlyBehindAreLeft() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.unasked) == 0 && len(p.behind) > 0 && p.refusal == nil
}

// failure says why nobody has answered. A refusal may be the asker's own fault, so there is then no excuse.
func (p *Poll[T]) failure() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.behind) > 0 {
		p.panel.gaveUp.Store(new(time.Now()))
	}
	if (p.diskFull || len(p.behind) > 0) && p.refusal == nil {
		return errUnable
	}
	return cmp.Or(p.refusal, p.silence, op.Unreachable("no other station answers"))
}

func (p *Poll[T]) draw() (id member.ID, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ok = len(p.unasked) > 0 && p.ctx.Err() == nil; ok {
		id, p.unasked = p.unasked[0], p.unasked[1:]
	}
	return id, ok
}

// askAnother goes through the stations that are left until one answers, in the background. It reports whether any is left.
func (p *Poll[T]) askAnother() bool {
	id, ok := p.draw()
	if !ok {
		return false
	}
	p.open++
	p.running.Go(func() {
		for ; ok; id, ok = p.draw() {
			value, err := p.askOne(id)
			if err == nil {
				p.ends <- &Answer[T]{id, value}
				return
			}
			p.noteFailure(fmt.Errorf("station %s: %w", id, err))
		}
		p.ends <- nil
	})
	return true
}

func (p *Poll[T]) noteFailure(err error) {
	p.panel.x.Log.Debug("a station gave no second opinion", "method", p.Method.Name, "error", err)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch _, answered := errors.AsType[*link.RemoteError](err); {
	case errors.Is(err, errUnable):
		p.diskFull = true
	case answered:
		p.refusal = cmp.Or(p.refusal, err)
	default:
		p.silence = cmp.Or(p.silence, err)
	}
}

func (p *Poll[T]) noteBehind(id member.ID, behind bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.behind, id); behind {
		p.behind[id] = true
	}
}

func (p *Poll[T]) askOne(id member.ID) (value T, _ error) {
	var sending sync.WaitGroup
	defer sending.Wait()
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	stream, err := p.panel.x.Node.Open(ctx, link.Target{ID: id}, p.Method)
	if err != nil {
		return value, err
	}
	defer stream.Close()
	defer p.noteBehind(id, false)
	sending.Go(func() {
		if p.Send(ctx, stream) == nil { // else the station has said why, or will stand still
			_ = stream.CloseSend()
		}
	})
	for {
		var r reply[T]
		switch err := stream.Recv(&r); {
		case err != nil:
			return value, err
		case r.DiskFull:
			return value, errUnable
		case r.Answer != nil:
			return *r.Answer, nil
		}
		p.noteBehind(id, r.Behind)
		select {
		case p.moves <- r.Behind:
		default:
		}
	}
}
