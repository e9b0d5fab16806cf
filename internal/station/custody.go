package station

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// custodyDelay leaves time for copies that are on their way anyway.
	custodyDelay    = time.Second
	stockInterval   = 5 * time.Minute
	fullInterval    = time.Hour
	maxCustodyRetry = 8 * time.Second
	repairPatience  = 5 * time.Second
	repairBatch     = 32
	// rootsAtOnce is how many older roots are fetched together. Each takes a few round trips and little else.
	rootsAtOnce = 16
)

// A depth is how little a look at this station's share takes on trust.
type depth int

const (
	quick    depth = iota // what is new since the last look
	full                  // every retained root, going by the marks
	thorough              // and every mark and shelved run, going by the store's index
)

// custody is what the last look at this station's share found.
type custody struct {
	nudged bell

	looking  sync.Mutex // guards what follows
	seen     *sync.Map  // top nodes, segments and log nodes that earlier looks dealt with
	lastFull time.Time
	missed   map[chunk.Hash]time.Time // since when each root has been incomplete

	mu      sync.Mutex
	head    history.Root
	roster  chunk.Hash
	problem error
	due     depth
	unsure  bool            // something is known to have been lost since the last look began
	news    []history.Named // roots that were heard of since
}

func (s *Station) inCustody(key []byte) bool {
	return slices.Contains(s.roster().Custodians(key), s.self)
}

// whole reports whether this station holds its share of all that is retained.
func (s *Station) whole() bool {
	c := &s.custody
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.problem == nil && !c.unsure && len(c.news) == 0 && c.head == s.Head() && c.roster == s.roster().Digest()
}

// Damaged tells the station that its store has lost chunks.
func (s *Station) Damaged() {
	c := &s.custody
	c.mu.Lock()
	c.due, c.unsure = thorough, true
	c.mu.Unlock()
	c.nudged.ring()
}

// Forgot tells the station that its store has lost notes, so that it must do
// all that it does after a start: it may be on an old disk.
func (s *Station) Forgot() {
	s.witness.mu.Lock()
	s.witness.caughtUp, s.witness.since = false, time.Time{}
	s.witness.mu.Unlock()
	s.spawn(func(ctx context.Context) {
		for !s.caughtUp() && !s.catchUpOnce(ctx) && op.Sleep(ctx, custodyDelay) == nil {
		}
	})
	s.stock.asked.Clear()
	s.Damaged()
}

