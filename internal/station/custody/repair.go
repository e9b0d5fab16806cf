package station

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
)

const (
	repairBatch = 32
	runsAtOnce  = 256
	// rootsAtOnce is how many older roots are fetched together. Each takes a few round trips and little else.
	rootsAtOnce = 16
	// maxVainSearches is how many searches may fail in one look before it makes do with the likely holders.
	// Each takes repairPatience, and a station that refills may hear of hundreds of roots that are being collected.
	maxVainSearches = rootsAtOnce
	// olderTurn is how long a look goes on with older roots while a new head waits.
	olderTurn = 2 * time.Second
	// shipPatience is how long after an epoch its segments may still be on their way here.
	shipPatience = 10 * time.Second
	// maxSeen bounds the memory of looks. Forgetting costs one more walk of a top tree.
	maxSeen = 1 << 18
)

// A look is one pass over this station's share.
type look struct {
	*Station
	depth     depth
	urgent    bool // somebody is waiting for it
	head      history.Root
	rosterWas chunk.Hash
	vain      atomic.Int32 // searches that have failed

	mu   sync.Mutex
	gaps []gap
}

// A gap is what a look could not get of one root.
type gap struct {
	root     chunk.Hash
	segments []prolly.Subtree // none if it is the top tree or the log
}

func (s *Station) beginLook(urgent bool) *look {
	c, losses := &s.custody, s.store.Losses()
	c.mu.Lock()
	defer c.mu.Unlock()
	if losses != c.losses {
		c.losses, c.due, c.unsure = losses, thorough, true
	}
	l := &look{Station: s, depth: c.due, urgent: urgent, head: s.Head(), rosterWas: s.roster().Digest()}
	if c.due = quick; c.roster != l.rosterWas || time.Since(c.lastFull) > fullInterval {
		l.depth = max(l.depth, full)
	}
	if l.depth > quick {
		c.runsOf, c.stock, c.lastFull = s.db.Empty(), atOnce, time.Now()
	}
	if l.depth > quick || c.seen.len() > maxSeen {
		c.seen = new(hashSet)
	}
	return l
}

func (s *Station) endLook(l *look, err error) {
	c := &s.custody
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.head, c.roster, c.problem, c.unsure = l.head, l.rosterWas, err, c.due > quick; err == nil && len(c.owed) == 0 {
		c.missed = nil
	}
}

// run sees to the heads first, as they are what calls need, then to the commits, then to older roots.
func (l *look) run(ctx context.Context) error {
	c := &l.custody
	if l.depth == thorough {
		_ = l.takeHeads(ctx) // before the long part; they are looked at again after it
		c.seen, l.gaps = new(hashSet), nil
		if err := l.audit(ctx); err != nil {
			c.needs(thorough)
			return err
		}
	}
	failure := l.takeHeads(ctx)
	runsErr := l.takeRuns(ctx, c.runsOf, l.head)
	if runsErr == nil {
		c.runsOf = l.head
	}
	_, _ = l.unsettled(ctx) // custody now answers for the runs that have settled, so they leave the inbox
	failure = cmp.Or(failure, runsErr, l.takeStockIfDue(ctx))
	if l.depth > quick {
		err := cmp.Or(l.store.Room(), l.eachShoreRoot(func(named history.Named) error {
			c.owe(named.Hash, time.Time{})
			return nil
		}))
		if l.depth == thorough {
			err = cmp.Or(l.db.MendRuns(ctx), err)
		}
		if failure = cmp.Or(failure, err); err != nil {
			c.needs(l.depth)
		}
	}
	if l.urgent && len(l.gaps) > 0 {
		return failure // older roots mostly lack the same, so the head is rebuilt first, or the caller told that it can't be
	}
	return cmp.Or(failure, l.takeOlder(ctx))
}

// inTheWay reports whether a repair queues behind this look, and will do all its work again.
func (l *look) inTheWay() bool { return !l.urgent && l.custody.repairs.Load() > 0 }

func (l *look) takeHeads(ctx context.Context) (failure error) {
	for _, head := range l.heads.list() {
		l.custody.owe(head.Hash, time.Time{})
		failure = cmp.Or(failure, l.takeOwed(ctx, head.Hash))
	}
	return failure
}

