package revert

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A patch of a record's event writes the events above it again. If it only renamed the event, those are still the target's
// to undo. If it moved the record to another event, they are that one's. Only the event's other records tell which.

var (
	eventField  = record.NameOf(view.EventFields[0])
	eventsAbove = unite(names{record.NameOf(view.EventFields[1]), record.NameOf(view.EventFields[2])})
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

// occupants describes the records that are at a place now.
type occupants struct {
	unknown  bool // they are out of reach
	unedited bool // the target has not edited one
	earlier  bool // one has had its event since the target, or before
}

// findOccupants notes those of each such place of some records.
func (t *turn) findOccupants(ctx context.Context, batch []item) error {
	found, events := map[place]*occupants{}, map[string][]string{}
	ask := func(p place, ok bool) {
		if ok && t.places[p] == nil {
			found[p], events[p.dataset] = new(occupants), append(events[p.dataset], p.event)
			t.places[p] = found[p]
		}
	}
	for i := range batch {
		ask(batch[i].read.laterPlace())
		ask(batch[i].read.earlierPlace())
	}
	if len(found) == 0 {
		return nil
	}
	target := history.NewPast(ctx, t.db.Reader(), t.target.last().Version())
	err := t.eachInEvents(ctx, events, func(key []byte, state record.State) error {
		if !slices.ContainsFunc(placesOf(state), func(p place) bool { return found[p] != nil }) {
			return nil
		}
		shares, _ := state.ActiveShares() // a crowded record has none to give
		edited, err := t.plan.hasEdited(t.target, key)
		later := slices.ContainsFunc(shares, func(s record.Share) bool { return record.Names(s.Fields, eventField) && !target.Has(s.Origin) })
		for _, p := range placesOf(state) {
			if o := found[p]; o != nil {
				o.unedited, o.earlier = o.unedited || !edited, o.earlier || !later
			}
		}
		return cmp.Or(err, target.Err())
	})
	if !core.NotAboard(ctx, err) {
		return err
	}
	for _, o := range found {
		o.unknown = true
	}
	return nil
}

// eachInEvents passes f the records of some events, as the turns so far will leave them. It may pass others too.
func (t *turn) eachInEvents(ctx context.Context, events map[string][]string, f func(key []byte, state record.State) error) error {
	err := t.db.EachInEvents(ctx, t.head, events, func(key []byte, state record.State) error {
		key = index.DocKey(nil, index.ID(key))
		if m, err := t.overlay.get(key); m != nil || err != nil {
			return err
		}
		return f(key, state)
	})
	return cmp.Or(err, t.overlay.each(func(key []byte, state record.State) error {
		if !state.Live() {
			return nil
		}
		return f(key, state)
	}))
}

// amongEvents returns a record's undoing as its events' other records have it. known is false if those are out of reach.
func (t *turn) amongEvents(u undoing, read reading) (_ undoing, known bool) {
	if p, ok := read.laterPlace(); ok {
		if *t.places[p] == (occupants{}) {
			u.after = u.withRename()
		}
		return u, !t.places[p].unknown
	}
	if p, ok := read.earlierPlace(); ok {
		u.leftEvent = t.places[p].unedited
		return u, !t.places[p].unknown
	}
	return u, true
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
