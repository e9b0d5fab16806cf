package atlas

import (
	"context"
	"slices"

	"tidewater/internal/merge/sift"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
)

// Nothing in two filters shows that Gadus lies in Gadidae, or a haul in a cruise. So a peer that keeps only the
// matches of a taxon or an event also asks for all that those have under it, and notes that in their findings.

// maxInnerTaxa keeps such a question to a few megabytes.
const maxInnerTaxa = 100_000

// holdKept is hold for a kept query.
func (db *DB) holdKept(ctx context.Context, root history.Root, k index.Selection, warm bool) error {
	if err := db.hold(ctx, root, k, warm); err != nil || !isNarrowed(k) || len(k.Filter.Taxon) == 0 && k.Filter.Event == "" {
		return err
	}
	wider, err := db.withInner(ctx, root, k)
	if err != nil || len(wider.Taxon) > maxInnerTaxa || slices.Equal(wider.Taxon, widened(k).Filter.Taxon) && wider.Event == k.Filter.Event {
		return err
	}
	widerParts := partsOf(index.Selection{Range: k.Range, Filter: wider})
	for i, part := range needsOf(k) {
		if err := db.extendFinding(ctx, root, part, widerParts[i]); err != nil {
			return err
		}
	}
	return db.hold(ctx, root, k, true)
}

// withInner returns the filter of a query that is held, with the taxa and events that its records have under its own.
func (db *DB) withInner(ctx context.Context, root history.Root, k index.Selection) (index.Filter, error) {
	inner, err := index.NewInner(widened(k).Filter)
	if err != nil {
		return index.Filter{}, err
	}
	names := taxa.Names{}
	if err := db.eachKept(ctx, root, chunk.Hash{}, []index.Selection{k}, func(s record.State) { inner.Add(s); names.Add(s) }); err != nil {
		return index.Filter{}, err
	}
	var keys []string
	classified, err := root.MayHaveTaxa(ctx, db.reader)
	if classified && len(k.Filter.Taxon) > 0 {
		keys, err = taxa.Between(names.Sorted(), inner.TaxonKeys(), db.taxaOf(ctx, root))
	}
	return inner.Filter(keys), err
}

// extendFinding makes the finding of a selection serve for a wider one, unless that has far more records. It has if
// the inner names are mostly used elsewhere, as where every cruise has a haul "1".
func (db *DB) extendFinding(ctx context.Context, root history.Root, s, wider index.Selection) error {
	own, found := db.leavesOf(finding{Top: root.Top, Select: s})
	a, err := db.findLeaves(ctx, root, wider)
	if err != nil || !found || a.Entries > 2*own.Entries+smallScope {
		return err
	}
	f := finding{Top: root.Top, Select: s, Wider: &wider.Filter}
	return db.remember(ctx, f, sift.Answer{Spans: a.Spans, Entries: a.Entries, Names: own.Names})
}
