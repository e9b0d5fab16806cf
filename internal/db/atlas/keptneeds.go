package atlas

import (
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// needsOf says which records a kept query needs: all that its keys select or, if it is narrowed, the matches of each
// selection. The refresh, the news, the credits and the collector all go by it.
func needsOf(k index.Selection) []index.Selection {
	if isNarrowed(k) {
		return partsOf(widened(k))
	}
	return []index.Selection{{Range: k.Range, Filter: k.Filter.Scope()}}
}

// keptPieces selects what some kept queries need of a root. Where a finding is lacking, it selects all that they might.
func (db *DB) keptPieces(root history.Root, kept []index.Selection) (all []index.Selection) {
	for _, k := range kept {
		for _, need := range needsOf(k) {
			if a, found := db.leavesOf(finding{Top: root.Top, Select: need}); found && isNarrowed(k) {
				all = append(all, piecesOf(need, a.Spans, len(a.Spans)+1)...)
			} else {
				all = append(all, need)
			}
		}
	}
	return all
}

// holdAllKept makes the store hold all that some kept queries need of a root, with their shares and taxa.
func (db *DB) holdAllKept(ctx context.Context, root history.Root, kept []index.Selection) (err error) {
	defer db.refreshes.Add(1)
	for _, k := range kept {
		hold := db.holdKept
		if db.hasFindings(root, k) { // so that nothing is asked at sea
			hold = db.hold
		}
		if err := hold(ctx, root, k, false); err != nil {
			return err
		}
	}
	if db.mayBeCrowded(ctx, root) {
		err = db.fetchShares(ctx, root, kept...)
	}
	if err == nil {
		_, err = db.keptTaxa(ctx, root, kept...)
	}
	return err
}

// CompleteKept fetches what the kept queries need of the head and lack, as those of an earlier build may.
func (db *DB) CompleteKept(ctx context.Context) error {
	ctx, err := db.keepMu.Take(ctx)
	if err != nil {
		return err
	}
	defer db.keepMu.Unlock()
	base, err := db.Base(ctx, db.Head())
	if err != nil {
		return err
	}
	kept, err := db.Kept()
	for _, k := range kept {
		if err == nil && isNarrowed(k) { // its findings may cover too little
			err = db.holdKept(ctx, base, k, true)
		}
	}
	if err != nil {
		return err
	}
	return db.holdAllKept(ctx, base, kept)
}

// eachHeld passes f the settled records that some kept queries hold of a view's base, and then the pending ones.
func (v *view) eachHeld(ctx context.Context, kept []index.Selection, f func(record.State)) error {
	live := onlyRecords(f)
	for _, piece := range v.db.keptPieces(v.base, kept) {
		sel, err := piece.Selector()
		if err != nil {
			return err
		}
		err = v.db.scanHeld(ctx, v.base, piece, func(key, state []byte) error {
			if !sel.Overlaps(key, append(slices.Clip(key), 0)) {
				return nil
			}
			return live(key, state)
		})
		if err != nil {
			return err
		}
	}
	records := *v
	records.within = allButTaxa
	return records.overlay(ctx, nil, live)
}

// onlyRecords leaves out tombstones and taxa.
func onlyRecords(f func(record.State)) func(key []byte, state record.State) error {
	return func(key []byte, state record.State) error {
		if state.Live() && !record.IsTaxon(index.ID(key)) {
			f(state)
		}
		return nil
	}
}

// Watched selects the records whose change is a reason to move the head on from a root.
func (db *DB) Watched(root history.Root) (watched []index.Selection, err error) {
	kept, err := db.Kept()
	if err != nil || len(kept) == 0 {
		return nil, err
	}
	for _, k := range kept {
		for _, need := range needsOf(k) {
			name := findingPrefix + finding{Top: root.Top, Select: need}.name()
			if f, found, _ := history.ReadMeta[finding](db.store, name); found {
				need.Filter.Event, need.Filter.Where = f.covers().Event, f.covers().Where // any name may be of its taxa anyway
			}
			need.Filter = need.Filter.Outlined()
			watched = append(watched, need)
		}
	}
	return append(watched, allTaxa), nil
}

// KeptAt selects all that the kept queries need of a root. It fails if one of them can't be read.
func (db *DB) KeptAt(ctx context.Context, root history.Root) ([]index.Selection, error) {
	kept, err := db.everyKept()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(db.Head().Bases, root.Hash) {
		kept = slices.DeleteFunc(kept, func(k index.Selection) bool { return isNarrowed(k) && !db.knowsLeaves(ctx, root, k) })
	}
	needed := slices.Concat(db.keptPieces(root, kept), db.keptShares(ctx, root, kept))
	if entries, err := db.keptTaxa(Offline(ctx), root, kept...); err != nil {
		needed = append(needed, index.Selection{Spans: prolly.Spans{index.TaxaSpan}})
	} else if len(entries.Keys)+len(entries.Spans) > 0 {
		needed = append(needed, entries)
	}
	return needed, nil
}

// knowsLeaves reports whether a narrowed query has its findings at a root. A boat makes them if what is aboard is
// enough for that. Without them the query can't be answered there at sea, whichever leaves are spared.
func (db *DB) knowsLeaves(ctx context.Context, root history.Root, k index.Selection) bool {
	if !db.cfg.Ashore && !db.hasFindings(root, k) {
		_ = db.holdKept(Offline(ctx), root, k, false) // or they are still lacking
	}
	return db.hasFindings(root, k)
}

func (db *DB) hasFindings(root history.Root, k index.Selection) bool {
	return !slices.ContainsFunc(needsOf(k), func(need index.Selection) bool {
		_, found := db.leavesOf(finding{Top: root.Top, Select: need})
		return !found
	})
}
