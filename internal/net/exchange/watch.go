package exchange

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/net/link"
)

// A watch reads an answer of parcels, and ends it if it stalls.
type watch struct {
	watchedReader
	stream *link.Stream
	moving func() // if not nil, is told when many bytes have come
	next   arrival

	stall   time.Duration
	stalled *time.Timer
	last    time.Time // when more than a heartbeat came
}

func (w *watch) advanced() {
	w.last = time.Now()
	w.stalled.Reset(w.stall)
}

func (w *watch) heardHeartbeat() {
	if time.Since(w.last) < heartbeatTimeout {
		w.stalled.Reset(w.stall)
	}
}

// watched sends a request, and has receive read the answer. The dial counts towards the first stall.
func (x *Exchange) watched(ctx context.Context, to link.Target, m link.Method, req any, stall time.Duration, receive func(*watch) error) (err error) {
	ctx, stop := x.Health.UntilBenched(ctx, to.ID)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := &watch{stall: stall, stalled: time.AfterFunc(stall, func() { cancel(errStalled) }), last: time.Now()}
	defer w.stalled.Stop()
	if w.stream, err = x.Node.Open(ctx, to, m); err == nil {
		defer w.stream.Close()
		w.watchedReader = watchedReader{Stream: w.stream, moved: func() {
			if x.arrivals.Add(1); !w.next.node.IsZero() && w.next.moved(ctx) {
				w.advanced()
			}
			if w.heardHeartbeat(); w.moving != nil {
				w.moving()
			}
		}}
		if err = errors.Join(w.stream.Queue(req), w.stream.CloseSend()); err == nil {
			w.advanced()
			err = receive(w)
		}
	}
	if err != nil && context.Cause(ctx) == errStalled {
		return errStalled
	}
	return err
}
