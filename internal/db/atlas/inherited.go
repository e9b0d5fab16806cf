package atlas

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// Before folder version 9, the delete of a corrected row didn't hide it in a kept area, and the record under it was not
// brought aboard. A boat that is upgraded at sea can mend neither. So that its kept queries still work, they take such a
// row as deleted unless a station gives them that record, as the build that deleted it did.

// NoteInherited records which commits the head has as its folder is upgraded.
func NoteInherited(_ context.Context, db *DB) error {
	tips := db.Head().Tips
	if db.cfg.Ashore || len(tips) == 0 {
		return nil
	}
	var b chunk.Batch
	b.Set(inheritedKey, history.Marshal(tips))
	return db.store.Apply(&b)
}

// inheritedDeletes returns a test of whether some steps delete a row by itself, in one of those commits.
func (db *DB) inheritedDeletes() func([]settle.Step) bool {
	inherited := sync.OnceValue(func() history.Version {
		tips, _, _ := history.ReadMeta[[]history.Tip](db.store, inheritedKey) // without them, a query needs the record
		return history.Version{Tips: tips}
	})
	return func(steps []settle.Step) bool {
		return slices.ContainsFunc(steps, func(s settle.Step) bool { return deletesAlone(s) && s.Seq <= inherited().Tip(s.Writer).Seq })
	}
}

// inheritedTimeout is what a read at sea may lose to fetchIfInPort.
const inheritedTimeout = time.Second

// fetchIfInPort tries to bring the base's state of some documents aboard.
func (v *view) fetchIfInPort(ctx context.Context, keys prolly.Keys) {
	if len(keys) > 0 {
		_, _ = v.priorPlaces(op.Within(fetch.AsBestEffort(ctx, nil), inheritedTimeout), keys)
	}
}
