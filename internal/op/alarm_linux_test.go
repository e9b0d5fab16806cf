package op_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater/internal/op"
	"tidewater/internal/testnet"
)

func TestAProcessThatStoodStillGetsAMomentToReadItsAnswers(t *testing.T) {
	const timeout = time.Second
	var failure error
	for range 5 { // a busy machine may stand still for that moment too
		waiting, wait := op.Wait(op.WithTimeout(t.Context(), timeout))
		defer wait.End()
		asking, cancel := op.Limit(t.Context(), timeout)
		defer cancel()
		if err := testnet.StandStill(2 * timeout); err != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
		failure = errors.Join(context.Cause(waiting), context.Cause(asking))
		<-waiting.Done() // but no more than that
		if <-asking.Done(); failure == nil {
			return
		}
	}
	t.Errorf("it gives up as soon as it wakes: %v", failure)
}
