//go:build linux

package scale

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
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

// query returns the nth filter of a shape that about so many of these records match.
func (b base) query(shape survey.Shape, n int, results int64) (survey.Filter, error) {
	return b.sizing.Query(shape, uint64(n), int64(float64(results)/b.scale))
}

// worlds makes the records: all of them, and the tenth of each kind that is loaded first.
type worlds struct {
	base
	tenth base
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
	w = worlds{part(1, d.Records), part(10, split/10)}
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
	// Any other makes Edits, and corrects only records in its own plot.
	Edits        int
	Plot, Extent int64
}

// A wave is voyages that are numbered together. The board has the waves in order, so that
// every machine gives each voyage the same number and plot, however often a phase is run.
type wave struct {
	Name         string
	Count, Edits int // no edits for the load
	Scattered    int // percent
	Tenth, Moves bool
}

// A catalogue is the voyages of some waves.
type catalogue struct {
	worlds
	all    []voyage // by number
	byWave map[string][]voyage
	// The records that are set aside: with survey ids in the first tenth and beyond it, and with random ids.
	tenthPlots, surveyPlots, scatteredPlots int64

	added int64 // about how many records the voyages add
}

func (w worlds) catalogue(waves []wave) *catalogue {
	c := &catalogue{worlds: w, byWave: map[string][]voyage{}}
	for _, wave := range waves {
		for i := range wave.Count {
			v := c.plan(wave, i)
			c.all, c.byWave[wave.Name] = append(c.all, v), append(c.byWave[wave.Name], v)
		}
	}
	return c
}

func (c *catalogue) plan(w wave, i int) voyage {
	v := voyage{Number: len(c.all), Edits: w.Edits, Tenth: w.Tenth, Moves: w.Moves}
	if w.Edits == 0 {
		from, size := c.tenth.size, c.size-c.tenth.size
		if w.Tenth {
			from, size = 0, c.tenth.size
		}
		v.Lo, v.Hi = from+size*int64(i)/int64(w.Count), from+size*int64(i+1)/int64(w.Count)
		return v
	}
	v.Scattered = (i+1)*w.Scattered/100 > i*w.Scattered/100
	corrections := int64(w.Edits * c.world(v).Profile.Corrections() / 100)
	v.Extent = 2 * corrections
	if v.Scattered || v.Moves { // the former lie all over the indexes anyhow, and the latter empty whole ranges
		v.Extent = corrections * 9 / 8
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
	c.added += int64(w.Edits) - corrections
	return v
}

// loaded returns the records that are there when a voyage is made.
func (w worlds) loaded(v voyage) base {
	if v.Tenth {
		return w.tenth
	}
	return w.base
}

func (w worlds) world(v voyage) *survey.World {
	if v.Scattered {
		return w.loaded(v).scattered
	}
	return w.loaded(v).survey
}

// edits makes a voyage that is not of the load.
func (w worlds) edits(v voyage) (*survey.Voyage, error) {
	world, first := w.world(v), int64(0)
	if v.Scattered {
		first = w.survey.Records
	} else if !v.Tenth {
		first = w.tenth.survey.Records
	}
	return world.Voyage(survey.Plan{
		Voyage: uint64(v.Number), Edits: v.Edits, Corrections: world.Profile.Corrections(), Moves: v.Moves, Plot: world.Plot(first, v.Plot, v.Extent),
	})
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

// query returns the nth query. Half are boxes, and each is drawn from the records, so busy
// grounds and common species get more than others.
func (c *catalogue) query(n int, results int64) (survey.Shape, survey.Filter, error) {
	shapes := []survey.Shape{survey.ShapeBox, survey.ShapeSpecies, survey.ShapeBox, survey.ShapeTime, survey.ShapeBox, survey.ShapeBoxTime, survey.ShapeBox}
	shape := shapes[n%len(shapes)]
	if shape == survey.ShapeBox || shape == survey.ShapeSpecies {
		results = c.beforeGrowth(results) // new records are all later than any period asked for
	}
	f, err := c.base.query(shape, n, results)
	return shape, f, err
}

// beforeGrowth returns how many base records an answer has that grows to this size.
func (c *catalogue) beforeGrowth(results int64) int64 {
	return results * c.size / (c.size + c.added)
}
