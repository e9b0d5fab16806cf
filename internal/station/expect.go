package station

import (
	"context"
	"maps"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// Much of a large round's time is the same for one call as for many: its round
// trips, and in a crowd, the leaves that several calls rewrite. A call that just
// misses a round waits for all of that twice. So stations say when an upload is
// about to end, and the coordinator holds a round back for it, but only for about
// as long as that would save.

var expectMethod = link.Method{Name: "expect", MaxBytes: 1 << 10}

const (
	// lingerTrips is about how many round trips a large round takes, with its transfers' slow starts.
	lingerTrips = 10
	// lingerPerCall is a guess at the work that each call shares with the others.
	lingerPerCall = 300 * time.Millisecond
	maxLinger     = 4 * time.Second
	// A forecast is renewed this often, and forgotten if it misses two turns.
	forecastInterval = 400 * time.Millisecond
	// largeUpload is the edits from which a call is worth waiting for.
	largeUpload = 16 << 10
)

// A forecast says that a boat's upload will end in about Left.
type forecast struct {
	Boat member.ID
	Left time.Duration
}

type expected struct{ at, forgotten time.Time }

// forecast keeps the coordinator told when the call's upload will end, once that is soon.
func (c *call) forecast(ctx context.Context) {
	began, total := time.Now(), float64(c.hello.Edits)
	for c.hello.Edits >= largeUpload && op.Sleep(ctx, forecastInterval) == nil && !c.taken.Load() {
		done := float64(c.edits.Load())
		left := time.Duration(float64(time.Since(began)) * max(total-done, 0) / max(done, 1))
		if done > 0 && left < 2*maxLinger {
			c.background.Go(func() {
				_, _ = link.Call[forecast, bool](ctx, c.s.x.Node, link.Target{ID: c.s.Coordinator()}, expectMethod, forecast{c.stream.Peer().ID, left})
			})
		}
	}
}

func (c *coordinator) serveExpect(_ context.Context, _ member.Member, f forecast) (bool, error) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(now)
	c.expected[f.Boat] = expected{at: now.Add(f.Left), forgotten: now.Add(5 * forecastInterval / 2)}
	return true, nil
}

// forget drops the forecasts that were not renewed. The caller holds mu.
func (c *coordinator) forget(now time.Time) {
	maps.DeleteFunc(c.expected, func(_ member.ID, e expected) bool { return now.After(e.forgotten) })
}

// lingers reports whether a batch of large requests, oldest first, should wait for more.
func (c *coordinator) lingers(batch []*request) bool {
	var farthest time.Duration
	for _, id := range c.s.others() {
		farthest = max(farthest, c.s.x.Node.RTT(id))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.requests {
		delete(c.expected, r.boat)
	}
	now := time.Now()
	c.forget(now)
	latest := batch[0].arrived.Add(min(lingerTrips*farthest+lingerPerCall*time.Duration(len(batch)+len(c.expected)-1), maxLinger))
	for _, e := range c.expected {
		if now.Before(latest) && e.at.Before(latest) {
			return true
		}
	}
	return false
}
