package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A journalGap describes a journal that lost commits, and whose later ones were copied. Another copy of the folder may
// have had the same journal, and may send it at any time, so the gap is remembered until the originals are all ashore.
type journalGap struct {
	First  uint64      // the number of the journal's first commit
	Seen   history.Tip // the last original that the copies have seen; its hash may be zero
	Intact record.Dot  // the first original that was copied
	Last   uint64      // the number of the last
	// Repeats has the last commit of each writer with which repeatEdits has written the copies' edits again.
	Repeats []history.Tip
}

func gapOf(j head.DamagedJournal) journalGap {
	first := j.Commits[0]
	seen := history.Tip{Writer: first.Dot.Writer, Seq: first.Dot.Seq - uint64(j.Gap) - 1}
	if j.Sound > 0 {
		seen = first.Parent.Tip(seen.Writer)
	}
	return journalGap{First: seen.Seq + 1 - uint64(j.Sound), Seen: seen, Intact: first.Dot, Last: j.Commits[len(j.Commits)-1].Dot.Seq}
}

func (g journalGap) key() string { return fmt.Sprintf("%s%s/%012x", gapPrefix, g.Seen.Writer, g.First) }

// save stores the gap as part of b, or forgets it if it has closed.
func (g journalGap) save(b *chunk.Batch) {
	if g.Seen.Seq < g.Last {
		b.Set(g.key(), history.Marshal(g))
	} else {
		b.Delete(g.key())
	}
}

func (g journalGap) forget(db *atlas.DB) error {
	var b chunk.Batch
	b.Delete(g.key())
	return db.Store().Apply(&b)
}

// hasCopies reports whether a run has copies of the journal's commits.
func (g journalGap) hasCopies(run history.Info) bool {
	return run.OriginWriter == g.Intact.Writer && g.Intact.Seq <= run.OriginFirst && run.OriginFirst <= g.Last
}

// AroundCall makes a port call, and sees to it that commits which the journal has lost, and which turn out to be ashore,
// don't bring back what the later ones replaced. newest returns the shore's root, and hands nothing over. It is asked
// only before such a journal's copies first leave. call runs a second time if edits had to be repeated.
func AroundCall(ctx context.Context, db *atlas.DB, newest func() (chunk.Hash, error), call func() error) error {
	err := eachGap(db, func(g journalGap) error { return takeOriginals(ctx, db, g, newest) })
	if err == nil {
		err = call()
	}
	if err != nil {
		return err
	}
	return eachGap(db, func(g journalGap) error {
		if wrote, err := repeatEdits(ctx, db, g); !wrote || err != nil {
			return err
		}
		return call()
	})
}

func eachGap(db *atlas.DB, f func(journalGap) error) error {
	var gaps []journalGap
	err := history.ScanMeta(db.Store(), gapPrefix, func(_ string, g journalGap) error { gaps = append(gaps, g); return nil })
	if err = history.SkipUnreadable(err); err != nil || len(gaps) == 0 {
		return err
	}
	defer db.Work()()
	for _, g := range gaps {
		if err := f(g); err != nil {
			return err
		}
	}
	return nil
}

// settledIn returns the number of the last commit of the journal's writer in a root. If the writer has forked, numbers
// don't tell which commits were the journal's, so it is 0.
func (g journalGap) settledIn(ctx context.Context, db *atlas.DB, h chunk.Hash) (uint64, error) {
	root, err := history.LoadRoot(ctx, db.Reader(), h)
	if err != nil {
		return 0, err
	}
	chain, err := history.NewLedger(ctx, db.Reader(), root).Chain(g.Seen.Writer)
	if err != nil || chain.Forked() {
		return 0, err
	}
	return chain.Trunk.Seq, nil
}

// originals fetches the run that another folder has sealed the journal as, and returns its commits after g.Seen, up to
// g.Last. There are none if what has settled, up to the given number, is a clone's and was never in this journal.
func (g journalGap) originals(ctx context.Context, db *atlas.DB, settled uint64) ([]core.Logged, error) {
	want := history.Stretch{Writer: g.Seen.Writer, From: g.Seen.Seq + 1, To: min(settled, g.Last)}
	runs, err := findRuns(ctx, db, []history.Stretch{want})
	if err != nil {
		return nil, fmt.Errorf("fetch the commits that the journal has lost: %w", err)
	}
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return r.Writer != want.Writer || r.First != g.First })
	if len(runs) == 0 {
		return nil, nil
	}
	commits, err := db.ReadRun(ctx, slices.MaxFunc(runs, func(a, b history.Info) int { return cmp.Compare(a.Last, b.Last) }), nil)
	if err != nil || slices.ContainsFunc(commits, g.contradicts) {
		return nil, err
	}
	return slices.DeleteFunc(commits, func(c core.Logged) bool { return c.Dot.Seq < want.From || c.Dot.Seq > g.Last }), nil
}

// contradicts reports whether a commit is known not to be the journal's.
func (g journalGap) contradicts(c core.Logged) bool {
	return c.Dot.Writer != g.Seen.Writer || c.Dot.Seq == g.Seen.Seq && c.Tip() != g.Seen || c.Dot.Seq == g.Intact.Seq && c.Dot != g.Intact
}

// updateAndHold saves a step's new runs only once the store has the records that a boat needs to read them at sea.
func updateAndHold(ctx context.Context, db *atlas.DB, step func(context.Context, *head.Tx) ([]history.Info, error)) error {
	var hold func(context.Context) error
	return db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) error {
		runs, err := step(ctx, tx)
		if err != nil {
			hold = func(context.Context) error { return nil } // the last tries may ask other peers themselves
			return err
		}
		next := tx.Holdings().Head
		hold = func(ctx context.Context) error { return db.Keeper.HoldRecords(ctx, next, runs) }
		return hold(ctx)
	}, func(ctx context.Context) error { return hold(ctx) })
}
