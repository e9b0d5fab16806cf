package head

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/db/core"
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

func RunOfSpare(name string) (run history.Info, ok bool) {
	var writer, hash []byte
	_, err := fmt.Sscanf(name, spareFormat, &writer, &run.Last, &hash)
	copy(run.Writer[:], writer)
	copy(run.Hash[:], hash)
	return run, err == nil && spareName(run) == name
}

// keepSpares writes the spares that are missing, and drops those that have served. The caller holds WriteMu.
// A commit is saved without its spare, so a failure waits for the next change of the head.
func (db *Commits) keepSpares() {
	if db.cfg.Ashore {
		return
	}
	ctx := core.Offline(context.Background())
	names, err := db.store.Spares()
	tips := history.DistinctTips(db.state.Head.Tips, db.state.Carried, db.state.Aside)
	if err != nil || len(names)+len(tips) == 0 {
		return
	}
	base, err := history.LoadRoot(ctx, db.store, db.state.Head.Bases[0])
	var parts []history.Part
	var lacking []history.Stretch
	if err == nil {
		parts, lacking, err = db.CoverLocally(ctx, base, tips, db.open)
	}
	if err != nil { // the base is damaged, so any run of those writers may be unsettled
		parts, lacking, err = db.CoverLocally(ctx, db.Empty(), tips, db.open)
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
		run, ok := RunOfSpare(name)
		beforeGap := slices.ContainsFunc(lacking, func(s history.Stretch) bool { return s.Writer == run.Writer && s.From <= run.Last })
		return !ok || aboard[name] || beforeGap || !db.RunIndex.Has(run) // one that is not listed was lost with its listing
	}))
}

func (db *Commits) putSpare(ctx context.Context, run history.Info) error {
	return db.store.PutSpare(spareName(run), func(put func(chunk.Chunk) error) error {
		return core.EachChunkOf(ctx, db.store, run, put)
	})
}

// RestoreSpare stores again what the store has lost of a run's chunks, as far as its spare has them.
func (db *Commits) RestoreSpare(run history.Info) (spareIsIntact bool, err error) {
	return db.store.ReadSpare(spareName(run), db.store.PutInReserve)
}

// HasUnlistedSpares reports whether a spare is of a run that the store has never had, or has forgotten.
func (db *Commits) HasUnlistedSpares() bool {
	names, _ := db.store.Spares() // UseSpares could not list them either
	return slices.ContainsFunc(names, func(name string) bool { run, ok := RunOfSpare(name); return ok && !db.RunIndex.Has(run) })
}

// KeepSpares writes the spares that are missing, as far as the disk allows. Every change of the head does too.
func (db *Commits) KeepSpares(ctx context.Context) error {
	if _, err := db.WriteMu.Take(ctx); err != nil {
		return err
	}
	defer db.WriteMu.Unlock()
	db.keepSpares()
	return nil
}

// HoldsRun reports whether the store has a run's chunk and blocks, as far as it knows without reading the blocks.
func (db *Commits) HoldsRun(ctx context.Context, run history.Info) bool {
	chunks, err := db.RunChunks(ctx, db.store, run)
	return err == nil && db.HoldsChunks(chunks)
}
