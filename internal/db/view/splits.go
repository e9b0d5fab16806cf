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
)

// SplitsAmong returns the splits of all the events that a search's matches are under.
func (db *Reader) SplitsAmong(ctx context.Context, c SearchCheck) ([]splits.Split, error) {
	census := splits.Census{}
	if err := db.eachLineage(ctx, c, c.Filter, census.Add); err != nil {
		return nil, err
	} else if reflect.ValueOf(c.Filter).IsZero() {
		return census.Splits(), nil
	}
	return db.SplitsOf(ctx, c, census), nil
}

// splitsBelow returns those of a search's event and of the ones under it, which are what it may find only a part of.
// It returns none if the matches can't soon be counted, as the search needs none of this.
func (c searchCheck) splitsBelow(ctx context.Context) []splits.Split {
	if c.Filter.Event == "" || c.Among != nil {
		return nil
	}
	census, event := splits.Census{}, spelling.Normal(c.Filter.Event)
	_ = c.ifInReach(ctx, func(ctx context.Context) error {
		return c.db.eachLineage(ctx, c.SearchCheck, c.Filter, func(places []splits.Place) {
			census.Add(places[:slices.IndexFunc(places, func(p splits.Place) bool { return p.ID == event })+1])
		})
	})
	return c.db.SplitsOf(ctx, c.SearchCheck, census)
}

// SplitsOf completes a census with the other records of its events, and returns its splits. If those can't soon be
// counted, it makes do with the ones aboard. It doesn't use c's filter.
func (db *Reader) SplitsOf(ctx context.Context, c SearchCheck, census splits.Census) []splits.Split {
	if len(census) == 0 {
		return nil
	}
	counted := false
	_ = searchCheck{SearchCheck: c, db: db}.ifInReach(ctx, func(ctx context.Context) error {
		for _, f := range EventsOfDatasets(census.Events()).Filters() {
			if err := db.eachLineage(ctx, c, f, census.Complete); err != nil {
				return err
			}
		}
		counted = true
		return nil
	})
	if !counted {
		_ = db.EachAboard(ctx, c.Version, func(_ []byte, s record.State) error {
			census.Complete(PlacesOf(s))
			return nil
		})
	}
	return census.Splits()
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
