package custody

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
)

const (
	// repairDelay is the time between two passes.
	repairDelay    = time.Second
	fullInterval   = 24 * time.Hour
	maxRepairRetry = 8 * time.Second
	longestGap     = 16 * time.Second
)

// A depth says how much a repair pass checks.
type depth int

const (
	quick    depth = iota // the roots that are queued
	full                  // every retained root, going by the marks
	thorough              // and every mark and shelved run, going by the store's index
)

// repairState is what this station has still to do for its share. A pass costs what
// has changed since the last, and after a failure what has failed.
type repairState struct {
	repairs atomic.Int32 // under way, or waiting for their turn
	diffs   topDiffs

	running   op.Lock      // guards what follows
	seen      *hashSet     // nodes of top trees and logs under which all of its share is held
	runsOf    history.Root // its share of this root's runs is held
	lastFull  time.Time
	lastAudit time.Time                // zero if the station stopped between finding damage and repairing it
	missed    map[chunk.Hash]time.Time // since when each root has been incomplete

	mu           sync.Mutex
	head         history.Root
	placement    member.Placement
	runsHeld     history.Root // runsOf, for others to read
	runsRoster   chunk.Hash   // under which that was found; zero while it is being checked again
	runsDoubted  bool         // the next pass must not go by the saved mark
	problem      error
	due          depth
	unsure       bool // something is known to have been lost since the last pass began
	inventoryDue urgency
	wanted       int                 // how often an inventory has been asked for
	losses       int64               // the store's, as of the last thorough pass
	queued       map[chunk.Hash]bool // roots to see to
	oldLogs      oldLogs
	listed       map[chunk.Hash]bool // if a collection has released something since the last pass began, the roots that it allowed for
}

// forgetSeen has top trees and logs walked again. The caller holds running.
func (c *repairState) forgetSeen() {
	c.seen = new(hashSet)
	c.diffs.void()
}

// enqueue has a later pass see to a root.
func (c *repairState) enqueue(root chunk.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queued == nil {
		c.queued = map[chunk.Hash]bool{}
	}
	c.queued[root] = true
}

// backlog counts the roots that are still to be seen to. The caller holds mu.
func (c *repairState) backlog() int { return len(c.queued) + len(c.oldLogs.queued) }

func (c *repairState) isQueued(root chunk.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queued[root]
}

// needs makes the next pass at least so deep.
func (c *repairState) needs(d depth) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.due, c.unsure = max(c.due, d), true
}

// auditDaily makes the next pass thorough if none was for a day. The scrub can't find a node that a copy has left out.
func (c *repairState) auditDaily(now time.Time) {
	if c.due == thorough || now.Sub(c.lastAudit) > fullInterval {
		c.due, c.lastAudit = thorough, now
	}
}

// Ready reports whether a pass has found the station's share complete since it started, and the last one did too.
func (cu *Custodian) Ready() bool {
	c := &cu.state
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem == nil && !c.head.Hash.IsZero()
}

// unfinished reports whether the last pass left work for the next.
func (c *repairState) unfinished() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.backlog() > 0 || c.listed != nil || c.inventoryDue > sometime || c.due > quick
}

// InCustody reports whether this station is a custodian of a key.
func (cu *Custodian) InCustody(key []byte) bool {
	return cu.roster().Keeps(cu.self, member.HashKey(key))
}

// keepsSegment is InCustody for a caller that remembers the answer, which holds until the roster's Placement changes.
func (cu *Custodian) keepsSegment(anchor []byte) bool { return cu.keepsAnchor(member.HashKey(anchor)) }

func (cu *Custodian) keepsAnchor(anchor member.KeyHash) bool {
	cu.homes.Pin(anchor)
	return cu.roster().Keeps(cu.self, anchor)
}

