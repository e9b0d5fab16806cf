// Package settle turns commits into a settled root.
//
// The work has two stages. The first applies sorted rows to the document
// segments that they touch, and derives the changes to the indexes. The second
// applies those to the index segments. Each segment is built on its own, so a
// [Merger] can do all of them ([Merger.Apply], [Merger.Merge]), or stations can share
// them out; the root is the same. Either way, the segments become a root only if
// their [Sums] agree.
package settle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A Merger is where one peer settles: its chunks, and its room for sorting.
type Merger struct {
	Reader fetch.Reader
	Space  *extsort.Space
	Bits   int // one key in 2^Bits is an anchor
	// Tops, if set, is where Check and Assemble read top nodes in place of Reader.
	Tops chunk.Source
}

func (s Merger) tops() chunk.Source {
	if s.Tops != nil {
		return s.Tops
	}
	return s.Reader
}

// Apply returns the settled root of base and a plan. The root's chunks are in the store, but not yet synced.
func (s Merger) Apply(ctx context.Context, base history.Root, plan history.Plan) (history.Root, error) {
	if len(plan.Parts) == 0 {
		return base, nil
	}
	for _, p := range plan.Parts {
		if err := s.CheckEnd(ctx, p); err != nil {
			return history.Root{}, err
		}
	}
	lot, err := s.Stage(ctx, history.RunsOf(plan.All()))
	if err != nil {
		return history.Root{}, err
	}
	defer lot.Rows.Close()
	log, err := plan.Log(ctx, s.Reader, s.Reader.Store, base)
	if err != nil {
		return history.Root{}, err
	}
	edits, err := s.editsIn(ctx, plan)
	if err != nil {
		return history.Root{}, err
	}
	batch := NewBatch(ctx, s.Reader, base, plan)
	return s.alone(ctx, base, lot.Rows, edits, batch.Anchors(lot.Anchors), batch, log)
}

// Merge returns the settled root of all that a and b hold, by diffing them.
// It reads and writes in proportion to their difference. No fork may lie between
// them: see [history.Ancestry.Diffable].
func (s Merger) Merge(ctx context.Context, a, b history.Root) (history.Root, error) {
	tips, err := history.Beyond(ctx, s.Reader, a, b)
	if err != nil || len(tips) == 0 {
		return a, err
	}
	if contained, err := b.Contains(ctx, s.Reader, a); err != nil || contained {
		return b, err
	}
	ours, theirs := history.NewPast(ctx, s.Reader, history.Settled(a.Hash)), history.NewPast(ctx, s.Reader, history.Settled(b.Hash))
	oursHas, theirsHas := ours.Has, theirs.Has
	rows := s.Space.NewSet()
	defer rows.Close()
	var mu sync.Mutex
	var anchors [][]byte
	err = s.DiffDocuments(ctx, a, b, rows, func(w *extsort.Writer, key, inA, inB []byte) error {
		if inB == nil {
			return nil
		}
		var buf [1024]byte
		merged, err := record.Merge(buf[:0], inA, inB, oursHas, theirsHas)
		if errors.Is(err, record.ErrCrowded) || len(merged) > record.MaxState {
			merged, err = append([]byte{unmerged}, inB...), nil
		}
		if err != nil || bytes.Equal(merged, inA) {
			return err
		}
		if prolly.IsAnchor(key, s.Bits) {
			mu.Lock()
			anchors = append(anchors, bytes.Clone(key))
			mu.Unlock()
		}
		return w.Add(key, merged)
	})
	if err = cmp.Or(ours.Err(), theirs.Err(), err); err != nil {
		return history.Root{}, err
	}
	log, err := a.AdvanceLog(ctx, s.Reader, s.Reader.Store, tips)
	if err != nil {
		return history.Root{}, err
	}
	return s.alone(ctx, a, rows, uint64(rows.Rows()), SortKeys(anchors), mergeRule{merger: s, other: b, ours: ours, theirs: theirs}, log)
}

