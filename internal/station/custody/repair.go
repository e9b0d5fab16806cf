package custody

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// A batch of segments costs two round trips and a flush of the disk, however little it holds. So it has repairBatch
	// segments, and then more while it has under batchEntries entries, up to longestBatch.
	repairBatch  = 32
	batchEntries = 1 << 15
	longestBatch = 2048
	// listedAtOnce bounds the memory for each root's lacking segments, to about 4 MB.
	listedAtOnce = 4 * longestBatch
	// rootsAtOnce is how many older roots are fetched together. Each takes a few round trips and little else.
	rootsAtOnce = 16
	// maxVainSearches is how many searches may fail in one pass before it makes do with the likely holders.
	// Each takes a whole timeout, and a station that refills may hear of hundreds of roots that are being collected.
	maxVainSearches = rootsAtOnce
	// olderTurn is how long a pass goes on with older roots while a new head waits.
	olderTurn = 2 * time.Second
	// maxSeen bounds the memory of passes. Forgetting costs one more walk of a top tree.
	maxSeen = 1 << 18
	// maxMarked bounds the marks that one pass remembers, to about 35 MB.
	maxMarked = 1 << 19
)

// A pass is one repair pass over this station's share.
type pass struct {
	*Custodian
	depth     depth
	began     chunk.Audit // if it is thorough
	urgent    bool        // somebody is waiting for it
	aside     bool        // see whileCopying
	head      history.Root
	rosterWas *member.Roster
	placement member.Placement
	vain      atomic.Int32 // searches that have failed
	sawTo     func()       // unless it is nil, hears of each root that leaves the queue
	marked    hashSet      // see foundWhole

	attemptsMu sync.Mutex // for roots that are seen to side by side
	attempts   *attempts  // of the repair that it is part of

	mu    sync.Mutex
	gaps  []gap
	tries map[chunk.Hash]*try // by segment: those under way, and those that failed
}

// A try is a pass's one attempt at some segments, whichever roots list them.
type try struct {
	ended   chan struct{}
	failure error
}

// A gap is what a pass could not get of one root.
type gap struct {
	root     chunk.Hash
	segments []prolly.Subtree // none if it is the top tree or the log
}

func (cu *Custodian) beginPass(urgent bool) *pass {
	c, began, losses := &cu.state, cu.store.BeginAudit(), cu.store.Losses()
	c.mu.Lock()
	defer c.mu.Unlock()
	if losses != c.losses {
		c.losses, c.due, c.unsure = losses, thorough, true
		c.runsDoubted, c.oldLogs.roster = true, chunk.Hash{}
	}
	c.auditDaily(time.Now())
	roster := cu.roster()
	p := &pass{Custodian: cu, depth: c.due, began: began, urgent: urgent, head: cu.newest(), rosterWas: roster, placement: roster.Placement()}
	routine := time.Since(c.lastFull) > fullInterval
	if c.due = quick; c.placement != p.placement || routine {
		p.depth = max(p.depth, full)
	}
	// To check all its runs again, a station must hear a custodian of every writer.
	recheck := (urgent || routine && !c.lastFull.IsZero()) && cu.reachesEveryGroup()
	if p.depth > quick {
		if c.runsOf = cu.db.Empty(); !recheck && !c.runsDoubted {
			c.runsOf = cu.markedRuns(roster)
		}
		c.runsDoubted, c.inventoryDue, c.lastFull = false, atOnce, time.Now()
		c.runsRoster = chunk.Hash{}
	}
	if p.depth > quick || c.seen.len() > maxSeen {
		c.forgetSeen()
	}
	return p
}

func (cu *Custodian) endPass(p *pass, err error) {
	c := &cu.state
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.head, c.placement, c.problem, c.unsure = p.head, p.placement, err, c.due > quick || c.listed != nil; err == nil && len(c.queued) == 0 {
		c.missed = nil
	}
}