// Whole reports whether this station holds its share of all that is retained.
func (cu *Custodian) Whole() bool {
	if cu.collector.mayDropRetained() {
		return false
	}
	c, losses := &cu.state, cu.store.Losses()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem == nil && !c.unsure && c.losses == losses && c.backlog() == 0 && c.inventoryDue == sometime &&
		c.head == cu.newest() && c.placement == cu.roster().Placement()
}

// Problem returns why the last pass left this station without part of its share, if it did.
func (cu *Custodian) Problem() error {
	cu.state.mu.Lock()
	defer cu.state.mu.Unlock()
	return cu.state.problem
}

// Learned queues a root that is about to join the heads, or to be found superseded. Call it before the heads change.
func (cu *Custodian) Learned(root history.Root) {
	cu.inventory.recent.add(append(slices.Clip(cu.host.Heads()), root)...)
	cu.copier.add(root, cu.host.Heads())
	cu.state.enqueue(root.Hash)
	ancestrySummaries := cu.db.Ancestry().Summaries
	if was, now := ancestrySummaries.Of(cu.newest().Hash).Own, ancestrySummaries.Of(root.Hash).Own; now.Line != was.Line || now.N != was.N+1 {
		cu.state.wantInventory(whenQuiet) // the roots between the two are retained too
	}
}

// Forgot tells the station that its store has lost notes, so that it must ask for all records again.
func (cu *Custodian) Forgot() {
	cu.inventory.forget()
	cu.records.changes.Add(1)
	cu.Damaged()
}

func (cu *Custodian) wake() { signal(cu.woken) }

// signal leaves word in a channel of capacity one.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// checkAll has the next pass go through every retained root.
func (cu *Custodian) checkAll() {
	cu.state.needs(full)
	cu.wake()
}

// Damaged tells the station that its store has lost chunks.
func (cu *Custodian) Damaged() {
	cu.store.VoidAudit()
	cu.doubtRuns()
	cu.state.needs(thorough)
	cu.arrivals.doubt()
	cu.wake()
}

// RepairLoop fetches whatever this station should hold and doesn't: after it
// joined, was away or lost its disk, or when another station has left.
func (cu *Custodian) RepairLoop(ctx context.Context) {
	cu.state.needs(full)
	for failures, gap := 0, repairDelay; ; {
		select {
		case <-cu.woken: // this pass sees to it
		default:
		}
		cu.homes.Await(ctx)
		heads, roster, began := cu.host.HeadsChanged(), cu.x.Rosters.Changed(), time.Now()
		pause := inventoryInterval + rand.N(inventoryInterval/2) // so that stations fall out of step
		if err := cu.repairUntil(ctx, roster); errors.Is(err, errRosterChanged) {
			pause = 0
		} else if err != nil && ctx.Err() == nil {
			if failures++; failures&(failures-1) == 0 && failures > 1 {
				cu.log.Warn("this station lacks part of its share", "attempts", failures, "error", err)
			}
			pause, heads = min(time.Duration(failures-1)*time.Second, maxRepairRetry), nil
		} else {
			if failures > 1 && ctx.Err() == nil {
				cu.log.Info("this station holds its share again")
			}
			if failures = 0; cu.state.unfinished() {
				pause = 0
			}
		}
		select {
		case <-heads:
		case <-roster:
		case <-cu.woken:
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if op.Sleep(ctx, max(repairDelay, gap-time.Since(began))) != nil {
			return
		}
		gap = cu.nextGap(gap, roster)
	}
}

// nextGap returns the least time between the starts of two passes. In a large fleet it grows while the roster keeps
// changing: each change has every station go through its share, and ask the same few witnesses for an inventory.
func (cu *Custodian) nextGap(last time.Duration, rosterChanged <-chan struct{}) time.Duration {
	select {
	case <-rosterChanged:
		if cu.inLargeFleet() {
			return min(2*last, longestGap)
		}
	default:
	}
	return repairDelay
}

var errRosterChanged = errors.New("the roster has changed")

// repairUntil gives up once the roster changes. The first of many stations to
// join would otherwise go on to fetch the whole atlas, which was its share for a moment.
func (cu *Custodian) repairUntil(ctx context.Context, rosterChanged <-chan struct{}) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-rosterChanged:
			cancel(errRosterChanged)
		case <-ctx.Done():
		}
	}()
	err := cu.repair(ctx, false)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Repair makes this station hold its share, without trusting what it noted
