package custody

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Custodians fetch their shares by themselves. A station that holds more than
// its own, as a stand-in, a former custodian or a cache, only has to keep that
// until they say that they have.
var holdsMethod = link.Method{Name: "holds", MaxConcurrent: 4, MaxBytes: 64 << 20, Bulk: true}

const (
	holdsTimeout = 20 * time.Second
	holdsBatch   = 1 << 16
)

// A prover says what this station holds, and finds out what others do.
type prover struct {
	*base
	serving  atomic.Pointer[time.Time] // since when; nil if the station is only open
	auditors chan struct{}             // bounds the segments being verified
}

type holdsRequest struct {
	// If it is set, the answer is empty unless the rosters agree. Otherwise two
	// stations might each take the other for the custodian, and both drop a copy.
	Roster   chunk.Hash
	Segments []chunk.Hash
	// If the segments' anchors are given, only those count that are in the station's custody. Its map of homes may differ too.
	Anchors []member.KeyHash `cbor:",omitempty"`
	Runs    []commits
	Root    chunk.Hash // if set, asks after its top tree and log
	InInbox bool       `cbor:",omitempty"` // only runs count that it is trying to have settled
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

func (pr *prover) serveHolds(ctx context.Context, _ member.Member, req holdsRequest) (holdsAnswer, error) {
	return pr.answerHolds(ctx, req, pr.canRead, pr.db.HoldsShelved)
}

// A heldIf reports whether a segment that is marked, or a run that is shelved, counts as held.
type heldIf[T any] func(context.Context, T) bool

func (pr *prover) answerHolds(ctx context.Context, req holdsRequest, segment heldIf[chunk.Hash], run heldIf[history.Info]) (a holdsAnswer, err error) {
	if !req.Roster.IsZero() && req.Roster != pr.roster().Digest() {
		return a, nil
	}
	a.Segments = pr.heldSegments(ctx, req, segment)
	a.Root = !req.Root.IsZero() && pr.holdsTop(ctx, req.Root)
	inInbox := map[history.Tip]bool{}
	if req.InInbox {
		unsettled, err := pr.host.Unsettled(op.WithTimeout(ctx, peers.FetchTimeout(pr.x)))
		if err != nil {
			return a, err
		}
		for _, run := range unsettled {
			inInbox[run.LastTip()] = true
		}
	}
	// The same commits may be in runs with different custodians, who must not each rely on the other's surplus.
	held, err := pr.runsOf(req.Runs, func(r history.Info) bool { return req.Roster.IsZero() || pr.InCustody(r.Key()) })
	if err != nil {
		return a, err
	}
	sound := map[chunk.Hash]bool{} // one run here may have the commits of many of the caller's
	lacks := func(p history.Part) bool {
		sound[p.Hash] = sound[p.Hash] || run(ctx, p.Info)
		return !sound[p.Hash]
	}
	for i, c := range req.Runs {
		if req.InInbox && !inInbox[c.Tip] {
			continue
		}
		if parts, ok := history.Cover(held[c.Tip.Writer].near(c), c.First-1, c.Tip); ok && !slices.ContainsFunc(parts, lacks) {
			a.Runs = append(a.Runs, i)
		}
	}
	return a, pr.store.Sync() // a mark is visible before it is durable
}

// heldSegments returns the positions of those of a request's segments that count.
func (pr *prover) heldSegments(ctx context.Context, req holdsRequest, counts heldIf[chunk.Hash]) (held []int) {
	anchors, positions := make([]member.KeyHash, len(req.Segments)), make([]int, len(req.Segments))
	copy(anchors, req.Anchors)
	for i := range positions {
		positions[i] = i
	}
	slices.SortFunc(positions, func(a, b int) int { return cmp.Compare(anchors[a], anchors[b]) })
	for _, i := range positions {
		h, isOwn := req.Segments[i], i >= len(req.Anchors) || pr.roster().Keeps(pr.self, anchors[i])
		if isOwn && pr.HoldsWhole(h) && counts(ctx, h) {
			held = append(held, i)
		}
	}
	slices.Sort(held)
	return held
}

// writerRuns is some runs of one writer, in the order of their last commits.
type writerRuns struct {
	runs    []history.Info
	longest uint64 // the most commits that one has beyond its first
}

// runsOf reads the runs that may hold some commits, and that count. It reads each writer's once.
func (pr *prover) runsOf(asked []commits, counts func(history.Info) bool) (map[record.Writer]writerRuns, error) {
	stretches := make([]history.Stretch, len(asked))
	for i, c := range asked {
		stretches[i] = history.StretchTo(c.First-1, c.Tip)
	}
	held := map[record.Writer]writerRuns{}
	for _, own := range history.JoinByWriter(stretches) {
		runs, err := history.RunIndex{Store: pr.store}.Runs(history.Stretch{Writer: own[0].Writer, From: own[0].From, To: own[len(own)-1].To})
		if err != nil {
			return nil, err
		}
		var w writerRuns
		for _, r := range runs {
			if counts(r) {
				w = writerRuns{append(w.runs, r), max(w.longest, r.Last-r.First)}
			}
		}
		held[own[0].Writer] = w
	}
	return held, nil
}

// near returns the runs that end close enough to some commits to have any.
func (w writerRuns) near(c commits) []history.Info {
	runs := w.runs[sort.Search(len(w.runs), func(i int) bool { return w.runs[i].Last >= c.First }):]
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].Last > c.Tip.Seq+w.longest })]
}

