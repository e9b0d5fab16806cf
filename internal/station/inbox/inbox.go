// Package inbox takes commits over from boats, and keeps them until they have settled.
//
// An upload (handover.go) stores and checks a boat's runs, and relays them to their custodians as they
// arrive (replication.go). Its verdict (verdict.go) leaves out those whose author is revoked, or whose
// past is not to be had (stranded.go). The others are handed over once they are on two disks.
//
// Every station that holds a handed-over run lists it in its inbox until its
// head holds the run. Normally the station that took the run has it settled. If
// that one vanishes, any other holder does, which is what "handed over" promises.
// Until then, the holders also see to it that all the run's custodians have it (copies.go).
package inbox

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/builder"
	"tidewater/internal/station/custody"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

const (
	inboxPrefix   = "station/inbox/"
	inboxInterval = 2 * time.Second
	// inboxAge is how long the first custodian leaves a run to the station that took it. Each later one waits that long more.
	inboxAge = 5 * time.Second
	// inHandTimeout is how long a station leaves a run to another that says it is having it settled.
	inHandTimeout = 10 * time.Minute
	// StuckTimeout is how long sorted edits are held for a call that gets nowhere.
	StuckTimeout = 2 * time.Minute
	// maxDeliveries bounds the inbox's runs being settled at once, by writer.
	maxDeliveries = 16
	// maxLongShots is the same for runs whose past is not ashore, or not on its way. Anyone can make those, so they have slots of their own.
	maxLongShots = 4
)

var inHandMethod = link.Method{Name: "in-hand"}

func relayMethod(bulk bool) link.Method {
	if bulk {
		return link.Method{Name: "relay.bulk", Bulk: true, MaxConcurrent: 1024, MaxBytes: math.MaxInt64, Idle: link.Forever}
	}
	return link.Method{Name: "relay", MaxConcurrent: 1024, MaxBytes: math.MaxInt64, Idle: link.Forever}
}

// A relayed is a run's chunk or block, or a run that has been checked and whose chunks have all been sent.
type relayed struct {
	Chunk []byte        `cbor:"1,keyasint,omitempty"`
	Run   *history.Info `cbor:"2,keyasint,omitempty"`
	// Caller is the member that is handing the runs over. The receiver may know of its revocation where the sender doesn't.
	Caller *member.Member `cbor:"3,keyasint,omitempty"`
	// Taker is, with Run, the station to ask whether that is in hand, unless it is the sender. It is seldom a custodian.
	Taker member.ID `cbor:"4,keyasint,omitzero"`
	// Sort comes first and alone, and asks the receiver to sort what follows.
	Sort bool `cbor:"5,keyasint,omitempty"`
	// Digests is, with Run, that of each commit's edits, if the sender has them at hand.
	Digests []chunk.Hash `cbor:"6,keyasint,omitempty"`
}

// A sighting is when the inbox first found a run, and since when it has left that to others without a word.
type sighting struct{ first, since time.Time }

// A Host is the rest of the station.
type Host interface {
	// Head returns the newest settled root that the station knows.
	Head() history.Root
	// Heads returns the roots that no other known root contains.
	Heads() []history.Root
	// HoldBase makes the store hold the chunk and log of a root that a run builds on.
	HoldBase(ctx context.Context, base chunk.Hash) error
	// HoldBasesOf does so for all the roots that some runs build on.
	HoldBasesOf(ctx context.Context, runs []history.Info, from ...[32]byte) error
	// Settle has runs that the store holds settled, and waits for that.
	Settle(ctx context.Context, runs []history.Info) error
	// Sides returns those that the sequencer last told of.
	Sides() epoch.Sides
	// Leads reports whether a station leads one of them.
	Leads(member.ID) bool
	// Foresee begins a sort that no job has asked for yet.
	Foresee(steps func() int64) *builder.Foresight
	// MayHaveLostRevocations reports whether the station's disk is old or empty, and it doesn't catch up in a moment.
	MayHaveLostRevocations(ctx context.Context) bool
	// TokenHolder returns the one member that a token has made, which is r's if the token is new.
	TokenHolder(ctx context.Context, r custody.Redemption) (member.ID, error)
}

