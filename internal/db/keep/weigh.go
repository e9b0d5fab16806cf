package keep

import (
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// ownRowBytes is what a recipe takes to place one of the boat's own rows: 2 to 9 bytes, by how many old rows lie between.
const ownRowBytes = 6

// WeighRefresh returns about how many bytes it would take to move the head to root, and to fetch the data of next, which
// may be nil. With settling, it adds those of the pending edits that root lacks. It fetches only nodes above the
// leaves, which the move then needn't.
func (db *Keeper) WeighRefresh(ctx context.Context, root history.Root, next *Prefetch, settling bool) (bytes int64, err error) {
	head, release := db.HoldHead()
	defer release()
	kept, err := db.views.Kept()
	if err != nil {
		return 0, err
	}
	wanted := slices.Clone(kept)
	if next != nil {
		if err := next.plan(ctx, root); err != nil {
			return 0, err
		} else if next.selection.Range != 0 {
			wanted = append(wanted, next.selection)
		}
	}
	for i, k := range wanted {
		whole := i >= len(kept) && view.IsNarrowed(k) // see Prefetch.fetchRecords
		lacked := view.NeedsOf(k)
		if view.IsNarrowed(k) {
			if lacked, err = db.lackedLeaves(ctx, root, k); err != nil {
				return 0, err
			}
		}
		for _, s := range lacked {
			weight, err := db.weighChanges(ctx, head, root, s, whole)
			if bytes += weight; err != nil {
				return 0, err
			}
		}
	}
	taxa, err := db.weighTaxa(ctx, root, kept)
	if bytes += taxa; err != nil || !settling {
		return bytes, err
	}
	return bytes + db.weighOwnRows(ctx, head, root, kept), nil
}

// weighTaxa weighs the segments that the store lacks of a classification that is kept whole.
func (db *Keeper) weighTaxa(ctx context.Context, root history.Root, kept []index.Selection) (int64, error) {
	if whole, err := db.views.KeepsAllTaxa(ctx, root, kept); !whole || db.MergedHere(root.Hash) {
		return 0, err
	} else if err := db.reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Select: view.AllTaxa, Depth: fetch.Top}); err != nil {
		return 0, err
	}
	gaps, err := db.gaps(ctx, history.Tree(root.Top), view.AllTaxa)
	if err != nil || len(gaps) == 0 {
		return 0, err
	}
	extents, err := db.cfg.Network.Weigh(ctx, root.Top, []index.Selection{{Spans: gaps}})
	if err != nil {
		return 0, err
	}
	return int64(extents[0].Bytes), nil
}

// weighChanges weighs the recipes for a selection or, with whole, the leaves that the store lacks of it.
func (db *Keeper) weighChanges(ctx context.Context, head history.Version, root history.Root, s index.Selection, whole bool) (int64, error) {
	order, err := db.orderWithGaps(ctx, head, root, s)
	if err == nil && (whole || len(order.Segments) == 0) { // all is aboard, or nothing to build on
		order, err = db.orderFromNothing(ctx, root, s)
	}
	if err != nil || len(order.Segments) == 0 {
		return 0, err
	}
	return db.cfg.Network.WeighRecipes(ctx, order)
}

// orderFromNothing returns the order for all that is selected of each segment of which the store lacks some of that.
func (db *Keeper) orderFromNothing(ctx context.Context, root history.Root, s index.Selection) (recipe.Order, error) {
	order := recipe.Order{Select: s, Known: history.Settled(root.Hash)}
	sel, err := s.Selector()
	if err != nil {
		return order, err
	}
	segments, err := prolly.Segments(ctx, db.reader, root.Top, sel)
	for i := 0; i < len(segments) && err == nil; i++ {
		var gaps prolly.Spans
		if gaps, err = db.gaps(ctx, segments[i:i+1], s); len(gaps) > 0 {
			order.Segments = append(order.Segments, recipe.Segment{New: segments[i]})
		}
	}
	return order, err
}

// weighOwnRows weighs what the pending records will change of each kept query in root, as far as they can be read.
func (db *Keeper) weighOwnRows(ctx context.Context, head history.Version, root history.Root, kept []index.Selection) (bytes int64) {
	if len(kept) == 0 || len(head.Tips) == 0 {
		return 0
	}
	own, release, err := db.ownEntries(core.Offline(ctx), head, kept)
	if err != nil {
		return 0
	}
	defer release()
	for _, k := range kept {
		m, err := index.Compile(view.NeedsOf(k)[0].Filter)
		it := own.Read([]byte{byte(k.Range)}, []byte{byte(k.Range) + 1})
		for err == nil && it.Next() {
			if m.MayMatch(index.ID(it.Key()), it.Value()) {
				bytes += ownRowBytes
			}
		}
		if it.Close(); view.IsNarrowed(k) {
			bytes += db.weighFindingAgain(ctx, root, k, own)
		}
	}
	return bytes
}

// weighFindingAgain weighs what lackedLeaves will fetch once some rows have been added to root: the list of a narrowed query's
// leaves, and the nodes above those in each segment that has changed.
func (db *Keeper) weighFindingAgain(ctx context.Context, root history.Root, k index.Selection, rows *extsort.Set) (bytes int64) {
	for _, need := range view.NeedsOf(k) {
		a, _ := db.views.LeavesOf(view.Finding{Top: root.Top, Select: need})
		bytes += int64(len(history.Marshal(a)))
	}
	enter := func(s prolly.Subtree) bool { return s.Kind != prolly.Leaf && db.store.Has(s.Hash) }
	add := func(_ prolly.Subtree, n *prolly.Node) error { bytes += int64(len(n.Chunk().Data)); return nil }
	for _, piece := range db.views.KeptPieces(root, []index.Selection{k}) {
		sel, err := piece.Selector()
		if err != nil {
			continue
		}
		segments, _ := prolly.Segments(ctx, db.store, root.Top, sel)
		for i, segment := range segments {
			it := rows.Read(segment.Span.Lo, segment.Span.Hi)
			if it.Next() {
				_ = prolly.Walk(ctx, db.store, segments[i:i+1], sel, enter, add) // it is only an estimate
			}
			it.Close()
		}
	}
	return bytes
}
