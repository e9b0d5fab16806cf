// Package station is what a shore station does beyond being a peer: it takes
// commits over from boats, settles them together with the other stations, and
// keeps its share of the segments and runs.
//
// Every station runs every part. The decisions are made by state machines in the
// packages beneath this one: see package shore for settling, and quorum for freshness.
// This package gives them a disk, a network and a clock. Package custody looks after what is stored.
package station

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/atlas"
	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/settle"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/peers"
)

// A Station is safe for concurrent use.
type Station struct {
	x     *exchange.Exchange
	db    *atlas.DB
	shop  settle.Shop
	kin   history.Kin
	store *chunk.Store
	log   *slog.Logger
	self  member.ID
	life  uint64 // tells this start of the station from any other

	ctx   context.Context // ends with Close
	stop  context.CancelFunc
	tasks tasks

	heads     heads
	pulse     pulse
	feed      feed
	spareRoom *semaphore.Weighted // that the couriers share
	witness   witness
	inbox     inbox
	held      heldRows
	custody   *custody.Custodian
	driver    *driver
	decoded   *semaphore.Weighted // bounds the blocks of large uploads that are in memory
	rota      *rota
	leases    sync.Map // member.ID → when its last call ended
	metrics   metrics
	opened    time.Time
}

// Open returns a station that answers nobody and does nothing unasked. It can collect and repair.
func Open(x *exchange.Exchange, db *atlas.DB) (*Station, error) {
	s := &Station{x: x, db: db, shop: db.Shop(), kin: db.Kin(), store: x.Store, log: x.Log, self: x.Self.ID(), life: rand.Uint64()}
	s.custody = custody.New(x, db, custodyHost{s})
	s.decoded = semaphore.NewWeighted(int64(op.Workers()/2 + 1))
	s.spareRoom = semaphore.NewWeighted(spareBytes)
	s.rota = newRota()
	s.metrics, s.opened = newMetrics(), time.Now()
	if err := s.loadHeads(); err != nil {
		return nil, err
	}
	s.witness.init(s)
	s.driver = newDriver(s)
	s.ctx, s.stop = context.WithCancel(context.Background())
	return s, nil
}

// Start runs a station over a peer's database and links, until Close.
func Start(x *exchange.Exchange, db *atlas.DB) (*Station, error) {
	s, err := Open(x, db)
	if err != nil {
		return nil, err
	}
	s.resumeLife(s.ctx)
	s.driver.start()
	x.Node.Handle(exchange.SyncMethod, s.serveSync)
	x.Node.Handle(exchange.JoinMethod, s.serveJoin)
	link.HandleCall(x.Node, redeemMethod, s.serveRedeem)
	s.custody.Serve()
	link.HandleCall(x.Node, pingMethod, s.servePing)
	link.HandleCall(x.Node, voteMethod, s.serveVote)
	link.HandleCall(x.Node, recallMethod, s.serveRecall)
	link.HandleCall(x.Node, inHandMethod, s.serveInHand)
	x.Node.Handle(feedMethod, s.serveFeed)
	x.Node.Handle(rowsMethod, s.serveRows)
	for _, bulk := range []bool{false, true} {
		link.HandleCall(x.Node, warmMethod(bulk), s.serveWarm)
		x.Node.Handle(relayMethod(bulk), s.serveRelay)
	}

	s.startWitness()
	s.followHead(s.ctx)
	for _, loop := range []func(context.Context){
		s.pulseLoop, s.feedLoop, s.warmLoop, s.followLoop, s.inboxLoop, s.custody.CopyLoop, s.custody.RepairLoop, s.barLoop,
		s.custody.CheckLoop, s.copyLoop,
	} {
		s.spawn(loop)
	}
	return s, nil
}

// Close stops the station's own work. The caller closes the node to stop its handlers.
func (s *Station) Close() {
	// A step that ends a job while no goroutine may start would wait for the job, and the job for the step.
	s.driver.mu.Lock()
	s.stop()
	s.driver.mu.Unlock()
	s.tasks.wait()
	s.driver.stop()
}

// spawn runs f until the station closes. It reports false, having done nothing, if it has.
func (s *Station) spawn(f func(ctx context.Context)) bool {
	return s.tasks.start(func() { f(s.ctx) })
}

func (s *Station) roster() *member.Roster { return s.x.Book.Roster() }

func (s *Station) persist(b *chunk.Batch) error {
	if err := s.store.Apply(b); err != nil {
		return err
	}
	return s.store.Sync()
}

// needsCopy reports whether data must be on a second station before it counts as safe.
func (s *Station) needsCopy() bool { return len(s.others()) > 0 }

func (s *Station) others() []member.ID { return peers.Others(s.x) }

// standIns returns the other stations in a key's order, those that seem to be up first.
func (s *Station) standIns(key []byte) []member.ID {
	var ids []member.ID
	for _, id := range s.x.Health.UpFirst(s.roster().Rank(key)) {
		if id != s.self {
			ids = append(ids, id)
		}
	}
	return ids
}

// Head returns the newest settled root that this station knows.
func (s *Station) Head() history.Root { return s.heads.list()[0] }

// tasks is a WaitGroup that may be added to while it is waited for.
type tasks struct {
	mu      sync.Mutex
	closed  bool
	running sync.WaitGroup
}

func (t *tasks) start(f func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.running.Go(f)
	}
	return !t.closed
}

func (t *tasks) wait() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.running.Wait()
}

// A bell wakes everyone who is listening. The zero value is ready.
type bell struct {
	mu   sync.Mutex
	rung chan struct{}
}

// listen returns a channel that the next ring closes. Listen before looking at what the bell is about.
func (b *bell) listen() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung == nil {
		b.rung = make(chan struct{})
	}
	return b.rung
}

func (b *bell) ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rung != nil {
		close(b.rung)
		b.rung = nil
	}
}

// await waits for either channel, which may be nil, or for d. It reports false if ctx has ended.
func await(ctx context.Context, d time.Duration, a, b <-chan struct{}) bool {
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-a:
	case <-b:
	case <-t.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