// An Inbox is one station's. It is safe for concurrent use.
type Inbox struct {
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

	decoded   *semaphore.Weighted // bounds the blocks of large uploads that are in memory
	spareRoom *semaphore.Weighted // that the replication streams share
	copies    knownCopies

	mu       sync.Mutex
	seen     map[chunk.Hash]sighting
	takers   map[chunk.Hash]member.ID // who took it over, as far as this station was told
	digests  map[chunk.Hash]knownDigests
	settling map[record.Writer]int    // requests under way from this station
	waiting  map[record.Writer]string // and why they get nowhere
}

// New returns an inbox that answers nobody. A running station also calls Serve, and runs Loop and CopyLoop.
func New(x *exchange.Exchange, db *atlas.DB, cu *custody.Custodian, tasks *task.Group, scheduler *task.Scheduler, host Host) *Inbox {
	return &Inbox{host: host, x: x, db: db, merger: db.Merger(), ancestry: db.Ancestry(), store: x.Store, log: x.Log, self: x.Self.ID(),
		custody: cu, tasks: tasks, scheduler: scheduler,
		decoded: semaphore.NewWeighted(int64(op.Workers()/2 + 1)), spareRoom: semaphore.NewWeighted(spareBytes)}
}

// Serve answers other stations' requests, until the node closes.
func (ib *Inbox) Serve() {
	link.HandleCall(ib.x.Node, inHandMethod, ib.serveInHand)
	ib.x.Node.Handle(relayMethod(false), ib.serveRelay)
	ib.x.Node.Handle(relayMethod(true), ib.serveRelay)
	link.HandleCall(ib.x.Node, partialMethod, ib.servePartial)
}

func (ib *Inbox) roster() *member.Roster { return ib.x.Rosters.Roster() }

// admit shelves checked runs, and lists them in the inbox, durably.
func (ib *Inbox) admit(runs []history.Info) error {
	var b chunk.Batch
	for _, r := range runs {
		b.Set(inboxPrefix+r.Hash.String(), history.Marshal(r))
	}
	return ib.db.ShelveChecked(&b, runs)
}

func (ib *Inbox) serveRelay(ctx context.Context, stream *link.Stream) error {
	defer ib.db.Work()()
	var described []relayed
	takers := map[chunk.Hash]member.ID{}
	heardHeartbeat := time.Now()
	heartbeat := func() {
		if time.Since(heardHeartbeat) >= epoch.MovedInterval {
			heardHeartbeat = time.Now()
			_, _ = stream.Write([]byte{0}) // if the stream has broken, Recv says so
			_ = stream.Flush()
		}
	}
	stream.Watch(0, heartbeat)
	var sorting *foresort
	var handedOver []history.Info
	defer func() { sorting.end(handedOver) }()
	for {
		var m relayed
		if err := stream.Recv(&m); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		heartbeat()
		if m.Run != nil && !m.Run.WellFormed() {
			return op.BadInput("a relayed run is malformed")
		} else if m.Run != nil {
			described, takers[m.Run.Hash] = append(described, m), cmp.Or(m.Taker, stream.Peer().ID)
		} else if m.Sort && sorting == nil {
			sorting = ib.newForesort()
		} else if m.Caller == nil {
			c := chunk.New(m.Chunk)
			if err := ib.store.PutFrame(chunk.Raw(c)); err != nil {
				return err
			}
			sorting.take(c)
		}
		if m.Caller != nil && ib.custody.Retired() {
			return ErrRetired
		} else if m.Caller != nil && ib.host.MayHaveLostRevocations(ctx) {
			return op.Unreachable("this station has yet to catch up from an old or empty disk")
		} else if m.Caller != nil && ib.roster().Revoked(*m.Caller) {
			return op.Unreachable("%s %s is %w", m.Caller.Role, m.Caller.ID, member.ErrRevoked)
		}
	}
	var runs []history.Info
	for _, m := range described {
		if err := ib.checkRelayed(ctx, m, heartbeat); err != nil {
			return err
		}
		runs = append(runs, *m.Run)
	}
	// A run can't be applied without the logs that it builds on.
	if err := ib.host.HoldBasesOf(ctx, runs, stream.Peer().ID); err != nil {
		return err
	}
	defer ib.noteTakers(takers)
	handedOver = runs
	return ib.admit(runs)
}

