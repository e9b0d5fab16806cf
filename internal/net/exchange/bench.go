package exchange

import (
	"context"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// A bench is the stations that the sequencer has found to be up, but too slow to wait for. Only stations are told of it.
type bench struct {
	benched  map[member.ID]Handicap
	watchers map[*func()]member.ID
}

// A Handicap is what it means for others that a station is benched. Each includes those before it.
type Handicap uint8

const (
	Slow       Handicap = iota + 1 // it is asked last
	OutOfReach                     // nothing is copied to it or from it, as others make again what only it has
	Choked                         // that will last, so such segments count as lost
)

var errBenched = op.Unreachable("the station is far slower than the others; ask another")

// SetBench takes the benched stations.
func (h *Health) SetBench(benched map[member.ID]Handicap) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for f, id := range h.watchers {
		if benched[id] > h.benched[id] {
			go (*f)()
		}
	}
	h.benched = benched
}

// Benched reports whether a station, which may be this one, is too slow to wait for.
func (h *Health) Benched(id member.ID) bool { return h.handicap(id) >= Slow }

func (h *Health) handicap(id member.ID) Handicap {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.benched[id]
}

func (h *Health) anyBenched() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.benched) > 0
}

// Ailing reports whether a station is down or benched.
func (h *Health) Ailing(id member.ID) bool { return h.Down(id) || h.Benched(id) }

// Choked reports whether a station has that handicap.
func (h *Health) Choked(id member.ID) bool { return h.handicap(id) >= Choked }

// NoneLost reports whether no peer is Down or Choked. It costs nothing for those that are well.
func (h *Health) NoneLost() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, at := range h.failed {
		if time.Since(at) < suspicion {
			return false
		}
	}
	for _, handicap := range h.benched {
		if handicap >= Choked {
			return false
		}
	}
	return true
}

// OutOfReach reports whether a station has that handicap, or is down.
func (h *Health) OutOfReach(id member.ID) bool { return h.Down(id) || h.handicap(id) >= OutOfReach }

// AfterBenching runs f in a goroutine of its own whenever a station is put on the bench, until stop is called.
func (h *Health) AfterBenching(id member.ID, f func()) (stop func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.watchers == nil {
		h.watchers = map[*func()]member.ID{}
	}
	h.watchers[&f] = id
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.watchers, &f)
	}
}

// UntilBenched returns a context that ends when a station is put on the bench. One that is there already was asked as a last resort.
func (h *Health) UntilBenched(ctx context.Context, id member.ID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := h.AfterBenching(id, func() { cancel(errBenched) })
	return ctx, func() { stop(); cancel(nil) }
}
