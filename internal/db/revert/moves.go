package revert

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// A revert is first worked out record by record. If that brings any to an event, the event's other records are read. If some
// of those moves would split an event (splits.go), the revert is worked out again without them.

// moves has the courses of the records that gain a place, by their keys. It is safe for concurrent use.
type moves struct {
	mu      sync.Mutex
	planned map[string]course
	barred  map[string]bar
}

// A bar is why a move is not made.
type bar int

const (
	splitsEvent bar = iota + 1
	eventOutOfReach
)

// plan notes a course, and returns its bar if it has one.
func (m *moves) plan(c course) bar {
	if len(c.gained()) == 0 {
		return 0
	}
	key := c.key()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.planned[key] = c
	return m.barred[key]
}

// keepingEvents is restore, but for the moves that are barred.
func (r *reverter) keepingEvents(ctx context.Context, id []byte, u undoing, whole bool) verdict {
	v, was, is := r.restore(ctx, id, u, whole), u.before.stored, u.now.stored
	if !v.changesRecord() || !u.mayMove() || !u.mayStay() {
		return v
	}
	switch r.moves.plan(courseOf(was, is, edited(was, is, v.edit))) {
	case eventOutOfReach:
		return waitsForPort
	case splitsEvent:
		u.keepsEvents = true
		v = r.restore(ctx, id, u, whole)
		v.left = append(v.left, SplitField)
	}
	return v
}

// edited returns what an edit of the revert makes of a record.
func edited(was, is record.State, e record.Edit) record.State {
	will, err := record.Apply(nil, is, e, record.Commit{Dot: record.Dot{Seq: 1}}, func(record.Dot) bool { return true })
	if err != nil { // it is crowded, and so is undone whole
		return was
	}
	return will
}

// barMoves reports whether any of the planned moves must not be made.
func (r *reverter) barMoves(ctx context.Context) (bool, error) {
	n, err := r.bestCensus(ctx)
	if err != nil {
		return false, err
	}
	for { // a record that stays may keep others
		barred := map[string]bar{}
		for key, c := range r.moves.planned {
			if n.splits(c) {
				barred[key] = splitsEvent
			} else if slices.ContainsFunc(n.vacant(c), func(p place) bool { return n.unknown[p.name()] && p.parent != "" }) {
				barred[key] = eventOutOfReach
			}
		}
		if maps.Copy(r.moves.barred, barred); len(barred) == 0 {
			return len(r.moves.barred) > 0, nil
		}
		for key, why := range barred {
			if c := r.moves.planned[key]; why == splitsEvent {
				n.add(course{c.was, c.is, c.is}, true)
			}
			delete(r.moves.planned, key)
		}
	}
}

// bestCensus asks no other peer if the records aboard show that all moves can be made.
func (r *reverter) bestCensus(ctx context.Context) (census, error) {
	// Without settled commits that the target had not seen, all the records that have moved are among the pending ones.
	onlyPending := r.targetHas(ctx, history.Version{Bases: r.head.Bases})
	aboard, err := r.takeCensus(atlas.Offline(fetch.AsBestEffort(ctx, nil)), onlyPending)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(r.moves.planned)), aboard.maySplit) {
		return aboard, err
	}
	if ctx = r.reader.afterProbe(ctx); atlas.IsOffline(ctx) {
		return aboard, nil
	} else if !onlyPending {
		return r.takeCensus(ctx, false)
	}
	all, err := r.takeCensus(op.Within(fetch.AsBestEffort(ctx, nil), atlas.LookupTimeout), true)
	if errors.Is(err, atlas.ErrCollected) || errors.Is(err, op.ErrUnreachable) { // as after a long voyage
		return aboard, nil
	}
	return all, err
}

// takeCensus reads the events of the places that are gained. It starts with the lowest, as a record that stays there
// speaks for all above.
func (r *reverter) takeCensus(ctx context.Context, onlyPending bool) (census, error) {
	n, read := newCensus(), map[place]bool{}
	for {
		asked := map[place]bool{}
		for _, c := range r.moves.planned {
			for _, p := range n.vacant(c) {
				if !read[p.name()] {
					asked[p.name()] = true
					break
				}
			}
		}
		if maps.Copy(read, asked); len(asked) == 0 {
			return n, nil
		}
		if whole, err := r.count(ctx, n, asked); err != nil {
			return n, err
		} else if !whole && !onlyPending {
			maps.Copy(n.unknown, asked)
		}
	}
}

