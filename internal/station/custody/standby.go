package custody

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/prolly"
)

// A station builds a segment only in part if two sound custodians are there for the whole copies. But one of those may be
// down unnoticed, or be lost before it has copied. The builder then fetches the rest, or the segment would stay on one disk.

// standByTime outlasts a small root's copies, and the time in which a large fleet hears that a station is down.
const standByTime = time.Minute

// standBy is the segments that the station has lately built in part.
type standBy struct {
	added task.Bell

	mu    sync.Mutex
	parts []builtInPart // oldest first
}

type builtInPart struct {
	prolly.Subtree
	at time.Time
}

// BuiltInPart takes a new segment of which the station has only the new nodes.
func (cu *Custodian) BuiltInPart(seg prolly.Subtree) {
	s := &cu.standBy
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parts = append(s.parts, builtInPart{seg, time.Now()})
	s.added.Ring()
}

func (s *standBy) recent() []builtInPart {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.parts) > 0 && time.Since(s.parts[0].at) > standByTime {
		s.parts = s.parts[1:]
	}
	return s.parts
}

// StandByLoop completes those that are left with one custodian, until ctx ends.
func (cu *Custodian) StandByLoop(ctx context.Context) {
	for op.Sleep(ctx, cu.x.Node.OnBeat(peers.HeartbeatInterval)) == nil {
		added, parts := cu.standBy.added.Listen(), cu.standBy.recent()
		if len(parts) == 0 {
			task.Await(ctx, time.Hour, added, nil)
		} else if !cu.x.Health.NoneLost() {
			for _, p := range slices.Backward(parts) {
				cu.completeIfOnOneDisk(ctx, p.Subtree)
			}
		}
	}
}

func (cu *Custodian) completeIfOnOneDisk(ctx context.Context, seg prolly.Subtree) {
	if ctx.Err() == nil && len(peers.Up(cu.x, cu.roster().Custodians(seg.Anchor))) == 1 && !cu.HoldsWhole(seg.Hash) {
		_ = cu.fetchBatch(op.WithTimeout(ctx, peers.FetchTimeout(cu.x)), cu.upkeepReader(), []prolly.Subtree{seg}) // its epoch may have failed
	}
}
