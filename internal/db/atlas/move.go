package atlas

import (
	"encoding/json"
	"slices"
	"strconv"

	"tidewater/internal/db/view"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Each record names all the events above its own. A patch that moves it writes all of those too, changed or not.
// Otherwise it would still be found, and deleted, with its old cruise, or two moves would merge to a place that neither meant.

// A move is a patch that gives a record an event or a parent, and not the events above that.
type move struct {
	rank     int
	from, to string
	survey   survey
	row      record.Dot // the origin of the record
	above    []string   // as the record has them: over its old place, or on the side of a conflict that it takes
	isSide   bool
}

// openRank returns the rank of the event that a patch gives without the next, or -1.
func openRank(e record.Edit) int {
	switch {
	case e.Op != record.Patch:
	case !record.Names(e.Fields, view.ParentName) && record.Names(e.Fields, view.EventName):
		return 0
	case record.Names(e.Fields, view.ParentName) && !record.Names(e.Fields, view.HigherName):
		return 1
	}
	return -1
}

func moveOf(e record.Edit, state record.State) (m move, ok bool) {
	rank := openRank(e)
	if rank < 0 || !state.Live() {
		return m, false
	}
	patched := state.Showing(e.Plain())
	was, is := index.EventsOf(state), index.EventsOf(patched)
	m = move{rank: rank, from: was[rank], to: is[rank], above: was[rank+1:], survey: survey{dataset: index.DatasetOf(patched)}}
	if side := sideOf(state, patched, rank); side != nil {
		m.above, m.isSide = index.EventsOf(side)[rank+1:], true
	}
	return m, m.isSide || !slices.Equal(was[:2], is[:2]) && (rank == 1 || is[0] != "")
}

// sideOf returns the record with the events above, as they were written with a value in conflict that a patch chooses.
// It returns nil if the patch chooses none.
func sideOf(state, patched record.State, rank int) record.State {
	values := map[string][]record.Value{}
	if state.HasConflict() {
		for _, f := range state.Values() {
			values[f.Field] = f.Values
		}
	}
	var chosen, rivals []record.Dot
	for _, v := range values[view.EventFields[rank]] {
		if patched.Lookup(record.NameOf(view.EventFields[rank])).Equal(record.TextOfJSON(v.JSON)) {
			chosen = append(chosen, v.Origin)
		} else {
			rivals = append(rivals, v.Origin)
		}
	}
	if chosen == nil || rivals == nil {
		return nil
	}
	var side record.Edit
	for _, field := range view.EventFields[rank+1:] {
		of := func(origins []record.Dot) int {
			return slices.IndexFunc(values[field], func(v record.Value) bool { return slices.Contains(origins, v.Origin) })
		}
		if at := of(chosen); at >= 0 {
			side = side.With(record.NameOf(field), record.TextOfJSON(values[field][at].JSON))
		} else if of(rivals) >= 0 {
			side = side.With(record.NameOf(field), record.Text{})
		}
	}
	return state.Showing(side.Fields)
}

// needsOthers reports whether only other records can say what is above the new place.
func (m move) needsOthers() bool {
	return m.to != "" && m.to != m.from && (m.rank == 0 || !slices.Contains(m.above, m.to))
}

// withAbove adds the events above a move's to its patch, but for those that the patch has.
func (m move) withAbove(e record.Edit, state record.State, above []string) record.Edit {
	had := index.EventsOf(state)
	if m.rank == 0 {
		parent := state.Lookup(view.ParentName)
		if _, err := strconv.Atoi(above[0]); err == nil && had[1] != "" && !parent.Quoted && json.Valid([]byte(above[0])) {
			parent = record.TextOfJSON([]byte(above[0])) // its data set numbers its events
		} else if above[0] != had[1] {
			parent = eventText(above[0], above[0] != "")
		}
		if above[0]+had[1] != "" {
			e = e.With(view.ParentName, parent)
		}
		above = above[1:]
	}
	switch {
	case record.Names(e.Fields, view.HigherName), !record.Names(e.Fields, view.ParentName):
		return e
	case slices.Equal(above, had[2:]):
		return e.With(view.HigherName, state.Lookup(view.HigherName))
	}
	return e.With(view.HigherName, eventText(above, len(above) > 0))
}

// eventText returns an id or a list of them as a value, or null if there is none.
func eventText(ids any, some bool) record.Text {
	if !some {
		return record.Text{}
	}
	text, _ := json.Marshal(ids) // strings always are JSON
	return record.TextOfJSON(text)
}
