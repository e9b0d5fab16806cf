package view

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/taxa"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// NeedsAllTaxa reports whether a kept query needs the whole classification. One that names a taxon does: any name that
// the crew records may be a synonym of one in that taxon.
func NeedsAllTaxa(k index.Selection) bool {
	return k.Filter.IDFrom == record.TaxonPrefix || isClassified(k)
}

func isClassified(k index.Selection) bool { return len(k.Filter.Taxon) > 0 && !k.Filter.StatedOnly }

// pendingNames returns the names in the head's pending records, as far as those are aboard.
func (db *Reader) pendingNames(ctx context.Context) taxa.Names {
	ctx, names := core.Offline(ctx), taxa.Names{}
	if v, err := db.Open(ctx, db.Head()); err == nil {
		defer v.Close()
		_ = v.EachHeld(ctx, nil, names.Add) // a head that can't be read answers no search either
	}
	return names
}

// PlacePendingNames fetches what the settled classification says of those names.
func (db *Reader) PlacePendingNames(ctx context.Context) error {
	base, err := db.Base(ctx, db.Head())
	if err != nil {
		return err
	} else if has, err := base.MayHaveTaxa(ctx, db.reader); !has {
		return err
	}
	_, _, err = taxa.Within(db.pendingNames(ctx).Sorted(), nil, db.TaxaOf(ctx, base))
	return err
}

// EndsKeptSearch reports whether a version has pending edits of the classification, under which a kept search would
// need more than is aboard. The matches of a taxon are kept as the settled classification has them.
func (db *Reader) EndsKeptSearch(ctx context.Context, version history.Version) bool {
	kept, _ := db.Kept()
	if db.cfg.Ashore || len(kept) == 0 {
		return false
	}
	v, err := db.Open(ctx, version)
	if err != nil {
		return true
	}
	defer v.Close()
	entries := *v
	entries.within = prolly.Spans{index.TaxaSpan}
	if err := entries.EachEdited(nil, func([]Edited) error { return Stop }); !errors.Is(err, Stop) {
		return err != nil
	} else if slices.ContainsFunc(kept, func(k index.Selection) bool { return IsNarrowed(k) && isClassified(k) }) {
		return true
	}
	lookup, err := v.taxa(core.Offline(ctx))
	if lookup == nil {
		return err != nil
	}
	names := taxa.Names{}
	if err = db.EachKept(ctx, v.Base, chunk.Hash{}, kept, names.Add); err == nil {
		_, _, err = taxa.Within(names.Sorted(), nil, lookup)
	}
	return err != nil
}
