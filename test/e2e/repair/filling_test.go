package repair_test

import (
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// The only other station has the top tree, but gets none of the first one's segments meanwhile.
func TestCallsSettleWhileTheSecondStationFills(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 10)
	f.AwaitAllCopies()
	first, boat := f.Stations[0], f.Join("boat")
	hoard(f, first)
	f.Load(8000)
	refuseAll(first, "copy", "walk.bulk")
	Stop(f.Stations[1])
	Start(f.Stations[1])
	root := boat.MustSync().Root
	for _, edits := range [][]string{{Patch(1, `"count":1`)}, Puts(7000, 20_000), {Remove(2)}} {
		boat.MustCommit(edits...)
		root = boat.SyncWith(first.Addr()).Root
	}
	Stop(first)
	Start(first)
	f.AwaitAllCopies()
	if v := Must(boat.Verify(Patient, root, VerifyOptions{AllCopies: true, Commits: true})); !v.OK || v.Records != 19_999 {
		t.Errorf("verify gives %+v", v)
	}
}
