package sequencer

import (
	"testing"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// firstCut returns when 250 idle stations cut their first epoch, and how many calls it has. A hundred uploads
// begin a gap apart. Each takes 9 s, but for the last.
func firstCut(gap, last time.Duration) (at epoch.Time, calls int) {
	const edits = 200_000
	s := &Sequencer{fleet: fleet{succession: make([]member.ID, 250)}, term: new(term)}
	for ; len(s.large.queue) == 0 || s.awaitsUploads(); s.now += epoch.TickInterval {
		for i := range 100 {
			id, began, takes := member.ID{byte(i)}, time.Duration(i)*gap, 9*time.Second
			if i == 99 {
				takes = last
			}
			if left := began + takes - s.now; left == 0 {
				s.noteUploaded(id)
				s.large.queue = append(s.large.queue, &call{Offer: epoch.Offer{Runs: []history.Info{{Edits: edits}}}, came: s.now})
			} else if left > 0 && s.now >= began {
				s.noteUpload(id, epoch.Upload{Edits: edits, Left: left})
			}
		}
	}
	return s.now.Round(time.Second), len(s.large.queue)
}

func TestArrivals_amongHundreds(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		gap, last, at time.Duration
		calls         int
	}{
		"a_burst_is_one_epoch":     {100 * ms, 9 * time.Second, 19 * time.Second, 100},
		"with_a_slower_upload":     {100 * ms, 11 * time.Second, 21 * time.Second, 100},
		"but_not_a_straggler":      {100 * ms, 13 * time.Second, 19 * time.Second, 99},
		"a_steady_load_waits_once": {300 * ms, 9 * time.Second, 18 * time.Second, 32},
	} {
		t.Run(name, func(t *testing.T) {
			if at, calls := firstCut(c.gap, c.last); at != c.at || calls != c.calls {
				t.Errorf("%d calls were cut at %v, not %d at %v", calls, at, c.calls, c.at)
			}
		})
	}
}
