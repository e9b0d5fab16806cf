package builder

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// For a few rows, a stand-in fetches only the nodes in which they fall. But an edit that moves a node's end needs the next
// node too, and that is found out only while building. Each would cost a round trip, so those that follow are asked
// for all at once, and many tasks are built side by side. Such a job waits for other stations, so large
// work doesn't give way to it. See journal/the-pipeline.md.
const (
	followersEach = 2
	partWorkers   = 32
)

// lackedInPart returns the old segments that the station may lack, and need not have whole.
// The pieces of a segment that splits all start from it, and the lead counts on each that it has not ordered in part.
func lackedInPart(order *epoch.Order, mayLack func(prolly.Subtree) bool) map[chunk.Hash]bool {
	inPart := map[chunk.Hash]bool{}
	for i, t := range order.Tasks {
		if order.Partly.Has(i) && len(t.Old) == 1 && mayLack(t.Old[0]) {
			inPart[t.Old[0].Hash] = true
		}
	}
	for i, t := range order.Tasks {
		if len(inPart) > 0 && !order.Partly.Has(i) {
			for _, old := range t.Old {
				delete(inPart, old.Hash)
			}
		}
	}
	return inPart
}

func (j *job) isInPart(seg prolly.Subtree) bool { return j.inPart()[seg.Hash] }

// holdsWhole reports whether the station has all of the segment that a task makes, and not only its new nodes.
func (j *job) holdsWhole(t prolly.Task) bool { return !slices.ContainsFunc(t.Old, j.isInPart) }

// fetchTouched gets the nodes of some segments in which an order's inline rows fall.
func (j *job) fetchTouched(ctx context.Context, order *epoch.Order, old []prolly.Subtree) error {
	if len(old) == 0 {
		return nil
	}
	var keys [][]byte
	for _, block := range order.Inline {
		if err := eachRow(block, func(key, _ []byte) error { keys = append(keys, slices.Clone(key)); return nil }); err != nil {
			return err
		}
	}
	keys = slices.DeleteFunc(settle.SortKeys(keys), func(key []byte) bool {
		i := sort.Search(len(old), func(i int) bool { return bytes.Compare(old[i].Span.Lo, key) > 0 })
		return i == 0 || !old[i-1].Span.Contains(key)
	})
	if len(keys) == 0 {
		return nil
	}
	if err := j.queue.Reader().Ensure(ctx, fetch.Want{From: old, Select: index.Selection{Keys: keys}}); err != nil {
		return err
	}
	j.Running.Go(func() { // only to save time, so the building doesn't wait for it, and asks for itself
		_ = j.x.Glancing().Ensure(j.Ctx, fetch.Want{From: followers(j.Ctx, j.store, old, keys), Depth: fetch.Single})
	})
	return nil
}

// followers returns the nodes that come just after those in which some keys fall, as far as src has their parents.
func followers(ctx context.Context, src chunk.Source, segments []prolly.Subtree, keys prolly.Keys) (next []prolly.Subtree) {
	isInner := func(s prolly.Subtree) bool { return s.Kind == prolly.Inner }
	_ = prolly.Walk(ctx, src, segments, keys, isInner, func(s prolly.Subtree, n *prolly.Node) error {
		left := 0
		for _, child := range n.Children(s) {
			if keys.Overlaps(child.Span.Lo, child.Span.Hi) {
				left = followersEach
			} else if left > 0 {
				next, left = append(next, child), left-1
			}
		}
		return nil
	})
	return next
}
