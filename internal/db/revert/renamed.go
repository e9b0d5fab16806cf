package revert

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A patch of a record's event writes the events above it again. If it only renamed the event, those are still the target's
// to undo. If it moved the record to another event, they are that one's. Only the event's other records tell which.

var (
	eventField  = record.NameOf(atlas.EventFields[0])
	eventsAbove = unite(names{record.NameOf(atlas.EventFields[1]), record.NameOf(atlas.EventFields[2])})
)

// A place is one event of one data set.
type place struct{ dataset, event, parent string }

// laterPlace returns where a record is, if the target moved its event, and it has since got another with the same above it.
func (r reading) laterPlace() (_ place, ok bool) {
	if !r.stored[before].Live() || !r.stored[after].Live() || r.stored[after].Lookup(eventField).Equal(r.stored[now].Lookup(eventField)) {
		return place{}, false
	}
	was, moved, is := index.EventsOf(r.stored[before]), index.EventsOf(r.stored[after]), index.EventsOf(r.stored[now])
	return place{index.DatasetOf(r.stored[now]), is[0], is[1]},
		is[0] != "" && was[0] == moved[0] && !slices.Equal(was, moved) && slices.Equal(moved[1:], is[1:])
}

// earlierPlace returns where a record was, if the target gave it another event, and those above have changed only since.
func (r reading) earlierPlace() (_ place, ok bool) {
	isSame := func(name record.Name) bool { return r.stored[after].Lookup(name).Equal(r.stored[now].Lookup(name)) }
	if !r.stored[before].Live() || !r.stored[now].Live() || isSame(eventsAbove[0]) && isSame(eventsAbove[1]) {
		return place{}, false
	}
	was, moved := index.EventsOf(r.stored[before]), index.EventsOf(r.stored[after])
	for rank, p := range placesOf(r.stored[before]) {
		if rank < 2 && p.event != moved[rank] && slices.Equal(was[rank+1:], moved[rank+1:]) {
			return p, p.event != ""
		}
	}
	return place{}, false
}

// placesOf returns that of a record's event, and of each above it.
func placesOf(s record.State) (places []place) {
	dataset, events := index.DatasetOf(s), append(index.EventsOf(s), "")
	for i, parent := range events[1:] {
		places = append(places, place{dataset, events[i], parent})
	}
	return places
}

// findRenamed notes, for each such place of some records, whether the target has edited all the records that are there.
func (r *reverter) findRenamed(ctx context.Context, readings []reading) error {
	events := map[string]bool{}
	ask := func(p place, ok bool) {
		if _, known := r.renamed[p]; ok && !known {
			r.renamed[p], events[p.event] = true, true
		}
	}
	for _, read := range readings {
		ask(read.laterPlace())
		ask(read.earlierPlace())
	}
	return r.db.EachInEvents(ctx, r.head, slices.Sorted(maps.Keys(events)), func(key []byte, state record.State) error {
		places := slices.DeleteFunc(placesOf(state), func(p place) bool { return !r.renamed[p] })
		if len(places) == 0 {
			return nil
		}
		key = index.DocKey(nil, index.ID(key))
		it := r.target.edits.Read(key, append(slices.Clip(key), 0))
		defer it.Close()
		edited := it.Next()
		for _, p := range places {
			r.renamed[p] = edited
		}
		return cmp.Or(it.Err(), context.Cause(ctx))
	})
}

// withRename returns the state after the target, as if that had written the events which a rename has written again.
func (u undoing) withRename() state {
	renames, rows := u.now.lackedBy(u.after, eventField), u.now.cellsOf(stampField)
	isOthers := func(c cell) bool {
		wrote := func(o cell) bool { return o.origin == c.origin }
		return !slices.ContainsFunc(renames, wrote) || slices.ContainsFunc(rows, wrote)
	}
	s := u.after
	s.cells = slices.DeleteFunc(slices.Clone(s.cells), func(c cell) bool { return eventsAbove.has(c.field) })
	for _, name := range eventsAbove {
		cells := u.now.cellsOf(name)
		if len(cells) == 0 || slices.ContainsFunc(cells, isOthers) || len(u.after.cellsOf(name)) > 1 {
			return u.after
		}
		s.cells = append(s.cells, cells...)
	}
	s.sort()
	return s
}
