package publish

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A key is the hash of something that records can share. Two things with one key only hide more.
type key = uint64

// keyOf makes a key of a kind from others.
func keyOf(kind byte, a, b key) key {
	var text [17]byte
	for i := range 8 {
		text[i], text[8+i] = byte(a>>(8*i)), byte(b>>(8*i))
	}
	text[16] = kind
	return xxh3.Hash(text[:])
}

// The kinds of key.
const (
	underEvent, aboveEvent, besideEvent, nearEvent, amongEvent, claimedEvent, eventLink = 'u', 'o', 'n', 'w', 'k', 'c', 'l'
	aCoordinate                                                                         = 'h'
	aPoint, aSquare, onDay, inParent, hasAny, hasVague                                  = 'p', 's', 'd', 'e', '+', '?'
	aMember, aLineage, aPublicID, aCellOnDay                                            = 'm', 't', 'i', 'g'
	aTile, shelfOfShapes, shelfOfPoints, withoutShapes, aCompanion, tellingEvent        = 'T', 'S', 'P', 'W', 'C', 'E'
)

// A whereabouts is all that says where and when a record was made.
type whereabouts struct {
	events []key   // its own, its parent and those above, as far as it has them
	days   []int64 // counted from 1970; none if it has no date, or one of months
	points []key   // its position, also as it was written down, and the ends of its track
	vague  []area

	positions []point
	shape     []stretch
}

// An area is a square of the map, one coordinate, or the words for a place. It is shared by records of one day, unless both have
// something better to go by.
type area struct {
	key
	hasBetter bool
}

var (
	footprintField, coordinatesField = record.NameOf("footprintWKT"), record.NameOf("verbatimCoordinates")
	latitudeAsWritten                = record.NameOf("verbatimLatitude")
	longitudeAsWritten               = record.NameOf("verbatimLongitude")
	locationField                    = record.NameOf("locationID")
	localityFields                   = []record.Name{record.NameOf("locality"), record.NameOf("verbatimLocality")}
	dayFields                        = []record.Name{record.NameOf("year"), record.NameOf("month"), record.NameOf("day")}
)

func textOf(s record.State, field record.Name) string { return string(s.Lookup(field).Unescaped(nil)) }

// eventKey leaves of an id what no slip of case or space changes, nor a program that writes 7 as 7.0.
func eventKey(id string) (_ key, ok bool) {
	id = strings.Join(strings.Fields(spelling.Normal(id)), "")
	return xxh3.HashString(strings.TrimSuffix(strings.ToLower(id), ".0")), id != ""
}

func eventsOf(s record.State) (events []key) {
	for _, id := range index.EventsOf(s) {
		if event, ok := eventKey(id); ok {
			events = append(events, event)
		}
	}
	return events
}

func whereaboutsOf(s record.State) whereabouts {
	w := whereabouts{events: eventsOf(s), days: daysOf(s)}
	if lon, lat, placed := index.Microdegrees(s); placed {
		w.addPoint(point{lon, lat})
		w.addCoordinate(lon, true)
		w.addCoordinate(lat, true)
	} else { // a flawed position tells a reader as much, and so may its sound half
		_, x, y, _ := s.Indexed()
		lon, lat := string(x.Unescaped(nil)), string(y.Unescaped(nil))
		w.addWritten(lon, lat)
		for _, half := range []string{spelling.Longitude.Read(lon).Degrees, spelling.Latitude.Read(lat).Degrees} {
			if p, ok := readPoint(half, "0"); ok {
				w.addCoordinate(p.lon, false)
			}
		}
	}
	w.addWritten(textOf(s, longitudeAsWritten), textOf(s, latitudeAsWritten))
	w.addText(textOf(s, coordinatesField))
	w.addShape(s.Lookup(footprintField).Bytes)
	w.addWords(textOf(s, locationField), len(w.points) > 0)
	for _, field := range localityFields {
		w.addWords(textOf(s, field), len(w.points)+len(w.events) > 0)
	}
	return w
}

// addWritten takes a position in any spelling. Its longitude may count to 360, or have changed places with its latitude.
func (w *whereabouts) addWritten(lon, lat string) {
	w.addText(lat + lon)
	p, ok := readPoint(spelling.Longitude.Read(lon).Degrees, spelling.Latitude.Read(lat).Degrees)
	if !ok {
		return
	}
	if w.addPoint(p); max(p.lat, -p.lat) > int64(maxLatitude) {
		p = point{p.lat, p.lon}
		w.addPoint(p)
	}
	if p.lon > int64(maxLongitude) {
		w.addPoint(point{p.lon - 2*int64(maxLongitude), p.lat})
	}
}

