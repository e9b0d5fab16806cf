package atlas

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// Only an event's other records can say what is above it: those that are in it both before and after the command, as
// the command leaves them. So hauls that are renumbered together don't take each other's stations.

// lineages are the different lists of the events above one, nearest first, that the records of one survey have.
type lineages [][]string

// maxLineages bounds those, as haul 1 may be the name of every station's first.
const maxLineages = 1 << 10

// agreeing returns the index of one that is the same as far as both go, or -1. A record may know only the nearest events.
// To have no parent agrees with nothing else.
func (l lineages) agreeing(above []string) int {
	return slices.IndexFunc(l, func(known []string) bool {
		n := min(len(above), len(known))
		return slices.Equal(above[:n], known[:n]) && (n > 0 || len(above) == len(known))
	})
}

func (l lineages) add(above []string) lineages {
	if at := l.agreeing(above); at < 0 && len(l) < maxLineages {
		return append(l, above)
	} else if at >= 0 && len(above) > len(l[at]) {
		l[at] = above
	}
	return l
}

// with adds more. Its result is never nil.
func (l lineages) with(more lineages) lineages {
	if l == nil {
		l = lineages{}
	}
	for _, above := range more {
		l = l.add(above)
	}
	return l
}

func (l lineages) withParents() lineages {
	return slices.DeleteFunc(slices.Clone(l), func(above []string) bool { return len(above) == 0 })
}

// Lineages completes the patches of one command. The zero value knows no event yet. It is safe for concurrent use.
type Lineages struct {
	mu      sync.Mutex
	known   map[view.DatasetEvent]map[survey]lineages
	told    map[surveyEvent]testimony // as far as it has been needed
	parents map[string]bool           // whether an event has another under it
	writers *rowWriters
	partial bool // only the records aboard could be read
}

type surveyEvent struct {
	survey
	event string
}

// ErrEventsUnknown matches the refusal of a move that must be given with the events above.
var ErrEventsUnknown = errors.New("the records in reach don't say, or don't agree, which are above")

// ErrStrangersEvent is the case of it in which only other members' records are in that event.
var ErrStrangersEvent = fmt.Errorf("%w", ErrEventsUnknown)

// Prepare readies Complete for all the patches of a command, which each passes to its argument with their records.
func (l *Lineages) Prepare(ctx context.Context, db *DB, version history.Version, each func(func(record.Edit, record.State) error) error) error {
	edits := db.cfg.Space.NewSet()
	defer edits.Close()
	w, events := edits.NewWriter(), view.SoughtEvents{}
	err := each(func(e record.Edit, state record.State) error {
		seekMoved(events, e, state)
		return w.Add(index.DocKey(nil, e.ID), lineEdit{Edit: e}.appendRow(nil))
	})
	if err = cmp.Or(err, w.Close()); err != nil {
		return err
	}
	return l.find(ctx, db, version, events, edits)
}

// Complete returns a patch as a commit on version would write it, with the events above any that it moves its record to.
// state says where the record is moved from, and needs no history. stored says who has written it.
func (l *Lineages) Complete(ctx context.Context, db *DB, version history.Version, e record.Edit, state, stored record.State) (record.Edit, error) {
	events := view.SoughtEvents{}
	seekMoved(events, e, state)
	if err := l.find(ctx, db, version, events); err != nil {
		return e, err
	}
	return l.complete(e, state, stored)
}

// findLineages readies the folder to complete some edits.
func (f *editFolder) findLineages(ctx context.Context, v *view.View, edits []unsureEdit) error {
	var keys [][]byte
	var movers []record.Edit
	for _, e := range edits {
		if f.lineages != nil && openRank(e.Edit) >= 0 {
			keys, movers = append(keys, e.key), append(movers, e.Edit)
		}
	}
	events := view.SoughtEvents{}
	err := v.Visit(ctx, keys, func(i int, state record.State) { seekMoved(events, movers[i], state) })
	if err != nil || len(events) == 0 {
		return err
	}
	return f.lineages.find(ctx, f.db, *cmp.Or(f.trusted, &f.parent), events, f.in.byID)
}

func seekMoved(s view.SoughtEvents, e record.Edit, state record.State) {
	if m, ok := moveOf(e, state); ok && m.needsOthers() {
		from := view.DatasetEvent{Dataset: m.survey.dataset, Event: m.from}
		if s[view.DatasetEvent{Dataset: m.survey.dataset, Event: m.to}] = true; !s[from] {
			s[from] = false
		}
	}
}

