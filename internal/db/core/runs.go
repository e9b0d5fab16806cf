package core

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Parts returns the commits up to tips that base lacks, in an order in which they can be applied.
func (db *Core) Parts(ctx context.Context, base history.Root, tips []history.Tip, open *OpenRun) ([]history.Part, error) {
	parts, err := db.Cover(ctx, base, tips, open)
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	ready, waiting, err := history.Order(ctx, db.reader, base, parts)
	if err == nil && len(waiting) > 0 {
		err = errLacksPast(waiting[0])
	}
	return ready, err
}

// Cover returns the commits up to tips whose numbers base has not reached, each
// writer's in order. It fetches and shelves any run that this peer doesn't hold.
func (db *Core) Cover(ctx context.Context, base history.Root, tips []history.Tip, open *OpenRun) ([]history.Part, error) {
	parts, lacking, err := db.CoverLocally(ctx, base, tips, open)
	if err != nil || len(lacking) == 0 {
		return parts, err
	}
	// What is here must stay on the shelf while the rest is fetched, so look again once it will.
	db.shelfMu.RLock()
	defer db.shelfMu.RUnlock()
	if parts, lacking, err = db.CoverLocally(ctx, base, tips, open); err != nil || len(lacking) == 0 {
		return parts, err
	}
	if !db.reader.Alone() {
		runs, err := db.cfg.Network.Runs(ctx, lacking)
		if err != nil {
			return nil, err
		}
		var borrowed []history.Info
		if err = db.Shelve(ctx, runs); fetch.MayCarryOn(ctx, err) {
			borrowed, err = db.CheckRuns(ctx, runs, func(context.Context, history.Info) error { return nil })
		}
		if err != nil {
			return nil, err
		}
		if parts, lacking, err = db.CoverLocally(ctx, base, tips, open, borrowed...); err != nil || len(lacking) == 0 {
			return parts, err
		}
	}
	return nil, op.Unreachable("no peer in reach has commits %d to %d of writer %s", lacking[0].From, lacking[0].To, lacking[0].Writer)
}

// CoverLocally returns the parts that this peer holds of each writer after its
// last gap, and the stretches that have a gap. It counts borrowed runs as held.
func (db *Core) CoverLocally(ctx context.Context, base history.Root, tips []history.Tip, open *OpenRun, borrowed ...history.Info) (parts []history.Part, lacking []history.Stretch, err error) {
	for i, tip := range tips {
		if i >= 256 && ctx.Err() != nil { // a boat can name enough writers to take minutes
			return nil, nil, context.Cause(ctx)
		}
		held, err := base.Tip(ctx, db.reader, tip.Writer)
		if err != nil {
			return nil, nil, err
		}
		if held.Seq >= tip.Seq {
			continue
		}
		runs, err := db.RunsWith(tip.Writer, held.Seq+1, open)
		if err != nil {
			return nil, nil, err
		}
		runs = append(slices.Clip(runs), borrowed...)
		own := history.Tail(runs, held.Seq, tip)
		if parts = append(parts, own...); len(own) == 0 || own[0].From > held.Seq+1 {
			lacking = append(lacking, history.StretchTo(held.Seq, tip))
		}
	}
	return parts, lacking, nil
}

