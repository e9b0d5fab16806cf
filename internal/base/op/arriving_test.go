package op

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyMoreThanEverOfALongThingRenewsAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, wait := Wait(WithTimeout(t.Context(), 2500*time.Millisecond))
		defer wait.End()
		began := time.Now()
		for i := int64(0); Sleep(ctx, time.Second) == nil; i++ {
			Arriving(ctx, "block", 1+i%10) // it starts again after ten parts
		}
		if took := time.Since(began); took != 12500*time.Millisecond {
			t.Errorf("the wait lasted %v", took)
		}
	})
}

func TestAWaitOnAFastLinkDoesNotRememberEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, wait := Wait(WithTimeout(t.Context(), time.Second))
		defer wait.End()
		for node := range 10000 {
			time.Sleep(time.Millisecond)
			Arriving(ctx, node, 1)
			wait.Advanced()
		}
		if n := len(wait.arrived.marks); n > 100 {
			t.Errorf("it remembers %d nodes", n)
		}
	})
}
