package task

import (
	"context"
	"runtime"
	"slices"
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

func oneProcessor() *Scheduler {
	r := NewScheduler()
	r.turns.places = 1
	return r
}

func TestScheduler_StepsGoByRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, order := oneProcessor(), make(chan Rank, 100)
		for _, rank := range slices.Concat([]Rank{3, Last, 2}, slices.Repeat([]Rank{1}, fairTurn), []Rank{First}) {
			go r.Do(t.Context(), rank, func() error {
				if order <- rank; rank != First {
					time.Sleep(time.Second)
				}
				return nil
			})
			synctest.Wait()
		}
		ended, cancel := context.WithCancel(t.Context())
		if cancel(); r.Do(ended, 1, func() error { return nil }) == nil {
			t.Error("a step that was called off had its turn")
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		close(order)
		var got []Rank
		for rank := range order {
			got = append(got, rank)
		}
		if want := slices.Concat([]Rank{3, First}, slices.Repeat([]Rank{1}, fairTurn-1), []Rank{Last, 1, 2}); !slices.Equal(got, want) {
			t.Errorf("the steps ran as %v, not %v", got, want)
		}
	})
}

func TestScheduler_BuildingGivesWay(t *testing.T) {
	const step = longestPause / 5
	rows := func(rank Rank) func(*Scheduler, func()) {
		return func(r *Scheduler, work func()) { r.Do(context.Background(), rank, func() error { work(); return nil }) }
	}
	building := func(rank Rank) func(*Scheduler, func()) {
		return func(r *Scheduler, work func()) { defer r.Build(rank)(); work() }
	}
	for name, c := range map[string]struct {
		other       func(*Scheduler, func())
		takes, wait time.Duration
	}{
		"to_rows_of_any_epoch": {rows(3), step, step},
		"to_small_rows":        {rows(First), step, step},
		"to_an_older_epoch":    {building(1), step, step},
		"but_not_for_ever":     {building(1), time.Minute, longestPause},
		"nor_to_its_own":       {building(2), step, 0},
		"nor_to_a_later_one":   {building(3), step, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, began := oneProcessor(), time.Now()
				go c.other(r, func() { time.Sleep(c.takes) })
				synctest.Wait()
				if r.PauseBuilding(t.Context(), 2); time.Since(began) != c.wait {
					t.Errorf("it waits for %v, not %v", time.Since(began), c.wait)
				}
				time.Sleep(c.takes)
			})
		})
	}
}
