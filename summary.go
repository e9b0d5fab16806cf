package tidewater

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"math"
	"slices"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	"tidewater/internal/peer"
)

// This file counts records, without listing them.

// A SummaryQuery asks how many of one root's matching records fall in each group, and what their numbers come to.
type SummaryQuery struct {
	Filter
	// By has the keys of the groups: "year", "month", "cell:DEGREES", "_absent" or a field. With none, all records are one group.
	By []string `json:"by"`
	// These list fields. A field is a name, or "measurement:TYPE" for a record's measurements of that type. Sums are exact.
	Sum  []string `json:"sum,omitempty"`
	Mean []string `json:"mean,omitempty"`
	Min  []string `json:"min,omitempty"`
	Max  []string `json:"max,omitempty"`

	Root string `json:"root,omitempty"`
	Scan bool   `json:"scan,omitempty"` // as in Query
}

// Missing returns the condition, for Filter.Where, that a record lacks a field or has it blank.
func Missing(field string) string { return index.Missing(field) }

// Summary implements DB.
func (p *Peer) Summary(ctx context.Context, q SummaryQuery, w io.Writer) (QueryResult, error) {
	report, err := tally.NewReport(q.By, q.Sum, q.Mean, q.Min, q.Max)
	if err != nil {
		return QueryResult{}, err
	}
	hold := p.tallies.Hold()
	defer hold.Release()
	t, result, err := p.tally(ctx, Query{Filter: q.Filter, Root: q.Root, Scan: q.Scan}, report.Spec, hold)
	if err != nil {
		return result, err
	}
	result.Unjudged = append(result.Unjudged, t.Unjudged()...)
	out := bufio.NewWriterSize(w, peer.OutputBytes) // keeps its first error for Flush
	for line := range report.Lines(t) {
		out.Write(line)
	}
	return result, out.Flush()
}

// tally counts the matches of a query's filter at its root.
func (p *Peer) tally(ctx context.Context, q Query, spec tally.Spec, hold *memory.Hold) (t *tally.Tally, result QueryResult, err error) {
	if _, err = tally.New(spec); err == nil {
		result, err = p.counting(ctx, q, func(count counter) (err error) { t, err = count(spec, hold); return err })
	}
	return t, result, err
}

// A counter counts the same matches each time that it is called. A tally that may have many groups needs a hold.
type counter func(tally.Spec, *memory.Hold) (*tally.Tally, error)

// counting gives work the counter of a query's filter at its root.
func (p *Peer) counting(ctx context.Context, q Query, work func(counter) error) (QueryResult, error) {
	return searching(ctx, p, q.Filter, nil, func(ctx context.Context, _ io.Writer) (QueryResult, error) {
		return reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (QueryResult, error) { return p.countOnce(ctx, q, work) }, q.Root)
	})
}

func (p *Peer) countOnce(ctx context.Context, q Query, work func(counter) error) (QueryResult, error) {
	ctx = fetch.ForTrees(ctx)
	query, err := q.compile()
	if err != nil {
		return QueryResult{}, err
	}
	root, release, err := p.core.DB.Roots.ResolveToRead(ctx, q.Root)
	defer release()
	stale := p.stale(q.Root)
	var notes []Unjudged
	if err == nil {
		notes, err = p.checkFilter(ctx, root.Version, q.Filter, nil)
	}
	if err != nil {
		return QueryResult{}, err
	}
	result := QueryResult{Root: root.Hash.String(), Stale: stale}
	err = work(func(spec tally.Spec, hold *memory.Hold) (*tally.Tally, error) {
		if spec.Datums = q.hasArea(); hold != nil {
			query.Room = func(bytes int64) error { return hold.Resize(ctx, bytes) }
		}
		t, reading, err := p.core.DB.Views.Tally(ctx, root.Version, query, spec)
		if result.Plan = planOf(reading); err == nil {
			result.Records, result.OtherDatums = t.Records, t.OtherDatums()
			result.Unjudged = slices.Concat(notes, reading.Unjudged())
		}
		return t, err
	})
	result.Unclassified = err == nil && p.core.DB.Views.LacksTaxa(ctx, root.Version, query.Filter)
	return result, p.core.Explain(ctx, err, root.Version)
}