// RunsWith is runsFrom with the journal's run, if there is one.
func (db *Core) RunsWith(w record.Writer, from uint64, open *OpenRun) ([]history.Info, error) {
	runs, err := db.runsFrom(w, from)
	if open != nil {
		runs = append(slices.Clip(runs), open.Info)
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	for _, staged := range db.staged {
		if staged.Writer == w {
			runs = append(slices.Clip(runs), staged)
		}
	}
	return runs, err
}

// runsFrom returns the shelved runs of w that hold commit from or a later one.
// It remembers its answers, as each patch in a script of commits asks again.
func (db *Core) runsFrom(w record.Writer, from uint64) ([]history.Info, error) {
	want := history.Stretch{Writer: w, From: from, To: math.MaxUint64}
	db.mu.Lock()
	defer db.mu.Unlock()
	if runs, ok := db.runs[want]; ok {
		return runs, nil
	}
	runs, err := db.RunIndex.Runs(want)
	if err == nil {
		if db.runs == nil {
			db.runs = map[history.Stretch][]history.Info{}
		}
		db.runs[want] = runs
	}
	return runs, err
}

// Shelve fetches runs that other peers have described, checks everything about
// them, and lists them on the shelf, durably.
func (db *Core) Shelve(ctx context.Context, runs []history.Info) error {
	defer db.Work()()
	for _, instalment := range history.Instalments(runs, history.InstalmentBytes) {
		checked, err := db.CheckRuns(fetch.ForKeeping(ctx), instalment, db.secureChecked)
		if err == nil {
			err = db.ShelveChecked(new(chunk.Batch), checked)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckRuns reads those of the runs that aren't shelved, and returns their true descriptions. It passes each to then.
func (db *Core) CheckRuns(ctx context.Context, runs []history.Info, then func(context.Context, history.Info) error) ([]history.Info, error) {
	if err := db.fetchStarts(ctx, runs); err != nil {
		return nil, err
	}
	checked := make([]history.Info, len(runs))
	err := settle.Each(ctx, len(runs), func(ctx context.Context, i int) error {
		if db.RunIndex.Has(runs[i]) {
			return nil
		}
		run, commits, err := db.merger.ReadRun(ctx, runs[i], func(_ record.Dot, e record.Edit) error { return e.Validate() })
		if err == nil {
			err = db.cfg.Authorize(run)
			checked[i] = history.NewInfo(runs[i].Hash, run, commits)
		}
		if err == nil {
			err = then(ctx, checked[i])
		}
		return err
	})
	return slices.DeleteFunc(checked, func(i history.Info) bool { return i.Hash.IsZero() }), err
}

// StartsAtOnce is how many runs are fetched side by side.
const StartsAtOnce = 32

// fetchStarts fetches each run's chunk and first block, which for most runs is all. Runs are checked
// one to a core, and on a small station hundreds would otherwise cost two round trips each, in turn.
func (db *Core) fetchStarts(ctx context.Context, runs []history.Info) error {
	if len(runs) <= op.Workers() || db.reader.Alone() || db.reader.Store.Room() != nil {
		return nil
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(StartsAtOnce)
	for _, info := range runs {
		g.Go(func() error {
			if ctx.Err() != nil || db.RunIndex.Has(info) {
				return context.Cause(ctx)
			}
			src := db.reader.Source(info.Key())
			c, err := chunk.GetOne(ctx, src, info.Hash)
			if err != nil {
				return err
			}
			run, err := history.ParseRun(c)
			if err == nil && len(run.Blocks) > 0 {
				_, err = src.Get(ctx, run.Blocks[:1])
			}
			return err
		})
	}
	return g.Wait()
}

// ShelveChecked lists runs that are in the store and have been checked, and makes them and b durable.
func (db *Core) ShelveChecked(b *chunk.Batch, runs []history.Info) error {
	for _, info := range runs {
		db.RunIndex.Add(b, info)
		db.noteIfOnCollected(b, info)
	}
	defer db.ShelfChanged()
	return db.PersistFacts(b)
}

// WithRemoteRuns adds to held what other peers have of the stretches that it leaves uncovered.
func (db *Core) WithRemoteRuns(ctx context.Context, want []history.Stretch, held []history.Info) ([]history.Info, error) {
	lacking := history.Uncovered(want, held)
	if len(lacking) == 0 {
		return held, nil
	}
	if db.reader.Alone() {
		return nil, op.Unreachable("commits %d to %d of writer %s are missing, and there is no other peer to get them from", lacking[0].From, lacking[0].To, lacking[0].Writer)
	}
	found, err := db.cfg.Network.Runs(ctx, withoutHeld(lacking, held))
	if held = history.Distinct(append(held, found...)); len(history.Uncovered(lacking, held)) == 0 {
		return held, nil // the others may lack only the part that is here
	}
	return held, err
}

// withoutHeld cuts out of some stretches what the held runs have, as no other peer may. One that names its end stays whole.
func withoutHeld(want []history.Stretch, held []history.Info) (gaps []history.Stretch) {
	byWriter := history.ByWriter(held)
	for _, s := range want {
		for _, r := range byWriter[s.Writer] {
			if !s.End.IsZero() || r.Last < s.From || r.First > s.To || s.From > s.To {
				continue
			} else if r.First > s.From {
				gaps = append(gaps, history.Stretch{Writer: s.Writer, From: s.From, To: r.First - 1})
			}
			s.From = r.Last + 1
		}
		if s.From <= s.To {
			gaps = append(gaps, s)
		}
	}
	return gaps
}

// Stage counts runs that are in the store, and about to be listed, as shelved until unstage is called.
func (db *Core) Stage(runs []history.Info) (unstage func()) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.staged == nil {
		db.staged = map[chunk.Hash]history.Info{}
	}
	for _, run := range runs {
		db.staged[run.Hash] = run
	}
	return func() {
		db.mu.Lock()
		defer db.mu.Unlock()
		for _, run := range runs {
			delete(db.staged, run.Hash)
		}
	}
}

// ShelfChanged must follow a write to the RunIndex, before any head that counts on it can be read.
func (db *Core) ShelfChanged() {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.runs = nil
}
