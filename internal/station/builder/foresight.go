package builder

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

const (
	// foreseenTime is how long rows wait for a job. Those of a call that queues for longer are sorted again.
	foreseenTime = 2 * time.Minute
	// foresightStall is how long a job waits for a sort that gets nowhere.
	foresightStall = 2 * time.Second
)

// A Foresight is an upload that this station sorts as it is relayed, as it expects the order to.
type Foresight struct {
	b     *Builder
	steps func() int64
	runs  []chunk.Hash
	ended chan struct{}
}

// foresights is those under way, by their runs.
type foresights struct{ byRun sync.Map }

// Foresee begins one, which must be ended. steps grows while it gets anywhere.
func (b *Builder) Foresee(steps func() int64) *Foresight {
	return &Foresight{b: b, steps: steps, ended: make(chan struct{})}
}

// Expect says that a run is among them.
func (f *Foresight) Expect(run chunk.Hash) {
	f.runs = append(f.runs, run)
	f.b.foresights.byRun.Store(run, f)
}

// End takes over a lot, which has the edits of the runs if there are any. It returns once a job has taken them, or none will.
func (f *Foresight) End(ctx context.Context, runs []history.Info, lot *settle.Lot) {
	defer lot.Rows.Close()
	taken := make(chan struct{})
	withdraw, err := func() {}, error(nil)
	if len(runs) > 0 {
		withdraw, err = f.b.holdLot(ctx, runs, lot, sync.OnceFunc(func() { close(taken) }))
	}
	for _, run := range f.runs {
		f.b.foresights.byRun.CompareAndDelete(run, f)
	}
	if close(f.ended); err == nil && len(runs) > 0 {
		task.Await(ctx, foreseenTime, taken, nil)
		withdraw()
	}
}

// awaitForesight waits for a sort of the same runs, for as long as that gets anywhere.
func (j *job) awaitForesight(ctx context.Context, runs []history.Info) {
	if len(runs) == 0 {
		return
	}
	found, ok := j.foresights.byRun.Load(runs[0].Hash)
	if !ok {
		return
	}
	f := found.(*Foresight)
	for steps, moved := f.steps(), time.Now(); time.Since(moved) < foresightStall; {
		select {
		case <-f.ended:
			return
		case <-ctx.Done():
			return
		case <-time.After(epoch.MovedInterval):
			if now := f.steps(); now > steps {
				steps, moved = now, time.Now()
				j.moved()
			}
		}
	}
}
