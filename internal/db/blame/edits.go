package blame

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// EachEdit passes f the edits of some commits, one at a time and in no order, each valid during the call. A commit that
// is in several runs comes once for each. What f saw counts only if the error is nil.
func EachEdit(ctx context.Context, db *atlas.DB, stretches []history.Stretch,
	f func(history.Info, record.Dot, record.Edit) error) error {
	byWriter, joined := map[record.Writer][]history.Stretch{}, history.JoinByWriter(stretches)
	for _, own := range joined {
		byWriter[own[0].Writer] = own
	}
	stretches = slices.Concat(joined...)
	runs, err := db.Commits.FindRuns(ctx, stretches)
	if lacking := history.Uncovered(stretches, runs); len(lacking) > 0 {
		return cmp.Or(err, op.Unreachable("no peer in reach has commit %d of writer %s", lacking[0].From, lacking[0].Writer))
	}
	var parts []history.Part
	for _, run := range runs {
		parts = append(parts, run.Whole())
	}
	var mu sync.Mutex
	read := func(ctx context.Context, p *history.Part) error {
		_, err := db.SkimRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
			if !slices.ContainsFunc(byWriter[d.Writer], func(s history.Stretch) bool { return s.From <= d.Seq && d.Seq <= s.To }) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			return f(p.Info, d, e)
		})
		return err
	}
	for len(parts) > 0 {
		op.Report(ctx, op.Progress{Stage: searchStage, Unit: "runs", Done: int64(len(runs) - len(parts)), Total: int64(len(runs))})
		n := fetchedTogether(parts)
		if err := skimEach(ctx, db, parts[:n], read); err != nil {
			return err
		}
		parts = parts[n:]
	}
	return nil
}
