package view

import (
	"context"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
)

func TestSearchCheck_DoesWithoutWhatIsOutOfReachInPort(t *testing.T) {
	inPort := searchCheck{SearchCheck: SearchCheck{AtSea: func() bool { return false }}, db: &Reader{cfg: new(core.Config)}}
	down, missed := op.Unreachable("the custodians are down"), op.BadInput("records would be missed")
	for _, c := range []struct{ ashore, want error }{{down, nil}, {missed, missed}} {
		got := inPort.ifInReach(t.Context(), func(ctx context.Context) error {
			if core.IsOffline(ctx) {
				return op.Unreachable("it is not aboard")
			}
			return c.ashore
		})
		if got != c.want {
			t.Errorf("a check that ends with %q gives %v", c.ashore, got)
		}
	}
}
