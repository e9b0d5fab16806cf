package boat

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// A boat can't tell a slow station from a thin link of its own, so it never judges speed. It leaves a station that is
// silent, or that says that the others have found it slow, and only for one that answers.

const (
	// suspectAfter is how long a station may leave a ping unanswered, beyond a round
	// trip, before the boat looks whether others can be reached.
	suspectAfter = time.Second
	// lookInterval is the pause between two looks at the station.
	lookInterval = suspectAfter / 8
	// requestLags is how long a slow link may take over a small request, in its lags.
	requestLags = 2
	// mostSlow is how many stations one call leaves because they say that they are slow.
	mostSlow = 3
)

var errDeserted = errors.New("the station is silent or slow, while others answer")

// A silence is the time for which a station has left a ping unanswered. It is counted in looks and
// not by the clock, so that a boat which was itself paused or starved doesn't blame its station.
type silence struct {
	node     *link.Node
	station  member.ID
	received int64 // as of the last look
	lasted   time.Duration
}

func (s *silence) look() {
	if s.isBroken() {
		s.lasted, s.received = 0, s.node.ReceivedFrom(s.station)
		return
	}
	s.node.Press(s.station)
	s.lasted += lookInterval
}

// isBroken reports whether the station has been heard since the last look, or owes no answer yet.
func (s *silence) isBroken() bool {
	return s.node.ReceivedFrom(s.station) != s.received || s.node.Silence(s.station) <= lookInterval+s.node.RTT(s.station)+requestLags*s.node.Lag()
}

func (s *silence) isSuspect() bool {
	return s.lasted > suspectAfter+s.node.RTT(s.station) && !s.isBroken()
}

// awaitDesertion returns errDeserted once the station is silent or slow and another answers, or nil when ctx ends.
// Silence alone is more often the boat's own link, so the connection is otherwise given many seconds.
func (c *call) awaitDesertion(ctx context.Context, station member.ID, saysSlow *atomic.Bool) error {
	node := c.X.Node
	slow := func() bool { return saysSlow.Load() && len(c.slow) < mostSlow }
	quiet := silence{node: node, station: station, received: node.ReceivedFrom(station)}
	ails := func() bool { return slow() || quiet.isSuspect() }
	for op.Sleep(ctx, lookInterval) == nil {
		if quiet.look(); !ails() {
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
