// Package custody keeps a station's share of the atlas on its disk, and frees the disk of everything else.
//
// A station's share is the top tree and log of every retained root, and the segments, runs and logs of
// collected roots (oldlogs.go) whose keys the roster gives to it. Nobody hands out shares. Each station works out its own
// from the roster, and four activities bring its disk into line.
//
// Fetching is decided by the state machine of package share, and done by a driver (driver.go). A new root's segments are
// copied from their builders (package transfer). Every root is then listed (listing.go), and what is still lacking is
// fetched (fetch.go), replayed from an older root (replay.go) or rebuilt from all the commits (rebuild.go). The last heads
// found complete are the station's checkpoint.
//
// An inventory (inventory.go) asks other stations which roots exist, which they need, and how long their
// oldest work has been under way. Heartbeats spread only the heads, so this is how a station hears of roots
// that it missed, of members' tags (claims.go) and of used tokens (tokens.go). Heartbeats also carry a
// sum of those records, and a station asks any whose sum differs (records.go).
//
// Rebalancing (rebalance.go) finds what the station holds beyond its share. It sends nothing, because the
// rightful custodians fetch for themselves. It only asks them whether they have done so.
//
// A collection (collect.go) takes an inventory, lets old roots expire, rebalances, and has the store drop
// whatever is then neither retained nor this station's to keep. It remembers what it has walked (expiry.go).
//
// safe.go says what the shore must keep, and so when a station may be switched off.
//
// These activities are safe together because of three rules:
//
//  1. A segment that the store holds whole has a mark, and a mark never outlives the segment's chunks.
//     All else goes by the marks and not by the chunks. Package marks says how that is kept true.
//  2. A whole copy of something retained is given up only when all its custodians say that they hold it,
//     under the same roster as this station's, and that they take themselves for its custodians. Each reads its copy
//     when it is asked (proof.go, vouch.go).
//  3. No root expires unless most witnesses have caught up and reported, or all stations have reported, and none does
//     that any report needs. Nothing is dropped that is younger than the oldest work reported, as that work may
//     yet put it in a root. A station that has collected a tagged root takes it back if any other retains it.
//
// Damage is found by reads, by the check of what was copied (package check), and by a member's request to verify a root
// (verify.go, verifier.go, audit.go). Every mark is then checked. All of this work gives way to boats' calls (package pace).
package custody

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/check"
	"tidewater/internal/station/custody/marks"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/custody/transfer"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/homes"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// A Host is the rest of the station.
type Host interface {
	// Heads returns the roots that no other known root contains. The first is the station's head.
	Heads() []history.Root
	// HeadsChanged returns a channel that the next change of heads closes.
	HeadsChanged() <-chan struct{}
	// Hear takes in another station's heads.
	Hear(ctx context.Context, heads []history.Root, from member.ID) error
	// CaughtUp reports whether the station has all that it ever acknowledged, so that it may count towards
	// a majority. An answer asks it before it reads what it reports. Don't call it with NamesLock held.
	CaughtUp() bool
	// Withholds reports whether it is a witness that may lack claims which most witnesses once had. The same holds for the lock.
	Withholds() bool
	// NamesLock is held by whoever gives a settled root its name.
	NamesLock() sync.Locker
	// HoldTop makes the store hold a root's chunk, log and top tree.
	HoldTop(ctx context.Context, root history.Root, from member.ID) error
	// SourcesOfRoots says whom to ask first for the nodes of a new root.
	SourcesOfRoots() [][32]byte
	// Sides returns the two sides as the station last heard of them.
	Sides() epoch.Sides
	// HoldBase makes the store hold the chunk and log of a root that a run builds on.
	HoldBase(ctx context.Context, base chunk.Hash) error

	// Unpublished returns the roots that this station is working on as sequencer.
	Unpublished() []history.Root
	// Unsettled returns the handed-over runs that the head lacks, and takes the others out of the inbox.
	Unsettled(ctx context.Context) ([]history.Info, error)
	// CopyRuns relays such runs to those of their custodians that lack them, as far as it can.
	CopyRuns(ctx context.Context, runs []history.Info)
	// Directory returns the names and shared tags. It is nil unless the station has been started.
	Directory() *directory.Directory
	// CheckTokens has the witnesses asked which members some invite keys have made. It doesn't wait for that.
	CheckTokens(invites []member.ID)

	// ServingCalls reports whether the station is doing something that a boat waits for.
	ServingCalls() bool
	// Answering reports whether it is serving queries, or has just done so, or may be asked at any moment for what all stations wait for.
	Answering() bool
	// Computing reports whether it is computing or sending for a boat, rather than just waiting with it. Walks don't count, as they may be upkeep.
	Computing() bool
	// Crunching reports whether an epoch or a large upload wants a processor or the link at this moment.
	Crunching() bool
	// InLargeEpoch reports whether it has a part in a large epoch that is yet to end.
	InLargeEpoch() bool
	// Holds takes the heads of which this station holds its share.
	Holds(heads []chunk.Hash)
	// Replay has the shore make the lost segments of a root again, from an older root.
	Replay(ctx context.Context, base, root history.Root) error
}

