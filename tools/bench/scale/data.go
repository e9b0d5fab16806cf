//go:build linux

package scale

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"sort"
	"strconv"

	"tidewater/tools/internal/survey"
)

// data names the records that are loaded. The last of them have random ids, so that one atlas
// takes the edits of both profiles.
type data struct {
	Seed      uint64
	Records   int64
	RandomIDs int64 // percent
	Payload   int
	HotSpot   bool
}

// A base is loaded records. Its two worlds differ in their ids alone.
type base struct {
	survey    *survey.World // the serial numbers below its Records
	scattered *survey.World // those from the first random id up to its Records
	size      int64
	// Queries are drawn from sizing, whose records are all loaded and none at the hot spot, as a query
	// of that has a third of the atlas for its answer. An answer has about scale times as many records.
	sizing *survey.World
	scale  float64
}

// worlds makes the records: all of them, and the tenth of each kind that is loaded first.
type worlds struct {
	base
	tenth base
	hot   base // its worlds make the new records of hot voyages
}

func (d data) worlds() (w worlds, err error) {
	world := func(profile survey.Profile, records int64, hot bool) *survey.World {
		made, failed := survey.New(survey.Config{Seed: d.Seed, Profile: profile, Records: records, Payload: d.Payload, HotSpot: hot})
		err = cmp.Or(err, failed)
		return made
	}
	random := d.Records * d.RandomIDs / 100
	split := d.Records - random
	part := func(n, sized int64) base {
		b := base{survey: world(survey.Survey, split/n, d.HotSpot), scattered: world(survey.Scattered, split+random/n, d.HotSpot), size: split/n + random/n}
		if b.sizing, b.scale = world(survey.Scattered, sized, false), float64(b.size)/float64(sized); d.HotSpot {
			b.scale *= 2.0 / 3
		}
		return b
	}
	w = worlds{part(1, d.Records), part(10, split/10), part(1, d.Records)}
	if err == nil {
		w.hot.survey.HotSpecies, w.hot.survey.HotSpot, w.hot.scattered.HotSpecies, w.hot.scattered.HotSpot = true, true, true, true
	}
	return w, err
}

// A voyage is one commit. It follows from these numbers, so the judge can make it again.
type voyage struct {
	Number    int
	Scattered bool
	Tenth     bool // it loads the first tenth, or is made before the rest is loaded
	Moves     bool
	// A voyage of the load imports the base records from Lo up to Hi, in the order of eachPart.
	Lo, Hi int64
	// Any other makes Edits, and corrects only records in its plot. No other boat corrects those.
	Edits        int
	Plot, Extent int64
	Earlier      []int // the voyages on that plot before this one
	Hot          bool  // a third of its new records are of one species, and a third at one position

	gaps []gap
}

// A gap is base records, by serial number, that a load which was cut short has left out.
type gap struct{ lo, hi int64 }

// A wave is voyages that are numbered together. The board has the waves in order, so that
// every machine gives each voyage the same number and plot, however often a phase is run.
type wave struct {
	Name           string
	Count, Edits   int // no edits for the load
	Scattered, Hot int // percent
	Tenth, Moves   bool
	// Crew names the boats that take the voyages in turn. Each goes back to its plot. Without one, every voyage has a new plot.
	Crew []string `json:",omitempty"`
	// Unloaded lists voyages of the load that may never arrive. Later waves correct none of their records.
	Unloaded []int `json:",omitempty"`
}

// A catalogue is the voyages of some waves.
type catalogue struct {
	worlds
	all    []voyage // by number
	byWave map[string][]voyage
	// The records that are set aside: with survey ids in the first tenth and beyond it, and with random ids.
	tenthPlots, surveyPlots, scatteredPlots int64

	latest  map[tenant]voyage
	gaps    []gap // in order
	missing int64 // the records in those
}

// A tenant has a plot: it is a boat, making voyages of one kind.
type tenant struct {
	boat             string
	edits            int
	scattered, moves bool
}

func (w worlds) catalogue(waves []wave) *catalogue {
	c := &catalogue{worlds: w, byWave: map[string][]voyage{}, latest: map[tenant]voyage{}}
	for _, wave := range waves {
		c.leaveOut(wave.Unloaded)
		for i := range wave.Count {
			v := c.plan(wave, i)
			c.all, c.byWave[wave.Name] = append(c.all, v), append(c.byWave[wave.Name], v)
		}
	}
	return c
}

