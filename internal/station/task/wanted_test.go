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
		_ = r.Do(t.Context(), Last, func() error { return expect("in a long step", true) })
		_ = r.DoFirst(t.Context(), true, func() error { return expect("in an upload's step", true) })
		done := r.Hurry()
		_ = expect("during small work", true)
		done()
		done = r.Want()
		_ = expect("while a job is kept from the processor", true)
		done()
		_ = expect("while streams wait for their peers", false)
	})
}
