package exchange

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

func TestANeighbourThatWasOftenSilentStillLeavesOthersTheirTurn(t *testing.T) {
	const timeout = 2 * time.Second
	x := newShore(t, 1, 1, 1, 1).join(member.Boat)
	silent, healthy := link.Target{ID: member.ID{1}}, link.Target{ID: member.ID{2}}
	for _, boat := range []link.Target{silent, healthy} { // as after an outage
		x.silent.Store(boat.ID, mostDoublings)
	}
	ctx, cancel := context.WithTimeout(op.WithTimeout(t.Context(), timeout), 10*timeout)
	defer cancel()
	answered := x.askNeighbours(ctx, []link.Target{silent, healthy}, func(ctx context.Context, to link.Target, _ bool) (bool, error) {
		if to == silent {
			<-ctx.Done()
		}
		return ctx.Err() == nil, ctx.Err()
	})
	if !answered || x.passedOver(healthy.ID) > 0 {
		t.Errorf("answered is %v, and the healthy one counts as passed over %d times", answered, x.passedOver(healthy.ID))
	}
}
