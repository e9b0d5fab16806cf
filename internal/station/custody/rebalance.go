package station

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/fetch"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
)

// Custodians fetch their shares by themselves. A station that holds more than
// its own, as a stand-in, a former custodian or a cache, only has to keep that
// until they say that they have.
var holdsMethod = link.Method{Name: "holds", MaxConcurrent: 4, MaxBytes: 64 << 20, Bulk: true}

const (
	holdsTimeout = 20 * time.Second
	holdsBatch   = 1 << 16
)

type holdsRequest struct {
	// If it is set, the answer is empty unless the rosters agree. Otherwise two
	// stations might each take the other for the custodian, and both drop a copy.
	Roster   chunk.Hash
	Segments []chunk.Hash
	Runs     []commits
	Root     chunk.Hash // if set, asks after its top tree and log
}

// commits are a writer's, from First to Tip, in whatever runs.
type commits struct {
	_     struct{} `cbor:",toarray"`
	First uint64
	Tip   history.Tip
}

// A holdsAnswer has the positions of what is held whole.
type holdsAnswer struct {
	Segments, Runs []int
	Root           bool
}

func (s *Station) serveHolds(ctx context.Context, _ member.Member, req holdsRequest) (a holdsAnswer, err error) {
	if !req.Roster.IsZero() && req.Roster != s.roster().Digest() {
		return a, nil
	}
	for i, h := range req.Segments {
		if s.holdsWhole(h) {
			a.Segments = append(a.Segments, i)
		}
	}
	a.Root = !req.Root.IsZero() && s.holdsTop(ctx, req.Root)
	for i, c := range req.Runs {
		runs, err := history.Shelf{Store: s.store}.Runs(history.Stretch{Writer: c.Tip.Writer, From: c.First, To: c.Tip.Seq})
		if err != nil {
			return a, err
		}
		if parts, ok := history.Cover(runs, c.First-1, c.Tip); ok && !slices.ContainsFunc(parts, func(p history.Part) bool { return !s.holdsRun(ctx, p.Info) }) {
			a.Runs = append(a.Runs, i)
		}
	}
	return a, s.store.Sync() // a mark is visible before it is durable
}

// holdsTop reports whether the store holds a root's chunk, top tree and log.
func (s *Station) holdsTop(ctx context.Context, h chunk.Hash) bool {
	local := fetch.Reader{Store: s.store}
	root, err := history.LoadRoot(ctx, local, h)
	return err == nil && local.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Depth: fetch.Top}) == nil &&
		local.Ensure(ctx, fetch.Want{From: history.Tree(root.Log)}) == nil
}

// A surplus is what a station holds beyond its share.
type surplus struct {
	segments []prolly.Subtree // of which it holds any part
	runs     []history.Info   // settled ones
}

// fetchTops fetches the top trees that the store has nothing of, and stops at the first failure. A station
// that refills lacks hundreds. The walk in findSurplus would fetch them a node at a time, and rest after each.
func (s *Station) fetchTops(ctx context.Context, roots []chunk.Hash) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(rootsAtOnce)
	for _, h := range roots {
		g.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			root, err := history.LoadRoot(ctx, s.shop.Reader, h)
			if err == nil && !s.store.Has(root.Top) {
				err = s.shop.Reader.RefreshBeside(ctx, history.Tree(s.Head().Top), history.Tree(root.Top), fetch.Top, s.topHint()...)
			}
			if err != nil {
				return fmt.Errorf("list the segments of root %s: %w", h.Short(), err)
			}
			return nil
		})
	}
	return g.Wait()
}

// findSurplus also returns the roots' segments, apart from those that the store knew nothing of.
func (s *Station) findSurplus(ctx context.Context, roots []chunk.Hash, pause func()) (sur surplus, listed *hashSet, err error) {
	if err := s.fetchTops(ctx, roots); err != nil {
		return sur, nil, err
	}
	listed = new(hashSet)
	marked := map[chunk.Hash]bool{} // a damaged one must keep its mark, for the audit to find
	if err := s.eachWhole(func(segment chunk.Hash, _ int64) error { marked[segment] = true; return nil }); err != nil {
		return sur, nil, err
	}
	held := func(seg prolly.Subtree) bool { pause(); return marked[seg.Hash] || s.store.Has(seg.Hash) }
	for _, h := range roots {
		root, err := history.LoadRoot(ctx, s.shop.Reader, h)
		if err != nil {
			return sur, nil, err
		}
		segments, _, err := s.segmentsUnder(ctx, s.shop.Reader, history.Tree(root.Top), listed, held)
		if err != nil {
			return sur, nil, fmt.Errorf("list the segments of root %s: %w", h.Short(), err)
		}
		for _, seg := range segments {
			if !s.inCustody(seg.Anchor) {
				sur.segments = append(sur.segments, seg)
			}
		}
	}
	// Until this peer's own head has moved on, it may need a run that the station's has.
	base, err := history.LoadRoot(ctx, s.shop.Reader, s.db.Head().Bases[0])
	if err != nil {
		return sur, nil, err
	}
	ledger := history.NewLedger(ctx, s.shop.Reader, base)
	err = history.Shelf{Store: s.store}.Each(func(info history.Info) error {
		if s.inCustody(info.Writer[:]) {
			return nil
		}
		chain, err := ledger.Chain(info.Writer)
		if held, _ := chain.Holds(info.LastTip()); held {
			sur.runs = append(sur.runs, info)
		}
		return err
	})
	return sur, listed, err
}

