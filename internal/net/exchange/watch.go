package exchange

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// A stallTimer runs out when a peer has sent nothing of an answer for some time, unless this peer's link explains that.
type stallTimer struct {
	*time.Timer
	stopped atomic.Bool
}

func (x *Exchange) newStallTimer(id member.ID, stall time.Duration, f func()) *stallTimer {
	t, excuses := new(stallTimer), x.Node.Excuses(id)
	t.Timer = time.AfterFunc(math.MaxInt64, func() {
		if t.stopped.Load() {
			return
		} else if excuses() && !x.hasDeserted(id) {
			t.Timer.Reset(stall)
		} else if !t.stopped.Load() {
			f()
		}
	})
	t.Reset(stall)
	return t
}

// mendTime is how long a connection takes to go on, once its link is back.
const mendTime = 2 * time.Second

// hasDeserted reports whether a station stays silent while another answers. A link that keeps dropping is then no excuse.
// A thin one is not burdened with the question.
func (x *Exchange) hasDeserted(id member.ID) bool {
	others, asked := slices.DeleteFunc(x.others(), func(other member.ID) bool { return other == id || x.Health.Down(other) }), time.Now()
	if x.Node.Lag() > 0 || !x.reachesAny(context.Background(), others[:min(len(others), 2)]) {
		return false
	}
	time.Sleep(mendTime)
	return !x.Node.HeardSince(id, asked)
}

func (t *stallTimer) Reset(d time.Duration) {
	t.stopped.Store(false)
	t.Timer.Reset(d)
}

func (t *stallTimer) Stop() {
	t.stopped.Store(true)
	t.Timer.Stop()
}

// A watch reads an answer of parcels, and ends it if it stalls.
type watch struct {
	watchedReader
	stream *link.Stream
	moving func() // if not nil, is told when many bytes have come
	next   arrival

	stall   time.Duration
	stalled *stallTimer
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
	w := &watch{stall: stall, stalled: x.newStallTimer(to.ID, stall, func() { cancel(errStalled) }), last: time.Now()}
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
