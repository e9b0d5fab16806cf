package inquiry

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Both methods take a Request, and send Replies.
var (
	// RelayMethod has a station gather the statements of all of a question's segments.
	RelayMethod = link.Method{Name: "inquire", Least: member.Reader, MaxConcurrent: 16, MaxBytes: 32 << 20}
	// SiftMethod asks a custodian for its own statement.
	SiftMethod = link.Method{Name: "sift", Least: member.Reader, MaxConcurrent: 256, MaxBytes: 32 << 20}
)

// A Request is a question, and how it is to be dealt with.
type Request struct {
	Question sift.Question
	Places   []uint32      `cbor:",omitempty"` // of the segments to answer for; a relay takes none for all
	Silence  time.Duration `cbor:",omitempty"` // after which a relay takes a custodian for down
}

// A Reply is a sign of life, a statement, or the answer to a lookup.
type Reply struct {
	Done      int64      `cbor:",omitempty"` // segments so far
	Statement *Statement `cbor:",omitempty"`
	Found     *Found     `cbor:",omitempty"`
}

// Found lists the commits that may edit a record.
type Found struct{ Commits []history.Stretch }

const (
	heartbeatInterval = 250 * time.Millisecond
	// standstill is how long a station may give signs of life, and get no further.
	standstill = 30 * time.Second
)

// withHeartbeats runs a handler's work, and tells the caller how far it has come.
func withHeartbeats(ctx context.Context, s *link.Stream, work func(done func()) error) error {
	var done atomic.Int64
	var beating sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	defer beating.Wait()
	defer stop()
	beating.Go(func() {
		for op.Sleep(ctx, heartbeatInterval) == nil && s.Send(Reply{Done: done.Load()}) == nil {
		}
	})
	return work(func() { done.Add(1) })
}

var errStandstill = op.Unreachable("a station gets no further with a question")

// A patience says when a caller gives up on a station.
type patience struct {
	silence, standstill time.Duration
	steps               int // that the work can have. To report more is no progress
}

// call passes f each reply that says something new.
func (sh *Shore) call(ctx context.Context, to link.Target, m link.Method, req any, p patience, f func(Reply) error) error {
	ctx, stop := sh.x.UntilSilent(ctx, to.ID, p.silence)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silent := time.AfterFunc(p.silence, func() { cancel(exchange.ErrSilent) })
	defer silent.Stop()
	s, err := sh.x.Node.Open(ctx, to, m)
	if err != nil {
		return err
	}
	defer s.Close()
	s.Watch(heartbeatInterval, func() {
		silent.Reset(p.silence)
		op.Arriving(ctx, m.Name, s.Arrived())
	})
	if err := errors.Join(s.Send(req), s.CloseSend()); err != nil && !errors.Is(err, link.ErrEnded) {
		return err
	}
	for done, moved := int64(0), time.Now(); time.Since(moved) < p.standstill; {
		var r Reply
		silent.Reset(p.silence)
		if err := s.Recv(&r); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		r.Done = min(r.Done, int64(p.steps))
		if silent.Stop(); r.Done > done || r.Statement != nil || r.Found != nil {
			if err := f(r); err != nil {
				return err
			}
			done, moved = max(done, r.Done), time.Now()
		}
	}
	return errStandstill
}
