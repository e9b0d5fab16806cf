package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/splits"
	"tidewater/internal/model/tally"
)

// Many surveys have a haul 1 at each station, so an id under two parents may be two events. It is one if a record shows
// that it was moved, or if the two have one date and position, and no commit wrote both.

// ErrSplit matches the refusal of a search that would find a part of an event.
var ErrSplit = op.Unreachable("this search would find only a part of an event")

// mostParents is how many an id may have for all its records to be read. With more, they may be a whole survey.
const mostParents = 3

// An occasion is an event at a date and position.
type occasion struct {
	splits.Event
	date, position string
}

var occasionKeys, dateName = []string{"eventDate", "cell:0.000001"}, record.NameOf("eventDate")

// parts has, for the records of each occasion that a search finds and for those that it doesn't, the commits that gave
// them their parents.
type parts map[occasion]map[bool]map[record.Dot]bool

func (p parts) add(o occasion, found bool, by record.Dot) {
	if p[o] == nil {
		p[o] = map[bool]map[record.Dot]bool{true: {}, false: {}}
	}
	p[o][found][by] = true
}

func (p parts) isInPart(o occasion) bool { return len(p[o][true]) > 0 && len(p[o][false]) > 0 }

func (p parts) wereWrittenTogether(o occasion) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(p[o][true])), func(by record.Dot) bool { return p[o][false][by] })
}

// refuseParts fails if one of the ids that the search finds in part is one event. finds tells by a record's places.
func (c searchCheck) refuseParts(ctx context.Context, inPart splits.Census, finds func([]splits.Place) bool) error {
	few, many := splits.Census{}, splits.Census{}
	for e, parents := range inPart {
		if len(parents) > mostParents {
			many[e] = parents
		} else if len(parents) > 1 {
			few[e] = parents
		}
	}
	filters, err := c.occasionsInPart(ctx, many, finds)
	seen := parts{}
	see := func(_ []byte, s record.State) error {
		places, date := PlacesOf(s), string(index.AppendKey(nil, s.Lookup(dateName)))
		x, y, isPlaced := index.Microdegrees(s)
		for _, p := range places {
			if len(inPart[p.Event]) < 2 {
				continue
			}
			event, parent := writersOf(s, p.ParentField)
			if few[p.Event] != nil && event != parent {
				return splitError(p.Event, inPart)
			}
			if isPlaced && date != "" {
				seen.add(occasion{p.Event, date, fmt.Sprint(x, y)}, finds(places), parent)
			}
		}
		return nil
	}
	for _, f := range append(filters, EventsOfDatasets(few.Events()).Filters()...) {
		if err != nil {
			return err
		}
		if _, err = c.db.Query(ctx, c.Version, Query{Filter: f}, see); core.NotAboard(ctx, err) && !errors.Is(err, ErrSplit) {
			err = c.db.EachAboard(ctx, c.Version, see)
		}
	}
	for o := range seen {
		if err == nil && seen.isInPart(o) && !seen.wereWrittenTogether(o) {
			return splitError(o.Event, inPart)
		}
	}
	return err
}

func splitError(e splits.Event, c splits.Census) error {
	parents := slices.Sorted(maps.Keys(c[e]))
	return fmt.Errorf("%w: the records of %.100q are split between the parents %.100q; `tidewater flaws` lists them. Give them "+
		"one parent, search for that event itself, or take the part with --where parentEventID=ID in place of --event",
		ErrSplit, e.ID, parents[:min(len(parents), 2*mostParents)])
}

// occasionsInPart has the custodians find the dates and positions at which the search finds a part of one of some events.
// It returns filters for the records of those days.
func (c searchCheck) occasionsInPart(ctx context.Context, events splits.Census, finds func([]splits.Place) bool) (filters []index.Filter, _ error) {
	seen, n := parts{}, len(splits.Fields)
	_, err := c.unlessAtSea(ctx, func(ctx context.Context) error {
		for _, f := range EventsOfDatasets(events.Events()).Filters() {
			t, _, err := c.db.Tally(ctx, c.Version, Query{Filter: f}, tally.Spec{By: slices.Concat(splits.Fields, occasionKeys)})
			if err != nil {
				return err
			}
			for g := range t.Groups() {
				places := placesOfGroup(g)
				for _, p := range places {
					if o := (occasion{p.Event, string(g.Values[n]), string(g.Values[n+1])}); events[p.Event] != nil && o.date != "null" && o.position != "null" {
						seen.add(o, finds(places), record.Dot{})
					}
				}
			}
		}
		return nil
	})
	byDate := map[string]SoughtEvents{}
	for o := range seen {
		if seen.isInPart(o) {
			if byDate[o.date] == nil {
				byDate[o.date] = SoughtEvents{}
			}
			byDate[o.date][DatasetEvent{o.Dataset, o.ID}] = true
		}
	}
	for date, sought := range byDate {
		for _, f := range sought.Filters() {
			f.Where = append(f.Where, `eventDate="`+gjson.Parse(date).String()+`"`)
			filters = append(filters, f)
		}
	}
	return filters, err
}

// writersOf returns the commits that wrote a record's eventID and the field of a parent. If it lacks one, both are the other's.
func writersOf(s record.State, parentField string) (event, parent record.Dot) {
	for _, c := range s.Values() {
		if n := len(c.Values); n > 0 && c.Field == EventFields[0] {
			event = c.Values[n-1].Origin
		} else if n > 0 && c.Field == parentField {
			parent = c.Values[n-1].Origin
		}
	}
	return cmp.Or(event, parent), cmp.Or(parent, event)
}
