package tally

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// The limits that keep a chart small, whatever the answer's size.
const (
	MaxPoints  = 2000
	MaxSpecies = 2000
	MaxCells   = 8000
	maxNames   = 100_000 // that are counted, to find the commonest
)

// A Chart is what a map needs of an answer.
type Chart struct {
	_      struct{} `cbor:",toarray"`
	Placed int64
	Extent [4]float64 // west, south, east, north, if any record is placed
	// Doublings is how often the width of a cell had to be doubled.
	Doublings uint8
	Cells     [][3]int64 // column, row and count, in order
	Species   []Species  // the commonest first
}

// A Species is a name, and how often it was met at least.
type Species struct {
	_       struct{} `cbor:",toarray"`
	Name    string
	Records int64
}

// A Point is one record on a map.
type Point struct {
	_           struct{} `cbor:",toarray"`
	ID, Species string
	Lon, Lat    float64
}

// A plotter makes a Chart.
type plotter struct {
	placed    int64
	extent    [4]float64
	doublings uint8
	cells     map[[2]int64]int64
	species   map[string]*int64
}

func speciesOf(s record.State) []byte {
	if name, _, _, _ := s.Indexed(); name.Quoted {
		return name.Unescaped(nil)
	}
	return nil
}

func (p *plotter) add(s record.State, width float64) {
	name := speciesOf(s)
	if n := p.species[string(name)]; n != nil {
		*n++
	} else if len(name) > 0 && len(name) <= 256 && len(p.species) < maxNames {
		p.species[string(name)] = new(int64(1))
	}
	if lon, lat, ok := index.Degrees(s); ok {
		p.extend(1, [4]float64{lon, lat, lon, lat})
		p.addToCell(int64(math.Floor(lon/width)), int64(math.Floor(lat/width)), 0, 1)
	}
}

func (p *plotter) extend(placed int64, by [4]float64) {
	if e := p.extent; p.placed > 0 {
		by = [4]float64{min(e[0], by[0]), min(e[1], by[1]), max(e[2], by[2]), max(e[3], by[3])}
	}
	p.placed, p.extent = p.placed+placed, by
}

// addToCell counts records in a cell of a grid that has been doubled so many times.
func (p *plotter) addToCell(column, row int64, doublings uint8, n int64) {
	for p.doublings < doublings {
		p.coarsen()
	}
	p.cells[[2]int64{column >> (p.doublings - doublings), row >> (p.doublings - doublings)}] += n
	for len(p.cells) > MaxCells {
		p.coarsen()
	}
}

func (p *plotter) coarsen() {
	coarse := make(map[[2]int64]int64, len(p.cells))
	for at, n := range p.cells {
		coarse[[2]int64{at[0] >> 1, at[1] >> 1}] += n
	}
	p.cells, p.doublings = coarse, p.doublings+1
}

func (p *plotter) merge(c Chart) {
	if c.Placed > 0 {
		p.extend(c.Placed, c.Extent)
	}
	for _, cell := range c.Cells {
		p.addToCell(cell[0], cell[1], c.Doublings, cell[2])
	}
	for _, s := range c.Species {
		if p.species[s.Name] == nil {
			p.species[s.Name] = new(int64)
		}
		*p.species[s.Name] += s.Records
	}
}

// Chart returns the chart that the spec asks for, with at most so many species.
func (t *Tally) Chart(species int) Chart {
	p := &t.plotter
	c := Chart{Placed: p.placed, Extent: p.extent, Doublings: p.doublings}
	for _, at := range slices.SortedFunc(maps.Keys(p.cells), func(a, b [2]int64) int { return slices.Compare(a[:], b[:]) }) {
		c.Cells = append(c.Cells, [3]int64{at[0], at[1], p.cells[at]})
	}
	for name, n := range p.species {
		c.Species = append(c.Species, Species{Name: name, Records: *n})
	}
	slices.SortFunc(c.Species, func(a, b Species) int {
		return cmp.Or(cmp.Compare(b.Records, a.Records), strings.Compare(a.Name, b.Name))
	})
	c.Species = c.Species[:min(len(c.Species), species)]
	return c
}

func (t *Tally) addPoints(points ...Point) {
	if t.points = append(t.points, points...); len(t.points) > 2*MaxPoints {
		t.Points()
	}
}

// Points returns the first MaxPoints of the placed records, by id.
func (t *Tally) Points() []Point {
	slices.SortFunc(t.points, func(a, b Point) int { return strings.Compare(a.ID, b.ID) })
	t.points = t.points[:min(len(t.points), MaxPoints)]
	return t.points
}
