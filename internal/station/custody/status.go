package custody

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// counted is how many segments in this station's custody each node of a top tree lists, under one
// placement. Status and metrics are polled, and with it a new head costs them only the nodes that changed.
type counted struct {
	mu        sync.Mutex
	placement member.Placement
	under     map[chunk.Hash]int64
	last      int64
}

// CountShare returns how many of the head's segments are in this station's custody.
func (cu *Custodian) CountShare(ctx context.Context) int64 {
	c, placement := &cu.counted, cu.roster().Placement()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.placement != placement || len(c.under) > maxSeen {
		c.placement, c.under = placement, map[chunk.Hash]int64{}
	}
	// Custody reports a top tree that is damaged. One that is only late leaves the count as it was.
	if segments, err := cu.countUnder(ctx, history.Tree(cu.newest().Top), c.under); err == nil || cu.x.TopSender().IsZero() {
		c.last = segments
	}
	return c.last
}

func (cu *Custodian) countUnder(ctx context.Context, trees []prolly.Subtree, known map[chunk.Hash]int64) (segments int64, err error) {
	unknown := func(sub prolly.Subtree) bool {
		n, ok := known[sub.Hash]
		if segments += n; sub.Anchor != nil && cu.keepsSegment(sub.Anchor) {
			segments++
		}
		return !ok && sub.Anchor == nil
	}
	err = prolly.Walk(ctx, cu.store, trees, nil, unknown, func(sub prolly.Subtree, node *prolly.Node) error {
		n, err := cu.countUnder(ctx, node.Children(sub), known)
		if segments += n; err != nil {
			return err
		}
		known[sub.Hash] = n
		return prolly.SkipChildren
	})
	return segments, err
}

type metrics struct {
	taken, walked, rebuilds prometheus.Counter
}

func newMetrics() metrics {
	return metrics{
		taken:    task.Counter("custody_fetched_segments", "Segments that this station lacked and fetched."),
		walked:   task.Counter("custody_walked_nodes", "Nodes of top trees and logs that this station has read to list its share."),
		rebuilds: task.Counter("rebuilds", "Times that lost segments were rebuilt from the commits."),
	}
}

// Metrics sends custody's counters.
func (cu *Custodian) Metrics(to chan<- prometheus.Metric) {
	cu.Copier.Metrics(to)
	cu.checks.Metrics(to)
	for _, c := range []prometheus.Counter{cu.metrics.taken, cu.metrics.walked, cu.metrics.rebuilds} {
		c.Collect(to)
	}
}
