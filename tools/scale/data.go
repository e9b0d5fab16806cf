//go:build linux

package main

import (
	"bytes"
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
}

// worlds makes the records. The two differ in their ids alone.
type worlds struct {
	survey    *survey.World // the serial numbers below its Records
	scattered *survey.World // the rest
}

func (d data) worlds() (w worlds, err error) {
	w.survey, err = survey.New(survey.Config{Seed: d.Seed, Profile: survey.Survey, Records: d.Records - d.Records*d.RandomIDs/100})
	if err == nil {
		w.scattered, err = survey.New(survey.Config{Seed: d.Seed, Profile: survey.Scattered, Records: d.Records})
	}
	return w, err
}

// A voyage is one commit. It follows from these numbers, so the judge can make it again.
type voyage struct {
	Number    int
	Scattered bool
	// A voyage of the load imports the base records from Lo up to Hi.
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
}

// A catalogue is the voyages of some waves.
type catalogue struct {
	worlds
	all    []voyage // by number
	byWave map[string][]voyage
	// The records that are set aside, with each kind of id; and about how many the voyages add.
	surveyPlots, scatteredPlots, added int64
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
	v := voyage{Number: len(c.all), Edits: w.Edits}
	if w.Edits == 0 {
		v.Lo, v.Hi = c.scattered.Records*int64(i)/int64(w.Count), c.scattered.Records*int64(i+1)/int64(w.Count)
		return v
	}
	v.Scattered = (i+1)*w.Scattered/100 > i*w.Scattered/100
	corrections := int64(w.Edits * c.world(v).Profile.Corrections() / 100)
	taken, extent := &c.surveyPlots, 2*corrections
	if v.Scattered { // these lie all over the indexes anyhow, and are scarce
		taken, extent = &c.scatteredPlots, corrections*9/8
	}
	v.Plot, v.Extent = *taken, (extent/survey.PlotUnit+1)*survey.PlotUnit
	*taken += v.Extent
	c.added += int64(w.Edits) - corrections
	return v
}

func (w worlds) world(v voyage) *survey.World {
	if v.Scattered {
		return w.scattered
	}
	return w.survey
}

// edits makes a voyage that is not of the load.
func (w worlds) edits(v voyage) (*survey.Voyage, error) {
	world, first := w.world(v), int64(0)
	if v.Scattered {
		first = w.survey.Records
	}
	return world.Voyage(survey.Plan{
		Voyage: uint64(v.Number), Edits: v.Edits, Corrections: world.Profile.Corrections(), Plot: world.Plot(first, v.Plot, v.Extent),
	})
}

// eachPart calls f with the parts of a voyage of the load that have each kind of id.
func (w worlds) eachPart(v voyage, f func(world *survey.World, lo, hi int64)) {
	split := min(max(w.survey.Records, v.Lo), v.Hi)
	f(w.survey, v.Lo, split)
	f(w.scattered, split, v.Hi)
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
	f, err := c.scattered.Query(shape, uint64(n), results)
	return shape, f, err
}

// beforeGrowth returns how many base records an answer has that grows to this size.
func (c *catalogue) beforeGrowth(results int64) int64 {
	return results * c.scattered.Records / (c.scattered.Records + c.added)
}
