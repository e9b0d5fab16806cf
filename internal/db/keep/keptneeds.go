package keep

import (
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// holdAllKept makes the store hold all that some kept queries need of a root, with their shares and taxa.
func (db *Keeper) holdAllKept(ctx context.Context, root history.Root, kept []index.Selection) (err error) {
	defer db.views.Refreshes.Add(1)
	for _, k := range kept {
		hold := db.holdKept
		if db.hasFindings(root, k) { // so that nothing is asked at sea
			hold = db.hold
		}
		if err := hold(ctx, root, k, false); err != nil {
			return err
		}
	}
	if db.views.MayBeCrowded(ctx, root) {
		err = db.views.FetchShares(ctx, root, kept...)
	}
	if err == nil {
		_, err = db.views.KeptTaxa(ctx, root, kept...)
	}
	return err
}

// CompleteKept fetches what the kept queries need of the head and lack, as those of an earlier build may.
func (db *Keeper) CompleteKept(ctx context.Context) error {
	ctx, err := db.KeepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.KeepMu.Unlock()
	base, err := db.Base(ctx, db.Head())
	if err != nil {
		return err
	}
	kept, err := db.views.Kept()
	for _, k := range kept {
		if err == nil && view.IsNarrowed(k) { // its findings may cover too little
			err = db.holdKept(ctx, base, k, true)
		}
	}
	if err != nil {
		return err
	}
	return db.holdAllKept(ctx, base, kept)
}

// Watched selects the records whose change is a reason to move the head on from a root.
func (db *Keeper) Watched(root history.Root) (watched []index.Selection, err error) {
	kept, err := db.views.Kept()
	if err != nil || len(kept) == 0 {
		return nil, err
	}
	for _, k := range kept {
		for _, need := range view.NeedsOf(k) {
			name := view.FindingPrefix + view.Finding{Top: root.Top, Select: need}.Name()
			if f, found, _ := history.ReadMeta[view.Finding](db.store, name); found {
				need.Filter.Event, need.Filter.Where = f.Covers().Event, f.Covers().Where // any name may be of its taxa anyway
			}
			need.Filter = need.Filter.Outlined()
			watched = append(watched, need)
		}
	}
	return append(watched, view.AllTaxa), nil
}

// KeptAt selects all that the kept queries need of a root. It fails if one of them can't be read.
func (db *Keeper) KeptAt(ctx context.Context, root history.Root) ([]index.Selection, error) {
	kept, err := db.views.EveryKept()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(db.Head().Bases, root.Hash) {
		kept = slices.DeleteFunc(kept, func(k index.Selection) bool { return view.IsNarrowed(k) && !db.knowsLeaves(ctx, root, k) })
	}
	needed := slices.Concat(db.views.KeptPieces(root, kept), db.views.KeptShares(ctx, root, kept))
	if entries, err := db.views.KeptTaxa(core.Offline(ctx), root, kept...); err != nil {
		needed = append(needed, index.Selection{Spans: prolly.Spans{index.TaxaSpan}})
	} else if len(entries.Keys)+len(entries.Spans) > 0 {
		needed = append(needed, entries)
	}
	return needed, nil
}

// knowsLeaves reports whether a narrowed query has its findings at a root. A boat makes them if what is aboard is
// enough for that. Without them the query can't be answered there at sea, whichever leaves are spared.
func (db *Keeper) knowsLeaves(ctx context.Context, root history.Root, k index.Selection) bool {
	if !db.cfg.Ashore && !db.hasFindings(root, k) {
		_ = db.holdKept(core.Offline(ctx), root, k, false) // or they are still lacking
	}
	return db.hasFindings(root, k)
}

func (db *Keeper) hasFindings(root history.Root, k index.Selection) bool {
	return !slices.ContainsFunc(view.NeedsOf(k), func(need index.Selection) bool {
		_, found := db.views.LeavesOf(view.Finding{Top: root.Top, Select: need})
		return !found
	})
}
