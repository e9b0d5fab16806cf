package publish

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A record gives away the place of a protected one if they share an occasion. A protected record has these:
//
//   - its event, with all that lies under that;
//   - the records of the events above its own, but not of the others under those, or one skate would blur a whole cruise;
//   - its position, within its parent event, as the samples of a station inherit one;
//   - its position on its day, as a haul may have no id, or several.
//
// Every record of its event has the last two as well, as it may have no position of its own. And a record that is at such a
// position takes its own event with it, whose other records may have that in words. There it ends.

// An occasion is the hash of one of those.
type occasion = xxh3.Uint128

// A whereabouts is what a record's occasions are made of.
type whereabouts struct {
	events   []string // its own, its parent and those above, as far as it has them
	lon, lat int64
	placed   bool
	days     []string // in UTC, as it is written, and in its parts. One is empty if it has none
}

func eventsOf(s record.State) []string {
	return slices.DeleteFunc(index.EventsOf(s), func(id string) bool { return strings.TrimSpace(id) == "" })
}

// foldEvent leaves of an id what no slip of case or space changes, nor a program that writes 7 as 7.0.
func foldEvent(id string) string {
	return strings.TrimSuffix(strings.ToLower(strings.Join(strings.Fields(spelling.Normal(id)), "")), ".0")
}

func whereaboutsOf(s record.State) (w whereabouts) {
	w.events = eventsOf(s)
	if w.lon, w.lat, w.placed = index.Microdegrees(s); w.placed {
		w.days = daysOf(s)
	}
	return w
}

var dayFields = []record.Name{record.NameOf("year"), record.NameOf("month"), record.NameOf("day")}

func daysOf(s record.State) (days []string) {
	if start, dated := index.Start(s); dated {
		_, _, _, written := s.Indexed()
		days = append(days, start.Format(time.DateOnly), string(written.Bytes[:min(len(written.Bytes), len(time.DateOnly))]))
	}
	if year := s.Lookup(dayFields[0]); !year.IsNull() {
		var parts [3]float64
		for i, field := range dayFields {
			parts[i], _ = strconv.ParseFloat(strings.TrimSpace(string(s.Lookup(field).Bytes)), 64)
		}
		days = append(days, fmt.Sprintf("%04.0f-%02.0f-%02.0f", parts[0], max(parts[1], 1), max(parts[2], 1)))
	}
	if days == nil {
		return []string{""}
	}
	return slices.Compact(days)
}

// The kinds of occasion.
const underEvent, ofEvent, placeInEvent, placeOnDay, underNeighbour = 'u', 'o', 'e', 'd', 'n'

func (w whereabouts) occasion(kind byte, name string) occasion {
	key := append(make([]byte, 0, 128), kind)
	if kind == placeInEvent || kind == placeOnDay {
		key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(w.lon)), uint64(w.lat))
	}
	return xxh3.Hash128(append(key, name...))
}

// An occasionsFunc passes f some occasions that a record guards, each with the way to its records.
type occasionsFunc func(w whereabouts, f func(occasion, finder))

func (w whereabouts) eachEvent(f func(occasion, finder)) {
	kind := byte(underEvent)
	for _, id := range w.events {
		f(w.occasion(kind, foldEvent(id)), finder{event: id})
		kind = ofEvent
	}
}

func (w whereabouts) eachPlace(f func(occasion, finder)) {
	for _, day := range w.days {
		f(w.occasion(placeOnDay, day), finder{lon: w.lon, lat: w.lat})
	}
	if w.placed && len(w.events) > 1 {
		f(w.occasion(placeInEvent, foldEvent(w.events[1])), finder{lon: w.lon, lat: w.lat})
	}
}

func (w whereabouts) ownEvent(f func(occasion, finder)) {
	if len(w.events) > 0 {
		f(w.occasion(underNeighbour, foldEvent(w.events[0])), finder{event: w.events[0]})
	}
}

// kinds choose among the occasions that a record is of.
type kinds byte

const (
	byEvent kinds = 1 << iota // it is in or under a protected event
	byPlace
	byOthers
	byAll = byEvent | byPlace | byOthers
)

// eachShared passes f some of the occasions that a record is of.
func (w whereabouts) eachShared(by kinds, f func(occasion)) {
	for i, id := range w.events {
		if id = foldEvent(id); by&byEvent != 0 {
			f(w.occasion(underEvent, id))
		}
		if by&byPlace != 0 && w.placed {
			f(w.occasion(placeInEvent, id))
		}
		if by&byOthers != 0 {
			if f(w.occasion(underNeighbour, id)); i == 0 {
				f(w.occasion(ofEvent, id))
			}
		}
	}
	for i := 0; by&byPlace != 0 && i < len(w.days); i++ {
		f(w.occasion(placeOnDay, w.days[i]))
	}
}
