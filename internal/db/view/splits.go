package view

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
	"tidewater/internal/model/splits"
	"tidewater/internal/model/tally"
	"tidewater/internal/model/unjudged"
)

var uncountedSplits = unjudged.Note{Kind: "split_event", Message: "Other records of these events are out of reach, and may " +
	"put them under other parents. Ask again with a station in reach."}

// SplitsAmong returns the splits of all the events that a search's matches are under, and a note if there may be more.
func (db *Reader) SplitsAmong(ctx context.Context, c SearchCheck) ([]splits.Split, []unjudged.Note, error) {
	census := splits.Census{}
	if err := db.eachLineage(ctx, c, c.Filter, census.Add); err != nil {
		return nil, nil, err
	} else if reflect.ValueOf(c.Filter).IsZero() {
		return census.Splits(), nil, nil
	}
	whole, err := db.CompleteCensus(ctx, c, census)
	if !whole {
		return census.Splits(), []unjudged.Note{uncountedSplits}, err
	}
	return census.Splits(), nil, err
}

// splitsBelow tells of those of a search's event and of the ones under it. It refuses a search that would find only a
// part of one, unless the caller has asked for no more than notes.
func (c searchCheck) splitsBelow(ctx context.Context) ([]unjudged.Note, error) {
	if c.Filter.Event == "" || c.Among != nil {
		return nil, nil
	}
	census, event := splits.Census{}, spelling.Normal(c.Filter.Event)
	depth := func(places []splits.Place) int {
		return slices.IndexFunc(places, func(p splits.Place) bool { return p.ID == event })
	}
	whole, err := c.unlessAtSea(ctx, func(ctx context.Context) error {
		return c.db.eachLineage(ctx, c.SearchCheck, c.Filter, func(places []splits.Place) { census.Add(places[:depth(places)+1]) })
	})
	inPart := splits.Census{} // the events of which the search finds some records, and not others
	if whole {
		whole, err = c.db.eachOfEvents(ctx, c.SearchCheck, census, func(places []splits.Place) {
			census.Complete(places)
			for i := 0; i < len(places) && depth(places) < 0; i++ {
				if parents := census[places[i].Event]; parents != nil {
					inPart[places[i].Event] = parents
				}
			}
		})
	}
	if err == nil && !c.AllowSplits && !c.Filter.Aboard {
		err = c.refuseParts(ctx, inPart)
	}
	notes := splits.Notes(census.Splits())
	if !whole && !c.Filter.Aboard && len(notes) == 0 {
		notes = append(notes, uncountedSplits)
	}
	return notes, err
}

// ErrSplit matches the refusal of a search that would find a part of an event.
var ErrSplit = op.Unreachable("this search would find only a part of an event")

// mostParents is how many a split leaves an event. One with more is a name in common use, whose records may be a whole survey.
const mostParents = 3

// refuseParts fails if one of some events has been moved. The others may as well be namesakes, as where each station has a haul 1.
func (c searchCheck) refuseParts(ctx context.Context, inPart splits.Census) error {
	maps.DeleteFunc(inPart, func(_ splits.Event, parents map[string]bool) bool {
		return len(parents) < 2 || len(parents) > mostParents
	})
	see := func(_ []byte, s record.State) error {
		for _, p := range PlacesOf(s) {
			if parents := inPart[p.Event]; parents != nil && isWrittenApart(s, p.ParentField) {
				return fmt.Errorf("%w: the records of %.100q are split between the parents %.100q; `tidewater flaws` lists them. Give them "+
					"one parent, search for that event itself, or take the part with --where parentEventID=ID in place of --event",
					ErrSplit, p.ID, slices.Sorted(maps.Keys(parents)))
			}
		}
		return nil
	}
	for _, f := range EventsOfDatasets(inPart.Events()).Filters() {
		_, err := c.db.Query(ctx, c.Version, Query{Filter: f}, see)
		if core.NotAboard(ctx, err) && !errors.Is(err, ErrSplit) {
			err = c.db.EachAboard(ctx, c.Version, see)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isWrittenApart reports whether a record has a field from another commit than its eventID.
func isWrittenApart(s record.State, field string) bool {
	origins := map[record.Dot]bool{}
	for _, c := range s.Values() {
		if n := len(c.Values); n > 0 && (c.Field == field || c.Field == EventFields[0]) {
			origins[c.Values[n-1].Origin] = true
		}
	}
	return len(origins) > 1
}

// CompleteCensus adds the other records of a census's events. At sea it makes do with the ones aboard, and reports
// whether those are all. It doesn't use c's filter.
func (db *Reader) CompleteCensus(ctx context.Context, c SearchCheck, census splits.Census) (whole bool, err error) {
	return db.eachOfEvents(ctx, c, census, census.Complete)
}

// eachOfEvents passes see the places of those records, and maybe of others.
func (db *Reader) eachOfEvents(ctx context.Context, c SearchCheck, census splits.Census, see func([]splits.Place)) (whole bool, err error) {
	if len(census) == 0 {
		return true, nil
	}
	whole, err = searchCheck{SearchCheck: c, db: db}.unlessAtSea(ctx, func(ctx context.Context) error {
		for _, f := range EventsOfDatasets(census.Events()).Filters() {
			if err := db.eachLineage(ctx, c, f, see); err != nil {
				return err
			}
		}
		return nil
	})
	if !whole {
		_ = db.EachAboard(ctx, c.Version, func(_ []byte, s record.State) error { // the caller says that there may be more
			see(PlacesOf(s))
			return nil
		})
	}
	return whole, err
}

// PlacesOf returns none for a record that is not there.
func PlacesOf(s record.State) []splits.Place {
	if !s.Live() {
		return nil
	}
	return splits.PlacesOf(func(field string) string { return string(index.AppendValue(nil, s.Lookup(record.NameOf(field)))) })
}

// eachLineage passes f the places of a filter's matches, which the custodians group. So no record is fetched.
func (db *Reader) eachLineage(ctx context.Context, c SearchCheck, filter index.Filter, f func([]splits.Place)) error {
	t, _, err := db.Tally(ctx, c.Version, Query{Filter: filter}, tally.Spec{By: splits.Fields})
	if err != nil {
		return err
	}
	for g := range t.Groups() {
		f(splits.PlacesOf(func(field string) string { return string(g.Values[slices.Index(splits.Fields, field)]) }))
	}
	return nil
}
