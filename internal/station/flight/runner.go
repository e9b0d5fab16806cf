// Package flight does a lead's reading and writing for its epochs. Packages sequencer, partner and assembler decide what to do, and when.
//
// A flight is one attempt at an epoch (flight.go). It plans which of the offered commits to apply, sorts the small ones (smallruns.go), and writes their log.
// For each stage it lists the segments that the rows touch (covers.go), for the owners to build. At last it checks their
// sums, and makes the top tree and the root. All these steps read the same top tree, so that is cached (topcache.go).
// Both leads do all that, and then sign the root (sign.go).
//
// A replay, or a request to recompute (recompute.go), differs only in its plan.
package flight

import (
	"context"
	"log/slog"
	"math/rand/v2"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A Host is the rest of the station.
type Host interface {
	// Step gives the state machines an event.
	Step(epoch.Event)
	// HoldTop makes the store hold a root's chunk, log and top tree.
	HoldTop(ctx context.Context, root history.Root, from member.ID) error
	// HoldClaimed does so too, but fails unless the root is sealed.
	HoldClaimed(ctx context.Context, root history.Root, from member.ID) error
	// HoldLog makes it hold only the chunk and the log.
	HoldLog(ctx context.Context, root history.Root) error
	// IsUnknown reports whether a root is not listed here as settled.
	IsUnknown(root chunk.Hash) bool
	// HoldBasesOf makes the store hold the logs of the roots that some runs build on.
	HoldBasesOf(ctx context.Context, runs []history.Info, from ...[32]byte) error
	// RunsBeyond returns, fetched and checked, the runs with the commits of root that base lacks, apart from the branches that end in had.
	RunsBeyond(ctx context.Context, base, root history.Root, had ...history.Tip) ([]history.Info, error)
}

// A Runner runs one station's flights. Calls of its methods must not overlap, except those of Metrics, Seed and Foresee.
type Runner struct {
	host      Host
	x         *exchange.Exchange
	db        *atlas.DB
	merger    settle.Merger
	ancestry  history.Ancestry
	store     *chunk.Store
	log       *slog.Logger
	self      member.ID
	custody   *custody.Custodian
	tasks     *task.Group
	scheduler *task.Scheduler

	flights map[epoch.Flight]*flight
	tops    topCache
	lines   lines
	metrics metrics
}

// New returns a runner that has no flights.
func New(x *exchange.Exchange, db *atlas.DB, cu *custody.Custodian, tasks *task.Group, scheduler *task.Scheduler, host Host) *Runner {
	r := &Runner{host: host, x: x, db: db, merger: db.Merger(), ancestry: db.Ancestry(), store: x.Store, log: x.Log, self: x.Self.ID(),
		custody: cu, tasks: tasks, scheduler: scheduler, flights: map[epoch.Flight]*flight{}, metrics: newMetrics()}
	r.lines.seed.Store(rand.Uint64())
	r.lines.accepted = map[uint64]*history.Line{}
	return r
}

// Perform starts one of a lead's actions. It does not block.
func (r *Runner) Perform(action epoch.Action) {
	switch a := action.(type) {
	case epoch.Plan:
		f := r.beginFlight(a.Flight)
		f.Do(func(ctx context.Context) epoch.Event { return f.plan(ctx, a) })
	case epoch.Divide:
		f := r.flights[a.Flight]
		f.Do(func(ctx context.Context) epoch.Event { return f.divide(ctx, a) })
	case epoch.Assemble:
		f := r.flights[a.Flight]
		f.Do(func(ctx context.Context) epoch.Event { return f.assemble(ctx, a) })
	case epoch.Sign:
		r.flights[a.Flight].Do(func(ctx context.Context) epoch.Event { return r.sign(ctx, a) })
	case epoch.Countersign:
		r.flights[a.Flight].Do(func(ctx context.Context) epoch.Event { return r.countersign(ctx, a) })
	case epoch.End:
		r.endFlight(a.Flight)
	}
}

// Inline returns the rows that travel with a stage's orders.
func (r *Runner) Inline(number epoch.Flight, stage epoch.Stage) *extsort.Set {
	return r.flights[number].inline[stage]
}

// Stop lets go of what the flights hold, once the station's goroutines have ended.
func (r *Runner) Stop() {
	for number := range r.flights {
		r.endFlight(number)
	}
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
