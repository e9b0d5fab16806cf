package op

import (
	"context"
	"testing"
	"time"
)

func TestAChargeLastsUntilAWaitGetsSomewhere(t *testing.T) {
	whole := WithTimeout(t.Context(), time.Hour)
	if left := Timeout(Charge(whole, grace)); left != time.Hour {
		t.Errorf("a moment's wait left %v", left)
	}
	if left := Timeout(Charge(t.Context(), time.Hour)); left != 0 {
		t.Errorf("an operation was given a timeout of %v", left)
	}
	for name, succeed := range map[string]func(*Watchdog){"advanced": (*Watchdog).Advanced, "ended in time": (*Watchdog).End} {
		ctx := Charge(whole, time.Minute)
		_, p := Wait(ctx)
		before := Timeout(ctx)
		if succeed(p); before != time.Hour-time.Minute+grace || Timeout(ctx) != time.Hour || p.limit != time.Hour {
			t.Errorf("the timeout was %v, and %v once a wait had %s", before, Timeout(ctx), name)
		}
		p.End()
	}
	ctx := Charge(whole, 2*time.Hour)
	vain, p := Wait(ctx)
	<-vain.Done()
	if p.End(); context.Cause(vain) != ErrUnreachable || Timeout(ctx) != grace {
		t.Errorf("a wait in vain ended with %v, and left %v", context.Cause(vain), Timeout(ctx))
	}
}
