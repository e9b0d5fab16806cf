package custody

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
)

// waitInVain waits as a fetch does for what everyone denies having.
func waitInVain(ctx context.Context) {
	waiting, wait := op.Wait(ctx)
	defer wait.End()
	defer wait.GiveUp()
	for fetch.BestEffort(waiting) == nil && op.Sleep(waiting, 100*time.Millisecond) == nil {
	}
}

// checkVainRepairEndsInTime has the waits of a repair that finds nothing: for segments, for runs, and for a rebuild's commits.
// Some local work follows each.
func checkVainRepairEndsInTime(t *testing.T, work time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		ctx, began := op.Begin(op.WithTimeout(t.Context(), timeout)), time.Now()
		d := &driver{Custodian: &Custodian{base: &base{x: exchangeWithNoStations(t)}}, repair: &attempts{timeout: timeout}}
		for range 2 {
			waitInVain(d.leavingTimeToRebuild(ctx))
			time.Sleep(work)
		}
		rebuilding, stop := bestEffortOnceSpent(ctx, timeout)
		defer stop()
		waitInVain(rebuilding)
		time.Sleep(work)
		if took := time.Since(began); took < timeout || took > timeout+1500*time.Millisecond {
			t.Errorf("it took %v, with a timeout of %v", took, timeout)
		}
	})
}

func TestRepair_EndsInTimeWithWorkBetweenItsWaits(t *testing.T) {
	for _, work := range []time.Duration{0, 400 * time.Millisecond, 700 * time.Millisecond} {
		checkVainRepairEndsInTime(t, work)
	}
}

func TestARebuildThatGetsSomewhereGoesOnWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		ctx := op.Begin(op.WithTimeout(t.Context(), timeout))
		waitInVain(op.WithTimeout(ctx, timeout/2))
		rebuilding, stop := bestEffortOnceSpent(ctx, timeout)
		defer stop()
		op.Reached(rebuilding, remade{}, 1)
		if time.Sleep(time.Hour); fetch.BestEffort(rebuilding) != nil {
			t.Error("it would give up at the first denial")
		}
	})
}