func (c *catalogue) leaveOut(unloaded []int) {
	c.gaps = slices.Clone(c.gaps) // earlier voyages keep theirs
	for _, n := range unloaded {
		c.eachPart(c.all[n], func(_ *survey.World, lo, hi int64) {
			if i, listed := findGap(c.gaps, lo); !listed {
				c.gaps, c.missing = slices.Insert(c.gaps, i, gap{lo, hi}), c.missing+hi-lo
			}
		})
	}
}

func findGap(gaps []gap, serial int64) (i int, inside bool) {
	i = sort.Search(len(gaps), func(i int) bool { return gaps[i].hi > serial })
	return i, i < len(gaps) && gaps[i].lo <= serial
}

// among reports whether i is one of so many percent of all numbers, evenly spaced.
func among(i, percent int) bool { return (i+1)*percent/100 > i*percent/100 }

func (c *catalogue) plan(w wave, i int) voyage {
	v := voyage{Number: len(c.all), Edits: w.Edits, Tenth: w.Tenth, Moves: w.Moves, gaps: c.gaps}
	if w.Edits == 0 {
		from, size := c.tenth.size, c.size-c.tenth.size
		if w.Tenth {
			from, size = 0, c.tenth.size
		}
		v.Lo, v.Hi = from+size*int64(i)/int64(w.Count), from+size*int64(i+1)/int64(w.Count)
		return v
	}
	v.Scattered, v.Hot = among(i, w.Scattered), among(i+i/10, w.Hot) // the hot ones drift, so that they are of both kinds
	if len(w.Crew) == 0 {
		return c.allot(v)
	}
	i %= len(w.Crew)
	v.Scattered = among(i, w.Scattered)
	who := tenant{w.Crew[i], v.Edits, v.Scattered, v.Moves}
	if last, returns := c.latest[who]; returns {
		v.Plot, v.Extent, v.gaps, v.Earlier = last.Plot, last.Extent, last.gaps, append(slices.Clip(last.Earlier), last.Number)
	} else {
		v = c.allot(v)
	}
	c.latest[who] = v
	return v
}

func (w worlds) corrections(v voyage) int { return v.Edits * w.world(v).Profile.Corrections() / 100 }

// allot gives a voyage a new plot.
func (c *catalogue) allot(v voyage) voyage {
	corrections := int64(c.corrections(v))
	v.Extent = 2 * corrections
	if (v.Scattered || v.Moves) && c.missing == 0 { // the former lie all over the indexes anyhow, and the latter empty whole ranges
		v.Extent = corrections*9/8 + 2*survey.PlotUnit
	}
	v.Extent = (v.Extent/survey.PlotUnit + 1) * survey.PlotUnit
	switch {
	case v.Scattered && v.Tenth: // its ranges of ids will hold ten times as many records
		v.Plot = (c.scatteredPlots + 9) / 10
		c.scatteredPlots += 11 * v.Extent
	case v.Scattered:
		v.Plot, c.scatteredPlots = c.scatteredPlots, c.scatteredPlots+v.Extent
	case v.Tenth:
		v.Plot, c.tenthPlots = c.tenthPlots, c.tenthPlots+v.Extent
	default:
		v.Plot, c.surveyPlots = c.surveyPlots, c.surveyPlots+v.Extent
	}
	return v
}

// loaded returns the records that are there when a voyage is made.
func (w worlds) loaded(v voyage) base {
	if v.Tenth {
		return w.tenth
	}
	return w.base
}

func (w worlds) world(v voyage) *survey.World { return w.loaded(v).of(v) }

func (b base) of(v voyage) *survey.World {
	if v.Scattered {
		return b.scattered
	}
	return b.survey
}

func (w worlds) plot(v voyage) *survey.Plot {
	first := int64(0)
	if v.Scattered {
		first = w.survey.Records
	} else if !v.Tenth {
		first = w.tenth.survey.Records
	}
	plot := w.world(v).Plot(first, v.Plot, v.Extent)
	plot.Serials = slices.DeleteFunc(plot.Serials, func(serial int64) bool {
		_, missing := findGap(v.gaps, serial)
		return missing
	})
	return plot
}

