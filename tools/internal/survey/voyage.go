package survey

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// A Plan describes what one boat does between two port calls.
type Plan struct {
	// Voyage tells plans apart: no two voyages create the same id.
	Voyage uint64
	Edits  int
	// Corrections is the percentage of edits that change base records; the rest are new
	// records. See Profile.Corrections for the usual value.
	Corrections int
	// Contested makes every such voyage of equal size and Contest correct the same records,
	// each in its own way. Those corrections only set fields or delete, so that the outcome
	// follows from the order of the commits alone.
	Contested bool
	Contest   uint64
	// Moves makes every correction change the name, place and date of a record, alike for
	// all, so that whole ranges of each index empty and others fill.
	Moves bool
	// Plot, if not nil, has the records to correct. If they are too few, more edits are new records.
	Plot *Plot `json:"-"`
	// Avoid, if not nil, names base records that must not be corrected, such as those that
	// another voyage has deleted or moved away.
	Avoid func(serial int64) bool `json:"-"`
}

// Corrections is the usual percentage of a boat's edits that are corrections.
func (p Profile) Corrections() int {
	if p == Scattered {
		return 50
	}
	return 30
}

// A Voyage is a boat's edits, each to a different record.
type Voyage struct {
	// Keep holds every record that the edits correct, as the base has it. A boat that
	// keeps these queries can commit the edits offline.
	Keep  []Filter
	Edits []Edit
}

const (
	// Each voyage numbers its new records from its own multiple of voyageSerials, after
	// those left for the base.
	baseSerials   = 1 << 34
	voyageSerials = 1 << 26

	// The records kept for each one corrected.
	surveySpread    = 2
	scatteredSpread = 4
	idRanges        = 8
	stride          = math.MaxUint32/idRanges + 1 // between those, in an id's first 32 bits
)

// Voyage makes the edits of p. It fails if the world has too few records to correct.
func (w *World) Voyage(p Plan) (*Voyage, error) {
	if p.Edits < 0 || p.Edits > voyageSerials || p.Corrections < 0 || p.Corrections > 100 {
		return nil, fmt.Errorf("a voyage has 0 to %d edits, 0 to 100%% of them corrections, not %d and %d%%", voyageSerials, p.Edits, p.Corrections)
	}
	area := w.rand(streamVoyage, p.Voyage)
	if p.Contested {
		area = w.rand(streamVoyage, ^p.Contest)
	}
	keep, targets, err := w.chooseTargets(&p, &area, p.Edits*p.Corrections/100)
	if err != nil {
		return nil, err
	}
	v := &Voyage{Keep: keep, Edits: make([]Edit, 0, p.Edits)}
	fresh := w.newRecords(&p, keep)
	// Corrections are made now and then, between stretches of sampling.
	r := w.rand(streamEdit, ^p.Voyage)
	for left := p.Edits; left > 0; left-- {
		if r.below(int64(left)) < int64(len(targets)) {
			v.Edits = append(v.Edits, w.correct(&p, targets[0]))
			targets = targets[1:]
		} else {
			v.Edits = append(v.Edits, Edit{Op: Put, Record: fresh()})
		}
	}
	return v, nil
}

// chooseTargets finds something to keep that holds n records free to be corrected, widening
// it as needed, and picks them.
func (w *World) chooseTargets(p *Plan, r *rng, n int) (keep []Filter, targets []int64, err error) {
	if n == 0 {
		return nil, nil, nil
	}
	byID := w.Profile == Scattered && !p.Moves
	if p.Plot != nil {
		return p.Plot.Keep, draw(r, slices.Clone(p.Plot.Serials), min(n, len(p.Plot.Serials)), byID), nil
	}
	size := int64(n) * surveySpread
	if byID {
		size = int64(n) * scatteredSpread
	}
	where := r.next()
	for ; ; size *= 2 {
		if byID {
			keep, targets = w.keepIDs(where, size)
		} else if keep, targets, err = w.keepBox(where, size); err != nil {
			return nil, nil, err
		}
		if p.Avoid != nil {
			targets = slices.DeleteFunc(targets, p.Avoid)
		}
		if len(targets) >= n {
			break
		}
		if size >= w.Records {
			return nil, nil, fmt.Errorf("voyage %d needs %d records to correct, but only %d of %d are free: use more records or fewer edits", p.Voyage, n, len(targets), w.Records)
		}
	}
	if p.Moves {
		return keep, targets[:n], nil // whole cruises
	}
	return keep, draw(r, targets, n, byID), nil
}

