package task

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestScheduler_UploadsGoFirst(t *testing.T) {
	const step = longestPause / 5
	for name, c := range map[string]struct {
		spare       int
		takes, wait time.Duration
	}{
		"on_a_busy_station":      {takes: step, wait: step},
		"but_not_for_ever":       {takes: time.Minute, wait: longestPause},
		"unless_a_core_is_spare": {spare: 1, takes: step},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, began := NewScheduler(), time.Now()
				for range cap(r.ahead) - c.spare {
					go r.DoFirst(t.Context(), true, func() error { time.Sleep(c.takes); return nil })
				}
				synctest.Wait()
				if r.Pause(t.Context()); time.Since(began) != c.wait {
					t.Errorf("other work waits for %v, not %v", time.Since(began), c.wait)
				}
				time.Sleep(c.takes)
			})
		})
	}
}

func TestScheduler_ShortStepsShareATurn(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const steps = 10_000
	r := NewScheduler()
	r.alone = true
	var othersTurns atomic.Int64
	go func() {
		for ; t.Context().Err() == nil; runtime.Gosched() {
			othersTurns.Add(1)
		}
	}()
	for range steps {
		r.Pause(t.Context())
	}
	if n := othersTurns.Load(); n > steps/10 {
		t.Errorf("other work had %d turns during %d empty steps", n, steps)
	}
}
