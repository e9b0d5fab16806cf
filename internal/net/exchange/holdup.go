package exchange

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/op"
)

// A station that gathers for a boat sends nodes in order, so those that it has may wait behind one that it can't get. It sends
// them as it gives up, just before the boat's timeout. That is no reason for another timeout, so a holdUp then ends the fetch.
type holdUp struct {
	least time.Duration // the silence that counts as one; 0 if there is no timeout
	abort context.CancelCauseFunc

	mu            sync.Mutex
	moved, ended  time.Time // when the last node came, and the first after such a silence
	silence, lost time.Duration
}

func newHoldUp(ctx context.Context, abort context.CancelCauseFunc) *holdUp {
	return &holdUp{least: op.Timeout(ctx) * 3 / 4, abort: abort, moved: time.Now()}
}

func (h *holdUp) noteNode() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if silence := now.Sub(h.moved); h.least > 0 && silence >= h.least {
		h.ended, h.silence = now, silence
	}
	h.moved = now
}

// noteGaveUp takes a station's word that it can't get the rest. If nodes have been coming for a while, that was progress after all.
func (h *holdUp) noteGaveUp(why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.ended) < time.Second {
		h.lost = h.silence
		h.abort(why)
	}
}

// charge puts that silence back on the command's clock, which those nodes have set back.
func (h *holdUp) charge(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	op.Charge(ctx, h.lost)
}
