package tidewater

import (
	"os"
	"testing"
)

// Copies of a folder are one member.
func TestACopyWithdrawsOnlyTheTagsThatItKnew(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(20)
	station, boat, twin := f.stations[0], f.join("boat"), f.join("boat")
	var roots []string
	for generation := range 5 {
		roots = append(roots, station.rewrite(20, generation+1))
	}
	inherited, both, own, moved := roots[0], roots[1], roots[2], roots[3]
	must(boat.Tag(patient, "inherited", inherited))
	boat.reopen(Options{}, func() {
		twin.reopen(Options{}, func() {
			check(t, os.RemoveAll(twin.dir))
			check(t, os.CopyFS(twin.dir, os.DirFS(boat.dir)))
		})
	})
	must(twin.Tag(patient, "both", both))
	must(boat.Tag(patient, "both", both))
	check(t, boat.Untag(patient, "inherited"))
	must(twin.Tag(patient, "own", own))
	must(boat.Tag(patient, "both", moved))
	check(t, boat.Untag(patient, "both"))

	f.reopen(Options{Retention: brief})
	eventually(t, "the untagged root was collected", func() bool { station.collect(); return station.isCollected(moved) })
	for i, root := range roots[:3] {
		if station.isCollected(root) {
			t.Errorf("root %d was collected, although the copy has a tag on it", i)
		}
	}
	check(t, twin.Untag(patient, "inherited"))
	eventually(t, "the root went with its last tag", func() bool { station.collect(); return station.isCollected(inherited) })
}
