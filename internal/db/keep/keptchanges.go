package keep

import (
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// MarkKey holds the KeptMark of the records that are known to be all aboard, with their credits.
const MarkKey = "credited"

// A KeptMark stands for the records that some kept queries hold at a settled root. The zero mark stands for none.
type KeptMark struct {
	Queries chunk.Hash // a digest of what they need
	Top     chunk.Hash // the root's top tree
}

// IsOf reports whether the mark was made for some kept queries, and for all that they need today.
func (m KeptMark) IsOf(kept []index.Selection) bool { return m.Queries == digestOfNeeds(kept) }

func digestOfNeeds(kept []index.Selection) chunk.Hash {
	needs := make([][]index.Selection, len(kept))
	var revisions []byte
	for i, k := range kept {
		needs[i], revisions = view.NeedsOf(k), append(revisions, k.Filter.Revision()...)
	}
	return chunk.Sum(append(history.Marshal(needs), revisions...))
}

// EachKeptSince calls f with at least those kept records of a version that are aboard, and are not among the mark's.
// It returns the mark to give next time. Where the trees can be compared, it reads only what differs.
func (db *Keeper) EachKeptSince(ctx context.Context, since KeptMark, version history.Version, f func(record.State)) (KeptMark, error) {
	ctx = core.Offline(ctx)
	kept, err := db.views.Kept()
	if err != nil {
		return since, err
	}
	v, err := db.views.Open(ctx, version)
	if err != nil {
		return since, err
	}
	defer v.Close()
	now := KeptMark{Queries: digestOfNeeds(kept), Top: v.Base.Top}
	if version.IsSettled() && since.Queries == now.Queries && (since == now || db.diffKept(ctx, since.Top, v.Base, kept, f)) {
		return now, nil
	}
	if err := v.EachHeld(ctx, kept, f); err != nil || !version.IsSettled() || !db.views.HoldsAll(ctx, v.Base, db.views.KeptPieces(v.Base, kept)) {
		return since, err
	}
	return now, nil
}

// diffKept calls f with the entries of the kept ranges that root has and oldTop hasn't. It reports false if they may
// not be all that has changed: what is held also depends on findings, or the old nodes are gone.
func (db *Keeper) diffKept(ctx context.Context, oldTop chunk.Hash, root history.Root, kept []index.Selection,
	f func(record.State)) bool {
	if slices.ContainsFunc(kept, view.IsNarrowed) {
		return false
	}
	changed := func(key, _, state []byte) error { return view.OnlyRecords(f)(key, state) }
	for _, piece := range db.views.KeptPieces(root, kept) {
		sel, err := piece.Selector()
		if err != nil || prolly.Diff(ctx, db.store, history.Tree(oldTop), history.Tree(root.Top), sel, changed) != nil {
			return false
		}
	}
	return true
}