// confirm returns the part of a surplus that its custodians say that they hold.
// It takes all of them for a whole copy, but two for part of a segment, so that
// one station that is down doesn't make every cache grow.
func (s *Station) confirm(ctx context.Context, sur surplus) (safe surplus) {
	roster := s.roster()
	copies := min(member.Copies, len(roster.Stations()))
	for batch := range slices.Chunk(sur.segments, holdsBatch) {
		counts := s.countHolders(ctx, roster, len(batch), func(i int) []byte { return batch[i].Anchor },
			func(req *holdsRequest, i int) { req.Segments = append(req.Segments, batch[i].Hash) })
		for i, seg := range batch {
			if counts[i] == copies && copies > 0 || counts[i] >= 2 && !s.holdsWhole(seg.Hash) {
				safe.segments = append(safe.segments, seg)
			}
		}
	}
	for batch := range slices.Chunk(sur.runs, holdsBatch/16) {
		counts := s.countHolders(ctx, roster, len(batch), func(i int) []byte { return batch[i].Writer[:] },
			func(req *holdsRequest, i int) {
				req.Runs = append(req.Runs, commits{First: batch[i].First, Tip: batch[i].LastTip()})
			})
		for i, run := range batch {
			if counts[i] == copies && copies > 0 {
				safe.runs = append(safe.runs, run)
			}
		}
	}
	return safe
}

// countHolders returns how many other custodians hold each of n segments, or n runs.
func (s *Station) countHolders(ctx context.Context, roster *member.Roster, n int, key func(i int) []byte, add func(req *holdsRequest, i int)) []int {
	var to []member.ID
	shares := map[member.ID][]int{}
	for i := range n {
		for _, id := range roster.Custodians(key(i)) {
			if shares[id] = append(shares[id], i); len(shares[id]) == 1 && id != s.self {
				to = append(to, id)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	answers := askEachFor[holdsRequest, holdsAnswer](ctx, s, s.up(to), holdsMethod, func(id member.ID) holdsRequest {
		req := holdsRequest{Roster: roster.Digest()}
		for _, i := range shares[id] {
			add(&req, i)
		}
		return req
	})
	counts := make([]int, n)
	for id, a := range answers {
		for _, at := range slices.Compact(slices.Sorted(slices.Values(append(a.Segments, a.Runs...)))) {
			if at >= 0 && at < len(shares[id]) {
				counts[shares[id][at]]++
			}
		}
	}
	return counts
}

// shoreRoots returns the retained roots that stations have settled.
func (s *Station) shoreRoots() (roots []chunk.Hash, err error) {
	err = s.eachShoreRoot(func(named history.Named) error {
		if !named.Collected {
			roots = append(roots, named.Hash)
		}
		return nil
	})
	return roots, err
}

func (s *Station) retired() bool {
	e, _ := s.roster().Station(s.self)
	return e.Retired
}

// HandOn waits until the other stations hold all that this one does, which must have retired.
func (s *Station) HandOn(ctx context.Context) error {
	waitCtx, patience := op.Wait(ctx)
	defer patience.End()
	most, least := 0, -1
	for {
		left, err := s.notHandedOn(op.WithTimeout(waitCtx, repairPatience))
		if err == nil && left == 0 {
			return nil
		}
		if err == nil && (left < least || least < 0) {
			least, most = left, max(most, left)
			patience.Advanced()
			op.Report(ctx, op.Progress{Stage: "handing on", Unit: "segments", Done: int64(most - left), Total: int64(most)})
		} else {
			s.stock.asked.Clear() // the others may have collected old roots that are left
		}
		if op.Sleep(waitCtx, custodyDelay/2) == nil {
			continue
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err == nil {
			err = fmt.Errorf("%d of its segments and runs are not on all their custodians", left)
		}
		return op.Unreachable("this station has retired, but keep it running and run retire again: %v", err)
	}
}

// notHandedOn counts what would lose a copy if this station were switched off.
func (s *Station) notHandedOn(ctx context.Context) (int, error) {
	if _, err := s.takeStock(ctx, s.recordKeepers()); err != nil {
		return 0, err
	}
	roots, err := s.shoreRoots()
	if err != nil {
		return 0, err
	}
	sur, _, err := s.findSurplus(ctx, roots, s.pacer(ctx))
	if err != nil {
		return 0, err
	}
	sur.segments = slices.DeleteFunc(sur.segments, func(seg prolly.Subtree) bool { return !s.holdsWhole(seg.Hash) })
	safe := s.confirm(ctx, sur)
	left := len(sur.segments) - len(safe.segments) + len(sur.runs) - len(safe.runs)
	if !s.db.Head().Equal(history.Settled(s.Head().Hash)) {
		left++ // findSurplus hasn't seen its latest runs
	}
	unsettled, err := s.unsettled(ctx)
	return left + len(unsettled), err
}
