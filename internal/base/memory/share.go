package memory

import (
	"context"
	"slices"
)

// A Share is one kind of work on one peer. The zero value is ready, and must not be copied once it is in use.
type Share struct {
	// Floor is what its holds may have together even while the budget is spent.
	Floor int64

	ledger *ledger // nil for the process's
	held   int64
}

// A Hold is the memory of one piece of work, which must release it. One goroutine at a time may resize it.
type Hold struct {
	share   *Share
	ledger  *ledger
	bytes   int64
	wanted  int64         // in all, while it waits
	granted chan struct{} // nil unless it waits
}

// Hold returns an empty hold, for work that learns its size as it goes.
func (s *Share) Hold() *Hold {
	if s.ledger != nil {
		return &Hold{share: s, ledger: s.ledger}
	}
	return &Hold{share: s, ledger: process()}
}

// Take returns a hold of n bytes, in its turn.
func (s *Share) Take(ctx context.Context, n int64) (*Hold, error) {
	h := s.Hold()
	return h, h.Resize(ctx, n)
}

// Resize makes the hold n bytes. To grow, it waits its turn. If ctx ends first, it stays as it was.
func (h *Hold) Resize(ctx context.Context, n int64) error {
	select {
	case <-h.Ask(n):
		return nil
	case <-ctx.Done():
		if h.withdraw() {
			return context.Cause(ctx)
		}
		return nil
	}
}

// TryResize is Resize for work that would rather do without than wait.
func (h *Hold) TryResize(n int64) bool {
	h.Ask(n)
	return !h.withdraw()
}

// Release empties the hold, and ends its wait. It may be called again.
func (h *Hold) Release() {
	h.withdraw()
	h.Ask(0)
}

var atOnce = func() chan struct{} { c := make(chan struct{}); close(c); return c }()

// Ask is Resize for work that also waits for something else. The channel is closed once the hold has n bytes.
// Until then the hold may only be released.
func (h *Hold) Ask(n int64) <-chan struct{} {
	l, granted := h.ledger, atOnce
	l.mu.Lock()
	defer l.mu.Unlock()
	if n <= Small {
		n = 0
	}
	switch {
	case n == h.bytes:
		return granted
	case n < h.bytes:
		h.set(n)
	default:
		if h.bytes == 0 {
			l.holds = append(l.holds, h)
		}
		granted = make(chan struct{})
		h.wanted, h.granted = n, granted
	}
	l.admit()
	return granted
}

// withdraw reports whether the hold was still waiting.
func (h *Hold) withdraw() bool {
	h.ledger.mu.Lock()
	defer h.ledger.mu.Unlock()
	if h.granted == nil {
		return false
	}
	h.granted = nil
	h.ledger.admit()
	return true
}

func (h *Hold) set(n int64) {
	h.share.held += n - h.bytes
	h.ledger.held += n - h.bytes
	h.bytes = n
}

// admit grants what can be granted. No hold overtakes an older one of its share.
func (l *ledger) admit() {
	l.holds = slices.DeleteFunc(l.holds, func(h *Hold) bool { return h.bytes == 0 && h.granted == nil })
	waits := map[*Share]bool{} // of each share that has been met, whether a hold of it waits
	for _, h := range l.holds {
		behind, met := waits[h.share]
		more := h.wanted - h.bytes
		if h.granted != nil && !behind && (!met || h.share.held+more <= h.share.Floor || l.fits(more)) {
			h.set(h.wanted)
			close(h.granted)
			h.granted = nil
		}
		waits[h.share] = behind || h.granted != nil
	}
}
