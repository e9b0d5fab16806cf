// Package audit checks a settled root: its hashes, that its trees are canonical,
// and that its indexes and conflicts are what its documents give.
//
// Each segment is read on its own, by whoever has it, and yields a few sums.
// Nothing is sorted and no record is moved, so a [Crew] may be one peer or all
// the stations.
package audit

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// maxProblems bounds a report.
	maxProblems = 100
	// maxSpans bounds the tallies that a segment yields. Two more passes then
	// find a wrong segment among 16,384.
	maxSpans = 128
	// maxSuspects is how many wrong spans a pass looks into.
	maxSuspects = 8
)

// A Report is what an audit found.
type Report struct {
	Records, Segments int64
	Problems          []string
}

// Add notes a problem, unless there are many already.
func (r *Report) Add(problem string) {
	if len(r.Problems) < maxProblems {
		r.Problems = append(r.Problems, problem)
	}
}

// Include adds the counts and problems of another report.
func (r *Report) Include(o Report) {
	r.Records, r.Segments = r.Records+o.Records, r.Segments+o.Segments
	for _, problem := range o.Problems {
		r.Add(problem)
	}
}

// Despite returns the error that cut an audit short, unless something was just
// out of reach and the verdict is known already. That is then one more problem.
func (r *Report) Despite(err error) error {
	if len(r.Problems) == 0 || !errors.Is(err, op.ErrUnreachable) {
		return err
	}
	r.Add(fmt.Sprintf("the check is incomplete: %v", err))
	return nil
}

// A Crew has each of an order's segments read by a [Reader], and passes found
// exactly one finding for it, or fails. It may call found concurrently.
type Crew func(ctx context.Context, o Order, found func(Finding)) error

// Name says which segment is meant, in a problem.
func Name(seg prolly.Subtree) string {
	return fmt.Sprintf("segment %s of the %s range, from key %q", seg.Hash.Short(), index.Range(seg.Anchor[0]), seg.Anchor)
}

// Segments checks a root's log and top tree, and lists its segments.
func Segments(ctx context.Context, reader fetch.Reader, root history.Root) ([]prolly.Subtree, error) {
	if err := reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Log)}); err != nil {
		return nil, err
	}
	if err := root.CheckLog(ctx, reader); err != nil {
		return nil, fmt.Errorf("log: %w", err)
	}
	if err := reader.Ensure(ctx, fetch.Want{From: history.Tree(root.Top), Depth: fetch.Top}); err != nil {
		return nil, err
	}
	segments, err := prolly.Segments(ctx, reader, root.Top, nil)
	if err != nil {
		return nil, err
	}
	top, err := prolly.EditTop(ctx, reader, new(chunk.Memory), chunk.Hash{}, segments)
	if err == nil && top != root.Top {
		err = fmt.Errorf("%w: the top tree is not canonical", prolly.ErrMalformed)
	}
	return segments, err
}

// Check has crew read all of a root's segments. If a range differs from what the
// documents give, further passes narrow that down to segments.
func Check(ctx context.Context, root history.Root, segments []prolly.Subtree, crew Crew) (Report, error) {
	var spans prolly.Spans
	for _, r := range derivedRanges() {
		spans = append(spans, prolly.RangeSpan(byte(r)))
	}
	report, tallies, err := pass(ctx, "verifying", Order{Root: root, Spans: spans, Segments: segments}, crew)
	for err == nil && len(report.Problems) < maxProblems && tallies != nil {
		if spans = narrow(&report, spans, tallies, segments); len(spans) == 0 {
			break
		}
		again := slices.DeleteFunc(slices.Clone(segments), func(seg prolly.Subtree) bool {
			return index.Range(seg.Anchor[0]) != index.Documents && !spans.Overlaps(seg.Span.Lo, seg.Span.Hi)
		})
		var closer Report
		closer, tallies, err = pass(ctx, "finding the wrong segments", Order{Root: root, Spans: spans, Segments: again}, crew)
		report.Include(Report{Problems: closer.Problems})
	}
	err = report.Despite(err)
	return report, err
}

// derivedRanges lists them in key order.
func derivedRanges() []index.Range {
	return []index.Range{index.Cell, index.Species, index.Time, index.Shares, index.Conflicts}
}

// pass returns the sum of the tallies for each of the order's spans: nil if a segment could not be tallied.
func pass(ctx context.Context, stage string, o Order, crew Crew) (report Report, sums []Tally, err error) {
	rand.Read(o.Key[:])
	sums = make([]Tally, len(o.Spans))
	var mu sync.Mutex
	err = crew(ctx, o, func(f Finding) {
		mu.Lock()
		defer mu.Unlock()
		report.Records, report.Segments = report.Records+f.Records, report.Segments+1
		if f.Problem != "" {
			report.Add(Name(o.Segments[f.Segment]) + ": " + f.Problem)
		}
		for _, t := range f.Tallies {
			sums[t.Span].add(t)
		}
		op.Report(ctx, op.Progress{Stage: stage, Unit: "segments", Done: report.Segments, Total: int64(len(o.Segments))})
	})
	if slices.Sort(report.Problems); len(report.Problems) > 0 {
		sums = nil
	}
	return report, sums, err
}

// narrow reports the spans that are wrong, and returns those to look at next.
func narrow(report *Report, spans prolly.Spans, tallies []Tally, segments []prolly.Subtree) (next prolly.Spans) {
	var suspects []int
	for i, t := range tallies {
		if !t.balances() {
			suspects = append(suspects, i)
		}
	}
	for n, i := range suspects {
		span, t := spans[i], tallies[i]
		inside := slices.DeleteFunc(slices.Clone(segments), func(seg prolly.Subtree) bool { return !seg.Span.Overlaps(span) })
		where := fmt.Sprintf("the %s range", index.Range(span.Lo[0]))
		if len(inside) == 1 {
			where = Name(inside[0])
		} else if len(span.Lo) > 1 || len(span.Hi) > 1 {
			where += fmt.Sprintf(", from key %q to %q", span.Lo, span.Hi)
		}
		further := len(inside) > 1 && n < maxSuspects
		// A whole range is reported at once, in case the next pass fails.
		if !further || len(span.Lo) == 1 && len(span.Hi) == 1 {
			report.Add(where + ": " + t.String())
		}
		if further {
			next = append(next, split(span, inside, maxSpans/min(len(suspects), maxSuspects))...)
		}
	}
	return next
}

// split cuts a span at the anchors of its segments, into at most n pieces.
func split(span prolly.Span, segments []prolly.Subtree, n int) (pieces prolly.Spans) {
	step := (len(segments) + n - 1) / n
	for i := step; i < len(segments); i += step {
		pieces = append(pieces, prolly.Span{Lo: span.Lo, Hi: segments[i].Anchor})
		span.Lo = segments[i].Anchor
	}
	return append(pieces, span)
}
