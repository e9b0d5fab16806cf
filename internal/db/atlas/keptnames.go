package atlas

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// needsAllTaxa reports whether a kept query needs the whole classification. One that names a taxon does: any name that
// the crew records may be a synonym of one in that taxon.
func needsAllTaxa(k index.Selection) bool {
	return k.Filter.IDFrom == record.TaxonPrefix || isClassified(k)
}

func isClassified(k index.Selection) bool { return len(k.Filter.Taxon) > 0 && !k.Filter.StatedOnly }

// pendingNames returns the names in the head's pending records, as far as those are aboard.
func (db *DB) pendingNames(ctx context.Context) taxa.Names {
	ctx, names := Offline(ctx), taxa.Names{}
	if v, err := db.view(ctx, db.Head()); err == nil {
		defer v.close()
		_ = v.eachHeld(ctx, nil, names.Add) // a head that can't be read answers no search either
	}
	return names
}

// PlacePendingNames fetches what the settled classification says of those names.
func (db *DB) PlacePendingNames(ctx context.Context) error {
	base, err := db.Base(ctx, db.Head())
	if err != nil {
		return err
	} else if has, err := base.MayHaveTaxa(ctx, db.reader); !has {
		return err
	}
	_, _, err = taxa.Within(db.pendingNames(ctx).Sorted(), nil, db.taxaOf(ctx, base))
	return err
}

// endsKeptSearch reports whether a version has pending edits of the classification, under which a kept search would
// need more than is aboard. The matches of a taxon are kept as the settled classification has them.
func (db *DB) endsKeptSearch(ctx context.Context, version history.Version) bool {
	kept, _ := db.Kept()
	if db.cfg.Ashore || len(kept) == 0 {
		return false
	}
	v, err := db.view(ctx, version)
	if err != nil {
		return true
	}
	defer v.close()
	entries := *v
	entries.within = prolly.Spans{index.TaxaSpan}
	if err := entries.eachEdited(nil, func([]edited) error { return Stop }); !errors.Is(err, Stop) {
		return err != nil
	} else if slices.ContainsFunc(kept, func(k index.Selection) bool { return isNarrowed(k) && isClassified(k) }) {
		return true
	}
	lookup, err := v.taxa(Offline(ctx))
	if lookup == nil {
		return err != nil
	}
	names := taxa.Names{}
	if err = db.eachKept(ctx, v.base, chunk.Hash{}, kept, names.Add); err == nil {
		_, _, err = taxa.Within(names.Sorted(), nil, lookup)
	}
	return err != nil
}
