package custody

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
)

func TestSlowWitnessesHaveAllOfTheTimeoutAndNoMore(t *testing.T) {
	// A link may die before a try's time is up, and the next may join a dial that is about to fail.
	for _, tries := range [][2]time.Duration{{inventoryTimeout, inventoryTimeout}, {3 * time.Second, inventoryTimeout}, {inventoryTimeout, 0}} {
		synctest.Test(t, func(t *testing.T) {
			const timeout = 6500 * time.Millisecond
			began, limit := time.Now(), tries[0]
			_ = whileSlow(op.WithTimeout(t.Context(), inventoryTimeout), timeout, func(ctx context.Context) error {
				time.Sleep(op.AtMost(ctx, limit))
				limit = tries[1]
				return op.ErrUnreachable
			})
			if took := time.Since(began); (took - timeout).Abs() > time.Millisecond {
				t.Errorf("with tries of %v it gave up at %v", tries, took)
			}
		})
	}
}

func TestACollectionThatAsksTheSameWitnessesAgainDoesNotKeepAnotherInItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turn op.Lock
		first, _ := turn.Take(op.WithTimeout(t.Context(), time.Minute))
		go func() {
			defer turn.Unlock()
			_ = whileSlow(first, time.Minute, func(ctx context.Context) error {
				_, wait := op.Wait(ctx)
				defer wait.End()
				wait.Advanced() // one answers, and the rest are silent
				time.Sleep(inventoryTimeout)
				return op.ErrUnreachable
			})
		}()
		began := time.Now()
		if _, err := turn.Take(op.WithTimeout(t.Context(), 10*time.Second)); err == nil || time.Since(began) > 11*time.Second {
			t.Errorf("the second waited for %v: %v", time.Since(began), err)
		}
		time.Sleep(2 * time.Minute)
	})
}