// canRead tries a segment's first node if the disk has been failing reads. Nobody has a segment made again while a station vouches for it.
func (pr *prover) canRead(ctx context.Context, segment chunk.Hash) bool {
	if !pr.store.Misreads() {
		return true
	}
	_, err := chunk.GetOne(ctx, pr.store, segment)
	return err == nil
}

// holdsTop reports whether the store holds a root's chunk, top tree and log.
func (ba *base) holdsTop(ctx context.Context, h chunk.Hash) bool {
	return ba.holdsTopBeside(ctx, h, map[chunk.Hash]bool{})
}

// holdsTopBeside is holdsTop for one of many roots, which share most of their nodes. whole has those under which nothing is lacking.
func (ba *base) holdsTopBeside(ctx context.Context, h chunk.Hash, whole map[chunk.Hash]bool) bool {
	var lacks func(prolly.Subtree) bool
	lacks = func(sub prolly.Subtree) bool {
		if sub.Anchor != nil || whole[sub.Hash] {
			return false
		}
		children, held := ba.heldChildren(ctx, sub)
		if !held || slices.ContainsFunc(children, lacks) {
			return true
		} else if len(whole) >= maxSeen {
			clear(whole)
		}
		whole[sub.Hash] = true
		return false
	}
	root, err := history.LoadRoot(ctx, ba.store, h)
	return err == nil && !slices.ContainsFunc(append(history.Tree(root.Top), history.Tree(root.Log)...), lacks)
}

// A surplus is what a station holds beyond its share.
type surplus struct {
	segments []prolly.Subtree // of which it holds any part
	runs     []history.Info   // settled ones
}

// fetchTops fetches the top trees that the store has nothing of, and stops at the first failure. A station
// that refills lacks hundreds. The walk in list would fetch them a node at a time, and rest after each.
func (pr *prover) fetchTops(ctx context.Context, roots []chunk.Hash) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(rootsAtOnce)
	for _, h := range roots {
		g.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			root, err := history.LoadRoot(ctx, pr.reader, h)
			if err == nil && !pr.store.Has(root.Top) {
				err = pr.reader.RefreshBeside(ctx, history.Tree(pr.newest().Top), history.Tree(root.Top), fetch.Top)
			}
			if err != nil {
				return fmt.Errorf("list the segments of root %s: %w", h.Short(), err)
			}
			return nil
		})
	}
	return g.Wait()
}

// A listing is the segments of the retained roots that the store knows anything of.
type listing struct {
	marked  map[chunk.Hash]int64 // all marked segments, and when they were marked
	listed  map[chunk.Hash]bool  // segments, and the nodes of top trees above them
	foreign []prolly.Subtree     // those that are not in this station's custody
}

