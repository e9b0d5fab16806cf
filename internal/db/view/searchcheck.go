package view

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/taxa"
	"tidewater/internal/model/unjudged"
)

// A SearchCheck asks whether a search finds all the records of its taxa. journal/whole-taxa.md has the reasons.
type SearchCheck struct {
	Version history.Version
	Filter  index.Filter
	Among   Scan // the records that the search is of, if those are not all of the version's
	// AllowSplits is for a search that is to show or mend the records of a split event, and passes none off as all of it.
	AllowSplits bool
}

type searchCheck struct {
	SearchCheck
	db       *Reader
	skipped  *bool                // is set if a check of the taxa could not be made
	firstTry bool                 // it reads only what is aboard, and is made again if that fails
	sought   map[string]taxa.Rank // the check adds the filter's taxa that are listed and may be above a genus
}

const orStatedOnly = "or ask for only the records that name it with --stated-only (over HTTP, stated_only=true)"

var uncheckedNote = unjudged.Note{Kind: "unchecked", Message: "What it takes to check this taxon is not aboard, so records that " +
	"don't name it may be left out. Ask again with a station in reach."}

// CheckSearch refuses a search that may find only a part of them, or else says what it will not be able to judge.
// It does without what is not aboard only if the command is at sea: see core.AtSea.
func (db *Reader) CheckSearch(ctx context.Context, c SearchCheck) ([]unjudged.Note, error) {
	if len(c.Filter.Taxon) == 0 && c.Filter.StatedOnly {
		return nil, op.BadInput("--stated-only says how --taxon matches; give a taxon too, or leave it out")
	}
	check := searchCheck{SearchCheck: c, db: db, skipped: new(bool), sought: map[string]taxa.Rank{}}
	if len(c.Filter.Taxon) > 0 && !c.Filter.StatedOnly {
		if err := check.checkTaxa(ctx); err != nil {
			return nil, err
		}
	}
	if err := check.checkAuthors(ctx); err != nil {
		return nil, err
	}
	units, err := check.checkUnits(ctx)
	if err != nil {
		return nil, err
	}
	split, err := check.splitsBelow(ctx)
	if err != nil {
		return nil, err
	}
	notes := slices.Concat(check.countUnplaced(ctx), split, units)
	if c.Filter.Aboard {
		notes = append(notes, aboardNote)
	} else if *check.skipped {
		notes = append(notes, uncheckedNote)
	}
	return notes, nil
}

// countUnplaced tells of the records that the classification can't place in or outside the sought taxa.
func (c searchCheck) countUnplaced(ctx context.Context) []unjudged.Note {
	var spec tally.Spec
	for _, key := range slices.Sorted(maps.Keys(c.sought)) {
		if rank := c.sought[key]; rank != taxa.Genus {
			spec.Sought = append(spec.Sought, taxa.Sought{Key: key, Rank: rank})
		}
	}
	if len(spec.Sought) == 0 {
		return nil
	}
	for _, name := range c.Filter.Taxon { // what these find is not missed
		spec.Sought = append(spec.Sought, taxa.Sought{Key: index.TaxonKey(name), Rank: taxa.Genus})
	}
	const kind = "unplaced"
	notes := []unjudged.Note{{Kind: kind, Message: "Any records whose names the classification lacks may lie in this taxon too. " +
		"They are out of reach, and were not counted."}}
	c.Filter.Taxon = nil
	_, _ = c.unlessAtSea(ctx, func(ctx context.Context) error { // or the note says that there is no count
		t, err := c.tally(ctx, c.Filter, spec)
		if err == nil && t.Len() > 0 {
			err = c.db.ReadTaxa(ctx, c.Version, t.Place)
		}
		if err == nil {
			notes = t.Unplaced.Notes(kind, "record", "that the classification can't place may lie in this taxon too; "+
				"give each name that does as a further taxon, or import a classification that has it")
		}
		return err
	})
	return notes
}

func (c searchCheck) atSea(ctx context.Context) bool { return !c.firstTry && core.AtSea(ctx) }

// unlessAtSea runs a check that looks for a sign of missed records, and reports whether it could be made. In port that
// is so unless the stations have collected the root, and then they answer no search of it either.
func (c searchCheck) unlessAtSea(ctx context.Context, check func(context.Context) error) (made bool, err error) {
	if c.firstTry || c.db.cfg.Ashore {
		err = check(ctx)
	} else if err = check(core.Offline(ctx)); err != nil && !errors.Is(err, op.ErrBadInput) {
		if core.AtSea(ctx) {
			return false, nil
		} else if err = check(ctx); err != nil && errors.Is(c.db.roots.Explain(ctx, err, c.Version), core.ErrCollected) {
			return false, nil
		}
	}
	if errors.Is(err, tally.ErrTooManyGroups) {
		return false, nil
	}
	return err == nil, err
}

// tally counts a filter's matches among the records that the search is of.
func (c searchCheck) tally(ctx context.Context, f index.Filter, spec tally.Spec) (*tally.Tally, error) {
	if c.Among == nil {
		t, _, err := c.db.Tally(ctx, c.Version, Query{Filter: f}, spec)
		return t, err
	}
	t, err := tally.New(spec)
	if err != nil {
		return nil, err
	}
	return t, c.each(ctx, f, t.AddWhole)
}

// each passes see those matches.
func (c searchCheck) each(ctx context.Context, f index.Filter, see func(id []byte, s record.State) error) error {
	if c.Among == nil {
		_, err := c.db.Query(ctx, c.Version, Query{Filter: f}, func(key []byte, s record.State) error { return see(index.ID(key), s) })
		return err
	}
	m, err := index.Compile(f)
	if err == nil {
		err = m.SettleTaxa(c.Among)
	}
	if err == nil {
		err = c.db.Classify(ctx, c.Version, m, c.Among)
	}
	if err != nil {
		return err
	}
	errScan := c.Among(func(id []byte, s record.State) bool {
		if err == nil && m.Match(id, s) {
			err = see(id, s)
		}
		return err != nil
	})
	return cmp.Or(errScan, err)
}
