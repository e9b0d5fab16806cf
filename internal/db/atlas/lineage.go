package atlas

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Each record names all the events above its own. A patch that moves it to another event must bring those along, or it
// would still be found, and deleted, with its old cruise. Only the new event's other records can say what they are.

var eventName, parentName, higherName = record.NameOf("eventID"), record.NameOf("parentEventID"), record.NameOf(index.HigherEventsField)

// IsEventField reports whether a field names a record's event, or some above that.
func IsEventField(name record.Name) bool {
	return slices.Equal(name, eventName) || slices.Equal(name, parentName) || slices.Equal(name, higherName)
}

// A move is a patch's change of a record's event or of its parent, which says nothing of the events above.
type move struct {
	to, dataset string
	ofParent    bool
	above       []string // what the record has had above that rank
}

func moveOf(e record.Edit, state record.State) (_ move, ok bool) {
	if !mayMove(e) || !state.Live() {
		return move{}, false
	}
	patched := state.Showing(e.Plain())
	was, is := index.EventsOf(state), index.EventsOf(patched)
	if record.Names(e.Fields, parentName) {
		return move{is[1], index.DatasetOf(patched), true, was[2:]}, is[1] != was[1]
	}
	return move{is[0], index.DatasetOf(patched), false, was[1:]}, is[0] != was[0] && is[0] != "" && was[1] != ""
}

func mayMove(e record.Edit) bool {
	return e.Op == record.Patch && (record.Names(e.Fields, eventName) || record.Names(e.Fields, parentName)) &&
		!record.Names(e.Fields, higherName)
}

// isUp reports whether the record itself knows what is above its new place.
func (m move) isUp() bool { return m.to == "" || m.ofParent && slices.Contains(m.above, m.to) }

// A lineage is the events above one, nearest first, as the records of one data set have them.
type lineage struct {
	above    []string
	disputed bool
}

// add takes what one record says. It may know only the nearest events.
func (l lineage) add(above []string) lineage {
	n := min(len(above), len(l.above))
	if l.disputed = l.disputed || !slices.Equal(above[:n], l.above[:n]); len(above) > n {
		l.above = above
	}
	return l
}

// Lineages completes the patches of one command. The zero value knows no event yet. It is safe for concurrent use.
type Lineages struct {
	mu    sync.Mutex
	known map[string]map[string]lineage // by event and data set
}

// Complete returns a patch as a commit on version would write it, with the events above any that it moves its record to.
func (l *Lineages) Complete(ctx context.Context, db *DB, version history.Version, e record.Edit, state record.State) (record.Edit, error) {
	if m, ok := moveOf(e, state); ok && !m.isUp() {
		if err := l.find(ctx, db, version, []string{m.to}); err != nil {
			return e, err
		}
	}
	return l.complete(e, state)
}

// find looks for the records of those events that it has not looked for yet. At sea it makes do with the ones aboard.
func (l *Lineages) find(ctx context.Context, db *DB, version history.Version, events []string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := map[string]map[string]lineage{}
	for _, id := range events {
		if l.known[id] == nil {
			found[id] = map[string]lineage{}
		}
	}
	if len(found) == 0 {
		return nil
	}
	see := func(_ []byte, state record.State) error {
		ids := slices.Compact(slices.DeleteFunc(index.EventsOf(state), func(id string) bool { return id == "" }))
		for i, id := range ids {
			if sets := found[id]; sets != nil {
				dataset := index.DatasetOf(state)
				sets[dataset] = sets[dataset].add(ids[i+1:])
			}
		}
		return nil
	}
	_, err := db.Query(op.Within(ctx, LookupTimeout), version, Query{Filter: index.InAnyEvent(slices.Sorted(maps.Keys(found)))}, see)
	if errors.Is(err, ErrCollected) || errors.Is(err, op.ErrUnreachable) && !IsOffline(ctx) {
		err = db.eachAboard(ctx, version, see)
	}
	if err == nil && l.known == nil {
		l.known = found
	} else if err == nil {
		maps.Copy(l.known, found)
	}
	return err
}

// eachAboard passes f the records with pending edits, and the settled ones of the kept areas.
func (db *DB) eachAboard(ctx context.Context, version history.Version, f func(key []byte, state record.State) error) error {
	ctx = Offline(ctx)
	v, err := db.view(ctx, version)
	if err != nil {
		return err
	}
	defer v.close()
	kept, err := db.Kept()
	for _, area := range kept {
		err = cmp.Or(err, db.scanHeld(ctx, v.base, area, func(key, state []byte) error { return f(key, state) }))
	}
	if err = cmp.Or(err, v.overlay(ctx, nil, f)); NotAboard(ctx, err) {
		return nil
	}
	return err
}

// complete is Complete once find has had the event.
func (l *Lineages) complete(e record.Edit, state record.State) (record.Edit, error) {
	m, ok := moveOf(e, state)
	if !ok {
		return e, nil
	}
	l.mu.Lock()
	to, known := l.known[m.to][m.dataset]
	l.mu.Unlock()
	switch known = known && !to.disputed; {
	case m.to == "":
	case m.isUp():
		to.above = m.above[slices.Index(m.above, m.to)+1:]
	case known && (m.ofParent || len(to.above) > 0):
	case !m.ofParent || len(m.above) == 0 || state.HoldsAll(e.Plain()): // a new event under the same parent, or a side of a conflict
		return e, nil
	default:
		return e, op.BadInput("record %q is under the events %.200s, and the records in reach don't say which are above %q; "+
			"set %s too, to that list or to another, or unset it", e.ID, eventList(m.above).Bytes, m.to, index.HigherEventsField)
	}
	had := m.above
	if !m.ofParent {
		parent := state.Lookup(parentName)
		if to.above[0] != had[0] {
			id, _ := json.Marshal(to.above[0]) // a string always is JSON
			parent = record.TextOfJSON(id)
		}
		e, to.above, had = e.With(parentName, parent), to.above[1:], had[1:]
	}
	if len(had)+len(to.above) > 0 { // even if they are the same, or two moves could merge to a place that neither meant
		e = e.With(higherName, eventList(to.above))
	}
	return e, nil
}

func eventList(ids []string) (list record.Text) {
	if len(ids) > 0 {
		list.Bytes, _ = json.Marshal(ids) // strings always are JSON
	}
	return list
}

// findLineages readies the folder to complete some edits.
func (f *editFolder) findLineages(ctx context.Context, v *view, edits []unsureEdit) error {
	var keys [][]byte
	var movers []record.Edit
	for _, e := range edits {
		if f.lineages != nil && mayMove(e.Edit) {
			keys, movers = append(keys, e.key), append(movers, e.Edit)
		}
	}
	var events []string
	err := v.visit(ctx, keys, func(i int, state record.State) {
		if m, ok := moveOf(movers[i], state); ok && !m.isUp() {
			events = append(events, m.to)
		}
	})
	if err != nil || events == nil {
		return err
	}
	return f.lineages.find(ctx, f.db, *cmp.Or(f.trusted, &f.parent), events)
}
