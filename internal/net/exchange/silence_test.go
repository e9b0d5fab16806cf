package exchange

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
)

func TestABoatThatReachesTheCustodiansOutlastsAStationThatDoesNot(t *testing.T) {
	sh := newShore(t, 4, 1, 1, 1)
	var gaveUp atomic.Bool
	sh.strangers()[0].Node.Handle(walkMethod, func(context.Context, *link.Stream) error {
		gaveUp.Store(true)
		return errOutlasted.For(op.ErrUnreachable)
	})
	ctx := op.OnBehalf(t.Context(), op.Patience{Timeout: time.Minute, Waited: time.Minute})
	if err := sh.boatAt(sh.strangers()[0]).Fetch(ctx, fetch.Want{From: sh.segments}, nil); err != nil || !gaveUp.Load() {
		t.Errorf("its station gave up: %v, and the fetch ended with: %v", gaveUp.Load(), err)
	}
}