// DiffDocuments calls f, concurrently, for each document whose stored state in a
// and b differs. f may add rows to out through the writer that it is given.
func (s Merger) DiffDocuments(ctx context.Context, a, b history.Root, out *extsort.Set, f func(w *extsort.Writer, key, inA, inB []byte) error) error {
	documents := prolly.Spans{prolly.RangeSpan(byte(index.Documents))}
	var sides [2][]prolly.Subtree
	cuts := [][]byte{documents[0].Lo, documents[0].Hi}
	for i, root := range []history.Root{a, b} {
		var err error
		if sides[i], err = prolly.Segments(ctx, s.Reader, root.Top, documents); err != nil {
			return err
		}
		for _, seg := range sides[i] {
			cuts = append(cuts, seg.Anchor)
		}
	}
	cuts = SortKeys(cuts)
	return each(ctx, len(cuts)-1, func(ctx context.Context, next func() (int, bool)) error {
		w := out.NewWriter()
		for i, ok := next(); ok; i, ok = next() {
			span := prolly.Span{Lo: cuts[i], Hi: cuts[i+1]}
			inA, inB := segmentAt(sides[0], span.Lo), segmentAt(sides[1], span.Lo)
			src := s.Reader.Source(slices.Concat(inB, inA, []prolly.Subtree{{}})[0].Anchor)
			err := prolly.Diff(ctx, src, inA, inB, prolly.Spans{span}, func(key, av, bv []byte) error {
				if !span.Contains(key) {
					return nil
				}
				return f(w, key, av, bv)
			})
			if err != nil {
				w.Close()
				return err
			}
		}
		return w.Close()
	})
}

// segmentAt returns the one of segs that holds key, if any.
func segmentAt(segs []prolly.Subtree, key []byte) []prolly.Subtree {
	i, found := slices.BinarySearchFunc(segs, key, func(s prolly.Subtree, key []byte) int { return bytes.Compare(s.Anchor, key) })
	if found {
		i++
	}
	return segs[max(i-1, 0):i]
}

// alone runs both stages on this peer, fetching the leaves that it needs. The rule must find so many edits in rows.
func (s Merger) alone(ctx context.Context, base history.Root, rows *extsort.Set, edits uint64, anchors [][]byte, rule Rule, log chunk.Hash) (history.Root, error) {
	documents, err := s.localJob(ctx, base, anchors, nil, rows, DocumentKeys)
	if err != nil {
		return history.Root{}, err
	}
	changes := s.Space.NewSet()
	defer changes.Close()
	outcome, err := s.Documents(ctx, documents, rule, changes)
	if err != nil {
		return history.Root{}, err
	}
	rows.Close() // its scratch space is as large as the edits
	indexes, err := s.localJob(ctx, base, outcome.Added, outcome.Removed, changes, DerivedKeys)
	if err != nil {
		return history.Root{}, err
	}
	built, err := s.Indexes(ctx, indexes)
	if err != nil {
		return history.Root{}, err
	}
	outcome.Add(built)
	tasks := slices.Concat(documents.Tasks, indexes.Tasks)
	if err := s.check(ctx, base, edits, tasks, outcome.Segments, outcome.Total()); err != nil {
		return history.Root{}, err
	}
	return s.Assemble(ctx, s.Reader.Store, base, tasks, outcome.Segments, log)
}

func (s Merger) localJob(ctx context.Context, base history.Root, added, removed [][]byte, rows *extsort.Set, within prolly.Spans) (Job, error) {
	if !s.Reader.Alone() {
		if err := s.Reader.Refresh(ctx, history.Tree(base.Top), rowSelector{rows}, fetch.Top); err != nil {
			return Job{}, err
		}
	}
	grid := NewGrid(s.Reader, base.Top)
	cover, err := grid.Cover(ctx, rows)
	if err != nil {
		return Job{}, err
	}
	touched, err := grid.Spans(ctx, cover)
	if err != nil {
		return Job{}, err
	}
	tasks, err := prolly.Plan(ctx, s.Reader, base.Top, added, removed, touched.Intersect(within))
	if err != nil {
		return Job{}, err
	}
	if !s.Reader.Alone() {
		if err := s.Reader.Refresh(ctx, OldSegments(tasks), rowSelector{rows}, fetch.Leaves); err != nil {
			return Job{}, err
		}
	}
	build := func(ctx context.Context, t prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
		return prolly.BuildSegment(ctx, s.Source(t), s.Reader.Store, t.Span, t.Old, e)
	}
	return Job{Base: base, Tasks: tasks, Rows: []*extsort.Set{rows}, Consume: true, Build: build}, nil
}

