package custody

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/op"
)

func TestSlowWitnessesHaveAllOfTheTimeoutAndNoMore(t *testing.T) {
	for _, first := range []time.Duration{inventoryTimeout, 3 * time.Second} { // a link may die before the try's time is up
		synctest.Test(t, func(t *testing.T) {
			const patience = 6500 * time.Millisecond
			began, limit := time.Now(), first
			_ = whileSlow(op.WithTimeout(t.Context(), inventoryTimeout), patience, func(ctx context.Context) error {
				time.Sleep(op.AtMost(ctx, limit))
				limit = inventoryTimeout
				return op.ErrUnreachable
			})
			if took := time.Since(began); took != patience {
				t.Errorf("after a first try of %v it gave up at %v", first, took)
			}
		})
	}
}
