package custody

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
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
	copied, compared, sealed, served, taken, walked, checked, attested, rebuilds prometheus.Counter
}

func newMetrics() metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "tidewater_" + name + "_total", Help: help})
	}
	return metrics{
		copied:   counter("custody_copied_segments", "New segments that this station copied from their builders."),
		compared: counter("custody_compared_segments", "Segments of which this station served a copy without a list of their new nodes."),
		sealed:   counter("custody_sealed_bytes", "Compressed bytes that this station has made for copies."),
		served:   counter("custody_served_bytes", "Compressed bytes of copies that this station has served."),
		taken:    counter("custody_fetched_segments", "Segments that this station lacked and fetched."),
		walked:   counter("custody_walked_nodes", "Nodes of top trees and logs that this station's repair passes have read."),
		checked:  counter("shipped_checked_chunks", "Chunks that were copied here, and have since been read to check them."),
		attested: counter("shipped_attested_chunks", "Chunks that were copied here, and that two builders have spared that reading."),
		rebuilds: counter("rebuilds", "Times that lost segments were rebuilt from the commits."),
	}
}

// Metrics sends custody's counters.
func (cu *Custodian) Metrics(to chan<- prometheus.Metric) {
	m := cu.metrics
	for _, c := range []prometheus.Counter{m.copied, m.compared, m.sealed, m.served, m.taken, m.walked, m.checked, m.attested, m.rebuilds} {
		c.Collect(to)
	}
}