// draw picks n of the targets.
func draw(r *rng, targets []int64, n int, byID bool) []int64 {
	for i := range n {
		j := i + int(r.below(int64(len(targets)-i)))
		targets[i], targets[j] = targets[j], targets[i]
	}
	if targets = targets[:n]; !byID {
		slices.Sort(targets) // a survey goes through old cruises in order
	}
	return targets
}

// keepBox returns an area of about size records, and their serial numbers.
func (w *World) keepBox(where uint64, size int64) (keep []Filter, held []int64, err error) {
	f, err := w.Query(ShapeBox, where, size)
	if err != nil {
		return nil, nil, err
	}
	w.Scan(0, w.Records, f, func(r *Record) { held = append(held, r.Serial) })
	return []Filter{f}, held, nil
}

// keepIDs returns evenly spaced ranges of random ids with about size records in all, and
// their serial numbers. Such records lie all over every index.
func (w *World) keepIDs(where uint64, size int64) (keep []Filter, held []int64) {
	width := uint64(stride)
	if size < w.Records {
		hi, lo := bits.Mul64(stride, uint64(size))
		width, _ = bits.Div64(hi, lo, uint64(w.Records))
		width++
	}
	width = min(width, stride-1)
	return w.idStripes(0, where%(stride-width), width)
}

// idStripes returns the ids that lie from offset to offset+width in each stride, and the
// serial numbers, from first on, that have them.
func (w *World) idStripes(first int64, offset, width uint64) (keep []Filter, held []int64) {
	for i := range uint64(idRanges) {
		from := i*stride + offset
		keep = append(keep, Filter{IDFrom: string(appendHex(nil, from, 8)), IDTo: string(appendHex(nil, from+width, 8))})
	}
	for serial := first; serial < w.Records; serial++ {
		if id := w.rand(streamID, uint64(serial)); id.next()>>32%stride-offset < width {
			held = append(held, serial)
		}
	}
	return keep, held
}

// newRecords returns a source of the records that a voyage collects: one vessel's cruises,
// back to back, from the middle of the area that it keeps if it keeps one.
func (w *World) newRecords(p *Plan, keep []Filter) func() Record {
	first := int64(baseSerials + p.Voyage*voyageSerials)
	home := w.cruise(first / cruiseRecords)
	if len(keep) > 0 && keep[0].Box != nil {
		b := keep[0].Box
		width := (int64(b.East) - int64(b.West) + 360*degree) % (360 * degree)
		home.lon, home.lat = wrapLon(int64(b.West)+width/2), (b.South+b.North)/2
	}
	if p.Plot != nil && len(p.Plot.Serials) > 0 {
		home = w.cruise(p.Plot.Serials[0] / cruiseRecords)
	}
	const pace = 300 // a voyage of 200,000 edits lasts about two weeks
	start := voyageAt + int64(mix(p.Voyage)%(30*day))
	var c cruise
	var h haul
	serial := first - 1
	return func() Record {
		if serial++; serial%cruiseRecords == 0 {
			c = w.cruise(serial / cruiseRecords)
			c.ground, c.vessel, c.lon, c.lat, c.depth = home.ground, home.vessel, home.lon, home.lat, home.depth
			c.start, c.pace, c.date = start+(serial-first)/haulRecords*pace, pace, dateUTC
		}
		if serial%haulRecords == 0 {
			h = w.haul(&c, serial)
		}
		return w.occurrence(&h, serial)
	}
}
