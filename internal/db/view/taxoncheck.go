package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/taxa"
)

// ErrUnchecked matches a search by a taxon that no classification has, if the records that it may miss are out of reach.
var ErrUnchecked = errors.New("the records that don't name the taxon could not be checked, which --stated-only does without")

// checkTaxa refuses a search by a taxon above a genus that no classification with genera has, if a record that it
// doesn't find may lie in it, and by any other if records show that one does. At sea it passes one that is kept.
func (c searchCheck) checkTaxa(ctx context.Context) error {
	if isKept, mayBeKept := c.db.keepsTaxa(c.Filter); mayBeKept {
		aboard := c
		aboard.firstTry = true
		err := aboard.run(core.Offline(ctx))
		if err == nil || (isKept || !errors.Is(err, op.ErrBadInput)) && core.AtSea(ctx) {
			*c.skipped = err != nil
			return nil
		}
	}
	return c.run(ctx)
}

// checkAuthors refuses a genus and its author, such as "Gadus Morhua, 1758", if the records have a species of that name.
func (c searchCheck) checkAuthors(ctx context.Context) error {
	f := c.Filter
	f.Taxon, f.StatedOnly = nil, true
	for _, name := range c.Filter.Taxon {
		if species, may := index.AsSpecies(name); may {
			f.Taxon = append(f.Taxon, species)
		}
	}
	if f.Taxon == nil {
		return nil
	}
	made, err := c.unlessAtSea(ctx, func(ctx context.Context) error {
		t, err := c.tally(ctx, f, tally.Spec{By: []string{"scientificName"}})
		if err != nil {
			return err
		}
		for group := range t.Groups() {
			if name := gjson.ParseBytes(group.Values[0]).Str; index.HasEpithet(name) {
				return op.BadInput("a word of the taxon may be an author, or the epithet of %.100q; write a species with its epithet in "+
					"small letters, and a genus without its author", name)
			}
		}
		return nil
	})
	*c.skipped = *c.skipped || !made
	return err
}

// keepsTaxa reports whether a filter is within a kept search by taxon, and whether it is if its taxa lie in that one's.
func (db *Reader) keepsTaxa(f index.Filter) (is, may bool) {
	kept, _ := db.Kept() // or it is checked like any other
	for _, k := range kept {
		wider := f
		if wider.Taxon = k.Filter.Taxon; len(wider.Taxon) > 0 && wider.Within(k.Filter, false) {
			is, may = is || f.Within(k.Filter, false), true
		}
	}
	return is, may
}

func (c searchCheck) run(ctx context.Context) error {
	var keys []string
	for i, name := range index.Readings(c.Filter.Taxon) {
		key := index.TaxonKey(name)
		if key != "" && !strings.Contains(key, " ") && (i < len(c.Filter.Taxon) || taxa.RankByName(key) > taxa.Genus) {
			keys = append(keys, key)
		}
	}
	var higher []string
	unlisted, ends := keys, make([]taxa.Rank, len(keys))
	err := c.withClassification(ctx, func(lookup taxa.Lookup) (err error) {
		unlisted, err = taxa.Lacked(keys, lookup) // none if their entries are not aboard: then no record aboard has them
		for i := 0; i < len(keys) && err == nil; i++ {
			ends[i], err = taxa.EndsAt(keys[i], lookup)
		}
		if err == nil {
			higher, err = taxa.MayHaveStrays(keys, lookup)
		}
		if err == nil { // so that LacksTaxa finds them aboard
			_, err = taxa.Lacked(taxonKeys(c.Filter), lookup)
		}
		return err
	})
	for _, key := range keys {
		if rank := taxa.RankByName(key); slices.Contains(higher, key) || rank > taxa.Genus && !slices.Contains(unlisted, key) {
			c.sought[key] = rank
		}
	}
	for i := 0; i < len(unlisted) && err == nil; i++ {
		err = c.checkUnlisted(ctx, unlisted[i])
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		if ends[i] != taxa.UnknownRank {
			err = c.checkShallow(ctx, keys[i], ends[i])
		}
	}
	if err != nil || len(higher) == 0 {
		return err
	}
	made, err := c.unlessAtSea(ctx, func(ctx context.Context) error { return c.checkStrays(ctx, higher) })
	*c.skipped = !made
	return unchecked(err)
}

// checkStrays checks some taxa that the classification lists, by the names under them that it lacks.
func (c searchCheck) checkStrays(ctx context.Context, keys []string) error {
	t, err := c.tally(ctx, c.Filter, tally.Spec{Placings: true})
	if err != nil {
		return err
	}
	found, strays := t.PlacingCounts(), taxa.StraysAmong(t.Placings(), keys)
	for _, key := range keys {
		u := taxa.NewUnlisted(key)
		u.Learn(t.Placings())
		c.sought[key] = u.Rank()
	}
	confirm := func(lookup taxa.Lookup) error { return strays.Confirm(keys, lookup) }
	_ = c.db.ReadTaxa(core.Offline(ctx), c.Version, confirm) // or else a count is less to fetch than the entries of all those names
	if len(strays) == 0 {
		return nil
	}
	kin := taxa.Counts{}
	for names := range slices.Chunk(strays.Names(), MaxInnerTaxa) {
		f := c.Filter
		f.Taxon, f.StatedOnly = names, true
		if t, err = c.tally(ctx, f, tally.Spec{Placings: true}); err != nil {
			return err
		}
		maps.Copy(kin, t.PlacingCounts())
	}
	if strays = strays.Missed(kin, found); len(strays) == 0 {
		return nil
	} else if err := c.db.ReadTaxa(ctx, c.Version, confirm); err != nil || len(strays) == 0 {
		return err
	}
	var names []string
	for _, name := range strays.Names()[:min(len(strays), maxQuoted)] {
		names = append(names, quoteName(name))
	}
	return op.BadInput("the classification lacks names that records put in this taxon, such as %s, so this search would miss "+
		"those of their records that don't say so; search for each as a further taxon, import a classification that has them "+
		"with `taxa import`, "+orStatedOnly, strings.Join(names, ", "))
}

