package atlas

import (
	"context"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// parts returns the commits up to tips that base lacks, in an order in which they can be applied.
func (db *DB) parts(ctx context.Context, base history.Root, tips []history.Tip, open *openRun) ([]history.Part, error) {
	parts, err := db.cover(ctx, base, tips, open)
	if err != nil || len(parts) == 0 {
		return nil, err
	}
	ready, waiting, err := history.Order(ctx, db.reader, base, parts)
	if err == nil && len(waiting) > 0 {
		err = errLacksPast(waiting[0])
	}
	return ready, err
}

// cover returns the commits up to tips whose numbers base has not reached, each
// writer's in order. It fetches and shelves any run that this peer doesn't hold.
func (db *DB) cover(ctx context.Context, base history.Root, tips []history.Tip, open *openRun) ([]history.Part, error) {
	parts, lacking, err := db.coverLocally(ctx, base, tips, open)
	if err != nil || len(lacking) == 0 {
		return parts, err
	}
	// What is here must stay on the shelf while the rest is fetched, so look again once it will.
	db.shelfMu.RLock()
	defer db.shelfMu.RUnlock()
	if parts, lacking, err = db.coverLocally(ctx, base, tips, open); err != nil || len(lacking) == 0 {
		return parts, err
	}
	if !db.reader.Alone() {
		runs, err := db.cfg.Network.Runs(ctx, lacking)
		if err != nil {
			return nil, err
		}
		var borrowed []history.Info
		if err = db.Shelve(ctx, runs); fetch.MayCarryOn(ctx, err) {
			borrowed, err = db.checkRuns(ctx, runs, func(context.Context, history.Info) error { return nil })
		}
		if err != nil {
			return nil, err
		}
		if parts, lacking, err = db.coverLocally(ctx, base, tips, open, borrowed...); err != nil || len(lacking) == 0 {
			return parts, err
		}
	}
	return nil, op.Unreachable("no peer in reach has commits %d to %d of writer %s", lacking[0].From, lacking[0].To, lacking[0].Writer)
}

// coverLocally returns the parts that this peer holds of each writer after its
// last gap, and the stretches that have a gap. It counts borrowed runs as held.
func (db *DB) coverLocally(ctx context.Context, base history.Root, tips []history.Tip, open *openRun, borrowed ...history.Info) (parts []history.Part, lacking []history.Stretch, err error) {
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
		runs, err := db.runsWith(tip.Writer, held.Seq+1, open)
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

// runsWith is runsFrom with the journal's run, if there is one.
func (db *DB) runsWith(w record.Writer, from uint64, open *openRun) ([]history.Info, error) {
	runs, err := db.runsFrom(w, from)
	if open != nil {
		runs = append(slices.Clip(runs), open.info)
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
func (db *DB) runsFrom(w record.Writer, from uint64) ([]history.Info, error) {
	want := history.Stretch{Writer: w, From: from, To: math.MaxUint64}
	db.mu.Lock()
	defer db.mu.Unlock()
	if runs, ok := db.runs[want]; ok {
		return runs, nil
	}
	runs, err := db.runIndex.Runs(want)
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
func (db *DB) Shelve(ctx context.Context, runs []history.Info) error {
	defer db.Work()()
	for _, instalment := range history.Instalments(runs, history.InstalmentBytes) {
		checked, err := db.checkRuns(fetch.ForKeeping(ctx), instalment, db.secureChecked)
		if err == nil {
			err = db.ShelveChecked(new(chunk.Batch), checked)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRuns reads those of the runs that aren't shelved, and returns their true descriptions. It passes each to then.
func (db *DB) checkRuns(ctx context.Context, runs []history.Info, then func(context.Context, history.Info) error) ([]history.Info, error) {
	if err := db.fetchStarts(ctx, runs); err != nil {
		return nil, err
	}
	checked := make([]history.Info, len(runs))
	err := settle.Each(ctx, len(runs), func(ctx context.Context, i int) error {
		if db.runIndex.Has(runs[i]) {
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

// startsAtOnce is how many runs are fetched side by side.
const startsAtOnce = 32

// fetchStarts fetches each run's chunk and first block, which for most runs is all. Runs are checked
// one to a core, and on a small station hundreds would otherwise cost two round trips each, in turn.
func (db *DB) fetchStarts(ctx context.Context, runs []history.Info) error {
	if len(runs) <= op.Workers() || db.reader.Alone() || db.reader.Store.Room() != nil {
		return nil
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(startsAtOnce)
	for _, info := range runs {
		g.Go(func() error {
			if ctx.Err() != nil || db.runIndex.Has(info) {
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
func (db *DB) ShelveChecked(b *chunk.Batch, runs []history.Info) error {
	for _, info := range runs {
		db.runIndex.Add(b, info)
		db.noteIfOnCollected(b, info)
	}
	err := db.persistFacts(b)
	db.mu.Lock()
	defer db.mu.Unlock()
	db.runs = nil
	return err
}

// HeldRuns returns this peer's runs that overlap the stretches, each once, for another peer that may then fetch them.
func (db *DB) HeldRuns(want []history.Stretch) ([]history.Info, error) {
	held, err := db.heldRuns(want)
	db.noteLeaving(context.Background(), held...)
	return held, err
}

func (db *DB) heldRuns(want []history.Stretch) ([]history.Info, error) {
	var held []history.Info
	for _, stretches := range history.JoinByWriter(want) {
		last := stretches[len(stretches)-1]
		if _, open := db.snapshot(); open != nil && open.info.Writer == last.Writer && open.info.First <= last.To {
			if _, err := db.sealToSend(context.Background()); err != nil {
				return nil, err
			}
		}
		runs, err := db.runIndex.Runs(history.Stretch{Writer: last.Writer, From: stretches[0].From, To: last.To})
		if err != nil {
			return nil, err
		}
		for _, run := range runs {
			if i := sort.Search(len(stretches), func(i int) bool { return stretches[i].To >= run.First }); stretches[i].From <= run.Last {
				held = append(held, run)
			}
		}
	}
	return held, nil
}

// FindRuns describes runs that hold the stretches, from here or from other peers, without
// fetching them. Descriptions from other peers are unchecked. With an error, it returns those that it found.
func (db *DB) FindRuns(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	held, err := db.heldRuns(want)
	if err != nil {
		return nil, err
	}
	return db.withRemoteRuns(ctx, want, held)
}

// withRemoteRuns adds to held what other peers have of the stretches that it leaves uncovered.
func (db *DB) withRemoteRuns(ctx context.Context, want []history.Stretch, held []history.Info) ([]history.Info, error) {
	lacking := history.Uncovered(want, held)
	if len(lacking) == 0 {
		return held, nil
	}
	if db.reader.Alone() {
		return nil, op.Unreachable("commits %d to %d of writer %s are missing, and there is no other peer to get them from", lacking[0].From, lacking[0].To, lacking[0].Writer)
	}
	found, err := db.cfg.Network.Runs(ctx, lacking)
	if held = history.Distinct(append(held, found...)); len(history.Uncovered(lacking, held)) == 0 {
		return held, nil // the others may lack only the part that is here
	}
	return held, err
}
