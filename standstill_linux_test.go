package tidewater

import (
	"testing"
	"time"

	"tidewater/test/testnet"
)

// The stall is longer than a sequencer may be silent.
func TestStationsThatStoodStillKeepTheirSequencer(t *testing.T) {
	f := newFleet(t, 2, 4)
	f.load(5)
	f.awaitAllCopies()
	sequencer, follower := f.stations[0], f.stations[1]
	eventually(t, "both followed the founder", func() bool { return must(follower.Status(patient)).Coordinator == sequencer.self.ID().String() })
	follower.rewrite(5, 1)
	ended := sequencer.usage("follow").Calls
	check(t, testnet.StandStill(9*time.Second))
	follower.rewrite(5, 2)
	if n := sequencer.usage("follow").Calls - ended; n > 0 {
		t.Errorf("%d streams to the sequencer were given up", n)
	}
}
