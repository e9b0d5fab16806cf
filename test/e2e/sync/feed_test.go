package sync_test

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

// A reader that never syncs follows the feed while boats hand in, and the stations stop in turn.
func TestAFeedMissesNothing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 4, 4)
	f.Load(100)
	reader, boats := f.Join("reader"), []*TestPeer{f.Join("boat"), f.Join("boat")}
	final, mirror := make(chan string, 1), map[string]string{}
	followed := make(chan error, 1)
	go func() {
		q, last := ChangesQuery{Wait: 100 * time.Millisecond}, ""
		for last == "" || q.Since != last {
			var lines strings.Builder
			result, err := reader.Changes(WithTimeout(Patient, 5*time.Second), q, &lines)
			if errors.Is(err, ErrUnreachable) && Patient.Err() == nil {
				continue
			} else if err != nil {
				followed <- err
				return
			}
			for line := range strings.Lines(lines.String()) {
				var change struct {
					ID            string
					Before, After json.RawMessage
				}
				_ = json.Unmarshal([]byte(line), &change) // or the next test fails
				if before := strings.TrimPrefix(string(change.Before), "null"); before != mirror[change.ID] || change.ID == "" {
					followed <- errors.New("the feed has skipped or repeated what comes before " + line)
					return
				} else if mirror[change.ID] = string(change.After); string(change.After) == "null" {
					delete(mirror, change.ID)
				}
			}
			if q.Since = result.Root; len(final) > 0 {
				last = <-final
			}
		}
		followed <- nil
	}()
	var root string
	for i, station := range f.Stations {
		f.AwaitCopies()
		Stop(station)
		for n, boat := range boats {
			boat.MustCommit(Put(200+10*i+n), Remove(10*i+n), Patch(50+n, `"count":`+strings.Repeat("1", i+1)))
			root = boat.MustSync().Root
		}
		Start(station)
	}
	final <- root
	Check(t, <-followed)
	if got, want := slices.Sorted(maps.Values(mirror)), boats[1].All(root); strings.Join(got, "\n")+"\n" != strings.Join(want, "") {
		t.Errorf("the mirror has %d records, which are not the root's %d", len(got), len(want))
	}
}
