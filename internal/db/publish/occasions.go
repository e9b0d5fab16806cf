package publish

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
	"tidewater/internal/store/chunk"
)

// A guard counts the records that protect an occasion, by the cell that each asks for.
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

	was, now  map[occasion]guard // the second has only those that have been counted
	afresh    bool               // was has all, and now starts from nothing
	former    map[occasion]bool  // to be noted as exact
	finders   map[occasion]finder
	searched  map[finder]bool
	spellings *hashSet // of the ids of all events that have been published from
	err       error
}

// A finder leads to an occasion's records.
type finder struct {
	event    string
	lon, lat int64
}

func newOccasions(store *chunk.Store, atlas string) *occasions {
	return &occasions{
		store: store, guarded: guardsPrefix + atlas + "/", exact: formerPrefix + atlas + "/",
		spellings: &hashSet{store: store, prefix: spellingsPrefix + atlas + "/"}, searched: map[finder]bool{},
		was: map[occasion]guard{}, now: map[occasion]guard{}, former: map[occasion]bool{}, finders: map[occasion]finder{},
	}
}

func keyOf(prefix string, at occasion) string {
	b := at.Bytes()
	return prefix + hex.EncodeToString(b[:])
}

// startAfresh is for a run that counts every record.
func (o *occasions) startAfresh() error {
	o.afresh, o.spellings.afresh = true, true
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

// count adds n guards, unless their cell is 0. A record with a conflict guards the occasions of every side.
func (o *occasions) count(s record.State, each occasionsFunc, cell microdegrees, n int64) {
	if cell == 0 {
		return
	}
	for _, side := range sidesOf(s) {
		each(whereaboutsOf(side), func(at occasion, way finder) {
			if o.now[at] == nil {
				if o.now[at] = (guard{}); !o.afresh {
					maps.Copy(o.now[at], o.last(at))
					o.finders[at] = way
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

// widened returns the larger of some cells and an occasion's.
func (o *occasions) widened(c cells, at occasion) cells {
	was := o.last(at)
	now, counted := o.now[at]
	if !counted && !o.afresh {
		now = was
	}
	return cells{max(c.was, was.cell()), max(c.now, now.cell())}
}

// cellOf returns the largest cells that some of a record's occasions ask for.
func (o *occasions) cellOf(s record.State, by kinds) (c cells, ofSome bool) {
	w := whereabouts{}
	if by == byEvent {
		w.events = eventsOf(s)
	} else {
		w = whereaboutsOf(s)
	}
	w.eachShared(by, func(at occasion) { c, ofSome = o.widened(c, at), true })
	return c, ofSome
}

// spellingBits of an event's hash are of how its id is written. The others are of the folded id.
const spellingBits = 24

func spellingOf(id string) uint64 {
	return xxh3.HashString(foldEvent(id))<<spellingBits | xxh3.HashString(spelling.Normal(id))>>(64-spellingBits)
}

// noteSpellings remembers the ids of a record's events.
func (o *occasions) noteSpellings(s record.State) {
	for _, id := range eventsOf(s) {
		o.spellings.add(spellingOf(id))
	}
}

// mayHaveRecords reports whether an event had any at an earlier run, which spares a new haul its search. A search finds
// an id only as it is written, so if one was written otherwise, every record must be read.
func (o *occasions) mayHaveRecords(id string) (some bool) {
	own := spellingOf(id)
	for _, hash := range o.spellings.earlier(own) {
		if hash>>spellingBits != own>>spellingBits {
			continue
		} else if some = true; hash != own || strings.ContainsAny(id, "\U0010FFFE\U0010FFFF") { // which mean something else in a filter
			o.err = errWhole
		}
	}
	return some
}

// eventsAtOnce bounds a filter.
const eventsAtOnce = 10_000

// changedFilters find the records of the occasions whose cells have changed, of those that were counted since the last call.
func (o *occasions) changedFilters() (filters []index.Filter) {
	var events []string
	defer clear(o.finders)
	for at, f := range o.finders {
		if o.now[at].cell() == o.was[at].cell() || o.searched[f] {
			continue
		}
		if o.searched[f] = true; f.event != "" {
			if o.mayHaveRecords(f.event) {
				events = append(events, f.event)
			}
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
	whereaboutsOf(now).eachShared(byAll, func(at occasion) { kept = append(kept, at) })
	whereaboutsOf(was).eachShared(byAll, func(at occasion) {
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
	o.spellings.save(b)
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