// run sees to the heads first, as they are what calls need, then to the commits, then to older roots.
func (p *pass) run(ctx context.Context) error {
	c := &p.state
	unmarked := p.depth > quick && c.runsOf == p.db.Empty()
	if unmarked {
		p.unmarkRuns()
	}
	if p.depth == thorough {
		if err := p.whileRepairingHeads(ctx, p.audit); err != nil {
			c.needs(thorough)
			return err
		}
		c.forgetSeen() // the heads are checked again, by the marks that are left
		p.marked.clear()
	}
	if p.depth > quick {
		p.readMarks()
	}
	failure := p.repairHeads(ctx)
	fetching := ctx
	if len(p.gaps) > 0 {
		fetching = p.leavingTimeToRebuild(ctx)
	}
	runsErr := p.fetchRuns(fetching, c.runsOf, p.head)
	if runsErr == nil {
		c.mu.Lock()
		mark := !c.runsDoubted && (c.runsOf != p.head || p.depth > quick)
		c.runsOf, c.runsHeld, c.runsRoster = p.head, p.head, p.rosterWas.Digest()
		if c.mu.Unlock(); mark {
			p.markRuns(p.head, p.rosterWas)
		}
	}
	_, _ = p.host.Unsettled(ctx) // custody now answers for the runs that have settled, so they leave the inbox
	failure = cmp.Or(failure, runsErr, p.takeInventoryIfDue(ctx))
	if p.depth > quick {
		err := cmp.Or(p.store.Room(), p.eachShoreRoot(func(named history.Named) error {
			c.enqueue(named.Hash)
			return nil
		}), p.queueOldLogs(unmarked))
		if p.depth == thorough {
			err = cmp.Or(p.db.RepairRuns(ctx), err)
		}
		if failure = cmp.Or(failure, err); err != nil {
			c.needs(p.depth)
		} else if p.depth == thorough && runsErr == nil {
			p.store.PassAudit(p.began)
		}
	}
	if p.urgent && len(p.gaps) > 0 {
		return failure // older roots mostly lack the same, so the head is rebuilt first
	}
	return cmp.Or(failure, p.repairOlder(ctx))
}

// whileRepairingHeads does some long work. An audit of a busy station takes minutes, and calls can't wait so long for the heads.
func (p *pass) whileRepairingHeads(ctx context.Context, work func(context.Context) error) error {
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	if p.urgent { // heads that can't be repaired would cost its caller all their waits twice
		select {
		case err := <-done:
			return err
		case <-time.After(repairDelay):
		}
	}
	for {
		_ = p.repairHeads(ctx) // the rest of the pass tries again, and reports what fails
		p.gaps, p.tries = nil, nil
		p.vain.Store(0)
		select {
		case err := <-done:
			return err
		case <-time.After(repairDelay):
		}
	}
}

// whileCopying sees to older roots for as long as the copier has the head. On a busy station that is most of the time.
// It searches for nothing, and what fails stays queued for the rest of the pass.
func (p *pass) whileCopying(ctx context.Context, head chunk.Hash) {
	if p.urgent || p.depth > quick || !p.Ready() || !p.copier.has(head) {
		return
	}
	aside := &pass{Custodian: p.Custodian, aside: true, head: p.head, rosterWas: p.rosterWas, attempts: p.attempts}
	aside.vain.Store(maxVainSearches)
	copying, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { _ = aside.repairOlder(copying) })
	p.copier.await(ctx, p.x, head, p.inTheWay)
	stop()
	wg.Wait()
}

// inTheWay reports whether a repair queues behind this pass, and will do all its work again.
func (p *pass) inTheWay() bool { return !p.urgent && p.state.repairs.Load() > 0 }

func (p *pass) repairHeads(ctx context.Context) (failure error) {
	heads, began, roster := p.host.Heads(), time.Now(), epoch.NameOfRoster(p.roster())
	for _, head := range heads {
		p.state.enqueue(head.Hash)
		p.whileCopying(ctx, head.Hash)
		failure = cmp.Or(failure, p.repairRoot(ctx, head.Hash))
	}
	if failure == nil && roster == epoch.NameOfRoster(p.roster()) { // else another pass follows
		p.noteHeld(heads, began)
	}
	return failure
}

// repairOlder sees to the roots that are queued. Unless it is urgent, it gives way to calls,
// and leaves off for a new head or a repair.
func (p *pass) repairOlder(ctx context.Context) error {
	p.state.mu.Lock()
	queued := slices.Collect(maps.Keys(p.state.queued))
	p.state.mu.Unlock()
	queued = slices.DeleteFunc(queued, func(h chunk.Hash) bool { return slices.ContainsFunc(p.gaps, func(g gap) bool { return g.root == h }) })
	if !p.urgent {
		queued = slices.DeleteFunc(queued, p.copier.has) // waiting for them would hold up the next heads
	}
	var g errgroup.Group
	g.SetLimit(rootsAtOnce)
	began := time.Now()
	turnIsOver := func() bool { return !p.urgent && !p.aside && time.Since(began) > olderTurn && p.newest() != p.head }
	for _, h := range queued {
		if p.inTheWay() {
			break
		}
		g.Go(func() error {
			rootBegan := time.Now()
			err := p.repairRoot(ctx, h)
			if p.urgent {
				return cmp.Or(err, context.Cause(ctx))
			}
			return cmp.Or(err, p.giveWay(ctx, min(upkeepRest*time.Since(rootBegan), olderTurn)))
		})
		if ctx.Err() != nil || turnIsOver() {
			break
		}
	}
	err := g.Wait()
	p.fetchOldLogs(ctx, func() bool { return turnIsOver() || p.inTheWay() })
	return err
}

