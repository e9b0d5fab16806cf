package settle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// Salvage builds some segments of a root anew, from the plan of all its
// commits. It sorts every edit, but stores only those segments.
func (s Merger) Salvage(ctx context.Context, plan history.Plan, segments []prolly.Subtree) error {
	segments = slices.SortedFunc(slices.Values(segments), func(a, b prolly.Subtree) int { return bytes.Compare(a.Anchor, b.Anchor) })
	entries := s.Space.NewSet()
	defer entries.Close()
	job := Job{Rows: []*extsort.Set{entries}, Build: func(ctx context.Context, t prolly.Task, e prolly.Edits) (prolly.Subtree, error) {
		return prolly.BuildSegment(ctx, s.Reader, s.Reader.Store, t.Span, nil, e)
	}}
	var spans prolly.Spans
	for _, seg := range segments {
		spans, job.Tasks = append(spans, seg.Span), append(job.Tasks, prolly.Task{Span: seg.Span})
	}
	if err := s.entriesIn(ctx, plan, spans, entries); err != nil {
		return err
	}
	built, err := s.Indexes(ctx, job) // which takes each row as an entry, in any range
	for i, seg := range segments {
		if err == nil && built.Segments[i].Hash != seg.Hash {
			err = fmt.Errorf("the commits give segment %s in place of %s", built.Segments[i].Hash.Short(), seg.Hash.Short())
		}
	}
	return err
}

// entriesIn adds to out the entries in spans of the root that has just the plan's commits.
func (s Merger) entriesIn(ctx context.Context, plan history.Plan, spans prolly.Spans, out *extsort.Set) (err error) {
	lot, err := s.Stage(ctx, history.RunsOf(plan.Parts))
	if err != nil {
		return err
	}
	defer lot.Rows.Close()
	it, w, batch := lot.Rows.Read(nil, nil), out.NewWriter(), NewBatch(ctx, s.Reader, history.Root{}, plan)
	defer it.Close()
	defer func() { err = cmp.Or(err, it.Err(), batch.Err(), context.Cause(ctx), w.Close()) }()
	var next []byte
	add := func(key, value []byte) error {
		if next = append(append(next[:0], key...), 0); !spans.Overlaps(key, next) {
			return nil
		}
		return w.Add(key, value)
	}
	var deriver index.Deriver
	groups, update := NewGroups(it), batch.NewUpdater()
	for _, ok := groups.Peek(); ok && ctx.Err() == nil; _, ok = groups.Peek() {
		key, _, state, err := groups.update(update, nil)
		if errors.Is(err, record.ErrCrowded) {
			state, _, err = s.resettle(ctx, batch, history.Root{}, key, nil, []*extsort.Set{lot.Rows}, func(key, _, is []byte) error { return add(key, is) })
		}
		if err == nil && state != nil {
			err = cmp.Or(add(key, state), deriver.Changes(index.ID(key), nil, state, add))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
