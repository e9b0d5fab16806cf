package settle

import (
	"context"
	"fmt"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A tally counts the entries that edits add to a segment, less those that they remove. The sums are
// taken as the edits are applied, and so don't show an entry that is dropped while the tree is built.
type tally struct {
	prolly.Edits
	scout *prolly.Scout
	added int64
}

// Scout implements prolly.Scouted.
func (t *tally) Scout() *prolly.Scout { return t.scout }

func (t *tally) Apply(old []byte) ([]byte, error) {
	value, err := t.Edits.Apply(old)
	if old != nil {
		t.added--
	}
	if value != nil {
		t.added++
	}
	return value, err
}

// check fails unless built has as many entries as the task's old segments had in its span, with those that were added.
// It reads only nodes that the building has read: those above the places where a segment splits.
func (t *tally) check(ctx context.Context, src chunk.Source, task prolly.Task, built prolly.Subtree) error {
	want := t.added
	isSplit := func(s prolly.Subtree) bool {
		if s.Count == 0 || !task.Span.Covers(s.Span) {
			return true
		}
		want += int64(s.Count)
		return false
	}
	err := prolly.Walk(ctx, src, task.Old, prolly.Spans{task.Span}, isSplit, func(_ prolly.Subtree, n *prolly.Node) error {
		for i := range n.Len() {
			if n.Kind() == prolly.Leaf && task.Span.Contains(n.Key(i)) {
				want++
			}
		}
		return nil
	})
	if err == nil && int64(built.Count) != want {
		err = fmt.Errorf("%w: the segment at key %q was built with %d entries, where its edits leave %d", ErrSums, task.Span.Lo, built.Count, want)
	}
	return err
}
