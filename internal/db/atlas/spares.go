package atlas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// RepairRuns fetches whatever is damaged or missing of the shelved runs.
func (db *DB) RepairRuns(ctx context.Context) error {
	failure := db.UseSpares(ctx, false)
	err := db.RunIndex.EachInParts(func(info history.Info) error {
		if db.HoldsShelved(ctx, info) {
			return nil
		}
		if err := db.SecureRun(ctx, info); err != nil {
			failure = fmt.Errorf("commits %d to %d of writer %s: %w", info.First, info.Last, info.Writer, err)
		}
		return context.Cause(ctx)
	})
	return errors.Join(err, failure, db.store.Sync())
}

// UseSpares brings back what the store has lost of the commits aboard: their chunks, their runs' listings, and their
// place in the head. With check it reads every spare, and writes again those that are damaged.
func (db *DB) UseSpares(ctx context.Context, check bool) error {
	defer db.Work()()
	names, err := db.store.Spares()
	var unlisted []history.Info
	var damaged []string
	for _, name := range names {
		run, ok := head.RunOfSpare(name)
		listed := db.RunIndex.Has(run)
		if !ok || !check && listed && db.Commits.HoldsRun(ctx, run) {
			continue
		}
		intact, restoreErr := db.Commits.RestoreSpare(run)
		if err = cmp.Or(err, restoreErr); !db.Commits.HoldsRun(ctx, run) {
			continue
		}
		if !listed {
			unlisted = append(unlisted, run)
		} else if !intact {
			damaged = append(damaged, name)
		}
	}
	if err = cmp.Or(err, db.store.Sync(), db.store.DropSpares(damaged)); err == nil && len(unlisted) > 0 {
		err = db.adopt(core.Offline(ctx), unlisted)
	}
	if err != nil || !check {
		return err
	}
	return db.Commits.KeepSpares(ctx)
}

// adopt lists runs that are in the store, and takes them on as a swap does, unless the head holds them.
// It takes on the given tips in any case.
func (db *DB) adopt(ctx context.Context, found []history.Info, tips ...history.Tip) error {
	runs, err := db.CheckRuns(ctx, found, func(context.Context, history.Info) error { return nil })
	if err != nil {
		return err
	}
	current := db.Head()
	held := history.NewPast(ctx, db.store, current) // if its log is lost too, all are carried
	tips = append(tips, slices.DeleteFunc(history.LastTips(runs), func(t history.Tip) bool { return held.Seq(t.Writer) >= t.Seq })...)
	// They are carried before they are listed, as a run that is listed and not aboard loses its spare.
	if err := cmp.Or(db.Commits.TakeOn(ctx, current, current, tips), db.ShelveChecked(new(chunk.Batch), runs)); err != nil {
		return err
	}
	if err := db.Unpack(ctx, head.Parcel{}); !core.NotAboard(ctx, err) {
		return err
	}
	return nil
}
