package keep

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// rebuild makes the changed leaves of k, one of kept, out of the old ones, if that is worth doing.
func (db *Keeper) rebuild(ctx context.Context, old history.Version, root history.Root, kept []index.Selection, k index.Selection) error {
	if !db.rebuilds(old) {
		return nil
	}
	piecemeal, _, _ := history.ReadMeta[bool](db.store, piecemealKey)
	if !piecemeal && !view.IsNarrowed(k) {
		order, err := db.orderFor(ctx, old, root, view.NeedsOf(k)[0])
		if err != nil {
			return err
		}
		return db.follow(ctx, order, kept)
	}
	lacked, err := db.lackedLeaves(ctx, root, k)
	for _, s := range lacked {
		if err != nil || s.Range != k.Range { // the boat works out its own rows only there
			continue
		}
		var order recipe.Order
		if order, err = db.orderWithGaps(ctx, old, root, s); err == nil && piecemeal {
			err = db.followByLeaf(ctx, order, kept)
		} else if err == nil {
			err = db.follow(ctx, order, kept)
		}
	}
	return err
}

// lackedLeaves selects the leaves of a kept query that the store lacks of a root. It fetches the nodes above them.
func (db *Keeper) lackedLeaves(ctx context.Context, root history.Root, k index.Selection) (lacked []index.Selection, err error) {
	pieces, err := db.piecesAt(ctx, root, k)
	if err != nil || db.views.HoldsAll(ctx, root, pieces) {
		return nil, err
	}
	if err := db.views.FetchDown(ctx, root, pieces, fetch.Inner); err != nil {
		return nil, err
	}
	for _, piece := range pieces {
		spans, err := db.gaps(ctx, history.Tree(root.Top), piece)
		if err != nil {
			return nil, err
		} else if len(spans) > 0 {
			lacked = append(lacked, index.Selection{Range: piece.Range, Spans: spans})
		}
	}
	return lacked, nil
}

// gaps returns the spans of the selected nodes that the store lacks.
func (db *Keeper) gaps(ctx context.Context, from []prolly.Subtree, s index.Selection) (spans prolly.Spans, err error) {
	sel, err := s.Selector()
	if err != nil {
		return nil, err
	}
	missing, err := fetch.Missing(ctx, db.store, from, sel, fetch.Leaves)
	for _, node := range missing {
		spans = spans.Append(node.Span)
	}
	return spans, err
}

// orderFor returns the order that brings a selection, all of which is aboard, from an old head to root.
func (db *Keeper) orderFor(ctx context.Context, old history.Version, root history.Root, s index.Selection) (recipe.Order, error) {
	order := recipe.Order{Select: s}
	if err := db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: s, Depth: fetch.Top}); err != nil {
		return order, err
	}
	base, err := db.Base(ctx, old)
	if err != nil {
		return order, err
	}
	if order.Segments, err = db.lackedSegments(ctx, base.Top, root, s); err != nil || len(order.Segments) == 0 {
		return order, err
	}
	order.Known, err = db.heldBy(ctx, root, base, old.Tips)
	return order, err
}

// orderWithGaps is orderFor for a selection of which any part may be aboard.
func (db *Keeper) orderWithGaps(ctx context.Context, old history.Version, root history.Root, s index.Selection) (recipe.Order, error) {
	order, err := db.orderFor(ctx, old, root, s)
	for i := 0; i < len(order.Segments) && err == nil; i++ {
		order.Segments[i].Gaps, err = db.gaps(ctx, order.Segments[i].Old, s)
	}
	return order, err
}

// ErrCutOff is the cause with which to end a refresh whose link has carried all that it may.
var ErrCutOff = errors.New("the sync has stopped at its limit")

// follow makes the segments of an order, as far as recipes can be had.
func (db *Keeper) follow(ctx context.Context, order recipe.Order, kept []index.Selection) error {
	if len(order.Segments) == 0 {
		return nil
	}
	// Recipes only save bytes. What the boat lacks of its old base, the shore may have collected.
	own, release, err := db.ownEntries(core.Offline(ctx), order.Known, kept)
	if errors.Is(err, op.ErrUnreachable) {
		return nil
	} else if err != nil {
		return err
	}
	defer release()
	err = db.cfg.Network.Rebuild(ctx, order, own)
	if errors.Is(context.Cause(ctx), ErrCutOff) && !db.hasMadeAny(order) {
		var b chunk.Batch
		b.Set(piecemealKey, history.Marshal(true))
		_ = db.store.Apply(&b) // or whole segments are tried once more
	}
	return err
}

func (db *Keeper) hasMadeAny(order recipe.Order) bool {
	return slices.ContainsFunc(order.Segments, func(seg recipe.Segment) bool {
		gaps, err := db.gaps(context.Background(), []prolly.Subtree{seg.New}, order.Select)
		return err == nil && len(gaps) == 0
	})
}

// A segment's recipe starts afresh, so under a small limit none might ever be made. piecemealKey is set once that has
// happened, until the head moves. Each leaf then has a recipe of its own, which costs some 200 bytes more.
const piecemealKey = "refresh-piecemeal"

// leavesAtOnce keeps such an order to a few kilobytes.
const leavesAtOnce = 24