// A Custodian looks after one station's share. It is safe for concurrent use.
// Each of its parts has its own state, and names the others that it uses.
type Custodian struct {
	*base
	*transfer.Copier
	*registry
	*prover
	*stocktaker
	*collector
	driver *driver

	// These are for all its drivers.
	replaying  op.Lock
	rebuilding op.Lock
	logs       logQueue

	standBy standBy
	counted counted
	metrics metrics
}

// New returns a custodian that answers nobody and does nothing unasked. It can collect and repair.
// A running station also calls Serve, and runs ShareLoop, RecordsLoop, StandByLoop and its checks' Loop.
func New(x *exchange.Exchange, db *atlas.DB, host Host) *Custodian {
	b := &base{Marks: marks.New(x.Store), host: host, x: x, db: db, store: x.Store, reader: db.Merger().Reader, log: x.Log, self: x.Self.ID(),
		names: history.NameIndex{Store: x.Store}}
	cu := &Custodian{base: b, registry: &registry{base: b}, prover: &prover{base: b, auditors: make(chan struct{}, op.Workers())}, metrics: newMetrics()}
	cu.checkpoint.held, _, _ = history.ReadMeta[[]chunk.Hash](x.Store, checkpointKey) // without it, only retention keeps them
	cu.checks = check.New(x, db, cu.Marks, partsHost{host, cu})
	cu.Copier = transfer.New(x, db, cu.Marks, cu.checks, partsHost{host, cu})
	cu.driver = cu.newDriver(share.Config{AuditIn: share.Daily - min(time.Since(cu.store.Audited()), share.Daily)})
	cu.stocktaker = &stocktaker{base: b, registry: cu.registry, prover: cu.prover, driver: cu.driver}
	cu.collector = &collector{base: b, registry: cu.registry, prover: cu.prover, stocktaker: cu.stocktaker, driver: cu.driver}
	cu.names.Read = cu.inventory.recent.noteIfRecent
	cu.homes = homes.Open(x, func() { task.Signal(cu.driver.woken) })
	return cu
}

// partsHost is the rest of the station for packages check and transfer.
type partsHost struct {
	Host
	cu *Custodian
}

func (h partsHost) CatchUp() func() bool { return h.cu.catchUp() }
func (h partsHost) WantAudit()           { h.cu.doubt(share.Doubt{Marks: true, Runs: true}) }
func (h partsHost) Copied() history.Root { return ask(h.cu.driver, (*share.Machine).Copied) }

// Serve answers other peers' requests, until the node closes.
func (cu *Custodian) Serve() {
	cu.serving.Store(new(time.Now()))
	cu.homes.Serve()
	cu.Copier.Serve()
	cu.checks.Serve()
	cu.x.Pacer.Store(new(cu.walkPacer))
	node := cu.x.Node
	link.HandleCall(node, exchange.ClaimMethod, cu.serveClaim)
	link.HandleCall(node, claimsMethod, cu.serveClaims)
	link.HandleCall(node, holdsMethod, cu.serveHolds)
	link.HandleCall(node, smallRunsMethod, cu.serveSmallRuns)
	link.HandleCall(node, keepsMethod, cu.serveKeeps)
	node.Handle(exchange.VerifyMethod, cu.serveVerify)
	node.Handle(vouchMethod, cu.serveVouch)
	node.Handle(auditMethod, cu.serveAudit)
	node.Handle(inventoryMethod, cu.serveInventory)
}
