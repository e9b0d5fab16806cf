package task

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestScheduler_IsWantedOnlyWhileWorkCanRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewScheduler()
		expect := func(when string, want bool) error {
			if time.Sleep(time.Second); r.Wanted() != want {
				t.Errorf("%s, Wanted is %v", when, !want)
			}
			return nil
		}
		_ = expect("at first", false)
		_ = r.Do(t.Context(), true, func() error { return expect("in a long step", true) })
		_ = r.DoFirst(t.Context(), true, func() error { return expect("in an upload's step", true) })
		done := r.Hurry()
		_ = expect("during small work", true)
		done()
		_ = expect("while streams wait for their peers", false)
	})
}

func TestScheduler_IsWantedByAJobThatLosesTheProcessorInMidStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewScheduler()
		time.Sleep(time.Second)
		r.PauseJob(t.Context())
		if time.Sleep(20 * oneStep); !r.Wanted() {
			t.Error("the job is taken to have ended")
		}
		if time.Sleep(starvedStep); r.Wanted() {
			t.Error("a job that waits for rows keeps copies back")
		}
	})
}
