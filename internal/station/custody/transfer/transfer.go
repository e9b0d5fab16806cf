// Package transfer copies new segments from the stations that built them, as the frames that lie on their disks.
//
// receive.go has the asking end and source.go the other. A large copy is offered first (offers.go), gives way to calls
// (pacing.go), and leaves at a rate that the link can take (outflow.go).
package transfer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/check"
	"tidewater/internal/station/custody/marks"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A Host is the rest of the station.
type Host interface {
	// Answering reports whether it is serving queries, or has just done so, or may be asked at any moment for what all stations wait for.
	Answering() bool
	// Crunching reports whether an epoch or a large upload wants a processor or the link at this moment.
	Crunching() bool
	// InLargeEpoch reports whether it has a part in a large epoch that is yet to end.
	InLargeEpoch() bool
	// Sides returns the two sides as the station last heard of them.
	Sides() epoch.Sides
	// Copied returns the last root of which it has copied its share.
	Copied() history.Root
}

// A Copier is both ends of one station's copies. It is safe for concurrent use.
type Copier struct {
	host   Host
	x      *exchange.Exchange
	db     *atlas.DB
	store  *chunk.Store
	marks  *marks.Marks
	checks *check.Checker
	log    *slog.Logger
	self   member.ID

	shortcuts shortcuts
	bundles   sealedBundles
	takers    atomic.Int64 // the streams that share copyWindow
	outflow   outflow
	queue     *queue
	pressed   atomic.Pointer[time.Time] // until when
	awaited   atomic.Int64              // the copies under way, in either direction, that a job waits for
	entrusted atomic.Int64

	copied, compared, sealed, served prometheus.Counter
}

// New returns a copier. A running station also calls Serve.
func New(x *exchange.Exchange, db *atlas.DB, m *marks.Marks, checks *check.Checker, host Host) *Copier {
	return &Copier{host: host, x: x, db: db, store: x.Store, marks: m, checks: checks, log: x.Log, self: x.Self.ID(), queue: newQueue(),
		shortcuts: shortcuts{space: db.Merger().Space},
		copied:    task.Counter("custody_copied_segments", "New segments that this station copied from their builders."),
		compared:  task.Counter("custody_compared_segments", "Segments of which this station served a copy without a list of their new nodes."),
		sealed:    task.Counter("custody_sealed_bytes", "Compressed bytes that this station has made for copies."),
		served:    task.Counter("custody_served_bytes", "Compressed bytes of copies that this station has served."),
	}
}

// Serve gives other stations copies, until the node closes.
func (cp *Copier) Serve() { cp.x.Node.Handle(copyMethod, cp.serveCopy) }

// Metrics sends the copier's counters.
func (cp *Copier) Metrics(to chan<- prometheus.Metric) {
	for _, counter := range []prometheus.Counter{cp.copied, cp.compared, cp.sealed, cp.served} {
		counter.Collect(to)
	}
}

// CopyNow fetches new segments from their builders, as far as that works. It is the cheap way for a job to catch up.
// Several versions of one should come oldest first. Whether one has arrived shows in its mark.
func (cp *Copier) CopyNow(ctx context.Context, segments []prolly.Subtree) {
	(&copying{Copier: cp, sources: cp.x.Builders.Of, moved: func() {}}).run(ctx, segments)
}

// Copy fetches the shares of some roots, oldest first, from their builders or else from their custodians.
// Both ends give way to calls until a deadline, unless that is zero. It calls moved whenever a segment has come.
func (cp *Copier) Copy(ctx context.Context, shares []share.Share, deadline time.Time, moved func()) {
	c := copying{Copier: cp, sources: func(anchor []byte) []member.ID { return peers.Sources(cp.x, anchor) }, deadline: deadline, moved: moved}
	if !deadline.IsZero() && countSegments(shares) >= leastSpread {
		c.sides = new(cp.host.Sides())
	}
	for _, keys := range pagesOf(shares, copiedAtOnce) {
		page, parts := c, within(shares, keys)
		if !deadline.IsZero() {
			page.before = cp.predecessorsIn(ctx, parts)
		}
		page.run(ctx, segmentsOf(parts))
	}
}

// Entrusted returns about how many bytes of the store this station has built or
// been shipped since it started. Such growth is no reason to collect: it stays until its roots expire.
func (cp *Copier) Entrusted() int64 { return cp.entrusted.Load() }

// frameOverhead is what a pack and the index add to a frame's body.
const frameOverhead = 100

// Entrust counts a frame towards Entrusted.
func (cp *Copier) Entrust(f chunk.Frame) {
	cp.entrusted.Add(int64(f.StoredSize() + frameOverhead))
}