// repairRoot sees to one root, which stays queued if that fails.
func (p *pass) repairRoot(ctx context.Context, h chunk.Hash) error {
	c := &p.state
	named, _, err := history.Names{Store: p.store}.Get(h)
	if err != nil {
		return err
	}
	if named.Collected {
		p.queueOldLog(h)
	} else if err := p.fetchShare(ctx, h); err != nil {
		return err
	}
	if p.sawTo != nil {
		p.sawTo()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.queued, h)
	return nil
}

// eachShoreRoot calls f for the retained roots that stations have settled.
func (cu *Custodian) eachShoreRoot(f func(history.Named) error) error {
	return cu.names.EachLive(func(named history.Named) error {
		if !named.IsShoreRoot() {
			return nil
		}
		return f(named)
	})
}

// fetchShare makes the store hold this station's share of a root.
func (p *pass) fetchShare(ctx context.Context, h chunk.Hash) error {
	if !p.urgent {
		p.copier.await(ctx, p.x, h, p.inTheWay) // fetching here costs both ends several times as much
	}
	lacking, more, failure := p.fetchPart(ctx, h, listedAtOnce)
	for more && failure == nil {
		lacking, more, failure = p.fetchPart(ctx, h, listedAtOnce)
	}
	if more { // what is lost must not keep the rest from being fetched
		lacking, _, failure = p.fetchPart(ctx, h, math.MaxInt)
	}
	if failure == nil {
		return nil
	}
	if errors.Is(failure, op.ErrUnreachable) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.gaps = append(p.gaps, gap{h, lacking})
	}
	return fmt.Errorf("root %s: %w", h.Short(), failure)
}

// fetchPart fetches the first segments that are lacking of a root, up to about most. It reports whether there may be more.
func (p *pass) fetchPart(ctx context.Context, h chunk.Hash, most int) (lacking []prolly.Subtree, more bool, failure error) {
	l, failure := p.listLacking(ctx, p.x.Glancing(), h, most)
	failure = p.searchAfter(ctx, failure, h, func() (err error) {
		p.replayTop(ctx, h)
		l, err = p.listLacking(ctx, p.reader, h, most)
		return err
	})
	if len(l.segments) > 0 && h == p.head.Hash {
		p.state.wantInventory(soon) // it has been out of touch, and may have missed whole roots
	}
	lacking, err := p.fetchOnce(ctx, h, l.segments)
	if failure != nil {
		return lacking, false, failure
	}
	l.noteWhole(p.state.seen, lacking)
	return lacking, len(l.putOff) > 0, err
}

// fetchOnce fetches those of a root's segments that this pass has not tried for another root, and
// waits for the rest. It returns all that are still lacking: a segment is missed by every root that lists it.
func (p *pass) fetchOnce(ctx context.Context, root chunk.Hash, segments []prolly.Subtree) (lacking []prolly.Subtree, failure error) {
	own, tries := &try{ended: make(chan struct{})}, make([]*try, len(segments))
	var untried []prolly.Subtree
	p.mu.Lock()
	if p.tries == nil {
		p.tries = map[chunk.Hash]*try{}
	}
	for i, seg := range segments {
		if p.tries[seg.Hash] == nil {
			p.tries[seg.Hash], untried = own, append(untried, seg)
		}
		tries[i] = p.tries[seg.Hash]
	}
	p.mu.Unlock()
	own.failure = p.fetchSegments(ctx, root, untried)
	close(own.ended)
	if own.failure == nil { // their marks now speak for them
		p.mu.Lock()
		for _, seg := range untried {
			delete(p.tries, seg.Hash)
		}
		p.mu.Unlock()
	}
	for i, seg := range segments {
		if <-tries[i].ended; !p.foundWhole(seg.Hash) {
			lacking, failure = append(lacking, seg), cmp.Or(failure, tries[i].failure, errUnmarked)
		}
	}
	slices.SortFunc(lacking, byAnchor)
	return lacking, failure
}

var errUnmarked = errors.New("a segment was dropped just after it was fetched")

