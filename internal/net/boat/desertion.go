package boat

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// A boat can't tell a slow station from a thin link of its own, so it never judges speed. It leaves a station that is
// silent, or that says that the others have found it slow, and only for one that answers.

const (
	// suspectAfter is how long a station may leave a ping unanswered, beyond two round
	// trips, before the boat looks whether others can be reached.
	suspectAfter = time.Second
	// mostSlow is how many stations one call leaves because they say that they are slow.
	mostSlow = 3
)

var errDeserted = errors.New("the station is silent or slow, while others answer")

// awaitDesertion returns errDeserted once the station is silent or slow and another answers, or nil when ctx ends.
// Silence alone is more often the boat's own link, so the connection is otherwise given many seconds.
func (c *call) awaitDesertion(ctx context.Context, station member.ID, saysSlow *atomic.Bool) error {
	node := c.X.Node
	slow := func() bool { return saysSlow.Load() && len(c.slow) < mostSlow }
	ails := func() bool { return slow() || node.Silence(station) > suspectAfter+2*node.RTT(station) }
	for op.Sleep(ctx, suspectAfter/8) == nil {
		if !ails() {
			continue
		}
		asked, holders := time.Now(), c.relayedTo()
		other, err := node.Nearest(ctx, func(id member.ID) bool {
			return id == station || slices.Contains(c.slow, id) || holders != nil && !slices.Contains(holders, id)
		})
		if err != nil {
			continue
		}
		if !slow() || !node.HeardSince(other, asked) {
			// If the link has just come back, the station needs a moment to show that it is there.
			node.Probe(other)
			_ = op.Sleep(ctx, 2*node.RTT(other)+suspectAfter/20)
		}
		if ctx.Err() == nil && node.HeardSince(other, asked) && ails() {
			if slow() {
				c.slow = append(c.slow, station)
			}
			return errDeserted
		}
	}
	return nil
}
