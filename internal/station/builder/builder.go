// Package builder does the reading and writing of a station's jobs. Package owner decides what to do, and when.
//
// A job builds some segments for one stage of an epoch. It fetches the old segments that the station lacks
// (oldsegments.go), pulls its rows from the stations that hold them (job.go), and applies the one to the other.
// Rows come in key order, so the building starts before they have all arrived (inflow.go).
//
// A station holds rows for others to pull (rows.go): the edits of a large call (sorting.go, foresight.go), and the changes to
// the indexes that a job of documents has derived. Rows travel in packed blocks (rowblock.go).
package builder

import (
	"context"
	"log/slog"
	"sync/atomic"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// A Host is the rest of the station.
type Host interface {
	// Head returns the newest settled root that the station knows.
	Head() history.Root
	// Step gives the state machines an event.
	Step(epoch.Event)
}

// A Builder runs one station's jobs. Calls of Perform and Stop must not overlap. All else is safe for concurrent use.
type Builder struct {
	host      Host
	x         *exchange.Exchange
	db        *atlas.DB
	merger    settle.Merger
	store     *chunk.Store
	log       *slog.Logger
	self      member.ID
	custody   *custody.Custodian
	tasks     *task.Group
	scheduler *task.Scheduler

	jobs       map[epoch.Attempt]*job
	ranks      ranks
	large      atomic.Int32 // the jobs of large epochs that are under way, and the pulls of such that are being served
	held       heldRows
	foresights foresights
	missing    missingSegments
}

// InLargeEpoch reports whether the station has yet to finish a job of a large epoch, or to send rows to one.
func (b *Builder) InLargeEpoch() bool { return b.large.Load() > 0 }

// New returns a builder that has no jobs.
func New(x *exchange.Exchange, db *atlas.DB, cu *custody.Custodian, tasks *task.Group, scheduler *task.Scheduler, host Host) *Builder {
	return &Builder{host: host, x: x, db: db, merger: db.Merger(), store: x.Store, log: x.Log, self: x.Self.ID(),
		custody: cu, tasks: tasks, scheduler: scheduler, jobs: map[epoch.Attempt]*job{}}
}

// Serve lets other stations pull rows, until the node closes.
func (b *Builder) Serve() {
	b.x.Node.Handle(rowsMethod, b.serveRows)
}

// Perform starts one of the owner's actions. It does not block.
func (b *Builder) Perform(action epoch.Action) {
	switch a := action.(type) {
	case epoch.Fetch:
		j := b.jobs[a.Attempt]
		if j == nil {
			j = b.beginJob(a)
		}
		j.Do(func(ctx context.Context) epoch.Event { return j.fetch(ctx, a.Order) })
	case epoch.Pull:
		b.jobs[a.Attempt].startPull(a)
	case epoch.Build:
		j := b.jobs[a.Attempt]
		j.Do(func(context.Context) epoch.Event { return j.build(a.Order) })
	case epoch.Drop:
		b.dropJob(a.Attempt)
	}
}

// Stop lets go of what the jobs hold, once the station's goroutines have ended.
func (b *Builder) Stop() {
	for attempt := range b.jobs {
		b.dropJob(attempt)
	}
}
