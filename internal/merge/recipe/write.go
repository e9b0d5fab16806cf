package recipe

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/wire"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	pageBytes = 256 << 10
	// Sent rows are packed so few to a leaf that it is well below a node's greatest weight.
	packRows  = 64
	packBytes = 64 << 10
)

func printOf(key []byte) uint16 { return uint16(xxh3.Hash(key)) }

// Write passes emit the pages of one segment's recipe. It reads the inner nodes
// of both roots, and only those leaves in which they differ.
func Write(ctx context.Context, r fetch.Reader, o Order, seg Segment, emit func(p Page, last bool) error) error {
	sel, err := o.Select.Selector()
	if err != nil {
		return err
	}
	w := &writer{
		ctx: ctx, store: r.Store, sel: within{seg.New.Span, sel}, emit: emit, known: o.Known, gaps: seg.Gaps, oldLeaf: -1,
		settled: history.NewPast(ctx, r, history.Version{Bases: o.Known.Bases}),
	}
	var g errgroup.Group
	for _, from := range [][]prolly.Subtree{{seg.New}, seg.Old} {
		g.Go(func() error { return r.Ensure(ctx, fetch.Want{From: from, Select: o.Select, Depth: fetch.Inner}) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	differing, err := w.survey(seg, sel)
	if err != nil {
		return err
	}
	if err := r.Ensure(ctx, fetch.Want{From: differing, Depth: fetch.Single}); err != nil {
		return err
	}
	if err := w.subtree(seg.New); err != nil {
		return err
	}
	return cmp.Or(w.settled.Err(), w.endPage(true))
}

type writer struct {
	ctx     context.Context
	store   *chunk.Store
	sel     prolly.Selector
	known   history.Version
	settled *history.Past // of known's bases
	emit    func(p Page, last bool) error

	old    *catalogue
	gaps   prolly.Spans
	places map[chunk.Hash]int // in the catalogue, of all but the segments themselves
	// The old row that the next new one is compared with.
	oldLeaf, oldRow int
	oldNode         *prolly.Node

	page         Page
	sentBytes    int
	keys, values [][]byte // sent rows that are not packed yet
	at           cursor
	run          run
	ownBehind    bool // the boat's next own row may lie under a subtree that was pointed to
}

// A run is a step that may yet grow.
type run struct {
	step        byte
	leaf, first int // of takeOld; first also of keepOld
	length      int
}

// survey makes the catalogue, and returns the selected leaves that only one of the roots has.
func (w *writer) survey(seg Segment, sel prolly.Selector) (differing []prolly.Subtree, err error) {
	if w.old, err = newCatalogue(w.ctx, w.store, seg, sel); err != nil {
		return nil, err
	}
	w.places = make(map[chunk.Hash]int, len(w.old.subtrees))
	for i := len(seg.Old); i < len(w.old.subtrees); i++ {
		w.places[w.old.subtrees[i].Hash] = i
	}
	now, err := newCatalogue(w.ctx, w.store, Segment{New: seg.New, Old: []prolly.Subtree{seg.New}}, sel)
	if err != nil {
		return nil, err
	}
	stays := map[chunk.Hash]bool{}
	for i := range now.leaves {
		if _, held := w.held(now.leaf(i)); held {
			stays[now.leaf(i).Hash] = true
		} else {
			differing = append(differing, now.leaf(i))
		}
	}
	for i := range w.old.leaves {
		if !stays[w.old.leaf(i).Hash] {
			differing = append(differing, w.old.leaf(i))
		}
	}
	return differing, nil
}

func (w *writer) selects(s prolly.Span) bool { return w.sel.Overlaps(s.Lo, s.Hi) }

// held returns s's place in the catalogue, if the boat has all of it that it keeps.
// A node's span, and so whether it is selected, can change while the node stays.
func (w *writer) held(s prolly.Subtree) (int, bool) {
	place, ok := w.places[s.Hash]
	if !ok {
		return 0, false
	}
	was := w.old.subtrees[place].Span
	return place, w.selects(was) && !w.gaps.Overlaps(was.Lo, was.Hi) || !w.selects(s.Span)
}

// subtree writes the steps that push s.
func (w *writer) subtree(s prolly.Subtree) error {
	n, err := open(w.ctx, w.store, s)
	if err != nil {
		return err
	}
	if n.Kind() == prolly.Leaf {
		return w.leaf(n)
	}
	children := n.Children(s)
	for _, child := range children {
		if place, ok := w.held(child); ok {
			w.extend(run{step: keepOld, first: place})
		} else if !w.selects(child.Span) {
			w.page.Steps = append(wire.AppendBytes(w.step(point), child.Span.Lo), child.Hash[:]...)
			w.page.Steps = binary.AppendUvarint(w.page.Steps, child.Count)
			w.ownBehind = true
		} else if err := w.subtree(child); err != nil {
			return err
		}
	}
	w.page.Steps = binary.AppendUvarint(append(w.step(endInner), children[0].Level+1), uint64(len(children)))
	return nil
}

func (w *writer) leaf(n *prolly.Node) error {
	if w.sentBytes+len(w.page.Steps)+len(w.page.Prints) >= pageBytes {
		if err := w.endPage(false); err != nil {
			return err
		}
	}
	if err := w.seekOld(n.Key(0)); err != nil {
		return err
	}
	for i := range n.Len() {
		key, value := n.Key(i), n.Value(i)
		old, err := w.oldValue(key)
		switch {
		case err != nil:
			return err
		case old != nil && bytes.Equal(old, value):
			w.extend(run{step: takeOld, leaf: w.oldLeaf, first: w.oldRow})
		case w.isOwn(key, value):
			if w.ownBehind {
				w.page.Steps, w.ownBehind = wire.AppendBytes(w.step(skipOwnTo), key), false
			}
			w.extend(run{step: takeOwn})
			w.page.Prints = binary.BigEndian.AppendUint16(w.page.Prints, printOf(key))
		default:
			w.extend(run{step: takeSent})
			w.send(key, value)
		}
	}
	w.page.Steps = w.step(endLeaf)
	return nil
}

// seekOld moves, without reading those between, to the last old leaf that starts at or before key.
func (w *writer) seekOld(key []byte) (err error) {
	leaf := w.oldLeaf
	for leaf+1 < len(w.old.leaves) && bytes.Compare(w.old.leaf(leaf+1).Span.Lo, key) <= 0 {
		leaf++
	}
	if leaf != w.oldLeaf {
		w.oldLeaf, w.oldRow, w.oldNode = leaf, 0, nil
		if s := w.old.leaf(leaf); s.Span.Contains(key) {
			w.oldNode, err = open(w.ctx, w.store, s)
		}
	}
	return err
}

// oldValue returns what the boat's old leaves have under key. Keys must ascend.
func (w *writer) oldValue(key []byte) ([]byte, error) {
	if err := w.seekOld(key); err != nil || w.oldNode == nil {
		return nil, err
	}
	for ; w.oldRow < w.oldNode.Len(); w.oldRow++ {
		if order := bytes.Compare(w.oldNode.Key(w.oldRow), key); order == 0 {
			return w.oldNode.Value(w.oldRow), nil
		} else if order > 0 {
			break
		}
	}
	return nil, nil
}

// isOwn reports whether the boat has worked out this row itself: its pending
// commits wrote to the record, and no commit that it doesn't know has left a dot.
// Outside what it keeps, it doesn't know the fields under a tombstone. Nor does it work out
// what an import leaves of the settled values, or a record that it has withdrawn.
func (w *writer) isOwn(key []byte, state record.State) bool {
	if len(w.known.Tips) == 0 {
		return false
	}
	var pending, unseen, settled, imported bool
	state.Sources(func(s record.Source) {
		if w.settled.Has(s.Dot) {
			settled = true
			return
		}
		pending, imported = true, imported || s.Stamp == record.Import
		unseen = unseen || w.known.Seq(s.Dot.Writer) < s.Dot.Seq || s.Mark == record.MarkWithdrawn
	})
	return pending && !unseen && !(imported && settled) && (state.Live() || w.sel.Overlaps(key, append(slices.Clip(key), 0)))
}

func (w *writer) send(key, value []byte) {
	size := len(key) + len(value)
	if len(w.keys) == packRows || w.sentBytes/packBytes != (w.sentBytes+size)/packBytes {
		w.pack()
	}
	w.keys, w.values, w.sentBytes = append(w.keys, key), append(w.values, value), w.sentBytes+size
}

func (w *writer) pack() {
	if len(w.keys) > 0 {
		w.page.Rows = append(w.page.Rows, prolly.LeafBytes(w.keys, w.values))
		w.keys, w.values = w.keys[:0], w.values[:0]
	}
}

// extend adds one row or subtree to the open run, or starts another.
func (w *writer) extend(next run) {
	follows := next.step == takeOwn || next.step == takeSent || next.leaf == w.run.leaf && next.first == w.run.first+w.run.length
	if w.run.length == 0 || next.step != w.run.step || !follows {
		w.endRun()
		w.run = next
	}
	w.run.length++
}

func (w *writer) endRun() {
	r := w.run
	if w.run = (run{}); r.length == 0 {
		return
	}
	steps := append(w.page.Steps, r.step)
	switch r.step {
	case takeOld:
		steps = binary.AppendUvarint(steps, uint64(r.leaf-w.at.leaf))
		steps = binary.AppendUvarint(steps, uint64(r.first-w.at.rowIn(r.leaf)))
		w.at.leaf, w.at.row = r.leaf, r.first+r.length
	case keepOld:
		steps = binary.AppendVarint(steps, int64(r.first-w.at.kept))
		w.at.kept = r.first + r.length
	}
	w.page.Steps = binary.AppendUvarint(steps, uint64(r.length))
}

// step returns the page's steps with one more, for its operands to be appended.
func (w *writer) step(step byte) []byte {
	w.endRun()
	return append(w.page.Steps, step)
}

func (w *writer) endPage(last bool) error {
	w.endRun()
	w.pack()
	page := w.page
	w.page, w.sentBytes = Page{}, 0
	return w.emit(page, last)
}
