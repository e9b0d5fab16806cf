package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/store/prolly"
)

// A pending edit over a base that its parent lacks needs the leaf of its id, if only to show that no such record is there.
// Many scattered ids thus need most of the atlas.

const (
	// recordsInALeaf is the mean.
	recordsInALeaf = 32
	// mostPriorRecords take about 100 kB with the nodes above them, which is what a small call may cost.
	mostPriorRecords = 2048
)

// ErrDearPriors says that laying a version's pending edits over its base would download much that nobody has asked for.
var ErrDearPriors = errors.New("the records under the pending edits are too many to fetch")

// CheckPriorsAreCheap fails with ErrDearPriors if FetchPriors would download more than mostPriorRecords. It fetches at
// most the base's top node.
func (db *Reader) CheckPriorsAreCheap(ctx context.Context, version history.Version) error {
	v, err := db.Open(ctx, version)
	if err != nil {
		return err
	}
	defer v.Close()
	var records uint64
	isKept := db.MayBeKept()
	return v.EachEdited(nil, func(batch []Edited) error {
		v.needBaseIfSought(batch, isKept)
		more, err := db.recordsToFetch(ctx, v.Base, KeysNeedingBase(batch))
		if records += more; err == nil && records > mostPriorRecords {
			return ErrDearPriors
		}
		return err
	})
}

// recordsToFetch returns about how many records come with the leaves that it takes to look up some documents.
func (db *Reader) recordsToFetch(ctx context.Context, base history.Root, keys prolly.Keys) (records uint64, err error) {
	if len(keys) == 0 || base.Top.IsZero() {
		return 0, nil
	}
	top := history.Tree(base.Top)
	if err := db.reader.Ensure(ctx, fetch.Want{From: top, Depth: fetch.Single}); err != nil {
		return 0, err
	}
	readable, lacked, err := db.HeldKeys(ctx, base, keys)
	readable = settle.SortKeys(readable)
	lacked = slices.DeleteFunc(lacked, func(key []byte) bool {
		_, found := slices.BinarySearchFunc(readable, key, bytes.Compare)
		return found
	})
	if err != nil || len(lacked) == 0 {
		return 0, err
	}
	missing, err := fetch.Missing(ctx, db.store, top, lacked, fetch.Leaves)
	for _, s := range missing {
		var most uint64
		for ; len(lacked) > 0 && (s.Span.Hi == nil || bytes.Compare(lacked[0], s.Span.Hi) < 0); lacked = lacked[1:] {
			most += recordsInALeaf
		}
		records += min(most, cmp.Or(s.Count, most))
	}
	return records, err
}
