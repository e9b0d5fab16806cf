// Package pace has a station's upkeep give way to the calls that it serves.
package pace

import (
	"context"
	"time"

	"tidewater/internal/base/op"
)

const (
	// Step is how often work that has given way checks whether it may go on.
	Step = 25 * time.Millisecond
	// Turn is how long upkeep runs before it gives way.
	Turn = 10 * time.Millisecond
	// Rest is how many times as long as a step of upkeep took is then left to calls, if there are any.
	Rest = 4
)

// Upkeep returns a function for one goroutine to call often, and under no lock that calls need.
// It keeps that goroutine to a fifth of a busy station.
func Upkeep(ctx context.Context, busy func() bool) (pause func()) {
	began := time.Now()
	return func() {
		if took := time.Since(began); took > Turn {
			_ = GiveWay(ctx, busy, Rest*min(took, 10*Turn)) // a longer step was waiting, not working
			began = time.Now()
		}
	}
}

// GiveWay waits while the station is busy, but no longer than most. Work that calls
// it between short steps takes a bounded share of a busy station, and still ends.
func GiveWay(ctx context.Context, busy func() bool, most time.Duration) error {
	for began := time.Now(); time.Since(began) < most && busy(); {
		if err := op.Sleep(ctx, min(Step, most)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
