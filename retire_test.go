package tidewater

import (
	"context"
	"testing"
	"time"

	"tidewater/internal/base/op"
)

// In a busy fleet, the newest roots have always reached some stations and not others.
func TestAStationRetiresWhileRootsKeepComing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4, 5)
	f.load(20)
	f.awaitAllCopies()
	ahead, second, leaving := f.stations[0], f.stations[1], f.stations[3]
	ctx, cancel := context.WithTimeout(patient, 2*time.Minute)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- leaving.Retire(ctx, "") }()
	for n := 20; len(ended) == 0; n++ {
		ahead.commit(put(n))
		ahead.sync()
		eventually(t, "the root had spread", func() bool {
			head := ahead.workingStation().Head()
			return leaving.workingStation().Head() == head && second.workingStation().Head() == head
		})
		ahead.retainAlone(f.loaded, time.Now())
		second.retainAlone(f.loaded, time.Now())
		leaving.retainAlone(f.loaded, time.Now())
		_ = op.Sleep(ctx, 100*time.Millisecond)
	}
	check(t, <-ended)
}
