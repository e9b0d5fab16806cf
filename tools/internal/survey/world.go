// Package survey generates marine survey records and the edits that boats make to them.
//
// Everything is a pure function of a Config and an index, in integer arithmetic, so any
// slice can be made alone, on any machine, and a checker can recompute what an answer
// must hold without storing the data. The package knows nothing of the product's code.
//
// Vessels go on cruises over fishing grounds, a few of which are very busy. A cruise is a
// track of hauls; a haul is a few sampling events; an event has several occurrences.
package survey

import "fmt"

// A Profile decides what ids look like and how widely a boat's corrections are spread.
type Profile string

const (
	// Survey has ids that name the vessel, cruise and event. A boat corrects one area.
	Survey Profile = "survey"
	// Scattered has random ids. A boat corrects records from all over the world and of
	// all years, often in indexed fields.
	Scattered Profile = "scattered"
)

// Config names a data set. The fields after Records make it unkind.
type Config struct {
	Seed    uint64  `json:"seed"`
	Profile Profile `json:"profile"`
	// Records is the number of base records. A record doesn't depend on it; edits do.
	Records int64 `json:"records"`
	// Payload adds this many bytes of random base64 to every record.
	Payload int `json:"payload,omitempty"`
	// HotSpecies gives a third of all records to one species.
	HotSpecies bool `json:"hot_species,omitempty"`
	// HotSpot puts a third of all records at one exact position.
	HotSpot bool `json:"hot_spot,omitempty"`
}

// A World makes the records of one Config. It is safe for concurrent use.
type World struct {
	Config
	taxa []taxon
}

// New returns the world of c.
func New(c Config) (*World, error) {
	if c.Profile != Survey && c.Profile != Scattered {
		return nil, fmt.Errorf("unknown profile %q: use %s or %s", c.Profile, Survey, Scattered)
	}
	if c.Records < 0 || c.Payload < 0 {
		return nil, fmt.Errorf("records (%d) and payload (%d) must not be negative", c.Records, c.Payload)
	}
	return &World{Config: c, taxa: makeTaxa(c.Seed)}, nil
}

const (
	haulRecords   = 32
	cruiseHauls   = 128
	cruiseRecords = haulRecords * cruiseHauls
	groundBits    = 9 // 511 grounds
	vessels       = 400

	degree = 1_000_000 // positions are in microdegrees
	day    = 86_400    // times are in Unix seconds
	year   = 365 * day

	firstTime = -5 * year  // base cruises run from 1965
	lastTime  = 55 * year  // to 2024,
	voyageAt  = 56 * year  // and boats' own from the end of 2025
	hotLon    = -4_217_000 // a long-running time series station
	hotLat    = 50_250_000
)

// A cruise is a vessel's zigzag track away from a start, at a steady pace.
type cruise struct {
	number     int64
	ground     uint32
	vessel     uint16
	lon, lat   int32
	dLon, dLat int32 // from one haul to the next
	start      int64
	pace       int64 // seconds between hauls
	depth      int32
	date       dateForm
	moored     bool // every haul is at the hot spot
}

func (w *World) cruise(number int64) cruise {
	r := w.rand(streamCruise, uint64(number))
	ground := r.zipf(groundBits)
	g := w.rand(streamGround, uint64(ground))
	lon, lat := g.between(-180*degree, 180*degree), g.between(-68*degree, 74*degree)
	return cruise{
		number: number,
		ground: ground,
		vessel: uint16((int64(ground)*3 + r.below(12)) % vessels),
		lon:    wrapLon(lon + r.bell(7*degree)),
		lat:    int32(lat + r.bell(5*degree)),
		dLon:   int32(r.between(-15_000, 15_000)),
		dLat:   int32(r.between(-10_000, 10_000)),
		start:  max(r.between(firstTime, lastTime), r.between(firstTime, lastTime)), // effort grows
		pace:   r.between(2*3600, 6*3600),
		depth:  int32(g.between(10, 120) * (1 + g.below(4)*g.below(8))),
		date:   [...]dateForm{dateUTC, dateUTC, dateUTC, dateUTC, dateOffset, dateLocal, dateDay, dateDay}[r.below(8)],
		moored: w.HotSpot && number%3 == 0,
	}
}

// A haul is one stop on a cruise: haulRecords records at one place, within an hour.
type haul struct {
	cruise *cruise
	first  int64  // the serial number of its first record
	starts uint32 // bit i is set if the haul's record i starts an event
	place  place
	date   date
}

func (w *World) haul(c *cruise, first int64) haul {
	r := w.rand(streamHaul, uint64(first))
	step := first % cruiseRecords / haulRecords
	zigzag := max(step%16, 16-step%16) * 3 // across the track
	h := haul{
		cruise: c,
		first:  first,
		starts: r.sparse() | 1,
		date:   date{c.start + step*c.pace + r.below(3600), c.date},
		place: place{
			lon: wrapLon(int64(c.lon) + step*int64(c.dLon) + zigzag*int64(c.dLat) + r.bell(9000)),
			lat: int32(int64(c.lat) + step*int64(c.dLat) - zigzag*int64(c.dLon) + r.bell(9000)),
		},
	}
	if c.moored {
		h.place = place{lon: hotLon, lat: hotLat}
	}
	switch n := r.below(1000); {
	case n < 6:
		h.place.form = placeMissing
	case n < 9:
		h.place.form = placeUnreadable
	case n < 10:
		h.place.form = placeOutside
	}
	switch n := r.below(1000); {
	case n < 6:
		h.date.form = dateMissing
	case n < 10:
		h.date.form = dateUnreadable
	case n < 20:
		h.date.form = dateInterval
	case n < 25:
		h.date.form = dateMonth
	}
	return h
}

// Record returns base record i, for i from 0.
func (w *World) Record(i int64) Record {
	c := w.cruise(i / cruiseRecords)
	h := w.haul(&c, i-i%haulRecords)
	return w.occurrence(&h, i)
}

// Scan calls f, in order, for the base records from lo up to hi that match. It passes
// over whole hauls where it can, so a narrow filter is quick.
func (w *World) Scan(lo, hi int64, filter Filter, f func(*Record)) {
	c := cruise{number: -1}
	var r Record
	for first := lo - lo%haulRecords; first < hi; first += haulRecords {
		if first/cruiseRecords != c.number {
			c = w.cruise(first / cruiseRecords)
		}
		h := w.haul(&c, first)
		if !filter.Box.holds(h.place) || !filter.Period.overlaps(h.date) {
			continue
		}
		for i := max(first, lo); i < min(first+haulRecords, hi); i++ {
			if r = w.occurrence(&h, i); w.Match(filter, &r) {
				f(&r)
			}
		}
	}
}

func wrapLon(lon int64) int32 {
	const turn = 360 * degree
	return int32(((lon+turn/2)%turn+turn)%turn - turn/2)
}
