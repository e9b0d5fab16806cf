package station

import (
	"context"
	"slices"
	"strings"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/op"
)

const (
	// giveWayStep is how often work that has given way looks whether it may go on.
	giveWayStep = 25 * time.Millisecond
	// upkeepTurn is how long upkeep runs before it gives way.
	upkeepTurn = 10 * time.Millisecond
	// upkeepRest is how many times as long as a step of upkeep took is then left to calls, if there are any.
	upkeepRest = 4
)

// serving reports whether a request is under way of one of these methods, or of their variants.
func (s *Station) serving(methods ...string) bool {
	return slices.ContainsFunc(s.x.Node.Usage(), func(u link.Usage) bool {
		family, _, _ := strings.Cut(u.Method, ".")
		return u.Running > 0 && slices.Contains(methods, family)
	})
}

// servingCalls reports whether this station is doing something that a boat waits for.
func (s *Station) servingCalls() bool {
	return s.driver.busy.Load() > 0 || s.serving("sync", "relay", "vote", "rows", "ship", "walk", "deliver", "parcel", "recipes")
}

// pacer returns a function for one goroutine of upkeep to call often, and under
// no lock that calls need. It keeps that work to a fifth of a busy station.
func (s *Station) pacer(ctx context.Context) (pause func()) {
	began := time.Now()
	return func() {
		if took := time.Since(began); took > upkeepTurn {
			_ = s.giveWay(ctx, upkeepRest*min(took, 10*upkeepTurn)) // a longer step was waiting, not working
			began = time.Now()
		}
	}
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
