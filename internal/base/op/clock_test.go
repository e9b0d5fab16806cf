package op

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const whole = 10 * time.Second

// waitFor makes a wait that is answered after d, and reports whether that was in time.
func waitFor(ctx context.Context, d time.Duration) bool {
	ctx, p := Wait(ctx)
	defer p.End()
	return Sleep(ctx, d) == nil
}

func TestVainWaitsShareTheTimeoutOfTheirCommand(t *testing.T) {
	for name, step := range map[string]func(context.Context){
		"whole waits": func(ctx context.Context) { waitFor(ctx, time.Hour) },
		"short waits": func(ctx context.Context) { waitFor(WithTimeout(ctx, 2*time.Second), time.Hour) },
		"long waits":  func(ctx context.Context) { waitFor(WithTimeout(ctx, time.Minute), time.Hour) },
		"waits that are cut short": func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			waitFor(ctx, time.Hour)
		},
		"waits in a queue": func(ctx context.Context) {
			var turn Lock
			held, _ := turn.Take(context.Background())
			_, p := Wait(held)
			time.AfterFunc(AtMost(ctx, 3*time.Second), turn.Unlock)
			defer p.End()
			_, _ = turn.Take(ctx)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, ctx := time.Now(), Begin(WithTimeout(t.Context(), whole))
			for range 20 {
				step(Begin(ctx))
			}
			if took := time.Since(began); took < whole || took > whole+1400*time.Millisecond {
				t.Errorf("%s took %v", name, took)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestProgressMakesTheTimeoutOfACommandWholeAgain(t *testing.T) {
	var done int64
	for name, move := range map[string]func(context.Context){
		"an answer":    func(ctx context.Context) { waitFor(ctx, time.Second) },
		"counted work": func(ctx context.Context) { done++; Report(ctx, Progress{Done: done}) },
		"a step":       func(ctx context.Context) { done++; Reached(ctx, "steps", done) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx := Begin(WithTimeout(t.Context(), whole))
			for range 5 {
				waitFor(WithTimeout(ctx, 8*time.Second), time.Hour)
				move(ctx)
				time.Sleep(time.Hour) // local work
				if !waitFor(ctx, whole-time.Millisecond) {
					t.Fatalf("a wait after %s was cut off", name)
				}
			}
		})
	}
}

func TestWaitsSideBySideCountOnceAndOnlySinceTheLastProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := WithTimeout(t.Context(), whole)
		ctx := Begin(shared)
		var wg sync.WaitGroup
		for range 5 {
			wg.Go(func() { waitFor(WithTimeout(ctx, 6*time.Second), time.Hour) })
		}
		waitFor(ctx, 2*time.Second)
		if wg.Wait(); Timeout(ctx) != 6*time.Second+grace || Timeout(Begin(shared)) != whole {
			t.Errorf("%v are left, and %v to the next command", Timeout(ctx), Timeout(Begin(shared)))
		}
	})
}

func TestWorkThatOnlyWaitsEndsByItsTimeoutIfThatIsHopeless(t *testing.T) {
	for name, c := range map[string]struct{ waits, hopeless, ends bool }{
		"waits while cut off": {true, true, true}, "waits among others": {true, false, false}, "local work": {false, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := EndIfStuck(WithTimeout(t.Context(), whole), func(time.Time) bool { return c.hopeless }, ErrUnreachable)
			defer stop()
			if c.waits {
				defer Waiting(ctx)()
			}
			early := Sleep(ctx, whole)
			if late := Sleep(ctx, time.Second); early != nil || (late == ErrUnreachable) != c.ends {
				t.Errorf("%s: %v by the timeout, and %v a second later", name, early, late)
			}
		})
	}
}

func TestWorkThatIsSlowButMovingIsNotStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := EndIfStuck(WithTimeout(t.Context(), whole), func(time.Time) bool { return true }, ErrUnreachable)
		defer stop()
		ctx, p := Wait(ctx)
		defer p.End()
		for range 10 {
			if err := Sleep(ctx, whole/2); err != nil {
				t.Fatal("it was cut off")
			}
			p.Advanced()
		}
	})
}

