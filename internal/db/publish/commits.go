package publish

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/db/atlas"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// All that a publication must remember is read from commits, which are never collected and are the same for every peer.

// runsSince lists the runs of some versions that an earlier one lacks, of the writers that are wanted.
func runsSince(ctx context.Context, db *atlas.DB, earlier history.Version, versions []history.Version, wanted func(record.Writer) bool) ([]history.Info, error) {
	ctx = fetch.AsBestEffort(ctx, nil)
	past := history.NewPast(ctx, db.Reader(), earlier)
	var want []history.Stretch
	for _, v := range versions {
		tips, err := db.Commits.LogTips(ctx, v)
		if err != nil {
			return nil, fmt.Errorf("read the history: %w", err)
		}
		for _, tip := range tips {
			if seen := past.Seq(tip.Writer); seen < tip.Seq && wanted(tip.Writer) {
				want = append(want, history.StretchTo(seen, tip))
			}
		}
	}
	runs, err := db.Commits.FindRuns(ctx, want)
	if err = cmp.Or(past.Err(), err); err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	return history.Distinct(runs), nil
}

const runsAtOnce = 8

// readRuns passes each commit of some runs to open, and its edits to what that returns. They are called one at a time, in no order.
func readRuns(ctx context.Context, db *atlas.DB, runs []history.Info, open func(commitID, history.Commit) func(record.Edit) error) error {
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(fetch.AsBestEffort(ctx, nil))
	g.SetLimit(runsAtOnce)
	for _, info := range runs {
		g.Go(func() error {
			run, err := db.LoadRun(ctx, info)
			if err != nil {
				return fmt.Errorf("read the history: %w", err)
			}
			readers := make([]func(record.Edit) error, len(run.Commits))
			mu.Lock()
			for i, c := range run.Commits {
				readers[i] = open(commitID{info.Writer, run.First + uint64(i)}, c)
			}
			mu.Unlock()
			_, err = db.ReadRun(ctx, info, func(dot record.Dot, e record.Edit) error {
				mu.Lock()
				defer mu.Unlock()
				return readers[dot.Seq-run.First](e)
			})
			return err
		})
	}
	return g.Wait()
}

// readHistory learns the records' data sets and every classification from the commits that an earlier version lacks. It
// passes joined each id that those put in a withheld data set.
func (r *run) readHistory(ctx context.Context, earlier history.Version, tree *taxonTree, joined func(id []byte) error) error {
	d, protects := r.policy.datasets, len(r.Rules.Generalize) > 0
	if len(d.rules) == 0 && !protects {
		return nil
	}
	runs, err := runsSince(ctx, r.db, earlier, r.versions(), func(w record.Writer) bool {
		return history.WritesTaxa(w) && protects || !history.WritesTaxa(w) && len(d.rules) > 0
	})
	if err != nil {
		return err
	}
	return readRuns(ctx, r.db, runs, func(id commitID, c history.Commit) func(record.Edit) error {
		set := d.ofCommit(id, c)
		return func(e record.Edit) error {
			if record.IsTaxon(e.ID) {
				return tree.add(e)
			} else if d.learn(e, id, set) {
				return joined(e.ID)
			}
			return nil
		}
	})
}
