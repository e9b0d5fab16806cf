// Package check finds out whether the copies that a station holds are right, and complete.
//
// Those that arrive are sampled at once (arrivals.go). The rest are vouched for by their builders (tags.go, written.go),
// or read when the station is idle (idlecheck.go). Another station that would rely on a copy has it read again
// (reader.go). Whatever finds damage calls [Checker.Damaged], and an audit then takes the marks from what is broken.
package check

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/db/atlas"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/station/custody/marks"
	"tidewater/internal/station/custody/pace"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Host is the rest of custody.
type Host interface {
	// ServingCalls reports whether the station is doing something that a boat waits for.
	ServingCalls() bool
	// CatchUp returns a function that reports whether it holds its share, but for the roots that it learns of from now on.
	CatchUp() (caughtUp func() bool)
	// WantAudit has [Checker.Audit] called, and what then lacks a mark fetched again.
	WantAudit()
}

// A Checker is one station's. It is safe for concurrent use.
type Checker struct {
	Lists
	host  Host
	x     *exchange.Exchange
	db    *atlas.DB
	store *chunk.Store
	marks *marks.Marks
	log   *slog.Logger

	arrivals          arrivals
	checked, attested prometheus.Counter
}

// New returns a checker. A running station also calls Serve, and runs Loop.
func New(x *exchange.Exchange, db *atlas.DB, m *marks.Marks, host Host) *Checker {
	c := &Checker{host: host, x: x, db: db, store: x.Store, marks: m, log: x.Log, arrivals: arrivals{woken: make(chan struct{}, 1)},
		checked:  task.Counter("shipped_checked_chunks", "Chunks that were copied here, and have since been read to check them."),
		attested: task.Counter("shipped_attested_chunks", "Chunks that were copied here, and that two builders have spared that reading."),
	}
	c.loadBacklog()
	return c
}

// Serve tells other stations what this one has built, until the node closes.
func (c *Checker) Serve() { link.HandleCall(c.x.Node, madeMethod, c.serveMade) }

// Metrics sends the checker's counters.
func (c *Checker) Metrics(to chan<- prometheus.Metric) {
	c.checked.Collect(to)
	c.attested.Collect(to)
}

// Damaged says that the store has lost chunks.
func (c *Checker) Damaged() {
	c.store.VoidAudit()
	c.host.WantAudit()
	c.arrivals.doubt()
}

func (c *Checker) pacer(ctx context.Context) (pause func()) {
	return pace.Upkeep(ctx, c.host.ServingCalls)
}

// AuditIfMissing takes the result of reading a segment from the store. A node that a copy has left out is no damage that the store would count.
func (c *Checker) AuditIfMissing(segment chunk.Hash, err error) {
	if _, missing := errors.AsType[*chunk.MissingError](err); missing && c.marks.HoldsWhole(segment) {
		c.Damaged()
	}
}

// Audit takes the marks from the segments of which the store has lost a node.
func (c *Checker) Audit(ctx context.Context) error {
	var broken []chunk.Hash
	verdicts, pause := map[chunk.Hash]bool{}, c.pacer(ctx)
	err := c.marks.EachWhole(func(segment chunk.Hash, _ int64) error {
		pause()
		sound, err := c.isSound(ctx, prolly.Subtree{Hash: segment}, verdicts)
		if !sound {
			broken = append(broken, segment)
		}
		return err
	})
	if err != nil || len(broken) == 0 {
		return err
	}
	c.log.Warn("segments are damaged on this disk, and will be fetched again", "segments", len(broken))
	return c.marks.Unmark(broken)
}

// isSound reports whether the store holds all of a subtree. verdicts remembers
// the answer for inner nodes, as the versions of a segment share most of them.
func (c *Checker) isSound(ctx context.Context, sub prolly.Subtree, verdicts map[chunk.Hash]bool) (bool, error) {
	if sound, ok := verdicts[sub.Hash]; ok {
		return sound, nil
	}
	got, err := chunk.GetOne(ctx, c.store, sub.Hash)
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		return false, nil
	} else if err != nil {
		return false, err
	}
	n, err := sub.Open(got)
	if err != nil || n.Kind() == prolly.Leaf {
		return err == nil, err
	}
	var leaves []chunk.Hash
	for _, child := range n.Children(sub) {
		if child.Kind == prolly.Leaf {
			leaves = append(leaves, child.Hash)
		} else if sound, err := c.isSound(ctx, child, verdicts); !sound {
			verdicts[sub.Hash] = false
			return false, err
		}
	}
	verdicts[sub.Hash] = c.store.HasAll(leaves)
	return verdicts[sub.Hash], nil
}
