package station

import (
	"context"
	"slices"
	"strings"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/op"
)

// giveWayStep is how often work that has given way looks whether it may go on.
const giveWayStep = 25 * time.Millisecond

// servingCalls reports whether this station is doing something that a boat waits for.
func (s *Station) servingCalls() bool {
	return slices.ContainsFunc(s.x.Node.Usage(), func(u link.Usage) bool {
		family, _, _ := strings.Cut(u.Method, ".")
		return u.Running > 0 && slices.Contains([]string{"sync", "relay", "build", "rows", "ship", "walk", "deliver", "parcel", "recipes"}, family)
	})
}

// giveWay waits while calls are being served, but no longer than most. Work that
// calls it between short steps takes a bounded share of a busy station, and still ends.
func (s *Station) giveWay(ctx context.Context, most time.Duration) error {
	for began := time.Now(); time.Since(began) < most && s.servingCalls(); {
		if err := op.Sleep(ctx, min(giveWayStep, most)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
