package sift

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// While there is more urgent work, a scan rests after each stintLeaves, for restFactor times as long as those took.
const (
	stintLeaves = 32
	restFactor  = 4
	longestRest = 50 * time.Millisecond
)

// A visitor's arguments are valid only during the call.
type visitor func(leaf *prolly.Subtree, id []byte, s record.State) error

var errMayMatch = errors.New("a record may match")

// scan passes f the selected records of a segment, less some that a facet rules out. If all the segment's records are
// selected, it makes the summaries that are lacking: only the first facet's, if that one rules them all out.
func (r attempt) scan(ctx context.Context, segment prolly.Subtree, facets []index.Facet, f visitor) error {
	screens := r.screens(segment, facets...)
	if len(screens) > 1 && screens[0].draft != nil {
		stop := func(*prolly.Subtree, []byte, record.State) error { return errMayMatch }
		if err := r.scanThrough(ctx, segment, screens[:1], stop); err != errMayMatch {
			return err
		}
	}
	return r.scanThrough(ctx, segment, screens, f)
}

func (r attempt) scanThrough(ctx context.Context, segment prolly.Subtree, screens []*screen, f visitor) error {
	var beside []*screen
	if r.Select.Range == index.Documents { // it costs little, and saves the first search by taxon a scan
		unnamed := index.UnnamedFacet()
		if !slices.ContainsFunc(screens, func(c *screen) bool { return c.Name == unnamed.Name }) {
			beside = r.screens(segment, unnamed)
		}
	}
	var leaves, entries uint64
	began := time.Now()
	err := r.eachLeaf(ctx, segment, func(leaf *prolly.Subtree, n *prolly.Node) error {
		if leaves, entries = leaves+1, entries+n.Count(); leaves%stintLeaves == 0 {
			if r.busy != nil && r.busy() {
				_ = op.Sleep(ctx, min(restFactor*time.Since(began), longestRest)) // the walk notices an end
			}
			began = time.Now()
		}
		if err := r.turn.yield(ctx); err != nil {
			return err
		}
		return fetch.Entries(n, func(key, state []byte) error {
			if passAll(beside, state); !passAll(screens, state) {
				return nil
			}
			return f(leaf, index.ID(key), state)
		})
	})
	for _, c := range slices.Concat(screens, beside) {
		if err == nil && entries == segment.Count && c.draft != nil {
			r.summaries.put(cacheKey{segment.Hash, c.Name}, c.draft.encode())
		}
	}
	return err
}

func (r attempt) eachLeaf(ctx context.Context, segment prolly.Subtree, f func(*prolly.Subtree, *prolly.Node) error) error {
	if !r.fetches {
		return prolly.TryLeaves(ctx, r.reader.Store, segment, r.selector, f)
	}
	want := fetch.Want{From: []prolly.Subtree{segment}, Select: r.Select}
	_, err := r.reader.Walk(ctx, want, func(s prolly.Subtree, n *prolly.Node) error {
		if n.Kind() != prolly.Leaf {
			return context.Cause(ctx)
		}
		return f(&s, n)
	})
	return err
}
