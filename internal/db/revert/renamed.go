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

// findRenamed notes, for each later place of some records, whether the target has edited all the records that are there.
func (r *reverter) findRenamed(ctx context.Context, readings []reading) error {
	events := map[string]bool{}
	for _, read := range readings {
		if p, ok := read.laterPlace(); ok {
			if _, known := r.renamed[p]; !known {
				r.renamed[p], events[p.event] = true, true
			}
		}
	}
	return r.db.EachInEvents(ctx, r.head, slices.Sorted(maps.Keys(events)), func(key []byte, state record.State) error {
		is := index.EventsOf(state)
		p := place{index.DatasetOf(state), is[0], is[1]}
		if !r.renamed[p] {
			return nil
		}
		key = index.DocKey(nil, index.ID(key))
		it := r.target.edits.Read(key, append(slices.Clip(key), 0))
		defer it.Close()
		r.renamed[p] = it.Next()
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