func TestAStepHasItsWholeLimitAgainOnceItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := Begin(WithTimeout(t.Context(), whole))
		waitFor(ctx, time.Hour)
		step := Within(ctx, whole/2)
		if Timeout(step) != lastWord {
			t.Errorf("its first wait has %v", Timeout(step))
		}
		if Reached(step, "steps", 1); Timeout(step) != whole/2 || Timeout(Within(ctx, time.Hour)) != whole {
			t.Errorf("its next has %v, and that of a longer step %v", Timeout(step), Timeout(Within(ctx, time.Hour)))
		}
	})
}

// A commit reads its input and sorts its parent's edits between its waits, and reports each.
func TestAMomentOfLocalWorkDoesNotRenewATimeout(t *testing.T) {
	const timeout = 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		ctx, began := Begin(WithTimeout(t.Context(), timeout)), time.Now()
		for _, stage := range []string{"reading", "checking", "saving"} {
			waiting, wait := Wait(ctx)
			<-waiting.Done()
			wait.End()
			Report(ctx, Progress{Stage: stage, Unit: "records", Done: 1})
		}
		if took := time.Since(began); took > timeout+1500*time.Millisecond {
			t.Errorf("a command that got nothing from its peers took %v", took)
		}
	})
}

func TestAMomentOfLocalWorkDoesNotMakeUpForTheWaitForAFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := Charge(WithTimeout(t.Context(), 3*time.Second), 2*time.Second)
		if Report(ctx, Progress{Stage: "reading", Done: 1}); Timeout(ctx) != time.Second+grace {
			t.Errorf("%v are left", Timeout(ctx))
		}
	})
}

func TestClock(t *testing.T) {
	const step = 500 * time.Millisecond
	for name, c := range map[string]struct {
		gap   time.Duration // before each mark
		marks []int64
		lost  time.Duration
	}{
		"new work sets it back":             {step, []int64{1, 2, 3}, 0},
		"the same mark lets it run":         {step, []int64{1, 1, 1}, 2 * step},
		"each new start lets it run":        {step, []int64{3, 1, 3, 1}, 2 * step},
		"repeated work that moves stops it": {step, []int64{9, 1, 2, 3, 4, 5, 6, 7, 8, 9}, step},
		"repeated work that waits doesn't":  {3 * longestStep, []int64{9, 1, 2}, 5 * longestStep},
		"a try that gets further":           {step, []int64{2, 1, 2, 3}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx := Begin(WithTimeout(t.Context(), whole))
				stop := Spend(ctx)
				for _, mark := range c.marks {
					time.Sleep(c.gap)
					Reached(ctx, "work", mark)
				}
				during := Read(ctx)
				if stop(); during.Lost != c.lost || Read(ctx) != during {
					t.Errorf("it showed %v and then %v, and not %v", during.Lost, Read(ctx).Lost, c.lost)
				}
			})
		})
	}
}

func TestLocalWorkThatIsRepeatedDoesNotRenewATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := Begin(WithTimeout(t.Context(), whole))
		for range 3 {
			time.Sleep(time.Hour)
			Report(ctx, Progress{Stage: "checking", Done: 1})
			waitFor(WithTimeout(ctx, time.Second), time.Hour)
		}
		if lost := Read(ctx).Lost; lost != 3*time.Second {
			t.Errorf("the clock shows %v", lost)
		}
	})
}

func TestAStepAsideSpendsItsCommandsTimeoutAndNeverRenewsIt(t *testing.T) {
	for name, c := range map[string]struct{ answeredAfter, lost time.Duration }{
		"answered": {time.Second, whole / 2},
		"in_vain":  {time.Hour, whole + grace},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx := Begin(WithTimeout(t.Context(), whole))
			waitFor(WithTimeout(ctx, whole/2), time.Hour)
			aside, done := Aside(ctx)
			waitFor(aside, c.answeredAfter)
			if done(); Read(ctx).Lost != c.lost {
				t.Errorf("%s: the clock shows %v, and not %v", name, Read(ctx).Lost, c.lost)
			}
		})
	}
}
