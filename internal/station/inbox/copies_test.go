package inbox

import (
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

func TestFurtherCopies_waitForAnEpoch(t *testing.T) {
	for _, c := range []struct {
		stations int
		edits    uint64
		wait     time.Duration
	}{{26, 200_000, 15 * time.Second}, {250, 200_000, time.Minute}, {250, 1000, inboxAge}} {
		var age time.Duration
		for maySettleSoon(history.Info{Edits: c.edits}, age, member.Slack(c.stations)) {
			age += inboxAge
		}
		if age != c.wait {
			t.Errorf("%d edits among %d stations wait %v, not %v", c.edits, c.stations, age, c.wait)
		}
	}
}
