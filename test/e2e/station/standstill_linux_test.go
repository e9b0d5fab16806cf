package station_test

import (
	"testing"
	"time"

	. "tidewater/test/harness"
	"tidewater/test/testnet"
)

// The stall is longer than a sequencer may be silent.
func TestStationsThatStoodStillKeepTheirSequencer(t *testing.T) {
	f := NewFleet(t, 2, 4)
	f.Load(5)
	f.AwaitAllCopies()
	sequencer, follower := f.Stations[0], f.Stations[1]
	Eventually(t, "both followed the founder", func() bool { return Must(follower.Status(Patient)).Coordinator == sequencer.Core().Self.ID().String() })
	follower.Rewrite(5, 1)
	ended := sequencer.Usage("follow").Calls
	Check(t, testnet.StandStill(9*time.Second))
	follower.Rewrite(5, 2)
	if n := sequencer.Usage("follow").Calls - ended; n > 0 {
		t.Errorf("%d streams to the sequencer were given up", n)
	}
}
