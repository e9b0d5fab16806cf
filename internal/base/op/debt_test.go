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
	for name, move := range map[string]func(context.Context){
		"an answer":    func(ctx context.Context) { waitFor(ctx, time.Second) },
		"counted work": func(ctx context.Context) { Report(ctx, Progress{Done: 1}) },
		"a step":       Moved,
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
		if Moved(step); Timeout(step) != whole/2 || Timeout(Within(ctx, time.Hour)) != whole {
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