// before. What no station in reach can supply is rebuilt at once.
func (cu *Custodian) Repair(ctx context.Context) error {
	cu.state.repairs.Add(1)
	defer cu.state.repairs.Add(-1)
	cu.state.needs(thorough)
	cu.wake()
	cutOff := func(since time.Time) bool {
		return !peers.IsMajority(cu.x, func(id member.ID) bool { return id == cu.self || cu.x.Node.HeardSince(id, since) })
	}
	ctx, stop := op.EndIfStuck(ctx, cutOff, op.Unreachable("most witnesses don't answer, and the repair has got nowhere in time"))
	defer stop()
	if err := cu.repair(ctx, true); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// queueUnlisted queues the retained roots that the last collection did not allow for.
func (cu *Custodian) queueUnlisted() {
	c := &cu.state
	c.mu.Lock()
	listed := c.listed
	c.listed = nil
	c.mu.Unlock()
	if listed == nil {
		return
	}
	roots, err := cu.shoreRoots()
	if c.forgetSeen(); err != nil {
		c.needs(full)
	}
	for _, named := range roots {
		if !listed[named.Hash] {
			c.enqueue(named.Hash)
		}
	}
}

// repair makes a pass over this station's share, and again whenever it has replayed, rebuilt or given up a root.
func (cu *Custodian) repair(ctx context.Context, urgent bool) error {
	timeout := op.Read(op.Within(ctx, peers.FetchTimeout(cu.x))).Timeout
	a := &attempts{tried: map[chunk.Hash]bool{}, failed: map[chunk.Hash]bool{}, urgent: urgent, timeout: op.Read(ctx).Timeout}
	ctx, err := cu.state.running.Take(ctx)
	if err != nil {
		return err
	}
	defer cu.state.running.Unlock()
	ctx = op.WithTimeout(ctx, timeout)
	for {
		cu.queueUnlisted()
		p := cu.beginPass(urgent)
		p.attempts = a
		err := p.run(ctx)
		cu.endPass(p, err)
		if err == nil || ctx.Err() != nil || p.inTheWay() {
			return err
		}
		if again, lossErr := cu.fillGaps(ctx, p.gaps, a); !again && !(urgent && len(p.gaps) > 0 && p.repairTheRest(ctx, a)) {
			return errors.Join(err, lossErr)
		}
	}
}

// repairTheRest does what it can for the other roots, once a repair has met one that it can't repair. The caller is waiting to be told of
// that, so nothing more is searched for, and making roots again has one timeout in all: there may be thousands, each made from all its commits.
// It reports whether all are whole after all.
func (p *pass) repairTheRest(ctx context.Context, a *attempts) bool {
	p.vain.Store(maxVainSearches)
	for ctx.Err() == nil && !a.overdue() {
		began, failures := time.Now(), len(a.failed)
		fetching, wait := op.Wait(ctx)
		p.gaps, p.tries, p.sawTo = nil, nil, wait.Advanced
		err := p.repairOlder(op.WithAdvances(fetching, wait.Advanced))
		timedOut := fetching.Err() != nil
		if wait.End(); err == nil || timedOut { // what was cut short is no gap to rebuild
			return !timedOut
		}
		if a.timeout > 0 && a.until.IsZero() {
			a.until = time.Now().Add(a.timeout)
		}
		if repaired, _ := p.fillGaps(ctx, p.gaps, a); repaired {
			continue
		}
		if a.vain += time.Since(began); len(a.failed) == failures || a.vain >= cmp.Or(a.timeout, op.FirstContactTimeout) {
			break
		}
	}
	return false
}
