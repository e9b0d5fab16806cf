package view

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Fetched returns what syncs were asked to fetch, so that the locator can find those records by id.
// It is only a hint, and so is empty if it can't be read.
func (db *Reader) Fetched() []index.Selection {
	selections, _, _ := history.ReadMeta[[]index.Selection](db.store, FetchedKey)
	return selections
}

// MaxInnerTaxa keeps such a question to a few megabytes.
const MaxInnerTaxa = 100_000

func KeepKey(f index.Filter) string { return KeepPrefix + chunk.Sum(history.Marshal(f)).String() }

// Kept returns the queries that are held for offline use, each with the range that holds it.
// One that can't be read is left out, as reads are right without it; see EveryKept.
func (db *Reader) Kept() ([]index.Selection, error) {
	kept, err := db.EveryKept()
	return kept, history.SkipUnreadable(err)
}

// EveryKept is Kept for those who let go of whatever is not kept.
func (db *Reader) EveryKept() (kept []index.Selection, err error) {
	err = history.ScanMeta(db.store, KeepPrefix, func(_ string, s index.Selection) error {
		kept = append(kept, s)
		return nil
	})
	if errors.Is(err, history.ErrUnreadableMeta) {
		err = fmt.Errorf("%w; release all kept queries, and keep them again", err)
	}
	return kept, err
}

// NeedsOf says which records a kept query needs: all that its keys select or, if it is narrowed, the matches of each
// selection. The refresh, the news, the credits and the collector all go by it.
func NeedsOf(k index.Selection) []index.Selection {
	if IsNarrowed(k) {
		return PartsOf(Widened(k))
	}
	return []index.Selection{{Range: k.Range, Filter: k.Filter.Scope()}}
}

// KeptPieces selects what some kept queries need of a root. Where a finding is lacking, it selects all that they might.
func (db *Reader) KeptPieces(root history.Root, kept []index.Selection) (all []index.Selection) {
	for _, k := range kept {
		for _, need := range NeedsOf(k) {
			if a, found := db.LeavesOf(Finding{Top: root.Top, Select: need}); found && IsNarrowed(k) {
				all = append(all, PiecesOf(need, a.Spans, len(a.Spans)+1)...)
			} else {
				all = append(all, need)
			}
		}
	}
	return all
}

// EachHeld passes f the settled records that some kept queries hold of a view's base, and then the pending ones.
func (v *View) EachHeld(ctx context.Context, kept []index.Selection, f func(record.State)) error {
	live := OnlyRecords(f)
	for _, piece := range v.db.KeptPieces(v.Base, kept) {
		sel, err := piece.Selector()
		if err != nil {
			return err
		}
		err = v.db.scanHeld(ctx, v.Base, piece, func(key, state []byte) error {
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
	return records.Overlay(ctx, nil, live)
}

// OnlyRecords leaves out tombstones and taxa.
func OnlyRecords(f func(record.State)) func(key []byte, state record.State) error {
	return func(key []byte, state record.State) error {
		if state.Live() && !record.IsTaxon(index.ID(key)) {
			f(state)
		}
		return nil
	}
}

func IsNarrowed(s index.Selection) bool { return len(s.Spans) > 0 }

// SmallScope is about a megabyte. To hold so many records is cheaper than to ask about them at every sync.
const SmallScope = 10_000
