package op_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/test/testnet"
)

func TestAProcessThatStoodStillGetsAMomentToReadItsAnswers(t *testing.T) {
	const timeout = time.Second
	for _, stall := range []time.Duration{timeout, 2 * timeout} {
		if err := wakeAfter(t, stall, timeout); err != nil {
			t.Errorf("after %v, it gives up as soon as it wakes: %v", stall, err)
		}
	}
}

func wakeAfter(t *testing.T, stall, timeout time.Duration) (failure error) {
	for range 5 { // a busy machine may stand still for that moment too
		waiting, wait := op.Wait(op.WithTimeout(t.Context(), timeout))
		defer wait.End()
		asking, cancel := op.Limit(t.Context(), timeout)
		defer cancel()
		if err := testnet.StandStill(stall); err != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
		failure = errors.Join(context.Cause(waiting), context.Cause(asking))
		<-waiting.Done() // but no more than that
		if <-asking.Done(); failure == nil {
			break
		}
	}
	return failure
}