// Source returns where the nodes of a task's old segments come from.
func (s Merger) Source(t prolly.Task, hint ...[32]byte) chunk.Source {
	if len(t.Old) == 0 {
		return s.Reader
	}
	return s.Reader.Source(t.Old[0].Anchor, hint...)
}

// OldSegments returns the segments that the tasks start from, each once.
func OldSegments(tasks []prolly.Task) []prolly.Subtree {
	old := slices.Grow([]prolly.Subtree(nil), len(tasks))
	for _, t := range tasks {
		old = append(old, t.Old...)
	}
	return slices.CompactFunc(old, func(a, b prolly.Subtree) bool { return a.Hash == b.Hash })
}

// Assemble makes the root that has the built segments in place of the tasks'
// old ones, and the given log.
func (s Merger) Assemble(ctx context.Context, sink chunk.Sink, base history.Root, tasks []prolly.Task, built []prolly.Subtree, log chunk.Hash) (history.Root, error) {
	built = slices.Clone(built)
	for _, t := range tasks {
		for _, anchor := range t.Drops {
			built = append(built, prolly.Subtree{Anchor: anchor})
		}
	}
	slices.SortFunc(built, func(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) })
	top, err := prolly.EditTop(ctx, s.tops(), sink, base.Top, built)
	if err != nil {
		return history.Root{}, err
	}
	return s.putRoot(sink, top, log)
}

// AssembleList is Assemble for one stage's list of tasks.
func (s Merger) AssembleList(ctx context.Context, sink chunk.Sink, base history.Root, built prolly.Rebuilt, log chunk.Hash) (history.Root, error) {
	top, err := built.EditTop(ctx, s.tops(), sink, base.Top)
	if err != nil {
		return history.Root{}, err
	}
	return s.putRoot(sink, top, log)
}

func (s Merger) putRoot(sink chunk.Sink, top, log chunk.Hash) (history.Root, error) {
	root := history.NewRoot(s.Bits, top, log)
	return root, sink.Put(root.Chunk(), chunk.Chunk{})
}

// rowSelector selects the keys that a set has rows for.
type rowSelector struct{ rows *extsort.Set }

func (r rowSelector) Overlaps(lo, hi []byte) bool {
	it := r.rows.Read(lo, hi)
	defer it.Close()
	return it.Next() || it.Err() != nil // whoever reads the rows will meet the error
}

// SortKeys sorts keys in place, and drops repeats.
func SortKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// each runs workers that share out the numbers below n. Each worker draws its
// numbers in ascending order, and next reports false once any worker has failed.
func each(ctx context.Context, n int, worker func(ctx context.Context, next func() (int, bool)) error) error {
	return eachOn(ctx, op.Workers(), n, worker)
}

// eachOn is each with so many workers.
func eachOn(ctx context.Context, workers, n int, worker func(ctx context.Context, next func() (int, bool)) error) error {
	g, workCtx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	drawn := 0
	next := func() (int, bool) {
		mu.Lock()
		defer mu.Unlock()
		drawn++
		return drawn - 1, drawn <= n && workCtx.Err() == nil
	}
	for range min(n, workers) {
		g.Go(func() error { return worker(workCtx, next) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// Each calls f for every number below n, on as many goroutines as a stage uses,
// and stops at the first failure.
func Each(ctx context.Context, n int, f func(ctx context.Context, i int) error) error {
	return each(ctx, n, func(ctx context.Context, next func() (int, bool)) error {
		for i, ok := next(); ok; i, ok = next() {
			if err := f(ctx, i); err != nil {
				return err
			}
		}
		return nil
	})
}
