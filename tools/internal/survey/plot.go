package survey

import (
	"cmp"
	"slices"
)

// A Plot is base records set aside for one voyage. Voyages on plots that don't overlap never
// correct the same record, though each is planned alone, on its own machine.
type Plot struct {
	Keep    []Filter
	Serials []int64
}

// PlotUnit divides the places and sizes of plots.
const PlotUnit = haulRecords

// Plot lays the base records from first on out in a row, and returns the size of them that
// begin at place: fewer at the end of the row, and only about so many if ids are random.
// With survey ids, neighbours in the row lie on one ground, and it has only whole cruises.
func (w *World) Plot(first, place, size int64) *Plot {
	p := new(Plot)
	if w.Profile == Scattered {
		edge := func(at int64) uint64 {
			return uint64(min(at, w.Records-first) * (stride - 1) / max(w.Records-first, 1))
		}
		if lo, hi := edge(place), edge(place+size); lo < hi {
			p.Keep, p.Serials = w.idStripes(first, lo, hi-lo)
		}
		return p
	}
	row := w.cruisesByGround((first + cruiseRecords - 1) / cruiseRecords)
	for end := min(place+size, int64(len(row))*cruiseRecords); place < end; {
		n := min(end-place, cruiseRecords-place%cruiseRecords)
		lo := row[place/cruiseRecords]*cruiseRecords + place%cruiseRecords
		from, to := w.Record(lo), w.Record(lo+n-1)
		p.Keep = append(p.Keep, Filter{IDFrom: w.ID(&from), IDTo: w.ID(&to) + "!"})
		for i := range n {
			p.Serials = append(p.Serials, lo+i)
		}
		place += n
	}
	return p
}

// cruisesByGround lists the whole cruises from first on in blocks of neighbours. The blocks are shuffled,
// so that any stretch of the list gives each ground its share.
func (w *World) cruisesByGround(first int64) []int64 {
	const block = 32
	cruises := make([]cruise, max(0, w.Records/cruiseRecords-first))
	for i := range cruises {
		cruises[i] = w.cruise(first + int64(i))
	}
	slices.SortFunc(cruises, func(a, b cruise) int {
		return cmp.Or(cmp.Compare(a.ground, b.ground), cmp.Compare(a.lat/(2*degree), b.lat/(2*degree)), cmp.Compare(a.lon, b.lon), cmp.Compare(a.number, b.number))
	})
	blocks := slices.Collect(slices.Chunk(cruises, block))
	slices.SortFunc(blocks, func(a, b []cruise) int { return cmp.Compare(mix(uint64(a[0].number)), mix(uint64(b[0].number))) })
	var numbers []int64
	for _, c := range slices.Concat(blocks...) {
		numbers = append(numbers, c.number)
	}
	return numbers
}

// SmallBox returns the nth box that about `results` base records match, for answers too small
// for the sample that Query takes.
func (w *World) SmallBox(n uint64, results int64) (Filter, error) {
	f, err := w.Query(ShapeBox, n, max(results, 20*w.Records/sampleSize))
	if err != nil {
		return f, err
	}
	var s sample
	w.Scan(0, w.Records, f, func(r *Record) { s = append(s, *r) })
	if len(s) == 0 {
		return f, nil
	}
	return Filter{Box: s.box(s[len(s)/2:].centre(), int(results))}, nil
}