// maxQuoted bounds the names in an error.
const maxQuoted = 20

// checkShallow checks a taxon of a classification that ends at a rank above the genera.
func (c searchCheck) checkShallow(ctx context.Context, key string, ends taxa.Rank) error {
	open, err := c.searched(ctx, ends)
	if err != nil || len(open) == 0 {
		return unchecked(err)
	}
	kin, err := c.kinOf(ctx, open)
	if err != nil {
		return unchecked(err)
	}
	err = c.db.ReadTaxa(ctx, c.Version, func(lookup taxa.Lookup) (err error) {
		open, err = taxa.Unplaced(open, kin, key, ends, lookup)
		return err
	})
	if err != nil || len(open) == 0 {
		return unchecked(err)
	}
	return op.BadInput("the classification has no genera, so a search by %s could miss records that state no %s, such as those of %s; "+
		"import one that has them with `taxa import`, "+orStatedOnly, quoteName(key), ends.Field(), quoteName(open[0].Lowest()))
}

func unchecked(err error) error {
	if errors.Is(err, op.ErrUnreachable) {
		return fmt.Errorf("%w: %w", ErrUnchecked, err)
	}
	return err
}

// kinOf returns the placings of the records that share a lowest name with some others, unless those are too many.
func (c searchCheck) kinOf(ctx context.Context, open []taxa.Placing) ([]taxa.Placing, error) {
	if len(open) == 0 || len(open) > maxKin {
		return nil, nil
	}
	var names []string
	for _, p := range open {
		names = append(names, p.Lowest())
	}
	return c.naming(ctx, names...)
}

// withClassification calls read if there is one. At sea it is no failure that read lacks some of it.
func (c searchCheck) withClassification(ctx context.Context, read func(taxa.Lookup) error) error {
	err := c.db.ReadTaxa(core.Offline(ctx), c.Version, read)
	if err == nil || c.atSea(ctx) {
		return nil
	}
	return c.db.ReadTaxa(ctx, c.Version, read)
}

// maxKin bounds the names of which other records are asked where they lie.
const maxKin = 2000

func (c searchCheck) checkUnlisted(ctx context.Context, key string) error {
	u, err := c.learn(ctx, key)
	if err != nil || u.Rank() <= taxa.Genus {
		return err
	}
	open, err := c.searched(ctx, u.Rank())
	if open = u.Missed(open); err != nil || len(open) == 0 {
		return unchecked(err)
	}
	if err := c.withClassification(ctx, func(lookup taxa.Lookup) error { return taxa.Classify(open, lookup) }); err != nil {
		return err
	}
	open = u.Missed(open)
	kin, err := c.kinOf(ctx, open)
	if err != nil {
		return err
	}
	u.Learn(kin)
	if open = u.Missed(open); len(open) == 0 {
		return nil
	}
	return op.BadInput("no classification has the taxon %s, so this search could miss records that state no %s, such as those of %s; "+
		"import one that has it with `taxa import`, "+orStatedOnly,
		quoteName(key), cmp.Or(u.Rank().Field(), "taxon of that rank"), quoteName(open[0].Lowest()))
}

func quoteName(key string) string { return fmt.Sprintf("%.100q", index.Capitalised(key)) }

// learn returns a taxon with what the search's records show of it or, if nothing else tells its rank, all others.
func (c searchCheck) learn(ctx context.Context, key string) (*taxa.Unlisted, error) {
	u := taxa.NewUnlisted(key)
	members, err := c.naming(ctx, key)
	if u.Learn(members); err != nil || u.Rank() != taxa.UnknownRank {
		return u, err
	}
	everywhere := index.Filter{Taxon: []string{key}, StatedOnly: true}
	if (c.Among != nil || !everywhere.Within(c.Filter, false)) && !c.atSea(ctx) {
		members, err = c.db.placings(ctx, c.Version, everywhere, taxa.UnknownRank)
		u.Learn(members)
	}
	return u, err
}

// naming returns at least the placings of the search's records that have one of some names.
func (c searchCheck) naming(ctx context.Context, keys ...string) ([]taxa.Placing, error) {
	f := c.Filter
	if f.Taxon, f.StatedOnly = keys, true; c.Among == nil {
		return c.db.placings(ctx, c.Version, f, taxa.UnknownRank)
	}
	aboard, _ := c.db.placings(core.Offline(ctx), c.Version, f, taxa.UnknownRank) // they only add to what is known
	own, err := c.searched(ctx, taxa.UnknownRank)
	return append(own, aboard...), err
}

// searched returns the placings of the records that the search has in any taxon. See tally.Spec for open.
func (c searchCheck) searched(ctx context.Context, open taxa.Rank) ([]taxa.Placing, error) {
	f := c.Filter
	f.Taxon = nil
	t, err := c.tally(ctx, f, tally.Spec{Placings: true, Open: open})
	if err != nil {
		return nil, err
	}
	return t.Placings(), nil
}

func (db *Reader) placings(ctx context.Context, version history.Version, f index.Filter, open taxa.Rank) ([]taxa.Placing, error) {
	t, _, err := db.Tally(ctx, version, Query{Filter: f}, tally.Spec{Placings: true, Open: open})
	if err != nil {
		return nil, err
	}
	return t.Placings(), nil
}