func (w *whereabouts) addCoordinate(at int64, hasBetter bool) {
	w.vague = append(w.vague, area{keyOf(aCoordinate, key(at), 0), hasBetter})
}

func (w *whereabouts) addText(position string) {
	if strings.ContainsAny(position, "123456789") {
		w.points = append(w.points, xxh3.HashString(fold(position)))
	}
}

func (w *whereabouts) addWords(words string, hasBetter bool) {
	if strings.TrimSpace(words) != "" {
		w.vague = append(w.vague, area{xxh3.HashString(fold(words)), hasBetter})
	}
}

// A point is in microdegrees.
type point struct{ lon, lat int64 }

func readPoint(lon, lat string) (point, bool) {
	if lon == "" {
		return point{}, false
	}
	x, errX := strconv.ParseFloat(lon, 64)
	y, errY := strconv.ParseFloat(lat, 64)
	const slack = 1e-6 // keeps a float that is just under its digits from being rounded down
	return point{int64(math.Floor(x*1e6 + slack)), int64(math.Floor(y*1e6 + slack))}, errX == nil && errY == nil && math.Abs(x)+math.Abs(y) < 1e12
}

// A square is about a kilometre across. A position that is rounded to three decimals may be in the next.
const squareSide, rounding = 10_000, 500

func (p point) square() point {
	return point{(p.lon + 360e6) / squareSide, (p.lat + 360e6) / squareSide}
}

func (p point) key(kind byte) key { return keyOf(kind, key(p.lon), key(p.lat)) }

// addPoint allows that, without an event to tell hauls apart, a position may be another's rounded.
func (w *whereabouts) addPoint(p point) {
	w.points, w.positions = append(w.points, p.key(aPoint)), append(w.positions, p)
	low, high := point{p.lon - rounding, p.lat - rounding}.square(), point{p.lon + rounding, p.lat + rounding}.square()
	for lon := low.lon; lon <= high.lon; lon++ {
		for lat := low.lat; lat <= high.lat; lat++ {
			w.vague = append(w.vague, area{point{lon, lat}.key(aSquare), len(w.events) > 0})
		}
	}
}

// mostDays is a month, and the day that a zone may add on either side.
const mostDays, daySeconds = 33, 24 * 60 * 60

// daysOf returns those of a record's date in UTC, as it is written, and in its parts.
func daysOf(s record.State) (days []int64) {
	if first, last, dated := index.Days(s); dated && last-first >= mostDays {
		return nil
	} else if dated {
		for day := first; day <= last; day++ {
			days = append(days, day)
		}
		if _, _, _, written := s.Indexed(); len(written.Bytes) > len(time.DateOnly) {
			if day, err := time.Parse(time.DateOnly, string(written.Bytes[:len(time.DateOnly)])); err == nil {
				days = append(days, day.Unix()/daySeconds)
			}
		}
	}
	if !s.Lookup(dayFields[2]).IsNull() {
		var parts [3]float64
		for i, field := range dayFields {
			parts[i], _ = strconv.ParseFloat(strings.TrimSpace(textOf(s, field)), 64)
		}
		if min(parts[0], parts[1], parts[2]) >= 1 {
			days = append(days, time.Date(int(parts[0]), time.Month(parts[1]), int(parts[2]), 0, 0, 0, 0, time.UTC).Unix()/daySeconds)
		}
	}
	slices.Sort(days)
	return slices.Compact(days)
}

// eachPlace passes f the keys that a hidden record marks or, unless it is marking, those under which any record looks for
// marks. Two records meet at a point on one day, at a point if either has no day, and in an area.
func (w whereabouts) eachPlace(marking bool, f func(key)) {
	meet := func(at key, isVague bool) {
		always, ifVague := byte(hasVague), byte(hasAny)
		if marking {
			always, ifVague = hasAny, hasVague
		}
		if f(keyOf(always, at, 0)); isVague {
			f(keyOf(ifVague, at, 0))
		}
	}
	days := w.days
	for _, p := range w.points {
		meet(p, len(days) == 0)
		for _, day := range days {
			f(keyOf(onDay, p, key(day)))
		}
	}
	if len(days) == 0 {
		days = []int64{math.MinInt64}
	}
	for _, a := range w.vague {
		for _, day := range days {
			meet(keyOf(onDay, a.key, key(day)), !a.hasBetter)
		}
	}
}
