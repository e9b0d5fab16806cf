package atlas_test

import (
	"fmt"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
	"tidewater/test/knownbug"
)

func TestAFullDiskReadsTwoRootsAsOne(t *testing.T) { readTwoRootsAsOne(t, 700<<10, 1) }

func TestADiskWithNoByteFreeReadsTwoRootsAsOne(t *testing.T) { readTwoRootsAsOne(t, 0, 1) }

func TestKnownBugADiskWithNoByteFreeCannotMergeTwoLargeRoots(t *testing.T) {
	knownbug.Expect(t, "the query gives .*the disk is full", func(t *testing.T) { readTwoRootsAsOne(t, 0, 4000) })
}

func readTwoRootsAsOne(t *testing.T, free int64, each int) {
	disk := newMeteredDisk()
	station, boat := BoatWithAPatch(t, disk)
	var roots []history.Version
	for _, id := range []string{"left", "right"} {
		side := boat.Sea.Add()
		var puts []string
		for i := range each {
			puts = append(puts, Put(fmt.Sprint(i, id), fmt.Sprintf(`"note":"%x"`, chunk.Sum(fmt.Append(nil, i, id)).String())))
		}
		side.CommitLines(puts...)
		Check(t, side.Commits.Seal())
		roots = append(roots, history.Settled(Must(station.Roots.Merge(ctx, side.Head())).Hash))
		Must(boat.Ask(roots[len(roots)-1], view.Query{}))
	}
	boat.Restart()
	disk.room.Store(disk.used("/") + free) // less than the reserve
	if got, err := boat.Ask(history.Union(roots...), view.Query{}); err != nil || len(got) != 2*each {
		t.Errorf("the query gives %d records, and %v", len(got), err)
	}
}
