package view

import (
	"context"
	"reflect"
	"slices"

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
		err = c.refuseParts(ctx, inPart, func(places []splits.Place) bool { return depth(places) >= 0 })
	}
	notes := splits.Notes(census.Splits())
	if !whole && !c.Filter.Aboard && len(notes) == 0 {
		notes = append(notes, uncountedSplits)
	}
	return notes, err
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
		f(placesOfGroup(g))
	}
	return nil
}

// placesOfGroup reads one whose first keys are splits.Fields.
func placesOfGroup(g tally.Group) []splits.Place {
	return splits.PlacesOf(func(field string) string { return string(g.Values[slices.Index(splits.Fields, field)]) })
}
