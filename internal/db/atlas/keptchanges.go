package atlas

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A KeptMark stands for the records that some kept queries match at a settled root. The zero mark stands for none.
type KeptMark struct {
	Queries chunk.Hash // a digest of the queries
	Top     chunk.Hash // the root's top tree
}

// EachKeptSince calls f with at least those kept records of a version that are aboard, and are not among the mark's.
// It returns the mark to give next time. Where the trees can be compared, it reads only what differs.
func (db *DB) EachKeptSince(ctx context.Context, since KeptMark, v history.Version, f func(record.State)) KeptMark {
	ctx = Offline(ctx)
	kept, _ := db.Kept()
	base, err := db.Base(ctx, v)
	now := KeptMark{Queries: chunk.Sum(history.Marshal(kept)), Top: base.Top}
	markable := err == nil && v.IsSettled()
	if markable && since.Queries == now.Queries && (since == now || db.diffKept(ctx, since.Top, base, kept, f)) {
		return now
	}
	for _, k := range kept {
		_, err := db.Query(ctx, v, Query{Filter: k.Filter}, func(_ []byte, s record.State) error { f(s); return nil })
		markable = markable && err == nil
	}
	if !markable {
		return since
	}
	return now
}

var errCrowded = errors.New("an entry holds only part of its record")

// diffKept calls f with the entries of the kept ranges that root has and oldTop hasn't. It reports false if they may
// not be all that has changed: an answer also depends on findings, shares or taxa, or the old nodes are gone.
func (db *DB) diffKept(ctx context.Context, oldTop chunk.Hash, root history.Root, kept []index.Selection,
	f func(record.State)) bool {
	if taxa, err := root.MayHaveTaxa(ctx, db.reader); err != nil || taxa || slices.ContainsFunc(kept, isNarrowed) {
		return false
	}
	changed := func(_, _, value []byte) error {
		if state := record.State(value); state.Crowded() {
			return errCrowded
		} else if state.Live() {
			f(state)
		}
		return nil
	}
	for _, k := range kept {
		sel, err := k.Selector()
		if err != nil || prolly.Diff(ctx, db.store, history.Tree(oldTop), history.Tree(root.Top), sel, changed) != nil {
			return false
		}
	}
	return true
}
