// Package station is what a shore station does beyond being a peer: it takes
// commits over from boats, settles them together with the other stations, and
// keeps its share of the segments and runs.
//
// Every station runs every part. The decisions are made by state machines in the
// packages beneath this one: see package shore for settling, and quorum for freshness.
// Their reading and writing is done by inbox, builder and flight. Packages broadcast and heartbeat keep the
// stations in touch, and custody looks after what is stored. Each has its own state, and sees the rest only
// through its Host (host.go). This package joins them, and itself keeps the heads, answers port calls, and
// carries the machines' messages and votes.
package station

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/net/directory"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/broadcast"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/flight"
	"tidewater/internal/station/heartbeat"
	"tidewater/internal/station/inbox"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// A Station is safe for concurrent use.
type Station struct {
	x        *exchange.Exchange
	db       *atlas.DB
	merger   settle.Merger
	ancestry history.Ancestry
	store    *chunk.Store
	log      *slog.Logger
	self     member.ID

	ctx   context.Context // ends with Close
	stop  context.CancelFunc
	tasks *task.Group

	heads     heads
	heartbeat *heartbeat.Monitor
	broadcast *broadcast.Relay
	witness   witness
	inbox     *inbox.Inbox
	builder   *builder.Builder
	flights   *flight.Runner
	custody   *custody.Custodian
	directory *directory.Directory
	marker    *RestartMarker
	driver    *driver
	scheduler *task.Scheduler
	large     largeCalls
	uploads   uploadQueue
	submitted submissions
	leases    sync.Map                // member.ID → when its last call ended
	holders   sync.Map                // an invite key → holder
	readers   sync.Map                // member.Member → the station on whose word it reads here
	refused   chan custody.Redemption // members that were turned away, for barLoop
	leaving   atomic.Int32            // requests to retire that are looking for a station that stays
	following atomic.Pointer[followed]
	opened    time.Time

	salvaging atomic.Bool // settleRemains is under way
}

// Open returns a station that answers nobody and does nothing unasked. It can collect and repair.
func Open(x *exchange.Exchange, db *atlas.DB, names *directory.Directory, marker *RestartMarker) (*Station, error) {
	s := &Station{x: x, db: db, directory: names, marker: marker, merger: db.Merger(), ancestry: db.Ancestry(), store: x.Store, log: x.Log, self: x.Self.ID()}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.tasks, s.scheduler = &task.Group{Ctx: s.ctx}, task.NewScheduler()
	s.custody = custody.New(x, db, host{s})
	s.refused = make(chan custody.Redemption, 16)
	x.Rosters.BelongsTo(s.self, s.tokenTaken)
	s.builder = builder.New(x, db, s.custody, s.tasks, s.scheduler, host{s})
	s.flights = flight.New(x, db, s.custody, s.tasks, s.scheduler, host{s})
	s.inbox = inbox.New(x, db, s.custody, s.tasks, s.scheduler, host{s})
	s.broadcast = broadcast.New(x, s.ancestry, s.custody, host{s})
	s.heartbeat = heartbeat.New(x, s.broadcast, s.tasks, host{s})
	s.opened = time.Now()
	if err := s.loadHeads(); err != nil {
		return nil, err
	}
	s.witness.init(s)
	s.driver = newDriver(s)
	return s, nil
}

