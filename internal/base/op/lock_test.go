package op

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// hold takes a turn for d, and meanwhile calls work each second, with a wait for peers if it is asked for.
func hold(t *testing.T, turn *Lock, d time.Duration, waits bool, work func(*Watchdog)) {
	ctx, err := turn.Take(WithTimeout(t.Context(), time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	if !waits {
		ctx = t.Context()
	}
	_, watchdog := Wait(ctx)
	go func() {
		defer turn.Unlock()
		defer watchdog.End()
		for range d / time.Second {
			time.Sleep(time.Second)
			work(watchdog)
		}
	}()
}

func stall(*Watchdog) {}

func TestAQueueOutlastsItsTimeoutOnlyBehindWorkThatGetsSomewhere(t *testing.T) {
	for name, c := range map[string]struct {
		waits bool
		work  func(*Watchdog)
		want  error
	}{
		"local work":         {false, stall, nil},
		"a fetch":            {true, (*Watchdog).Advanced, nil},
		"a fetch that hangs": {true, stall, ErrUnreachable},
	} {
		synctest.Test(t, func(t *testing.T) {
			var turn Lock
			hold(t, &turn, time.Minute, c.waits, c.work)
			ctx, err := turn.Take(WithTimeout(t.Context(), 10*time.Second))
			if !errors.Is(err, c.want) || Timeout(ctx) < 9*time.Second {
				t.Errorf("behind %s: %v, with %v left", name, err, Timeout(ctx))
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestTimeLostInOneQueueCountsUntilTheOutermostTurnEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var outer, inner Lock
		hold(t, &inner, 6*time.Second, true, stall)
		shared := WithTimeout(t.Context(), 10*time.Second)
		ctx, _ := outer.Take(shared)
		behind := make(chan error)
		go func() {
			_, err := outer.Take(WithTimeout(context.Background(), 3*time.Second))
			behind <- err
		}()
		if _, err := inner.Take(ctx); err != nil || Timeout(ctx).Round(time.Second) != 4*time.Second || Timeout(shared) != 10*time.Second {
			t.Errorf("%v of %v are left: %v", Timeout(ctx), Timeout(shared), err)
		}
		if err := <-behind; !errors.Is(err, ErrUnreachable) {
			t.Errorf("one who queued behind it in turn: %v", err)
		}
	})
}
