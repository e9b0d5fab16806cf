package atlas

import (
	"bytes"
	"context"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
)

// This file has what it takes to give commits up, and to write copies of others. Package recovery decides when.

// PrepareParent moves the head to those bases of a parent that are newer than its own.
func (db *DB) PrepareParent(ctx context.Context, parent history.Version) error {
	return db.prepareParent(ctx, parent, func() error { return nil })
}

// LackedRecords counts the records for which HoldRecords would have to fetch, and returns the first few. It does what it can.
func (db *DB) LackedRecords(ctx context.Context, next history.Version, staged []history.Info) (ids []string, count int) {
	const few = 20
	if db.cfg.Ashore {
		return nil, 0
	}
	ctx = core.Offline(ctx)
	v, err := db.Views.OpenStaged(ctx, next, staged)
	if err != nil {
		return nil, 0
	}
	defer v.Close()
	_ = v.EachEdited(nil, func(batch []view.Edited) error {
		keys := view.KeysNeedingBase(batch)
		readable, _, err := db.Views.HeldKeys(ctx, v.Base, keys)
		readable = settle.SortKeys(readable)
		for _, key := range keys {
			if _, held := slices.BinarySearchFunc(readable, key, bytes.Compare); !held && err == nil {
				if count++; count <= few {
					ids = append(ids, string(index.ID(key)))
				}
			}
		}
		return err
	})
	return ids, count
}
