package attack

import (
	"testing"
	"time"

	"tidewater/internal/net/link"
	"tidewater/test/testnet"
)

// The boat stands still before its link has sent a ping. The test is not parallel, as it stops the whole process.
func TestABoatThatStoodStillStaysWithItsStation(t *testing.T) {
	wantTimeout(startFleet(t, 2), 30, func(_ *link.Stream, i int) {
		if i > 0 {
			return
		}
		if err := testnet.StandStill(1500 * time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}
