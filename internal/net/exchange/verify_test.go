package exchange

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilenceIsJudgedByTheGapsBeforeIt(t *testing.T) {
	for gap, want := range map[time.Duration]time.Duration{NoticeInterval: noticeSlack, 800 * time.Millisecond: 2400 * time.Millisecond, 2 * time.Second: 5 * noticeSlack} {
		synctest.Test(t, func(t *testing.T) {
			ctx, giveUp := context.WithCancel(t.Context())
			heard := watchNotices(ctx, 2500*time.Millisecond, math.MaxInt64, giveUp)
			for range 20 {
				time.Sleep(gap)
				synctest.Wait()
				heard(0)
			}
			last := time.Now()
			if <-ctx.Done(); (time.Since(last) - want).Abs() > 100*time.Millisecond {
				t.Errorf("after gaps of %v it waited %v", gap, time.Since(last))
			}
		})
	}
}

// overrunOfACheck has notices come after some gaps, and then no more. It returns how long after the timeout the caller gave up.
func overrunOfACheck(t *testing.T, timeout time.Duration, gaps ...time.Duration) (over time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, giveUp := context.WithCancel(t.Context())
		began, heard := time.Now(), watchNotices(ctx, timeout, maxOverrun, giveUp)
		for _, gap := range gaps {
			time.Sleep(gap)
			synctest.Wait()
			heard(0)
		}
		<-ctx.Done()
		over = time.Since(began) - timeout
	})
	return over
}

func TestACheckOnABadLinkEndsByItsTimeout(t *testing.T) {
	if over := overrunOfACheck(t, 3*time.Second, NoticeInterval, 2*time.Second, NoticeInterval); over > 1500*time.Millisecond {
		t.Errorf("the check ran %v over its timeout", over)
	}
}

func TestACheckThatMovesOnABadLinkIsNotCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		ctx, giveUp := context.WithCancel(t.Context())
		heard := watchNotices(ctx, timeout, maxOverrun, giveUp)
		for i := range 20 {
			time.Sleep(timeout - time.Millisecond)
			if heard(timeout); ctx.Err() != nil {
				t.Fatalf("it was cut off after %d advances", i)
			}
		}
		giveUp()
	})
}
