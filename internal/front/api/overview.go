package api

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/dwc"
)

// The limits that keep an overview small, whatever the answer's size.
const (
	maxPoints  = 2000
	maxCells   = 8000
	maxSpecies = 2000
)

// An overview is what a map needs of an answer: its points if they are few,
// and otherwise how many fall in each cell of a grid.
type overview struct {
	Root    string           `json:"root"`
	Stale   *tidewater.Stale `json:"stale,omitempty"`
	Count   int64            `json:"count"`
	Placed  int64            `json:"placed"`
	Extent  *[4]float64      `json:"extent,omitempty"`
	Points  []point          `json:"points"`
	Cell    float64          `json:"cell"`
	Cells   [][3]float64     `json:"cells"` // west, south, count
	Species []string         `json:"species"`

	OtherDatums int64 `json:"other_datums,omitempty"`

	grid    map[[2]int]int64
	species map[string]int64
	partial []byte // the line that the last Write ended in
}

type point struct {
	ID      string  `json:"id"`
	Species string  `json:"species"`
	Lon     float64 `json:"lon"`
	Lat     float64 `json:"lat"`
}

func (s *server) overview(out *reply, r *http.Request) error {
	p := r.URL.Query()
	cell, err := strconv.ParseFloat(cmp.Or(p.Get("cell"), "1"), 64)
	if err != nil || !(cell >= 1e-6 && cell <= 360) {
		return op.BadInput("cell must be a width in degrees, from 0.000001 to 360, not %q", p.Get("cell"))
	}
	o := &overview{Cell: cell, grid: map[[2]int]int64{}, species: map[string]int64{}}
	q := tidewater.Query{
		Filter: filterOf(p), Root: p.Get("root"),
		Fields: []string{"occurrenceID", "scientificName", "decimalLatitude", "decimalLongitude"},
	}
	res, err := s.db.Query(r.Context(), q, o)
	if err != nil {
		return err
	}
	o.finish(res)
	return out.json(o)
}

// Write takes NDJSON.
func (o *overview) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		if o.partial = append(o.partial, line...); line[len(line)-1] == '\n' {
			o.add(string(o.partial))
			o.partial = o.partial[:0]
		}
	}
	return len(p), nil
}

func (o *overview) add(record string) {
	name := gjson.Get(record, "scientificName").Str
	if _, known := o.species[name]; known || name != "" && len(o.species) < maxSpecies {
		o.species[name]++
	}
	lon, lat, ok := dwc.Position(record)
	if !ok {
		return
	}
	if o.Placed++; o.Placed <= maxPoints {
		o.Points = append(o.Points, point{gjson.Get(record, "occurrenceID").Str, name, lon, lat})
	}
	e := cmp.Or(o.Extent, &[4]float64{lon, lat, lon, lat})
	*e = [4]float64{min(e[0], lon), min(e[1], lat), max(e[2], lon), max(e[3], lat)}
	o.Extent = e
	o.grid[[2]int{int(math.Floor(lon / o.Cell)), int(math.Floor(lat / o.Cell))}]++
	for len(o.grid) > maxCells {
		coarse := make(map[[2]int]int64, len(o.grid))
		for at, n := range o.grid {
			coarse[[2]int{at[0] >> 1, at[1] >> 1}] += n
		}
		o.grid, o.Cell = coarse, 2*o.Cell
	}
}

func (o *overview) finish(res tidewater.QueryResult) {
	o.Root, o.Stale, o.Count, o.OtherDatums = res.Root, res.Stale, res.Records, res.OtherDatums
	if o.Placed > maxPoints {
		o.Points = nil
		for at, n := range o.grid {
			o.Cells = append(o.Cells, [3]float64{float64(at[0]) * o.Cell, float64(at[1]) * o.Cell, float64(n)})
		}
		slices.SortFunc(o.Cells, func(a, b [3]float64) int { return slices.Compare(a[:], b[:]) })
	}
	o.Species = slices.SortedFunc(maps.Keys(o.species), func(a, b string) int {
		return cmp.Or(cmp.Compare(o.species[b], o.species[a]), strings.Compare(a, b))
	})
	o.Points, o.Cells, o.Species = list(o.Points), list(o.Cells), list(o.Species)
}