// Unsettled returns the inbox's runs that the head lacks, and unlists the others.
func (ib *Inbox) Unsettled(ctx context.Context) (runs []history.Info, err error) {
	err = history.ScanMeta(ib.store, inboxPrefix, func(_ string, r history.Info) error {
		runs = append(runs, r)
		return nil
	})
	if history.SkipUnreadable(err) != nil { // the others are returned with the error
		return nil, err
	}
	ib.ancestry.Remember(runs)
	lacking, _ := ib.ancestry.Lacks(ctx, ib.host.Head(), history.LastTips(runs)) // if in doubt, a run stays
	stays := map[history.Tip]bool{}
	for _, t := range lacking {
		stays[t] = true
	}
	var b chunk.Batch
	listed := len(runs)
	runs = slices.DeleteFunc(runs, func(r history.Info) bool {
		if !stays[r.LastTip()] {
			b.Delete(inboxPrefix + r.Hash.String())
			ib.custody.Settled(&b, r)
		}
		return !stays[r.LastTip()]
	})
	if len(runs) < listed {
		err = cmp.Or(ib.store.Apply(&b), err)
	}
	return history.Distinct(runs), err
}

// Loop has the runs settled that nobody else sees to, until ctx ends.
func (ib *Inbox) Loop(ctx context.Context) {
	deliveries, longShots := make(chan struct{}, maxDeliveries), make(chan struct{}, maxLongShots)
	for task.Await(ctx, ib.x.Node.OnBeat(inboxInterval), nil, nil) {
		runs, err := ib.Unsettled(op.WithTimeout(ctx, peers.FetchTimeout(ib.x)))
		if err != nil {
			ib.log.Warn("can't read the inbox", "error", err)
		}
		if history.SkipUnreadable(err) != nil {
			continue
		}
		groups := ib.notInHand(ctx, ib.overdue(time.Now(), runs, ib.leaveFor))
		if len(groups) == 0 {
			continue
		}
		stranded, _, _ := ib.stranded(ctx, ib.host.Head(), nil, runs, func(history.Info) bool { return true }) // it only picks the slots
		// A group that waited for one without a slot would keep that from getting one. So a chain
		// of writers is begun from its start, and takes along those whose turn has not come.
		due, begun := map[record.Writer]bool{}, map[record.Writer]bool{}
		for _, group := range groups {
			due[group[0].Writer] = true
		}
		groups = append(groups, ib.idleGroups(runs, due)...)
		awaited := sortByAwaited(groups, runs, stranded)
		var doubtful [][]history.Info
		for _, group := range groups {
			writer := group[0].Writer
			early := slices.ContainsFunc(awaited[writer], func(w record.Writer) bool { return !begun[w] })
			if !due[writer] && (early || len(awaited[writer]) == 0) {
				continue
			}
			if early && !stranded[group[0].Hash] && !ib.isStuck(group[0]) { // by numbers, it may seem to wait for another branch
				continue
			}
			if !early && !stranded[group[0].Hash] && ib.holdsBases(ctx, group) {
				begun[writer] = ib.offerIn(deliveries, group)
			} else if due[writer] {
				doubtful = append(doubtful, group)
			}
		}
		for _, i := range rand.Perm(len(doubtful)) { // in any fixed order, those that never settle could keep all the slots
			ib.offerIn(longShots, doubtful[i])
		}
	}
}

