package keep

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
)

// Nothing in two filters shows that Gadus lies in Gadidae, or a haul in a cruise. So a peer that keeps only the
// matches of a taxon or an event also asks for all that those have under it, and notes that in their findings.
// So it does for the hauls that may yet be recorded, and for the dates that a tighter bound on a number would take.

// holdKept is hold for a kept query.
func (db *Keeper) holdKept(ctx context.Context, root history.Root, k index.Selection, warm bool) (err error) {
	if err := db.hold(ctx, root, k, warm); err != nil || !view.IsNarrowed(k) {
		return err
	}
	own := view.Widened(k).Filter
	wider := own
	if len(own.Taxon) > 0 || own.Event != "" {
		if wider, err = db.withInner(ctx, root, k); err != nil || len(wider.Taxon) > view.MaxInnerTaxa {
			return err
		}
	}
	extended := false
	for i, part := range view.PartsOf(index.Selection{Range: k.Range, Filter: wider}) {
		done, err := db.extendFinding(ctx, root, view.NeedsOf(k)[i], part)
		if extended = extended || done; err != nil {
			return err
		}
	}
	if !extended {
		return nil
	}
	return db.hold(ctx, root, k, true)
}

// withInner returns the filter of a query that is held, with the taxa and events that its records have under its own.
func (db *Keeper) withInner(ctx context.Context, root history.Root, k index.Selection) (index.Filter, error) {
	inner, err := index.NewInner(view.Widened(k).Filter)
	if err != nil {
		return index.Filter{}, err
	}
	names := taxa.Names{}
	if err := db.views.EachKept(ctx, root, chunk.Hash{}, []index.Selection{k}, func(s record.State) { inner.Add(s); names.Add(s) }); err != nil {
		return index.Filter{}, err
	}
	var keys []string
	classified, err := root.MayHaveTaxa(ctx, db.reader)
	if classified && len(k.Filter.Taxon) > 0 {
		keys, err = taxa.Between(names.Sorted(), inner.TaxonKeys(), db.views.TaxaOf(ctx, root))
	}
	return inner.Filter(keys), err
}

// extendFinding makes the finding of a selection serve for a wider one, unless that has far more records. It has if
// the inner names are mostly used elsewhere, as where every cruise has a haul "1".
func (db *Keeper) extendFinding(ctx context.Context, root history.Root, s, inner index.Selection) (done bool, err error) {
	own, found := db.views.LeavesOf(view.Finding{Top: root.Top, Select: s})
	if !found {
		return false, nil
	}
	most, choices := 2*own.Entries+view.SmallScope, []index.Selection{inner}
	widest := index.Selection{Range: inner.Range, Filter: inner.Filter.WithSeries().WithDates()}
	if !sameFilter(widest, inner) {
		few, err := db.hasAtMost(ctx, root, widest, most)
		// At sea, a query can be kept without that. A refresh is of a root that the head doesn't have yet.
		if err != nil && !(errors.Is(err, op.ErrUnreachable) && slices.Contains(db.Head().Bases, root.Hash)) {
			return false, err
		} else if few {
			choices = []index.Selection{widest, inner}
		}
	}
	for _, wider := range choices {
		if sameFilter(wider, s) {
			break
		}
		if a, err := db.findLeaves(ctx, root, wider); err != nil {
			return false, err
		} else if a.Entries <= most {
			f := view.Finding{Top: root.Top, Select: s, Wider: &wider.Filter}
			return true, db.views.Remember(ctx, f, sift.Answer{Spans: a.Spans, Entries: a.Entries, Names: own.Names})
		}
	}
	return false, nil
}

func sameFilter(a, b index.Selection) bool {
	return bytes.Equal(history.Marshal(a.Filter), history.Marshal(b.Filter))
}

// hasAtMost reports whether a selection's matches are aboard, or few. A count is short, as a list of leaves may not be.
func (db *Keeper) hasAtMost(ctx context.Context, root history.Root, s index.Selection, most uint64) (bool, error) {
	if known := db.views.Recall(ctx, root, s); known != nil && known.Aboard || db.views.HoldsAll(ctx, root, []index.Selection{s}) {
		return true, nil
	}
	o, err := db.views.Ask(ctx, root, sift.Question{Select: s, Tally: &tally.Spec{}})
	var records int64
	for _, a := range o.Answers {
		if a.Sums != nil {
			records += a.Sums.Records
		}
	}
	return err == nil && uint64(records) <= most, err
}
