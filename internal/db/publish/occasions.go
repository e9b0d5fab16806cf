package publish

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
	"tidewater/internal/store/chunk"
)

// A record gives away the place of a protected one if they share an occasion. A protected record has these:
//
//   - its event, with all that lies under that;
//   - the records of the events above its own, but not of the others under those, or one skate would blur a whole cruise;
//   - its position, within its parent event, as the samples of a station inherit one;
//   - its position on its day, as a haul may have no id, or several.

// An occasion is the hash of one of those.
type occasion = xxh3.Uint128

// A whereabouts is what a record's occasions are made of.
type whereabouts struct {
	events   []string // its own, its parent, and those above. The first two may be empty
	lon, lat int64
	placed   bool
	day      int64
}

func whereaboutsOf(s record.State) (w whereabouts) {
	w.events = index.EventsOf(s)
	for i, id := range w.events {
		w.events[i] = spelling.Normal(id)
	}
	w.lon, w.lat, w.placed = index.Microdegrees(s)
	if start, dated := index.Start(s); dated {
		w.day = int64(start.Year())<<9 | int64(start.YearDay())
	}
	return w
}

const underEvent, ofEvent, placeInEvent, placeOnDay = 'u', 'o', 'e', 'd'

func (w whereabouts) occasion(kind byte, event string) occasion {
	key := append(make([]byte, 0, 128), kind)
	if kind == placeInEvent || kind == placeOnDay {
		key = append(strconv.AppendInt(append(strconv.AppendInt(key, w.lon, 36), ' '), w.lat, 36), ' ')
	}
	if kind == placeOnDay {
		key = strconv.AppendInt(key, w.day, 36)
	}
	return xxh3.Hash128(append(key, event...))
}

// eachProtected passes f the occasions of a protected record. The records of each are found by its event, if f gets one, or else by its position.
func (w whereabouts) eachProtected(f func(_ occasion, event string)) {
	events := slices.DeleteFunc(slices.Clone(w.events), func(id string) bool { return id == "" })
	for i, id := range events {
		if i == 0 {
			f(w.occasion(underEvent, id), id)
		} else {
			f(w.occasion(ofEvent, id), id)
		}
		if i == 1 && w.placed {
			f(w.occasion(placeInEvent, id), "")
		}
	}
	if w.placed {
		f(w.occasion(placeOnDay, ""), "")
	}
}

// eachShared passes f the occasions that a record is of.
func (w whereabouts) eachShared(f func(occasion)) {
	own := cmp.Or(w.events...)
	for _, id := range w.events {
		if id == "" {
			continue
		} else if id == own {
			f(w.occasion(ofEvent, id))
		}
		if f(w.occasion(underEvent, id)); w.placed {
			f(w.occasion(placeInEvent, id))
		}
	}
	if w.placed {
		f(w.occasion(placeOnDay, ""))
	}
}

// A guard counts an occasion's protected records, by the cell that each asks for.
type guard map[microdegrees]int64

func (g guard) cell() (largest microdegrees) {
	for cell, records := range g {
		if records > 0 {
			largest = max(largest, cell)
		}
	}
	return largest
}

// cells are those of a record at the last publication and now. 0 stands for exact.
type cells struct{ was, now microdegrees }

// occasions has the guards of one public atlas. They are notes of this peer, so that a change which leaves them alone needs no search.
type occasions struct {
	store          *chunk.Store
	guarded, exact string // prefixes of those notes, and of the occasions of former public records

	was, now map[occasion]guard // the second has only those that have been counted
	afresh   bool               // was has all, and now starts from nothing
	former   map[occasion]bool  // to be noted as exact
	finders  map[occasion]finder
	err      error
}

// A finder leads to an occasion's records.
type finder struct {
	event    string
	lon, lat int64
}

func newOccasions(store *chunk.Store, atlas string) *occasions {
	return &occasions{
		store: store, guarded: "guarded/" + atlas + "/", exact: "exact/" + atlas + "/",
		was: map[occasion]guard{}, now: map[occasion]guard{}, former: map[occasion]bool{}, finders: map[occasion]finder{},
	}
}

func keyOf(prefix string, at occasion) string {
	b := at.Bytes()
	return prefix + hex.EncodeToString(b[:])
}

// startAfresh is for a run that counts every record.
func (o *occasions) startAfresh() error {
	o.afresh = true
	return o.store.ScanMeta(o.guarded, func(key string, value []byte) error {
		var at occasion
		var g guard
		_, err := fmt.Sscanf(key[len(o.guarded):], "%16x%16x", &at.Hi, &at.Lo)
		_ = history.Unmarshal(value, &g) // it is replaced anyway
		o.was[at] = g
		return err
	})
}