// searchAfter runs search if the likely holders of part of a root have left a failure, and returns what remains of that.
func (p *pass) searchAfter(ctx context.Context, failure error, root chunk.Hash, search func() error) error {
	if !errors.Is(failure, op.ErrUnreachable) || p.vain.Load() >= maxVainSearches || p.isAbandoned(ctx, root) {
		return failure
	}
	if failure = search(); failure != nil {
		p.vain.Add(1)
	}
	return failure
}

// leavingTimeToRebuild shortens the waits of a search that an operator waits for. They run the same clock as the rebuild
// that follows if they fail, and that needs time to fetch its commits.
func (p *pass) leavingTimeToRebuild(ctx context.Context) context.Context {
	if !p.urgent || p.attempts.timeout == 0 {
		return ctx
	}
	command, limit := op.WithTimeout(ctx, p.attempts.timeout), peers.FetchTimeout(p.x)
	return op.WithTimeout(ctx, max(op.Spare(command, limit), op.Share(command, limit)))
}

// fetchSegments fetches and marks some segments of a root.
// It first takes all that the likely holders have, so that what is lost holds up nothing else.
func (p *pass) fetchSegments(ctx context.Context, root chunk.Hash, segments []prolly.Subtree) error {
	lacking, failure := p.fetchFromLikely(ctx, segments)
	return p.searchAfter(ctx, failure, root, func() (err error) {
		lost := len(p.Locate(ctx, lacking))
		if lost > 0 && !errors.Is(failure, exchange.ErrLate) && p.replayHead(ctx, root) || lost < len(lacking) {
			if lacking, err = p.fetchFromLikely(ctx, lacking); !errors.Is(err, op.ErrUnreachable) {
				return err
			}
			err = nil
		}
		// The search ends at the first batch that fails, so the next pass must begin with another.
		rand.Shuffle(len(lacking), func(i, j int) { lacking[i], lacking[j] = lacking[j], lacking[i] })
		for len(lacking) > 0 && err == nil {
			var left []prolly.Subtree
			n := min(len(lacking), repairBatch)
			left, err = p.fetchBatch(p.leavingTimeToRebuild(ctx), p.reader, lacking[:n])
			lacking = append(lacking[n:], left...)
		}
		return err
	})
}

func (p *pass) fetchFromLikely(ctx context.Context, segments []prolly.Subtree) (lacking []prolly.Subtree, failure error) {
	from, pause := p.x.Glancing(), func() {}
	if !p.urgent {
		from, pause = p.upkeepReader(), p.walkPacer(ctx) // most of an older version is here already, and is only walked
	}
	for batch := range inBatches(segments) {
		pause()
		left, err := p.fetchBatch(ctx, from, batch)
		if lacking = append(lacking, left...); err != nil && !errors.Is(err, op.ErrUnreachable) {
			return lacking, err
		}
		failure = cmp.Or(failure, err)
	}
	return lacking, failure
}

func inBatches(segments []prolly.Subtree) iter.Seq[[]prolly.Subtree] {
	return func(yield func([]prolly.Subtree) bool) {
		first, entries := 0, uint64(0)
		for i, seg := range segments {
			entries += seg.Count
			if n := i + 1 - first; n >= repairBatch && entries >= batchEntries || n == longestBatch || i+1 == len(segments) {
				if !yield(segments[first : i+1]) {
					return
				}
				first, entries = i+1, 0
			}
		}
	}
}

// fetchBatch fetches and marks some segments, and returns those that it could not get.
func (cu *Custodian) fetchBatch(ctx context.Context, from fetch.Reader, segments []prolly.Subtree) (lacking []prolly.Subtree, failure error) {
	defer cu.db.RepairWork()()
	segments = slices.SortedFunc(slices.Values(segments), byAnchor)
	local := fetch.Reader{Store: cu.store}
	// The inner nodes show which leaves are here already, as parts of older versions.
	for _, depth := range []fetch.Depth{fetch.Inner, fetch.Leaves} {
		err := from.Secure(ctx, fetch.Want{From: segments, Depth: depth})
		if failure = cmp.Or(failure, err); err == nil {
			continue
		}
		segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool {
			if local.Secure(ctx, fetch.Want{From: []prolly.Subtree{seg}, Depth: depth}) == nil {
				return false
			}
			lacking = append(lacking, seg)
			return true
		})
	}
	if len(segments) == 0 {
		return lacking, failure
	}
	cu.metrics.taken.Add(float64(len(segments)))
	return lacking, cmp.Or(cu.MarkWhole(segments), failure)
}

func byAnchor(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) }