// errNoneVacant ends a count, as one record that stays speaks for its place.
var errNoneVacant = errors.New("no place is vacant")

// count adds the records of the events with some names. It reports whether all were in reach.
func (r *reverter) count(ctx context.Context, n census, asked map[place]bool) (whole bool, err error) {
	vacant := map[place]bool{}
	for _, c := range r.moves.planned {
		for _, p := range n.vacant(c) {
			if asked[p.name()] {
				vacant[p] = true
			}
		}
	}
	changed := r.db.Config().Space.NewSet()
	defer changed.Close()
	w, earlier := changed.NewWriter(), history.NewPast(ctx, r.db.Reader(), r.target.parent)
	whole, err = r.eachInEvents(ctx, asked, func(key []byte, state record.State) error {
		places, isChanged := livePlaces(state), state.Crowded()
		if !slices.ContainsFunc(places, func(p place) bool { return asked[p.name()] }) {
			return nil
		}
		if state.Dots(func(d record.Dot) { isChanged = isChanged || !earlier.Has(d) }); isChanged {
			return w.Add(index.DocKey(nil, index.ID(key)), state)
		}
		n.add(course{places, places, places}, false)
		for _, p := range places {
			delete(vacant, p)
		}
		if len(vacant) == 0 {
			return errNoneVacant
		}
		return nil
	})
	if errors.Is(err, errNoneVacant) {
		return true, w.Close()
	}
	if err = cmp.Or(err, w.Close()); err != nil {
		return false, err
	}
	return whole, atlas.EachKeys(changed, func(keys prolly.Keys) error { return r.countChanged(ctx, n, keys, changed) })
}

// eachInEvents passes f the records of the events with some names, and maybe others, at least once. Offline it makes do
// with those aboard.
func (r *reverter) eachInEvents(ctx context.Context, asked map[place]bool, f func([]byte, record.State) error) (whole bool, err error) {
	events := map[string][]string{}
	for p := range asked {
		events[p.dataset] = append(events[p.dataset], p.event)
	}
	if err = r.db.EachInEvents(ctx, r.head, events, f); !atlas.NotAboard(ctx, err) {
		return true, err
	}
	return false, r.db.EachAboard(ctx, r.head, f)
}

// targetHas reports whether the target and its past are known to have all of a version's commits.
func (r *reverter) targetHas(ctx context.Context, v history.Version) bool {
	has, err := history.NewPast(r.reader.context(ctx), r.db.Reader(), r.target.last().Version()).HasVersion(v)
	return has && err == nil
}

// countChanged adds some records that the target, or a commit that it had not seen, has edited. states has them at the head.
func (r *reverter) countChanged(ctx context.Context, n census, keys prolly.Keys, states *extsort.Set) error {
	earlier, known, err := r.reader.readBefore(ctx, keys)
	if err != nil {
		return err
	}
	heads, targets, edits := states.Read(nil, nil), r.target.edits.Read(nil, nil), r.edits.Read(nil, nil)
	defer heads.Close()
	defer targets.Close()
	defer edits.Close()
	for i, key := range keys {
		inTarget := seek(targets, key)
		if !seek(heads, key) || !known[i] && inTarget { // the latter is undone in port
			continue
		}
		is := record.State(heads.Value())
		will := is
		if seek(edits, index.ID(key)) {
			e, err := record.DecodeEdit(edits.Value())
			if err != nil {
				return err
			}
			will = edited(earlier[i], is, e)
		}
		n.add(courseOf(earlier[i], is, will), inTarget)
		for _, p := range livePlaces(is) {
			n.doubted[p.name()] = n.doubted[p.name()] || !known[i]
		}
	}
	return cmp.Or(heads.Err(), targets.Err(), edits.Err())
}

// seek moves to a row with the key, if there is one.
func seek(it *extsort.Iter, key []byte) bool {
	it.Seek(key, append(slices.Clip(key), 0))
	return it.Next()
}