// Start runs a station over a peer's database and links, until Close.
func Start(x *exchange.Exchange, db *atlas.DB, names *directory.Directory, marker *RestartMarker) (*Station, error) {
	s, err := Open(x, db, names, marker)
	if err != nil {
		return nil, err
	}
	s.resumeLife(s.ctx)
	caughtUp := s.caughtUp
	names.SetCaughtUp(caughtUp)
	x.CaughtUp.Store(&caughtUp)
	x.Busy.Store(new(s.large.fillCores))
	x.Pause.Store(new(s.scheduler.Pause))
	s.driver.start()
	x.Node.Guard(s.admitCaller)
	x.Node.OnRefusal(s.noteRefused)
	x.Node.Handle(exchange.SyncMethod, s.serveSync)
	x.Node.Handle(exchange.JoinMethod, s.serveJoin)
	link.HandleCall(x.Node, exchange.NewsMethod, s.serveNews)
	link.HandleCall(x.Node, redeemMethod, s.serveRedeem)
	link.HandleCall(x.Node, recountMethod, s.serveRecount)
	link.HandleCall(x.Node, secondMethod, s.serveSecond)
	link.HandleCall(x.Node, exchange.HoldersMethod, s.serveHolders)
	link.HandleCall(x.Node, warrantMethod, s.serveWarrant)
	link.HandleCall(x.Node, welcomeMethod, s.serveWelcome)
	link.HandleCall(x.Node, exchange.MissingMethod, s.serveMissing)
	link.HandleCall(x.Node, stayMethod, s.serveStay)
	link.HandleCall(x.Node, bookMethod, s.serveBook)
	x.ServeConflicts(s.countConflicts, settle.MaxConflictIDs)
	s.custody.Serve()
	s.heartbeat.Serve()
	link.HandleCall(x.Node, voteMethod, s.serveVote)
	link.HandleCall(x.Node, recallMethod, s.serveRecall)
	link.HandleCall(x.Node, forgottenMethod, s.serveForgotten)
	s.inbox.Serve()
	s.broadcast.Serve()
	s.builder.Serve()

	s.startWitness()
	s.followHead(s.ctx)
	for _, loop := range []func(context.Context){
		s.heartbeat.Loop, s.broadcast.Loop, s.heartbeat.WarmLoop, s.followLoop, s.inbox.Loop,
		s.driver.watchCopying(s.custody.ShareLoop), s.custody.RecordsLoop, s.custody.StandByLoop,
		s.custody.Homes().TellLoop, s.custody.Homes().PullLoop,
		s.barLoop, s.clocksLoop, s.custody.Checks().Loop, s.inbox.CopyLoop,
	} {
		s.spawn(loop)
	}
	return s, nil
}

// Close stops the station's own work. The caller closes the node to stop its handlers.
func (s *Station) Close() {
	s.EndRest(s.ctx) // for commands on the folder at rest
	// A step that ends a job while no goroutine may start would wait for the job, and the job for the step.
	s.driver.mu.Lock()
	s.stop()
	s.driver.mu.Unlock()
	s.tasks.Wait()
	s.driver.stop()
	s.custody.DropShortcuts()
}

// spawn runs f until the station closes. It reports false, having done nothing, if it has.
func (s *Station) spawn(f func(ctx context.Context)) bool { return s.tasks.Spawn(f) }

func (s *Station) roster() *member.Roster { return s.x.Rosters.Roster() }

func (s *Station) persist(b *chunk.Batch) error {
	if err := s.store.Apply(b); err != nil {
		return err
	}
	return s.store.Sync()
}

func (s *Station) others() []member.ID { return peers.Others(s.x) }

// Head returns the newest settled root that this station knows.
func (s *Station) Head() history.Root { return s.heads.list()[0] }

// Sequencer returns the sequencer that this station follows or, while there is none, the likeliest one.
func (s *Station) Sequencer() member.ID {
	if id := s.driver.sequencer.Load(); id != nil && !id.IsZero() {
		return *id
	}
	ids := peers.Succession(s.x)
	return ids[slices.IndexFunc(ids, func(id member.ID) bool { return id == s.self || !s.x.Health.Down(id) })]
}

// Sides returns the two sides as this station last heard of them, and the lead of the one that the sequencer is not on.
func (s *Station) Sides() (sides epoch.Sides, partner member.ID) {
	s.driver.mu.Lock()
	defer s.driver.mu.Unlock()
	return s.driver.machine.Sides(), s.driver.machine.Partner()
}

// leads reports whether a station is the sequencer or its partner. A whole side waits for the core of each.
func (s *Station) leads(id member.ID) bool {
	_, partner := s.Sides()
	return id == partner || id == s.Sequencer()
}

// Claim has the stations retain roots for this station's own member. It needn't be serving.
func (s *Station) Claim(ctx context.Context, c exchange.Claim) (exchange.ClaimAnswer, error) {
	return s.custody.Claim(ctx, c)
}
