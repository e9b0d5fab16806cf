package tidewater

import (
	"bufio"
	"context"
	"io"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/tally"
	"tidewater/internal/peer"
)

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
	t, result, err := p.tally(ctx, Query{Filter: q.Filter, Root: q.Root, Scan: q.Scan}, report.Spec)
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
func (p *Peer) tally(ctx context.Context, q Query, spec tally.Spec) (t *tally.Tally, result QueryResult, err error) {
	if _, err = tally.New(spec); err == nil {
		result, err = p.counting(ctx, q, func(count counter) (err error) { t, err = count(spec); return err })
	}
	return t, result, err
}

// A counter counts the same matches each time that it is called.
type counter func(tally.Spec) (*tally.Tally, error)

// counting gives work the counter of a query's filter at its root.
func (p *Peer) counting(ctx context.Context, q Query, work func(counter) error) (QueryResult, error) {
	ctx = p.forSearch(op.Begin(ctx), q.Filter)
	result, err := reread(ctx, p, nil, func(ctx context.Context, _ io.Writer) (QueryResult, error) { return p.countOnce(ctx, q, work) }, q.Root)
	return result, offerAboard(err, q.Filter)
}

func (p *Peer) countOnce(ctx context.Context, q Query, work func(counter) error) (QueryResult, error) {
	ctx = fetch.ForTrees(ctx)
	query, err := q.compile()
	if err != nil {
		return QueryResult{}, err
	}
	root, release, err := p.core.DB.Roots.ResolveToRead(ctx, q.Root)
	defer release()
	var notes []Unjudged
	if err == nil {
		notes, err = p.checkFilter(ctx, root.Version, q.Filter, nil)
	}
	if err != nil {
		return QueryResult{}, err
	}
	result := QueryResult{Root: root.Hash.String(), Stale: p.stale(q.Root)}
	err = work(func(spec tally.Spec) (*tally.Tally, error) {
		spec.Datums = q.hasArea()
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

// compile checks the query's filter, and says where to read.
func (q Query) compile() (view.Query, error) {
	query := view.Query{Filter: index.Filter(q.Filter), Limit: q.Limit, UnderRows: q.Credits}
	if q.Scan {
		query.Range = index.Documents
	}
	_, err := index.Compile(query.Filter)
	return query, err
}

func (f Filter) hasArea() bool { return f.BBox != "" || f.WKT != "" }

func planOf(r view.Reading) Plan {
	return Plan{
		Index: r.Range.String(), Nodes: r.Nodes, Leaves: r.Leaves, Entries: r.Entries,
		PendingEdits: r.PendingEdits, Fetched: r.Fetched.Nodes, FetchedBytes: r.Fetched.Bytes,
	}
}
