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
	for _, stalls := range [][]time.Duration{{timeout}, {2 * timeout}, {2 * timeout, timeout}} {
		if err := wakeAfter(t, stalls, timeout); err != nil {
			t.Errorf("after %v, it gives up as soon as it wakes: %v", stalls, err)
		}
	}
}

func wakeAfter(t *testing.T, stalls []time.Duration, timeout time.Duration) error {
	waiting, wait := op.Wait(op.WithTimeout(t.Context(), timeout))
	defer wait.End()
	asking, cancel := op.Limit(t.Context(), timeout)
	defer cancel()
	for _, stall := range stalls {
		if err := testnet.StandStill(stall); err != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	failure := errors.Join(context.Cause(waiting), context.Cause(asking))
	<-waiting.Done() // but no more than that
	<-asking.Done()
	return failure
}