// find looks for the records of those events that it has not looked for yet. edits has the command's, as rows of lineEdit.
func (l *Lineages) find(ctx context.Context, db *DB, version history.Version, events view.SoughtEvents, edits ...*extsort.Set) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for {
		maps.DeleteFunc(events, func(e view.DatasetEvent, _ bool) bool { return l.known[e] != nil })
		if !slices.Contains(slices.Collect(maps.Values(events)), true) && (!l.partial || len(events) == 0) {
			return nil
		}
		members, err := l.membersOf(ctx, db, version, events)
		if l.partial {
			ctx = core.Offline(ctx)
		}
		if err == nil && l.writers == nil {
			l.writers, l.told, l.parents = newRowWriters(ctx, db, version), map[surveyEvent]testimony{}, map[string]bool{}
		}
		if err == nil {
			events, err = l.learn(events, members, edits)
		}
		if members.Close(); err != nil {
			return err
		}
	}
}

// membersOf returns the states of the events' records by their documents' keys, even with an error. At sea it makes do
// with those aboard, and only there does it keep the events that are left: they show whether the records' neighbours are.
func (l *Lineages) membersOf(ctx context.Context, db *DB, version history.Version, events view.SoughtEvents) (*extsort.Set, error) {
	members := db.cfg.Space.NewSet()
	w, ids := members.NewWriter(), map[string]bool{}
	for e := range events {
		ids[e.Event] = true
	}
	add := func(key []byte, state record.State) error {
		if !state.Live() || !slices.ContainsFunc(index.EventsOf(state), func(id string) bool { return ids[id] }) {
			return nil
		}
		return w.Add(index.DocKey(nil, index.ID(key)), state)
	}
	var err error
	if !l.partial {
		for _, f := range events.Filters() {
			if err == nil {
				_, err = db.Views.Query(op.Within(ctx, LookupTimeout), version, view.Query{Filter: f}, add)
			}
		}
		l.partial = errors.Is(err, core.ErrCollected) || errors.Is(err, op.ErrUnreachable) && !core.IsOffline(ctx)
	}
	if l.partial {
		err = db.Views.EachAboard(ctx, version, add)
	}
	return members, cmp.Or(err, w.Close())
}

// EachInEvents passes f the records of some events, which are listed by index.DatasetOf. It may pass others too.
func (db *DB) EachInEvents(ctx context.Context, version history.Version, events map[string][]string, f func([]byte, record.State) error) error {
	for _, filter := range view.EventsOfDatasets(events).Filters() {
		if _, err := db.Views.Query(ctx, version, view.Query{Filter: filter}, f); err != nil {
			return err
		}
	}
	return nil
}

// learn notes what some records say of their events. It returns the parents to which the command moves those events.
func (l *Lineages) learn(events view.SoughtEvents, members *extsort.Set, edits []*extsort.Set) (further view.SoughtEvents, err error) {
	found, further := map[view.DatasetEvent]map[survey]lineages{}, view.SoughtEvents{}
	for id, isTarget := range events {
		if isTarget || l.partial {
			found[id] = map[survey]lineages{}
		}
	}
	it, edited := members.Read(nil, nil), extsort.Merge(edits, nil, nil)
	defer it.Close()
	defer edited.Close()
	for it.Next() {
		state, e := record.State(it.Value()), patchOf(edited, it.Key())
		patched := state.Showing(e.Fields)
		was, is, of := index.EventsOf(state), index.EventsOf(patched), surveyOf(state, index.DatasetOf(patched))
		if m, ok := moveOf(e, state); ok && m.rank == 1 && m.to == "" {
			is = is[:1]
		} else if ok && m.rank == 0 && m.to != m.from {
			is = is[1:] // those are above its old event, and the new one may be among them
		} else if ok && m.rank == 1 && m.to != m.from {
			further[view.DatasetEvent{Dataset: m.survey.dataset, Event: m.to}] = true
		}
		is = slices.Compact(slices.DeleteFunc(is, func(id string) bool { return id == "" }))
		for i, id := range is {
			if sets := found[view.DatasetEvent{Dataset: of.dataset, Event: id}]; sets != nil && slices.Contains(was, id) {
				sets[of], l.parents[id] = sets[of].add(is[i+1:]), l.parents[id] || i > 0
			}
		}
		for _, id := range was {
			if sets := found[view.DatasetEvent{Dataset: of.dataset, Event: id}]; sets != nil && sets[of] == nil {
				sets[of] = lineages{} // it was seen, though none of its records may stay
			}
		}
	}
	if err = cmp.Or(it.Err(), edited.Err()); err == nil && l.known == nil {
		l.known = found
	} else if err == nil {
		maps.Copy(l.known, found)
	}
	return further, err
}

