package atlas

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A boat's unsettled commits may be nowhere else, and one that is lost holds up all that follow it. So each run aboard
// has a spare: a file with the run's chunk and blocks. It is written once the head holds the run, so it never brings
// back a commit that failed, and it is dropped once the run has settled.

const spareFormat = "%x-%x-%x"

// spareName has all that the run's listing is found by.
func spareName(run history.Info) string {
	return fmt.Sprintf(spareFormat, run.Writer[:], run.Last, run.Hash[:])
}

func runOfSpare(name string) (run history.Info, ok bool) {
	var writer, hash []byte
	_, err := fmt.Sscanf(name, spareFormat, &writer, &run.Last, &hash)
	copy(run.Writer[:], writer)
	copy(run.Hash[:], hash)
	return run, err == nil && spareName(run) == name
}

// keepSpares writes the spares that are missing, and drops those that have served. The caller holds writeMu.
// A commit is saved without its spare, so a failure waits for the next change of the head.
func (db *DB) keepSpares() {
	if db.cfg.Ashore {
		return
	}
	ctx := Offline(context.Background())
	names, err := db.store.Spares()
	tips := history.DistinctTips(db.state.Head.Tips, db.state.Carried, db.state.Aside)
	if err != nil || len(names)+len(tips) == 0 {
		return
	}
	base, err := history.LoadRoot(ctx, db.store, db.state.Head.Bases[0])
	var parts []history.Part
	var lacking []history.Stretch
	if err == nil {
		parts, lacking, err = db.coverLocally(ctx, base, tips, db.open)
	}
	if err != nil { // the base is damaged, so any run of those writers may be unsettled
		parts, lacking, err = db.coverLocally(ctx, db.Empty(), tips, db.open)
	}
	if err != nil {
		return
	}
	spared, aboard := map[string]bool{}, map[string]bool{}
	for _, name := range names {
		spared[name] = true
	}
	for _, p := range parts {
		name := spareName(p.Info)
		if aboard[name] = true; !spared[name] && !p.Hash.IsZero() {
			_ = db.putSpare(ctx, p.Info)
		}
	}
	_ = db.store.DropSpares(slices.DeleteFunc(names, func(name string) bool {
		run, ok := runOfSpare(name)
		beforeGap := slices.ContainsFunc(lacking, func(s history.Stretch) bool { return s.Writer == run.Writer && s.From <= run.Last })
		return !ok || aboard[name] || beforeGap || !db.runIndex.Has(run) // one that is not listed was lost with its listing
	}))
}

func (db *DB) putSpare(ctx context.Context, run history.Info) error {
	return db.store.PutSpare(spareName(run), func(put func(chunk.Chunk) error) error {
		return eachChunkOf(ctx, db.store, run, put)
	})
}

// restore stores again what the store has lost of a run's chunks, as far as its spare has them.
func (db *DB) restore(run history.Info) (spareIsIntact bool, err error) {
	return db.store.ReadSpare(spareName(run), db.store.PutInReserve)
}

// HasUnlistedSpares reports whether a spare is of a run that the store has never had, or has forgotten.
func (db *DB) HasUnlistedSpares() bool {
	names, _ := db.store.Spares() // UseSpares could not list them either
	return slices.ContainsFunc(names, func(name string) bool { run, ok := runOfSpare(name); return ok && !db.runIndex.Has(run) })
}

// UseSpares brings back what the store has lost of the commits aboard: their chunks, their runs' listings, and their
// place in the head. With check it reads every spare, and writes again those that are damaged.
func (db *DB) UseSpares(ctx context.Context, check bool) error {
	defer db.Work()()
	names, err := db.store.Spares()
	var unlisted []history.Info
	var damaged []string
	for _, name := range names {
		run, ok := runOfSpare(name)
		listed := db.runIndex.Has(run)
		if !ok || !check && listed && db.holdsRun(ctx, run) {
			continue
		}
		intact, restoreErr := db.restore(run)
		if err = cmp.Or(err, restoreErr); !db.holdsRun(ctx, run) {
			continue
		}
		if !listed {
			unlisted = append(unlisted, run)
		} else if !intact {
			damaged = append(damaged, name)
		}
	}
	if err = cmp.Or(err, db.store.Sync(), db.store.DropSpares(damaged)); err == nil && len(unlisted) > 0 {
		err = db.adopt(Offline(ctx), unlisted)
	}
	if err != nil || !check {
		return err
	}
	return db.KeepSpares(ctx)
}

// KeepSpares writes the spares that are missing, as far as the disk allows. Every change of the head does too.
func (db *DB) KeepSpares(ctx context.Context) error {
	if _, err := db.writeMu.Take(ctx); err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	db.keepSpares()
	return nil
}

// holdsRun reports whether the store has a run's chunk and blocks, as far as it knows without reading the blocks.
func (db *DB) holdsRun(ctx context.Context, run history.Info) bool {
	chunks, err := db.RunChunks(ctx, db.store, run)
	return err == nil && db.holdsChunks(chunks)
}

// adopt lists runs that are in the store, and takes them on as a swap does, unless the head holds them.
// It takes on the given tips in any case.
func (db *DB) adopt(ctx context.Context, found []history.Info, tips ...history.Tip) error {
	runs, err := db.checkRuns(ctx, found, func(context.Context, history.Info) error { return nil })
	if err != nil {
		return err
	}
	head := db.Head()
	held := history.NewPast(ctx, db.store, head) // if its log is lost too, all are carried
	tips = append(tips, slices.DeleteFunc(history.LastTips(runs), func(t history.Tip) bool { return held.Seq(t.Writer) >= t.Seq })...)
	// They are carried before they are listed, as a run that is listed and not aboard loses its spare.
	if err := cmp.Or(db.takeOn(ctx, head, head, tips), db.ShelveChecked(new(chunk.Batch), runs)); err != nil {
		return err
	}
	if err := db.Unpack(ctx, Parcel{}); !NotAboard(ctx, err) {
		return err
	}
	return nil
}