// An OverviewQuery asks for the map of one root's matching records.
type OverviewQuery struct {
	Filter
	Root string  `json:"root,omitempty"`
	Cell float64 `json:"cell,omitempty"` // the least width of a cell in degrees; 0 for 1
}

// An Overview is what a map needs of an answer: its points if they are at most 2,000, and otherwise how many fall in
// each cell of a grid.
type Overview struct {
	Root    string       `json:"root"`
	Stale   *Stale       `json:"stale,omitempty"`
	Count   int64        `json:"count"`
	Placed  int64        `json:"placed"`
	Extent  *[4]float64  `json:"extent,omitempty"`
	Points  []Point      `json:"points"`
	Cell    float64      `json:"cell"`    // doubled until there are at most 8,000
	Cells   [][3]float64 `json:"cells"`   // west, south, count
	Species []string     `json:"species"` // some of the commonest

	OtherDatums  int64      `json:"other_datums,omitempty"`
	Unclassified bool       `json:"unclassified,omitempty"` // as in QueryResult
	Unjudged     []Unjudged `json:"unjudged,omitempty"`     // as in QueryResult
}

// A Point is one record on a map.
type Point struct {
	ID      string  `json:"id"`
	Species string  `json:"species"`
	Lon     float64 `json:"lon"`
	Lat     float64 `json:"lat"`
}

// Overview implements DB.
func (p *Peer) Overview(ctx context.Context, q OverviewQuery) (o Overview, err error) {
	if q.Cell = cmp.Or(q.Cell, 1); !(q.Cell >= 1e-6 && q.Cell <= 360) {
		return o, op.BadInput("cell must be a width in degrees, from 0.000001 to 360, not %v", q.Cell)
	}
	var chart tally.Chart
	var points []tally.Point
	res, err := p.counting(ctx, Query{Filter: q.Filter, Root: q.Root}, func(count counter) error {
		t, err := count(tally.Spec{Cell: q.Cell}, nil)
		if err != nil {
			return err
		}
		// Each custodian would send its points unless it knew that all together have too many.
		if chart = t.Chart(tally.MaxSpecies); chart.Placed > 0 && chart.Placed <= tally.MaxPoints {
			if t, err = count(tally.Spec{Points: true}, nil); err == nil {
				points, chart.Cells = t.Points(), nil
			}
		}
		return err
	})
	if err != nil {
		return o, err
	}
	o = Overview{
		Root: res.Root, Stale: res.Stale, Count: res.Records, OtherDatums: res.OtherDatums, Placed: chart.Placed,
		Cell: math.Ldexp(q.Cell, int(chart.Doublings)), Points: []Point{}, Cells: [][3]float64{}, Species: []string{},
		Unclassified: res.Unclassified, Unjudged: res.Unjudged,
	}
	o.draw(chart, points)
	return o, nil
}

func (o *Overview) draw(chart tally.Chart, points []tally.Point) {
	if chart.Placed > 0 {
		o.Extent = &chart.Extent
	}
	for _, p := range points {
		o.Points = append(o.Points, Point{p.ID, p.Species, p.Lon, p.Lat})
	}
	for _, c := range chart.Cells {
		o.Cells = append(o.Cells, [3]float64{float64(c[0]) * o.Cell, float64(c[1]) * o.Cell, float64(c[2])})
	}
	for _, s := range chart.Species {
		o.Species = append(o.Species, s.Name)
	}
}

// FieldTypes has the fields of an answer's records, but for their id.
type FieldTypes struct {
	QueryResult
	// Types has, by field, the JSON Schema type that holds all its values: "number", "boolean", or else "string".
	Types map[string]string `json:"types"`
}

// FieldTypes implements DB.
func (p *Peer) FieldTypes(ctx context.Context, f Filter, root string) (FieldTypes, error) {
	hold := p.tallies.Hold()
	defer hold.Release()
	t, res, err := p.tally(ctx, Query{Filter: f, Root: root}, tally.Spec{Fields: true}, hold)
	if err != nil {
		return FieldTypes{}, err
	}
	return FieldTypes{res, t.Fields()}, nil
}