// edits makes a voyage that is not of the load. A record that an earlier voyage may have deleted is corrected by
// putting it whole, so the edits are valid whichever of those were made.
func (w worlds) edits(v voyage) (*survey.Voyage, error) {
	world, plot, deleted := w.world(v), w.plot(v), map[int64]bool{}
	for _, n := range v.Earlier {
		earlier, err := world.Voyage(survey.Plan{Voyage: uint64(n), Edits: w.corrections(v), Corrections: 100, Moves: v.Moves, Plot: plot})
		if err != nil {
			return nil, err
		}
		for _, e := range earlier.Edits {
			if e.Op == survey.Delete {
				deleted[e.Record.Serial] = true
			}
		}
	}
	plan := survey.Plan{Voyage: uint64(v.Number), Edits: v.Edits, Corrections: world.Profile.Corrections(), Moves: v.Moves, Plot: plot}
	made, err := world.Voyage(plan)
	hot := made
	if v.Hot && err == nil {
		hot, err = w.hot.of(v).Voyage(plan) // its new records are at the same places in the list
	}
	if err != nil {
		return nil, err
	}
	for i, e := range made.Edits {
		if e.Record.Serial >= w.size {
			made.Edits[i] = hot.Edits[i]
		} else if deleted[e.Record.Serial] {
			made.Edits[i].Op = survey.Put
		}
	}
	return made, nil
}

// eachPart calls f with the serial numbers that a voyage of the load imports. The load's order
// is the first tenth of each kind of id, and then the rest of each.
func (w worlds) eachPart(v voyage, f func(world *survey.World, lo, hi int64)) {
	var at int64
	part := func(world *survey.World, lo, hi int64) {
		if from, to := max(lo, lo+v.Lo-at), min(hi, lo+v.Hi-at); from < to {
			f(world, from, to)
		}
		at += hi - lo
	}
	part(w.survey, 0, w.tenth.survey.Records)
	part(w.scattered, w.survey.Records, w.tenth.scattered.Records)
	part(w.survey, w.tenth.survey.Records, w.survey.Records)
	part(w.scattered, w.tenth.scattered.Records, w.scattered.Records)
}

// Every voyage puts a marker: a record with only an id, which no generated query matches. The
// markers at a root say which voyages it holds.
const markerPrefix, markerEnd = "~v/", "~v0"

func (v voyage) marker() string {
	return fmt.Sprintf(`{"occurrenceID":"%s%d"}`, markerPrefix, v.Number)
}

func (v voyage) putMarker(w io.Writer) { fmt.Fprintf(w, `{"op":"put","doc":%s}`+"\n", v.marker()) }

func parseMarkers(answer []byte) (holds []byte, err error) {
	for line := range bytes.Lines(answer) {
		digits := bytes.TrimSuffix(bytes.TrimPrefix(line, []byte(`{"occurrenceID":"`+markerPrefix)), []byte("\"}\n"))
		n, err := strconv.ParseUint(string(digits), 10, 24)
		if err != nil {
			return nil, fmt.Errorf("%q is no marker", line)
		}
		holds = append(holds, make([]byte, max(0, int(n/8)+1-len(holds)))...)
		holds[n/8] |= 1 << (n % 8)
	}
	return holds, nil
}

// query returns the nth filter of a shape that about so many of some base records match. Its period ends
// before the voyages, and its box lacks the hot position, as either could add millions of records to the answer.
func (w worlds) query(of base, shape survey.Shape, n int, results int64) (f survey.Filter, err error) {
	const draws, voyagesBegin = 8, 56 * 365 * 86_400 // in Unix seconds
	moored := w.hot.survey.Record(0)
	for draw := range uint64(draws) {
		f, err = of.sizing.Query(shape, uint64(n)+draw<<48, int64(float64(results)/of.scale))
		if f.Box == nil || !w.hot.survey.Match(survey.Filter{Box: f.Box}, &moored) {
			break
		}
	}
	if f.Period != nil {
		f.Period.To = min(f.Period.To, voyagesBegin)
	}
	return f, err
}

// shapeOf returns the shape of the nth query. Half are boxes, and each is drawn from the records, so busy
// grounds and common species get more than others.
func shapeOf(n int) survey.Shape {
	shapes := []survey.Shape{survey.ShapeBox, survey.ShapeSpecies, survey.ShapeBox, survey.ShapeTime, survey.ShapeBox, survey.ShapeBoxTime, survey.ShapeBox}
	return shapes[n%len(shapes)]
}

// baseResults returns how many of the base records a query must match, to have about so many results at a root.
func (c *catalogue) baseResults(shape survey.Shape, results int64, of base, root rootRow) int64 {
	var records int64
	for _, v := range c.all {
		if !root.has(v.Number) {
			continue
		}
		records += v.Hi - v.Lo
		switch added := int64(v.Edits - c.corrections(v)); shape {
		case survey.ShapeSpecies:
			records += added
		case survey.ShapeBox: // new records lie in clumps, which most boxes miss
			records += added / 2
		}
	}
	return results * of.size / cmp.Or(records, of.size)
}
