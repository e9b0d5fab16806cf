package repair_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// The only other station has lost its segments, and gets none of them back meanwhile, or only those nodes that a job reads.
func TestCallsSettleWhileTheSecondStationFills(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 10)
	f.Load(8000)
	f.AwaitAllCopies()
	first, boat := f.Stations[0], f.Join("boat")
	lose(f.Stations[1])
	refuseAll(first, "copy", "walk.bulk")
	Start(f.Stations[1])
	var root string
	for _, edits := range [][]string{{Patch(1, `"count":1`)}, Puts(7000, 20_000), {Remove(2)}} {
		boat.MustCommit(edits...)
		root = boat.SyncWith(first.Addr()).Root
	}
	first.Restart()
	f.AwaitAllCopies()
	if v := Must(boat.Verify(Patient, root, VerifyOptions{AllCopies: true, Commits: true})); !v.OK || v.Records != 19_999 {
		t.Errorf("verify gives %+v", v)
	}
}