// followByLeaf is follow, for an order whose inner nodes are aboard. Even one leaf's recipe may be over the limit, so the first
// leaf is fetched whole, which goes on from its last byte. The orders then double, as all of one may come in one batch.
func (db *Keeper) followByLeaf(ctx context.Context, order recipe.Order, kept []index.Selection) error {
	sel, err := order.Select.Selector()
	if err != nil {
		return err
	}
	var leaves []recipe.Segment
	for _, seg := range order.Segments {
		missing, err := fetch.Missing(ctx, db.store, []prolly.Subtree{seg.New}, sel, fetch.Leaves)
		for i := 0; i < len(missing) && err == nil; i++ {
			leaf := recipe.Segment{New: missing[i]}
			leaf.Old, err = db.heldLeaves(ctx, seg.Old, leaf.New.Span)
			leaves = append(leaves, leaf)
		}
		if err != nil {
			return err
		}
	}
	if len(leaves) == 0 {
		return nil
	}
	err = db.reader.Ensure(ctx, fetch.Want{From: []prolly.Subtree{leaves[0].New}, Depth: fetch.Single})
	order.Select.Spans, leaves = nil, leaves[1:]
	for n := 1; len(leaves) > 0 && err == nil; n = min(2*n, leavesAtOnce) {
		order.Segments, leaves = leaves[:min(n, len(leaves))], leaves[min(n, len(leaves)):]
		err = db.follow(ctx, order, kept)
	}
	return err
}

// heldLeaves returns the leaves in the store that overlap a span.
func (db *Keeper) heldLeaves(ctx context.Context, from []prolly.Subtree, span prolly.Span) (leaves []prolly.Subtree, err error) {
	enter := func(s prolly.Subtree) bool {
		held := db.store.Has(s.Hash)
		if held && s.Kind == prolly.Leaf {
			leaves = append(leaves, s)
		}
		return held && s.Kind != prolly.Leaf
	}
	err = prolly.Walk(ctx, db.store, from, prolly.Spans{span}, enter, func(prolly.Subtree, *prolly.Node) error { return nil })
	return leaves, err
}

// lackedSegments lists the segments of root of which the store lacks something selected, each with those that it replaces under oldTop.
func (db *Keeper) lackedSegments(ctx context.Context, oldTop chunk.Hash, root history.Root, k index.Selection) (lacked []recipe.Segment, err error) {
	sel, err := k.Selector()
	if err != nil {
		return nil, err
	}
	old, oldErr := prolly.Segments(ctx, db.store, oldTop, sel)
	if _, damaged := errors.AsType[*chunk.MissingError](oldErr); damaged {
		return nil, nil // there is nothing to build on
	}
	now, err := prolly.Segments(ctx, db.reader, root.Top, sel)
	if err = errors.Join(oldErr, err); err != nil {
		return nil, err
	}
	for _, s := range now {
		for len(old) > 0 && !old[0].Span.Overlaps(prolly.Span{Lo: s.Span.Lo}) {
			old = old[1:]
		}
		n := 0
		for n < len(old) && old[n].Span.Overlaps(s.Span) {
			n++
		}
		if n == 1 && old[0].Hash == s.Hash {
			continue
		}
		if missing, err := fetch.Missing(ctx, db.store, []prolly.Subtree{s}, sel, fetch.Leaves); err != nil {
			return nil, err
		} else if len(missing) > 0 {
			lacked = append(lacked, recipe.Segment{New: s, Old: old[:n]})
		}
	}
	return lacked, nil
}

// heldBy returns base with as much of the tips as root holds. It lacks what was written during the call.
func (db *Keeper) heldBy(ctx context.Context, root, base history.Root, tips []history.Tip) (history.Version, error) {
	tips = slices.Clone(tips)
	for i, tip := range tips {
		settled, err := root.Tip(ctx, db.reader, tip.Writer)
		if err != nil {
			return history.Version{}, err
		}
		if settled.Seq < tip.Seq {
			tips[i] = settled
		}
	}
	return history.Join(ctx, db.reader, history.Version{Bases: []chunk.Hash{base.Hash}, Tips: tips})
}

// ownEntries returns the entries, in the kept ranges, of the records that a version's pending commits edit.
func (db *Keeper) ownEntries(ctx context.Context, version history.Version, kept []index.Selection) (*extsort.Set, func(), error) {
	return db.ownRows.Acquire(chunk.Sum(history.Marshal([]any{version.Digest(), kept})), func() (*extsort.Set, error) {
		v, err := db.views.Open(ctx, version)
		if err != nil {
			return nil, err
		}
		defer v.Close()
		var wanted [256]bool
		for _, k := range kept {
			if wanted[k.Range] = true; k.Range == index.Documents {
				sel, err := k.Selector()
				if err != nil {
					return nil, err
				}
				v.Tombstones = append(v.Tombstones, sel)
			}
		}
		set := db.cfg.Space.NewSet()
		w := set.NewWriter()
		add := func(key, state []byte) error {
			if !wanted[key[0]] {
				return nil
			}
			return w.Add(key, state)
		}
		var deriver index.Deriver
		err = v.Overlay(ctx, nil, func(key []byte, state record.State) error {
			return errors.Join(add(key, state), deriver.Changes(index.ID(key), nil, state, add))
		})
		if err = errors.Join(err, w.Close()); err != nil {
			set.Close()
			return nil, err
		}
		return set, nil
	})
}