// offerIn starts to have a writer's runs settled, and reports whether one of the slots was free for that.
func (ib *Inbox) offerIn(slots chan struct{}, group []history.Info) bool {
	select {
	case slots <- struct{}{}:
	default:
		return false
	}
	done := ib.Begin(group)
	ib.tasks.Spawn(func(ctx context.Context) {
		defer func() { done(); <-slots }()
		if err := ib.host.Settle(op.WithTimeout(ctx, peers.FetchTimeout(ib.x)), group); err != nil && ctx.Err() == nil {
			ib.log.Warn("handed-over commits are not settled yet", "writer", group[0].Writer, "error", err)
		}
	})
	return true
}

// isStuck reports whether a run has been in the inbox for longer than a call would wait.
func (ib *Inbox) isStuck(run history.Info) bool {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	return time.Since(ib.seen[run.Hash].first) > StuckTimeout
}

// idleGroups groups by writer the runs that have no request of this station's under way, but for some writers'.
func (ib *Inbox) idleGroups(runs []history.Info, but map[record.Writer]bool) (groups [][]history.Info) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	for w, group := range history.ByWriter(runs) {
		if ib.settling[w] == 0 && !but[w] {
			groups = append(groups, group)
		}
	}
	return groups
}

// sortByAwaited returns, for each group's writer, the other writers whose runs in the inbox its first run builds on.
// It puts first the groups with the fewest, and otherwise keeps their order.
func sortByAwaited(groups [][]history.Info, runs []history.Info, stranded map[chunk.Hash]bool) map[record.Writer][]record.Writer {
	first, awaited := map[record.Writer]uint64{}, map[record.Writer][]record.Writer{}
	for _, r := range runs {
		if seq, ok := first[r.Writer]; !stranded[r.Hash] && (!ok || r.First < seq) {
			first[r.Writer] = r.First
		}
	}
	for _, group := range groups {
		writer := group[0].Writer
		for _, t := range group[0].Parent.Tips {
			if seq, ok := first[t.Writer]; ok && seq <= t.Seq && t.Writer != writer {
				awaited[writer] = append(awaited[writer], t.Writer)
			}
		}
	}
	slices.SortStableFunc(groups, func(a, b []history.Info) int {
		return cmp.Compare(len(awaited[a[0].Writer]), len(awaited[b[0].Writer]))
	})
	return awaited
}

// leaveFor is how long this station leaves a run to others. The custodians take turns, or each would sort and offer them.
func (ib *Inbox) leaveFor(run history.Info) time.Duration {
	return inboxAge * time.Duration(max(slices.Index(ib.x.Health.UpFirst(ib.roster().Custodians(run.Key())), ib.self), 0)+1)
}

// overdue groups by writer the runs that have waited too long with no request of this station's under way.
func (ib *Inbox) overdue(now time.Time, runs []history.Info, age func(history.Info) time.Duration) (groups [][]history.Info) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	seen, byWriter := map[chunk.Hash]sighting{}, map[record.Writer][]history.Info{}
	for _, r := range runs {
		if seen[r.Hash] = ib.seen[r.Hash]; seen[r.Hash].first.IsZero() {
			seen[r.Hash] = sighting{now, now}
		}
		byWriter[r.Writer] = append(byWriter[r.Writer], r)
	}
	maps.DeleteFunc(ib.takers, func(h chunk.Hash, _ member.ID) bool { return seen[h].first.IsZero() })
	ib.seen = seen
	ib.forgetDigests(now)
	for w, group := range byWriter { // in random order, so that stuck ones can't keep all the slots
		if ib.settling[w] == 0 && now.Sub(seen[group[0].Hash].since) >= age(group[0]) {
			groups = append(groups, group)
		}
	}
	return groups
}