// takeOlder sees to the roots that are owed. Unless it is urgent, it gives way to calls,
// and leaves off for a new head or a repair.
func (l *look) takeOlder(ctx context.Context) error {
	l.custody.mu.Lock()
	owed := slices.Collect(maps.Keys(l.custody.owed))
	l.custody.mu.Unlock()
	owed = slices.DeleteFunc(owed, func(h chunk.Hash) bool { return slices.ContainsFunc(l.gaps, func(g gap) bool { return g.root == h }) })
	var g errgroup.Group
	g.SetLimit(rootsAtOnce)
	began := time.Now()
	for _, h := range owed {
		if l.inTheWay() {
			break
		}
		g.Go(func() error {
			rootBegan := time.Now()
			err := l.takeOwed(ctx, h)
			if l.urgent {
				return cmp.Or(err, context.Cause(ctx))
			}
			return cmp.Or(err, l.giveWay(ctx, min(upkeepRest*time.Since(rootBegan), olderTurn)))
		})
		if ctx.Err() != nil || !l.urgent && time.Since(began) > olderTurn && l.Head() != l.head {
			break
		}
	}
	return g.Wait()
}

// takeOwed sees to one root, which stays owed if that fails.
func (l *look) takeOwed(ctx context.Context, h chunk.Hash) error {
	c := &l.custody
	c.mu.Lock()
	settled := c.owed[h]
	c.mu.Unlock()
	named, _, err := history.Names{Store: l.store}.Get(h)
	if err != nil {
		return err
	}
	if named.Collected {
		// Only a late commit on that root needs its log, and the boat that made the commit has it too.
		_, _, _ = l.listLacking(ctx, l.x.Glancing(), h, false)
		if c.failed.has(h) {
			c.needs(full) // other roots may have left to this one the segments that they share
		}
	} else if err := l.takeShare(ctx, h, settled); err != nil {
		c.failed.add(h)
		return err
	}
	c.failed.remove([]chunk.Hash{h})
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.owed, h)
	return nil
}

// eachShoreRoot calls f for the roots that stations have settled, collected ones too.
func (s *Station) eachShoreRoot(f func(history.Named) error) error {
	return history.Names{Store: s.store}.Each("", func(named history.Named) error {
		if !named.Version.IsSettled() || named.MadeOf != nil {
			return nil
		}
		return f(named)
	})
}

// listLacking makes the store hold a root's chunk and log and, if asked, its top
// tree. It returns the segments to fetch that no other root has listed, and all that it has added to seen.
func (l *look) listLacking(ctx context.Context, from fetch.Reader, h chunk.Hash, withTop bool) ([]prolly.Subtree, []chunk.Hash, error) {
	root, err := history.LoadRoot(ctx, from, h)
	if err != nil {
		return nil, nil, err
	}
	trees := history.Tree(root.Log)
	if withTop {
		trees = append(trees, history.Tree(root.Top)...)
	}
	segments, added, err := l.segmentsUnder(ctx, from, trees, l.custody.seen, func(seg prolly.Subtree) bool {
		return l.inCustody(seg.Anchor) && !l.holdsWhole(seg.Hash)
	})
	if err != nil {
		l.custody.seen.remove(added)
	}
	return segments, added, err
}

// segmentsUnder walks top trees and logs, fetching what the store lacks of them,
// and returns the wanted ones of the segments that they list. It skips the nodes
// and segments in seen, and adds the other nodes and the wanted segments.
func (s *Station) segmentsUnder(ctx context.Context, from fetch.Reader, trees []prolly.Subtree, seen *hashSet, wanted func(prolly.Subtree) bool) (segments []prolly.Subtree, added []chunk.Hash, err error) {
	enter := func(sub prolly.Subtree) bool {
		if sub.Anchor != nil && !wanted(sub) || !seen.add(sub.Hash) {
			return false
		}
		if added = append(added, sub.Hash); sub.Anchor != nil {
			segments = append(segments, sub)
		}
		return sub.Anchor == nil && (sub.Kind != prolly.Leaf || !s.store.Has(sub.Hash))
	}
	err = prolly.Walk(ctx, from.Source(nil, s.topHint()...), trees, nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	return segments, added, err
}

// topHint says whom to ask for nodes of top trees and logs. Nearly every
// station has them, and without a hint all would ask the sequencer.
func (s *Station) topHint() [][32]byte {
	stations := s.roster().Stations()
	if len(stations) <= smallFleet {
		return nil
	}
	return [][32]byte{stations[rand.N(len(stations))].ID, stations[rand.N(len(stations))].ID}
}

// takeShare makes the store hold this station's share of a root.
func (l *look) takeShare(ctx context.Context, h chunk.Hash, settled time.Time) (failure error) {
	segments, added, failure := l.listLacking(ctx, l.x.Glancing(), h, true)
	failure = l.searchAfter(failure, h, func() (err error) {
		segments, added, err = l.listLacking(ctx, l.shop.Reader, h, true)
		return err
	})
	// Fetching what is being shipped would cost both ends several times as much, in the middle of a burst.
	for len(segments) > 0 && time.Since(settled) < shipPatience && (l.driver.busy.Load() > 0 || l.serving("ship")) && op.Sleep(ctx, custodyDelay/4) == nil {
		segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return l.holdsWhole(seg.Hash) })
	}
	if len(segments) > 0 && h == l.head.Hash {
		l.custody.wantStock(soon) // it has been out of touch, and may have missed whole roots
	}
	lacking, err := l.takeSegments(ctx, h, segments)
	if failure = cmp.Or(failure, err); failure == nil {
		return nil
	}
	l.custody.seen.remove(added)
	if errors.Is(failure, op.ErrUnreachable) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.gaps = append(l.gaps, gap{h, lacking})
	}
	return fmt.Errorf("root %s: %w", h.Short(), failure)
}

