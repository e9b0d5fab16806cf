package flight

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/station/epoch"
)

func TestTheSequencerIsToldWhileAFlightOnlyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stalled := op.Watch(t.Context())
		events := make(chan epoch.Event, 100)
		go tellStalls(ctx, 7, stalled, func(e epoch.Event) { events <- e })
		expect := func(when string, want ...bool) {
			var got []bool
			for len(events) > 0 {
				got = append(got, (<-events).(epoch.Stalled).Waits)
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s it was told %v", when, got)
			}
		}
		time.Sleep(time.Second + time.Millisecond)
		expect("while the flight computed")
		_, wait := op.Wait(context.WithoutCancel(ctx))
		for range 10 {
			wait.Advanced()
			time.Sleep(stallInterval / 2)
		}
		expect("while data came")
		time.Sleep(time.Second)
		expect("once none came", true)
		wait.End()
		time.Sleep(time.Second)
		expect("once the wait was over", false)
	})
}