// Begin notes that this station is having runs settled, until done is called.
func (ib *Inbox) Begin(runs []history.Info) (done func()) {
	count := func(by int) {
		ib.mu.Lock()
		defer ib.mu.Unlock()
		if ib.settling == nil {
			ib.settling, ib.waiting = map[record.Writer]int{}, map[record.Writer]string{}
		}
		for _, r := range runs {
			if ib.settling[r.Writer] += by; ib.settling[r.Writer] == 0 {
				delete(ib.settling, r.Writer)
				delete(ib.waiting, r.Writer)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

// Note records why a request for the runs gets nowhere, or that it does get somewhere.
func (ib *Inbox) Note(runs []history.Info, waiting string) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	for _, r := range runs {
		ib.waiting[r.Writer] = waiting
	}
}

// Waiting returns what was last noted for each writer.
func (ib *Inbox) Waiting() map[record.Writer]string {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	return maps.Clone(ib.waiting)
}

// notInHand returns the groups of runs that no other holder says it is having settled.
// The sequencer isn't asked: it would hear of every waiting call again and again.
func (ib *Inbox) notInHand(ctx context.Context, groups [][]history.Info) [][]history.Info {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer peers.NewWatch(peers.PingTimeout, cancel).Stop()
	questions := map[member.ID][]record.Writer{}
	for _, runs := range groups {
		w := runs[0].Writer
		for _, id := range append(ib.roster().Custodians(runs[0].Key()), ib.takerOf(runs)) {
			if id != ib.self && !id.IsZero() && !ib.x.Health.Down(id) {
				questions[id] = append(questions[id], w)
			}
		}
	}
	var inHand sync.Map
	var wg sync.WaitGroup
	for id, writers := range questions {
		wg.Go(func() {
			writers, _ := link.Call[[]record.Writer, []record.Writer](ctx, ib.x.Node, link.Target{ID: id}, inHandMethod, writers)
			for _, w := range writers {
				inHand.Store(w, true)
			}
		})
	}
	wg.Wait()
	return ib.leave(time.Now(), groups, func(w record.Writer) bool {
		_, ok := inHand.Load(w)
		return ok
	})
}

// leave starts the wait again for the groups that are in another's hand, unless they have been here too long. It returns the rest.
func (ib *Inbox) leave(now time.Time, groups [][]history.Info, inHand func(record.Writer) bool) (left [][]history.Info) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	for _, runs := range groups {
		if first := ib.seen[runs[0].Hash].first; inHand(runs[0].Writer) && now.Sub(first) < inHandTimeout {
			ib.seen[runs[0].Hash] = sighting{first, now}
		} else {
			left = append(left, runs)
		}
	}
	return left
}

// serveInHand returns those of the writers whose commits this station is having settled, and is getting somewhere with.
func (ib *Inbox) serveInHand(_ context.Context, _ member.Member, writers []record.Writer) ([]record.Writer, error) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	return slices.DeleteFunc(writers, func(w record.Writer) bool { return ib.settling[w] == 0 || ib.waiting[w] != "" }), nil
}

// takerOf returns the station that took over the last of a writer's runs, if that is remembered and this one has no request for them.
func (ib *Inbox) takerOf(runs []history.Info) member.ID {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	if ib.settling[runs[0].Writer] > 0 {
		return member.ID{}
	}
	return ib.takers[runs[len(runs)-1].Hash]
}

func (ib *Inbox) noteTakers(takers map[chunk.Hash]member.ID) {
	ib.mu.Lock()
	defer ib.mu.Unlock()
	if ib.takers == nil {
		ib.takers = map[chunk.Hash]member.ID{}
	}
	maps.Copy(ib.takers, takers)
}

// holdsBases reports whether the head is known, from what is at hand, to hold the roots that the runs build on.
func (ib *Inbox) holdsBases(ctx context.Context, runs []history.Info) bool {
	return !slices.ContainsFunc(history.BasesOf(runs), func(h chunk.Hash) bool {
		held := false
		if base, err := history.LoadRoot(ctx, ib.store, h); err == nil {
			held, _ = ib.ancestry.AtHand().Contains(ctx, ib.host.Head(), base)
		}
		return !held
	})
}