// searchAfter runs search if the likely holders of part of a root have left a failure, and returns what remains of that.
func (l *look) searchAfter(failure error, root chunk.Hash, search func() error) error {
	if !errors.Is(failure, op.ErrUnreachable) || l.vain.Load() >= maxVainSearches {
		return failure
	}
	if named, _, _ := (history.Names{Store: l.store}).Get(root); named.Collected {
		return failure
	}
	if failure = search(); failure != nil {
		l.vain.Add(1)
	}
	return failure
}

// takeSegments fetches and marks some segments of a root, and returns those that it could
// not get. It first takes all that the likely holders have, so that what is lost holds up nothing else.
func (l *look) takeSegments(ctx context.Context, root chunk.Hash, segments []prolly.Subtree) (lacking []prolly.Subtree, failure error) {
	for batch := range slices.Chunk(segments, repairBatch) {
		left, err := l.takeBatch(ctx, l.x.Glancing(), batch)
		if lacking = append(lacking, left...); err != nil && !errors.Is(err, op.ErrUnreachable) {
			return lacking, err
		}
		failure = cmp.Or(failure, err)
	}
	failure = l.searchAfter(failure, root, func() (err error) {
		// The search ends at the first batch that fails, so the next look must begin with another.
		rand.Shuffle(len(lacking), func(i, j int) { lacking[i], lacking[j] = lacking[j], lacking[i] })
		for len(lacking) > 0 && err == nil {
			var left []prolly.Subtree
			n := min(len(lacking), repairBatch)
			left, err = l.takeBatch(ctx, l.shop.Reader, lacking[:n])
			lacking = append(lacking[n:], left...)
		}
		return err
	})
	slices.SortFunc(lacking, compareAnchors)
	return lacking, failure
}

// takeBatch fetches and marks a few segments, and returns those that it could not get.
func (s *Station) takeBatch(ctx context.Context, from fetch.Reader, segments []prolly.Subtree) (lacking []prolly.Subtree, failure error) {
	defer s.db.Work()()
	segments = slices.SortedFunc(slices.Values(segments), compareAnchors)
	local := fetch.Reader{Store: s.store}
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
	s.metrics.taken.Add(float64(len(segments)))
	return lacking, cmp.Or(s.markWhole(segments), failure)
}

// takeRuns fetches this station's share of the runs that head has and since hasn't.
func (s *Station) takeRuns(ctx context.Context, since, head history.Root) error {
	var want []history.Stretch
	err := history.DiffChains(ctx, s.shop.Reader, since, head, func(old, now history.Chain) error {
		for _, end := range now.Ends() {
			if held := min(old.Trunk.Seq, now.Trunk.Seq); held < end.Seq && s.inCustody(end.Writer[:]) {
				want = append(want, history.StretchTo(held, end))
			}
		}
		return nil
	})
	if err != nil || len(want) == 0 {
		return err
	}
	defer s.db.Work()()
	// What is lost must not keep the rest from being copied.
	runs, failure := s.db.FindRuns(ctx, want)
	runs = slices.DeleteFunc(runs, history.Shelf{Store: s.store}.Has)
	rand.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	for batch := range slices.Chunk(runs, runsAtOnce) {
		if s.keepRuns(ctx, batch) == nil {
			continue
		}
		for one := range slices.Chunk(batch, 1) {
			if err := s.keepRuns(ctx, one); err != nil {
				return cmp.Or(failure, err) // the next look begins with others
			}
		}
	}
	return failure
}

// keepRuns fetches and shelves runs, with the logs that they build on.
func (s *Station) keepRuns(ctx context.Context, runs []history.Info) error {
	for _, h := range basesOf(runs) {
		if _, err := s.holdBase(ctx, h); err != nil {
			return err
		}
	}
	return s.db.Shelve(ctx, runs)
}