// patchOf returns all that some rows of lineEdit write to a document, as one patch.
func patchOf(edits *extsort.Iter, key []byte) record.Edit {
	var rows [][]byte
	for edits.Seek(key, append(slices.Clip(key), 0)); edits.Next(); {
		rows = append(rows, bytes.Clone(edits.Value()))
	}
	slices.SortFunc(rows, bytes.Compare)
	e := record.Edit{Op: record.Patch, ID: index.ID(key)}
	for _, row := range rows {
		for it := record.Iterate(readLineEdit(e.ID, row).Plain()); it.Next(); {
			if view.IsEventField(it.Name) || record.IsTerm(it.Name.String()) { // as those of its data set are
				e = e.With(it.Name, it.Value)
			}
		}
	}
	return e
}

// complete is Complete once find has had the event.
func (l *Lineages) complete(e record.Edit, state, stored record.State) (record.Edit, error) {
	m, ok := moveOf(e, state)
	if !ok {
		return e, nil
	}
	m.survey, m.row = surveyOf(stored, m.survey.dataset), rowOrigin(stored)
	above, err := l.above(m)
	if err != nil {
		return e, op.BadInput("record %q is under the events %.200s, and %w %q; set %s too, to what it is or to another value, or unset it",
			e.ID, eventText(m.above, true).Bytes, err, m.to, view.EventFields[m.rank+1])
	}
	return m.withAbove(e, state, above), nil
}

// above returns the events above a move's new place, unless they are in doubt.
func (l *Lineages) above(m move) ([]string, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case m.to == m.from, m.to == "" && m.rank == 0:
		return m.above, nil
	case m.to == "":
		return nil, nil
	case !m.needsOthers():
		return m.above[slices.Index(m.above, m.to)+1:], nil
	}
	told, doubt := l.testimony(m.survey, m.to).about(slices.Concat(m.above, []string{m.from}))
	isFlat := m.rank == 0 && m.above[0] == ""
	if len(told) > 1 && !isFlat {
		told = told.withParents()
	}
	switch {
	case doubt && !isFlat && !m.isSide:
		return nil, ErrStrangersEvent
	case len(told) == 1 && len(told[0]) > 0:
		if further := l.testimony(m.survey, told[0][0]).own; len(further) == 1 { // the command may move that event too
			return slices.Concat(told[0][:1], further[0]), nil
		}
		return told[0], nil
	case len(told) == 1 && m.rank == 1:
		return nil, nil
	case len(told) == 1 && (l.parents[m.to] || m.survey.dataset != ""): // any other may be of a flat table of another survey
		return []string{""}, nil
	case m.isSide || len(m.above) == 0 || m.above[0] == "":
		return m.above, nil
	case len(told) > 0: // several events have that name, and it may be the one beside the record's own
		return m.above, unknownUnless(m.rank == 0 && told.agreeing(m.above) >= 0)
	}
	return m.above, unknownUnless(m.rank == 0 && (!l.partial || l.isNewAtSea(m))) // a new event is under the same parent
}

func unknownUnless(known bool) error {
	if known {
		return nil
	}
	return ErrEventsUnknown
}

// isNewAtSea reports whether an event that has no record aboard can be taken to have none ashore. It can if it is the
// new name of a whole event, or gets a record of this voyage.
func (l *Lineages) isNewAtSea(m move) bool {
	left := l.testimony(m.survey, m.from).own
	return left != nil && (len(left) == 0 || l.writers.isPending(m.row))
}

// testimony returns what an event's records say. The caller holds mu.
func (l *Lineages) testimony(to survey, event string) testimony {
	t, known := l.told[surveyEvent{to, event}]
	if all := l.known[view.DatasetEvent{Dataset: to.dataset, Event: event}]; !known && all != nil {
		t = l.writers.testimony(all, to)
		l.told[surveyEvent{to, event}] = t
	}
	return t
}
