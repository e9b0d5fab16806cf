package survey

import (
	"fmt"
	"slices"
)

// A Shape is a kind of query: which filters it has.
type Shape string

// The shapes that Query can size. Those of two filters suit the index layouts least.
const (
	ShapeBox         Shape = "box"
	ShapeSpecies     Shape = "species"
	ShapeTime        Shape = "time"
	ShapeIDs         Shape = "ids"
	ShapeBoxTime     Shape = "box-time"
	ShapeSpeciesBox  Shape = "species-box"
	ShapeSpeciesTime Shape = "species-time"
)

// Shapes lists every shape.
func Shapes() []Shape {
	return []Shape{ShapeBox, ShapeSpecies, ShapeTime, ShapeIDs, ShapeBoxTime, ShapeSpeciesBox, ShapeSpeciesTime}
}

const sampleSize = 100_000

// Query returns the nth filter of a shape that about `results` base records match. It
// comes as near as the data allows: no species may be that common, or one spot may hold more.
func (w *World) Query(shape Shape, n uint64, results int64) (Filter, error) {
	if w.Records == 0 {
		return Filter{}, fmt.Errorf("can't size a query in a world of no records")
	}
	r := w.rand(streamSample, n)
	s := w.sample(&r)
	want := max(1, int(results*int64(len(s))/w.Records))
	var f Filter
	switch shape {
	case ShapeBox:
		f.Box = s.box(s.centre(), want)
	case ShapeTime:
		f.Period = s.period(s.centre(), want)
	case ShapeSpecies:
		f.Species = w.taxa[s.species(want)].name
	case ShapeIDs:
		f.IDFrom, f.IDTo = w.idRange(s, &r, want)
	case ShapeBoxTime:
		f.Box = s.box(s.centre(), 8*want)
		s = w.narrow(s, f)
		f.Period = s.period(s.centre(), want)
	case ShapeSpeciesBox:
		f.Species = w.taxa[s.species(4*want)].name
		s = w.narrow(s, f)
		f.Box = s.box(s.centre(), want)
	case ShapeSpeciesTime:
		f.Species = w.taxa[s.species(4*want)].name
		s = w.narrow(s, f)
		f.Period = s.period(s.centre(), want)
	default:
		return f, fmt.Errorf("unknown query shape %q: use one of %v", shape, Shapes())
	}
	return f, nil
}

// A sample is base records drawn at random.
type sample []Record

func (w *World) sample(r *rng) sample {
	s := make(sample, min(sampleSize, 4*w.Records))
	for i := range s {
		s[i] = w.Record(r.below(w.Records))
	}
	return s
}

// narrow keeps the records that match f, or all if none does.
func (w *World) narrow(s sample, f Filter) sample {
	if matching := slices.DeleteFunc(slices.Clone(s), func(r Record) bool { return !w.Match(f, &r) }); len(matching) > 0 {
		return matching
	}
	return s
}

// centre is a random record, so busy areas and years draw their share of the queries.
func (s sample) centre() *Record {
	i := slices.IndexFunc(s, func(r Record) bool { return r.place.form == placeGood && r.date.form < dateMissing })
	return &s[max(i, 0)]
}

// reach returns the least distance within which want records lie, or all that have one.
func (s sample) reach(want int, distance func(*Record) (int64, bool)) int64 {
	all := make([]int64, 1, len(s)+1)
	for i := range s {
		if d, ok := distance(&s[i]); ok {
			all = append(all, d)
		}
	}
	slices.Sort(all)
	return all[min(want, len(all)-1)]
}

func (s sample) box(centre *Record, want int) *Box {
	lon, lat := int64(centre.place.lon), int64(centre.place.lat)
	reach := s.reach(want, func(r *Record) (int64, bool) {
		dLon, dLat := int64(wrapLon(int64(r.place.lon)-lon)), int64(r.place.lat)-lat
		return max(dLon, -dLon, dLat, -dLat), r.place.form == placeGood
	})
	b := &Box{wrapLon(lon - reach), int32(max(lat-reach, -90*degree)), wrapLon(lon + reach), int32(min(lat+reach, 90*degree))}
	if reach >= 180*degree {
		b.West, b.East = -180*degree, 180*degree
	}
	return b
}

func (s sample) period(centre *Record, want int) *Period {
	mid, _ := centre.date.instant()
	reach := s.reach(want, func(r *Record) (int64, bool) {
		at, readable := r.date.instant()
		return max(at-mid, mid-at), readable
	})
	return &Period{mid - reach, mid + reach + 1}
}

// species returns the first in the sample whose count is within a fifth of want, or else
// the nearest.
func (s sample) species(want int) uint16 {
	counts := make([]int, taxonMask+1)
	for i := range s {
		counts[s[i].taxon]++
	}
	miss := func(taxon uint16) int { return max(counts[taxon]-want, want-counts[taxon], want/5) }
	best := s[0].taxon
	for i := range s {
		if miss(s[i].taxon) < miss(best) {
			best = s[i].taxon
		}
	}
	return best
}

func (w *World) idRange(s sample, r *rng, want int) (from, to string) {
	ids := make([]string, len(s))
	for i := range s {
		ids[i] = w.ID(&s[i])
	}
	slices.Sort(ids)
	if want >= len(ids) {
		return ids[0], ids[len(ids)-1] + "~"
	}
	first := int(r.below(int64(len(ids) - want)))
	return ids[first], ids[first+want] + "~"
}
