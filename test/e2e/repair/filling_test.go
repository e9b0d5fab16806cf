package repair_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// fillingFleet returns a boat, and two stations of which the second has the top tree, but is sent no copies of the first one's segments.
func fillingFleet(t *testing.T) (f *Fleet, boat *TestPeer) {
	t.Parallel()
	f = NewFleet(t, 1, 10)
	f.Load(8000)
	first, boat := f.Stations[0], f.Join("boat")
	hoard(f, first)
	second := f.Join("station")
	f.Stations = append(f.Stations, second.MustServe(ServeOptions{ManualSync: true}))
	hoard(f, first)
	Eventually(t, "the second station had the top tree", func() bool {
		return second.Core().WorkingStation().Head().Hash.String() == f.Loaded && lackedTopNodes(second) == 0
	})
	if !slices.ContainsFunc(segmentsOf(first, f.Loaded), func(seg prolly.Subtree) bool { return len(holdersOf(f, seg)) == 1 }) {
		t.Fatal("the second station lacks no segment")
	}
	return f, boat
}

// endFilling lets the first station give copies again, and checks a root.
func endFilling(f *Fleet, boat *TestPeer, records int64) {
	Stop(f.Stations[0])
	Start(f.Stations[0])
	root := boat.MustSync().Root
	f.AwaitAllCopies()
	if v := Must(boat.Verify(Patient, root, VerifyOptions{AllCopies: true, Commits: true})); !v.OK || int64(v.Records) != records {
		f.T.Errorf("verify gives %+v", v)
	}
}

func TestCallsSettleWhileTheSecondStationFills(t *testing.T) {
	f, boat := fillingFleet(t)
	refuseAll(f.Stations[0], "copy")
	for _, edits := range [][]string{{Patch(1, `"count":1`)}, Puts(7000, 20_000), {Remove(2)}} {
		boat.MustCommit(edits...)
		boat.SyncWith(f.Stations[0].Addr())
	}
	endFilling(f, boat, 19_999)
}

func TestALargeCallWaitsAndLosesNothingWhileTheSecondStationCanGetNoSegment(t *testing.T) {
	f, boat := fillingFleet(t)
	refuseAll(f.Stations[0], "copy", "walk.bulk")
	boat.MustCommit(Puts(7000, 20_000)...)
	_, err := boat.Sync(WithTimeout(Patient, 10*time.Second), SyncOptions{Peer: f.Stations[0].Addr()})
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "safe ashore, but not settled yet") {
		t.Fatalf("the call ends with %v", err)
	}
	endFilling(f, boat, 20_000)
}
