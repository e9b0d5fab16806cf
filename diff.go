package tidewater

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/peer"
)

// A DiffQuery asks for the records that differ between two roots, and match a filter at either.
type DiffQuery struct {
	From, To string // roots
	Filter   Filter
	Stat     bool // only count, and write nothing
}

// DiffStat counts the records that differ.
type DiffStat struct {
	Added   int64            `json:"added"`
	Removed int64            `json:"removed"`
	Changed int64            `json:"changed"`
	Fields  map[string]int64 `json:"fields"` // in how many of the changed records each field differs

	Unjudged []Unjudged `json:"unjudged,omitempty"` // as in QueryResult
}

// add leaves out a record of which only one side is known.
func (s *DiffStat) add(d view.Difference) {
	switch {
	case d.Unseen != "":
	case !d.Before.Live():
		s.Added++
	case !d.After.Live():
		s.Removed++
	default:
		s.Changed++
		for name := range d.Fields() {
			s.Fields[name.String()]++
		}
	}
}

// Diff implements DB.
func (p *Peer) Diff(ctx context.Context, a, b string, w io.Writer) error {
	_, err := p.DiffWith(ctx, DiffQuery{From: a, To: b}, w)
	return err
}

// DiffWith implements DB.
func (p *Peer) DiffWith(ctx context.Context, q DiffQuery, w io.Writer) (DiffStat, error) {
	return reread(ctx, p, w, func(ctx context.Context, w io.Writer) (DiffStat, error) { return p.diff(ctx, q, w) }, q.From, q.To)
}

func (p *Peer) diff(ctx context.Context, q DiffQuery, w io.Writer) (DiffStat, error) {
	if _, err := index.Compile(index.Filter(q.Filter)); err != nil {
		return DiffStat{}, err
	} else if err := index.CheckSlips(index.Filter(q.Filter)); err != nil {
		return DiffStat{}, err
	} else if err := refuseAboard(&q.Filter); err != nil {
		return DiffStat{}, err
	}
	ctx = p.core.OfflineIfAtSea(fetch.ForTrees(ctx), q.To)
	versions, err := p.versions(ctx, q.From, q.To)
	if err != nil {
		return DiffStat{}, p.core.ExplainIfOffline(ctx, err)
	}
	stat, out := DiffStat{Fields: map[string]int64{}}, bufio.NewWriterSize(w, peer.OutputBytes)
	query := view.DiffQuery{From: versions[0], To: versions[1], Filter: index.Filter(q.Filter), Unjudged: map[string]Unjudged{}}
	err = p.core.DB.Views.Diff(ctx, query, func(d view.Difference) (err error) {
		if q.Stat {
			stat.add(d)
		} else {
			_, err = out.Write(appendDifference(out.AvailableBuffer(), d))
		}
		return err
	})
	if err != nil && !errors.Is(err, ErrPartial) {
		return DiffStat{}, p.core.Explain(ctx, err, versions...)
	}
	stat.Unjudged = p.noteUnclassified(ctx, query.To, q.Filter)
	for _, kind := range slices.Sorted(maps.Keys(query.Unjudged)) {
		stat.Unjudged = append(stat.Unjudged, query.Unjudged[kind])
	}
	const unseen = "records that are not aboard are left out, and so is a side that is marked as unseen"
	return stat, cmp.Or(out.Flush(), peer.Unseen(err, unseen))
}

func appendDifference(dst []byte, d view.Difference) []byte {
	dst = record.AppendString(append(dst, `{"id":`...), d.ID)
	side := func(name string, s record.State) {
		if name == d.Unseen {
			return
		}
		if dst = append(append(append(dst, `,"`...), name...), `":`...); s.Live() {
			dst = s.AppendJSON(dst, d.ID)
		} else {
			dst = append(dst, "null"...)
		}
	}
	side("before", d.Before)
	if side("after", d.After); d.Unseen != "" {
		dst = append(dst, `,"unseen":"`+d.Unseen+`"`...)
	}
	return append(dst, "}\n"...)
}