func (o *occasions) last(at occasion) guard {
	g, known := o.was[at]
	if !known && !o.afresh {
		var err error
		if g, _, err = history.ReadMeta[guard](o.store, keyOf(o.guarded, at)); err != nil {
			o.err = errWhole
		}
		o.was[at] = g
	}
	return g
}

// count adds n protected records, unless their cell is 0. One with a conflict guards the occasions of every side.
func (o *occasions) count(s record.State, cell microdegrees, n int64) {
	if cell == 0 {
		return
	}
	for _, side := range sidesOf(s) {
		w := whereaboutsOf(side)
		w.eachProtected(func(at occasion, event string) {
			if o.now[at] == nil {
				if o.now[at] = (guard{}); !o.afresh {
					maps.Copy(o.now[at], o.last(at))
					if o.finders[at] = (finder{event: event}); event == "" {
						o.finders[at] = finder{lon: w.lon, lat: w.lat}
					}
				}
			}
			if o.now[at][cell] += n; o.now[at][cell] == 0 {
				delete(o.now[at], cell)
			}
		})
	}
}

// sidesOf returns a record, and for each commit that has a value in conflict, the record with that commit's values.
func sidesOf(s record.State) []record.State {
	sides := []record.State{s}
	if !s.HasConflict() {
		return sides
	}
	patches := map[record.Dot]record.Edit{}
	for _, c := range s.Conflicts() {
		for _, v := range c.Values {
			if c.Field != record.DeletedField {
				patches[v.Dot] = patches[v.Dot].With(record.NameOf(c.Field), record.TextOfJSON(v.JSON))
			}
		}
	}
	for _, patch := range patches {
		sides = append(sides, s.Showing(patch.Fields))
	}
	return sides
}

// cellOf returns the largest cells that a record's occasions ask for.
func (o *occasions) cellOf(s record.State) (c cells, ofSome bool) {
	whereaboutsOf(s).eachShared(func(at occasion) {
		was := o.last(at)
		now, counted := o.now[at]
		if !counted && !o.afresh {
			now = was
		}
		c, ofSome = cells{max(c.was, was.cell()), max(c.now, now.cell())}, true
	})
	return c, ofSome
}

// eventsAtOnce bounds a filter.
const eventsAtOnce = 10_000

// changedFilters find the records of the occasions whose cells have changed, and few others.
func (o *occasions) changedFilters() (filters []index.Filter) {
	found := map[finder]bool{}
	var events []string
	for at, g := range o.now {
		f := o.finders[at]
		if g.cell() == o.was[at].cell() || found[f] {
			continue
		}
		if found[f] = true; f.event != "" {
			events = append(events, f.event)
			continue
		}
		west, south := microdegrees(f.lon), microdegrees(f.lat)
		filters = append(filters, index.Filter{BBox: fmt.Sprintf("%v,%v,%v,%v", west, south, min(west+1, maxLongitude), min(south+1, maxLatitude))})
	}
	slices.Sort(events)
	for some := range slices.Chunk(events, eventsAtOnce) {
		filters = append(filters, index.InAnyEvent(some))
	}
	return filters
}

// noteFormer remembers the occasions that an exact public record has left, as the public history still has it there.
func (o *occasions) noteFormer(was, now record.State) {
	var kept []occasion
	whereaboutsOf(now).eachShared(func(at occasion) { kept = append(kept, at) })
	whereaboutsOf(was).eachShared(func(at occasion) {
		if !slices.Contains(kept, at) {
			o.former[at] = true
		}
	})
}

// wereFormerlyExact reports whether one of those has just become protected.
func (o *occasions) wereFormerlyExact() bool {
	for at, g := range o.now {
		if g.cell() > o.was[at].cell() {
			if _, noted, err := o.store.Meta(keyOf(o.exact, at)); noted || err != nil {
				return true
			}
		}
	}
	return false
}

func (o *occasions) saveFormer(b *chunk.Batch) {
	for at := range o.former {
		b.Set(keyOf(o.exact, at), []byte{1})
	}
}

func (o *occasions) save(b *chunk.Batch) {
	for at := range o.was {
		if _, counted := o.now[at]; o.afresh && !counted {
			b.Delete(keyOf(o.guarded, at))
		}
	}
	for at, g := range o.now {
		if len(g) == 0 {
			b.Delete(keyOf(o.guarded, at))
		} else if !maps.Equal(g, o.was[at]) {
			b.Set(keyOf(o.guarded, at), history.Marshal(g))
		}
	}
}
