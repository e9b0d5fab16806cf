package tidewater

import (
	"fmt"
	"testing"
)

// voyage makes commits that each edit what the one before wrote, in runs of their own. It swaps with another boat after each.
func voyage(days int, boat, other *testPeer) {
	boat.commit(put(0))
	for day := range days {
		boat.commit(put(day+1), patch(0, fmt.Sprintf(`"day":%d`, day)))
		boat.syncWith(other.addr())
		other.commit(patch(day+1, `"seen":true`))
		boat.syncWith(other.addr())
	}
}

func TestCommitsGoAshoreInAsManyCallsAsItTakes(t *testing.T) {
	t.Parallel()
	for _, noWait := range []bool{false, true} {
		f := newFleet(t, 2, 5)
		boat, other := f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
		boat.boat.InstalmentBytes = 1 // each run is a call, or a message of a swap
		voyage(3, boat, other)
		want := must(boat.ask(patient, Query{}))

		result := must(boat.Sync(patient, SyncOptions{NoWait: noWait}))
		if !result.HandedOver || result.Settled == noWait || result.Commits != 7 || result.Conflicts != 0 {
			t.Fatalf("with no-wait %v the sync gave %+v", noWait, result)
		}
		check(t, boat.Close())
		eventually(t, "all the commits settled", func() bool {
			got, _ := f.stations[1].ask(patient, Query{})
			return fmt.Sprint(got) == fmt.Sprint(want)
		})
	}
}

func TestARevokedMembersCommitsSettleIfThoseOfALaterCallBuildOnThem(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	boat, other := f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
	boat.boat.InstalmentBytes = 1
	voyage(2, boat, other) // nothing builds on the other's last commit
	check(t, f.stations[0].Revoke(patient, other.self.ID().Hex()))

	root := boat.sync().Root
	if status := must(boat.Status(patient)); status.Root != root || status.Pending != 0 {
		t.Fatalf("the boat's head is not root %s: %+v", root, status)
	}
	boat.answers(Query{}, f.stations[0], root)
	seen := must(boat.ask(patient, Query{Filter: Filter{Where: []string{"seen=true"}}}))
	if len(seen) != 1 || !boat.has(idOf(2)) {
		t.Fatalf("the revoked boat's edits that settled are %q", seen)
	}
}