// custodyLoop fetches whatever this station should hold and doesn't: after it
// joined, was away or lost its disk, or when another station has left.
func (s *Station) custodyLoop(ctx context.Context) {
	s.Damaged() // it may have stopped between finding damage and mending it
	for failures := 0; ; {
		heads, roster, nudged := s.heads.changed.listen(), s.x.Book.Changed(), s.custody.nudged.listen()
		pause := stockInterval
		if err := s.takeCustody(ctx, false); err != nil && ctx.Err() == nil {
			if failures++; failures&(failures-1) == 0 && failures > 1 {
				s.log.Warn("this station lacks part of its share", "attempts", failures, "error", err)
			}
			pause, heads = min(time.Duration(failures-1)*time.Second, maxCustodyRetry), nil
		} else {
			if failures > 1 && ctx.Err() == nil {
				s.log.Info("this station holds its share again")
			}
			failures = 0
		}
		select {
		case <-heads:
		case <-roster:
		case <-nudged:
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if op.Sleep(ctx, custodyDelay) != nil {
			return
		}
	}
}

// Repair makes this station hold its share, without trusting what it noted
// before. What no station in reach can supply is rebuilt at once.
func (s *Station) Repair(ctx context.Context) error {
	s.Damaged()
	return s.takeCustody(ctx, true)
}

// takeCustody looks at this station's share, and again whenever it has rebuilt or given up a root.
func (s *Station) takeCustody(ctx context.Context, urgent bool) error {
	s.custody.looking.Lock()
	defer s.custody.looking.Unlock()
	ctx = op.WithTimeout(ctx, repairPatience)
	for {
		l := s.beginLook()
		err := l.run(ctx)
		s.endLook(l, err)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if again, lossErr := s.makeUpFor(ctx, l.gaps, urgent); !again {
			return errors.Join(err, lossErr)
		}
	}
}

// A look is one pass over this station's share.
type look struct {
	*Station
	depth       depth
	since, head history.Root
	rosterWas   chunk.Hash
	news        []history.Named
	fetched     atomic.Bool

	mu   sync.Mutex
	gaps []gap
}

// A gap is what a look could not get of one root.
type gap struct {
	root     chunk.Hash
	segments []prolly.Subtree // none if it is the top tree or the log
}

func (s *Station) beginLook() *look {
	c := &s.custody
	c.mu.Lock()
	defer c.mu.Unlock()
	l := &look{Station: s, depth: c.due, since: c.head, head: s.Head(), rosterWas: s.roster().Digest(), news: c.news}
	if c.due = quick; c.problem != nil || c.roster != l.rosterWas || time.Since(c.lastFull) > fullInterval {
		l.depth = max(l.depth, full)
	}
	if l.depth > quick {
		l.since, c.seen, c.lastFull = s.db.Empty(), new(sync.Map), time.Now()
	}
	return l
}

func (s *Station) endLook(l *look, err error) {
	c := &s.custody
	c.mu.Lock()
	defer c.mu.Unlock()
	c.head, c.roster, c.problem, c.unsure = l.head, l.rosterWas, err, c.due > quick
	if c.news = c.news[len(l.news):]; err == nil {
		c.missed = nil
	} else if l.depth == thorough {
		c.due = thorough
	}
}

// run sees to the heads first, as they are what calls need, then to the commits, then to older roots.
func (l *look) run(ctx context.Context) (failure error) {
	if l.depth == thorough {
		if err := l.audit(ctx); err != nil {
			return err
		}
	}
	for _, head := range l.heads.list() {
		failure = cmp.Or(failure, l.takeRoot(ctx, head.Hash))
	}
	failure = cmp.Or(failure, l.takeRuns(ctx, l.since, l.head))
	if l.depth == thorough {
		failure = cmp.Or(failure, l.db.MendRuns(ctx))
	}
	// A station that had to fetch something has been out of touch, and may have missed whole roots.
	if l.depth > quick || l.fetched.Load() || l.stock.overdue() {
		if _, err := l.takeStock(ctx, l.recordKeepers()); l.depth > quick {
			failure = cmp.Or(failure, err, l.store.Room())
		}
	}
	l.custody.mu.Lock()
	l.news = l.custody.news
	l.custody.mu.Unlock()
	return cmp.Or(failure, l.takeOlder(ctx))
}

func (l *look) takeOlder(ctx context.Context) error {
	var g errgroup.Group
	g.SetLimit(rootsAtOnce)
	take := func(named history.Named) error {
		g.Go(func() error {
			if !named.Collected {
				return l.takeRoot(ctx, named.Hash)
			}
			// Only a late commit on that root needs its log, and the boat that made the commit has it too.
			_, _ = l.listSegments(ctx, named.Hash, false)
			return nil
		})
		return context.Cause(ctx)
	}
	var err error
	if l.depth > quick {
		err = l.eachShoreRoot(take)
	} else {
		for _, named := range l.news {
			err = take(named)
		}
	}
	return cmp.Or(g.Wait(), err)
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

// listSegments makes the store hold a root's chunk and log and, if asked, its
// top tree. It returns the segments that no look has dealt with yet.
func (l *look) listSegments(ctx context.Context, h chunk.Hash, withTop bool) ([]prolly.Subtree, error) {
	root, err := history.LoadRoot(ctx, l.shop.Reader, h)
	if err != nil {
		return nil, err
	}
	trees := history.Tree(root.Log)
	if withTop {
		trees = append(trees, history.Tree(root.Top)...)
	}
	return l.segmentsUnder(ctx, trees, l.custody.seen)
}

// segmentsUnder walks top trees and logs, fetching what the store lacks of them,
// and returns the segments that they list. It skips the nodes in seen, and adds the others.
func (s *Station) segmentsUnder(ctx context.Context, trees []prolly.Subtree, seen *sync.Map) (segments []prolly.Subtree, err error) {
	enter := func(sub prolly.Subtree) bool {
		_, before := seen.LoadOrStore(sub.Hash, nil)
		if !before && sub.Anchor != nil {
			segments = append(segments, sub)
		}
		return !before && sub.Anchor == nil && (sub.Kind != prolly.Leaf || !s.store.Has(sub.Hash))
	}
	err = prolly.Walk(ctx, s.shop.Reader, trees, nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	return segments, err
}

// takeRoot makes the store hold this station's share of a root.
func (l *look) takeRoot(ctx context.Context, h chunk.Hash) (failure error) {
	segments, failure := l.listSegments(ctx, h, true)
	segments = slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !l.inCustody(seg.Anchor) || l.holdsWhole(seg.Hash) })
	var lacking []prolly.Subtree
	for batch := range slices.Chunk(segments, repairBatch) {
		l.fetched.Store(true)
		left, err := l.takeSegments(ctx, batch)
		lacking, failure = append(lacking, left...), cmp.Or(failure, err)
	}
	if failure == nil {
		return nil
	}
	if errors.Is(failure, op.ErrUnreachable) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.gaps = append(l.gaps, gap{h, lacking})
	}
	return fmt.Errorf("root %s: %w", h.Short(), failure)
}

// takeSegments fetches and marks some segments, and returns those that it could not get.
func (s *Station) takeSegments(ctx context.Context, segments []prolly.Subtree) (lacking []prolly.Subtree, failure error) {
	defer s.db.Work()()
	if failure = s.complete(ctx, segments); failure != nil {
		local := fetch.Reader{Store: s.store}
		segments = slices.DeleteFunc(slices.Clone(segments), func(seg prolly.Subtree) bool {
			if local.Secure(ctx, fetch.Want{From: []prolly.Subtree{seg}}) == nil {
				return false
			}
			lacking = append(lacking, seg)
			return true
		})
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
	runs, err := s.db.FindRuns(ctx, want)
	if err != nil {
		return err
	}
	shelf := history.Shelf{Store: s.store}
	if runs = slices.DeleteFunc(runs, shelf.Has); len(runs) == 0 {
		return nil
	}
	for _, h := range basesOf(runs) {
		if _, err := s.holdBase(ctx, h); err != nil {
			return err
		}
	}
	return s.db.Shelve(ctx, runs)
}