// list walks the roots' top trees. It doesn't look under the nodes that skip reports, unless they are in a head.
func (pr *prover) list(ctx context.Context, roots []chunk.Hash, skip func(chunk.Hash) bool, pause func()) (l listing, err error) {
	ctx = fetch.ForReading(ctx) // a full disk must not stand in the way of the collection that would empty it
	if err := pr.fetchTops(ctx, roots); err != nil && !fetch.MayCarryOn(ctx, err) {
		return l, err
	}
	l.marked, l.listed = map[chunk.Hash]int64{}, map[chunk.Hash]bool{}
	if err := pr.EachWhole(func(segment chunk.Hash, at int64) error { l.marked[segment] = at; return nil }); err != nil {
		return l, err
	}
	var heads []chunk.Hash
	for _, head := range pr.host.Heads() {
		heads = append(heads, head.Hash)
	}
	for i, h := range slices.Concat(heads, roots) {
		enter := func(sub prolly.Subtree) bool {
			if pause(); l.listed[sub.Hash] || sub.Anchor == nil && i >= len(heads) && skip(sub.Hash) {
				return false
			}
			// A damaged segment must keep its mark, for the audit to find.
			if _, marked := l.marked[sub.Hash]; sub.Anchor != nil && !marked && !pr.store.Has(sub.Hash) {
				return false
			}
			if l.listed[sub.Hash] = true; sub.Anchor != nil && !pr.keepsSegment(sub.Anchor) {
				l.foreign = append(l.foreign, sub)
			}
			return sub.Anchor == nil
		}
		root, err := history.LoadRoot(ctx, pr.reader, h)
		if err == nil {
			err = prolly.Walk(ctx, pr.reader, history.Tree(root.Top), nil, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
		}
		if err != nil {
			return l, fmt.Errorf("list the segments of root %s: %w", h.Short(), err)
		}
	}
	return l, nil
}

func skipNothing(chunk.Hash) bool { return false }

// findSurplus adds the runs to the foreign segments of a listing.
func (pr *prover) findSurplus(ctx context.Context, l listing) (sur surplus, err error) {
	ctx, sur.segments = fetch.ForReading(ctx), l.foreign
	// Until this peer's own head has moved on, it may need a run that the station's has.
	base, err := history.LoadRoot(ctx, pr.reader, pr.db.Head().Bases[0])
	if err != nil {
		return sur, err
	}
	ledger := history.NewLedger(ctx, pr.reader, base)
	err = history.RunIndex{Store: pr.store}.EachInParts(func(info history.Info) error {
		if pr.InCustody(info.Key()) {
			return nil
		}
		chain, err := ledger.Chain(info.Writer)
		if held, _ := chain.Holds(info.LastTip()); held {
			sur.runs = append(sur.runs, info)
		}
		return err
	})
	return sur, err
}

// confirm returns the part of a surplus that its custodians say that they hold.
// It takes all of them for a whole copy, but two for part of a segment, so that
// one station that is down doesn't make every cache grow. They go by their notes, so nothing may be dropped without prove.
func (pr *prover) confirm(ctx context.Context, sur surplus) surplus {
	return pr.confirmBy(ctx, sur, pr.askHolds)
}

// A holdsAsker sends each of some stations its request, and returns the answers that came.
type holdsAsker func(ctx context.Context, ids []member.ID, req func(member.ID) holdsRequest) map[member.ID]holdsAnswer

func (pr *prover) askHolds(ctx context.Context, ids []member.ID, req func(member.ID) holdsRequest) map[member.ID]holdsAnswer {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	return peers.AskEachFor[holdsRequest, holdsAnswer](ctx, pr.x, ids, holdsMethod, req)
}

func (pr *prover) confirmBy(ctx context.Context, sur surplus, ask holdsAsker) (safe surplus) {
	roster := pr.roster()
	copies := min(roster.Copies(), len(roster.Stations()))
	for batch := range slices.Chunk(sur.segments, holdsBatch) {
		counts := pr.countSegmentHolders(ctx, ask, roster, batch)
		for i, seg := range batch {
			if counts[i] == copies && copies > 0 || counts[i] >= 2 && !pr.HoldsWhole(seg.Hash) {
				safe.segments = append(safe.segments, seg)
			}
		}
	}
	for batch := range slices.Chunk(sur.runs, holdsBatch/16) {
		counts := pr.countHolders(ctx, ask, roster, len(batch), func(i int) []byte { return batch[i].Key() },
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

func (pr *prover) countSegmentHolders(ctx context.Context, ask holdsAsker, roster *member.Roster, segments []prolly.Subtree) []int {
	return pr.countHolders(ctx, ask, roster, len(segments), func(i int) []byte { return segments[i].Anchor },
		func(req *holdsRequest, i int) {
			req.Segments, req.Anchors = append(req.Segments, segments[i].Hash), append(req.Anchors, member.HashKey(segments[i].Anchor))
		})
}

// countHolders returns how many other custodians hold each of n segments, or n runs.
func (pr *prover) countHolders(ctx context.Context, ask holdsAsker, roster *member.Roster, n int, key func(i int) []byte, add func(req *holdsRequest, i int)) []int {
	var to []member.ID
	shares := map[member.ID][]int{}
	for i := range n {
		for _, id := range roster.Custodians(key(i)) {
			if shares[id] = append(shares[id], i); len(shares[id]) == 1 && id != pr.self {
				to = append(to, id)
			}
		}
	}
	answers := ask(ctx, peers.Up(pr.x, to), func(id member.ID) holdsRequest {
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

// FindCopies returns, for each run, those of its candidates that say that they hold it, and those that say that they don't.
func (pr *prover) FindCopies(ctx context.Context, runs []history.Info, candidates func(history.Info) []member.ID) (holders, lackers [][]member.ID) {
	var to []member.ID
	shares := map[member.ID][]int{}
	for i, run := range runs {
		for _, id := range candidates(run) {
			if shares[id] = append(shares[id], i); len(shares[id]) == 1 {
				to = append(to, id)
			}
		}
	}
	answers := peers.AskEachFor[holdsRequest, holdsAnswer](ctx, pr.x, to, holdsMethod, func(id member.ID) (req holdsRequest) {
		for _, i := range shares[id] {
			req.Runs = append(req.Runs, commits{First: runs[i].First, Tip: runs[i].LastTip()})
		}
		return req
	})
	holders, lackers = make([][]member.ID, len(runs)), make([][]member.ID, len(runs))
	for id, a := range answers {
		for at, i := range shares[id] {
			if _, held := slices.BinarySearch(a.Runs, at); held {
				holders[i] = append(holders[i], id)
			} else {
				lackers[i] = append(lackers[i], id)
			}
		}
	}
	return holders, lackers
}
