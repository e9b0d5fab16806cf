package flight

import (
	"bytes"
	"context"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// New keys often all fall between the same two old ones, as today's do in the index of time. They then make hundreds of
// segments, which go to every builder, and each of those would fetch the one old segment to find that it takes nothing from it.
// So the lead looks, once, and its orders say so. See journal/one-gap.md.
const (
	// manyPieces of one old segment are worth that look. It reads a leaf for so many.
	manyPieces = 8
	// gapTime is how long a stage waits for it. Builders fetch for themselves whatever it has not seen by then.
	gapTime = time.Second
)

// looksForGaps reports whether there are stations enough to crowd a group.
func (f *flight) looksForGaps() bool {
	return len(f.x.Rosters.Roster().Stations()) > member.SmallFleet
}

// findGaps returns tasks whose old segments have no entry in their spans.
func (f *flight) findGaps(ctx context.Context, tasks *prolly.TaskList) epoch.Bits {
	if !f.looksForGaps() {
		return nil
	}
	splits := wideSplits(tasks)
	if len(splits) == 0 {
		return nil
	}
	var want fetch.Want
	for _, s := range splits {
		want.From, want.Select.Keys = append(want.From, s.old), append(want.Select.Keys, s.samples(tasks)...)
	}
	looking, stop := context.WithTimeout(ctx, gapTime)
	queue := f.x.NewQueue(looking, time.Time{}, func() {})
	_ = queue.Reader().Ensure(looking, want) // the store shows what came
	stop()
	queue.Wait()
	gaps := epoch.NewBits(tasks.Len())
	for _, s := range splits {
		s.markGaps(ctx, f.store, tasks, gaps)
	}
	return gaps
}

// A split is an old segment, and the tasks that start from it alone: from first, and below end.
type split struct {
	old        prolly.Subtree
	first, end int
}

// wideSplits lists those with many pieces.
func wideSplits(tasks *prolly.TaskList) (splits []split) {
	var old []prolly.Subtree
	var s split
	for t := range tasks.Len() {
		if old = tasks.AppendOld(old[:0], t); len(old) != 1 {
			continue
		} else if s.end != t || old[0].Hash != s.old.Hash {
			s = split{old: old[0], first: t}
		}
		if s.end = t + 1; s.end-s.first == manyPieces {
			splits = append(splits, s)
		} else if s.end-s.first > manyPieces {
			splits[len(splits)-1] = s
		}
	}
	return splits
}

// samples returns keys that lead to every leaf which many pieces share.
func (s split) samples(tasks *prolly.TaskList) (keys prolly.Keys) {
	for t := s.first + manyPieces/2; t < s.end; t += manyPieces {
		keys = append(keys, tasks.Anchor(t))
	}
	return keys
}

// markGaps marks the pieces that lie before the old segment's first entry, or between two entries, as far as src has the sampled leaves.
func (s split) markGaps(ctx context.Context, src chunk.Source, tasks *prolly.TaskList, gaps epoch.Bits) {
	_ = prolly.Walk(ctx, src, []prolly.Subtree{s.old}, s.samples(tasks), nil, func(node prolly.Subtree, n *prolly.Node) error {
		t, _ := tasks.Search(node.Span.Lo)
		for t = max(t, s.first); t < s.end && node.Span.Covers(tasks.Span(t)); t++ {
			span := tasks.Span(t)
			if n.Kind() != prolly.Leaf && bytes.Compare(span.Lo, n.Key(0)) >= 0 {
				break // only its children can tell
			}
			if i, _ := n.Search(span.Lo); i == n.Len() || !span.Contains(n.Key(i)) {
				gaps.Set(t)
			}
		}
		return nil
	})
}
