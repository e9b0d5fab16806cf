package atlas_test

import (
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
)

func TestAFullDiskReadsTwoRootsAsOne(t *testing.T) { readTwoRootsAsOne(t, 700<<10) }

func TestADiskWithNoByteFreeReadsTwoRootsAsOne(t *testing.T) { readTwoRootsAsOne(t, 0) }

func readTwoRootsAsOne(t *testing.T, free int64) {
	disk := newMeteredDisk()
	station, boat := BoatWithAPatch(t, disk)
	var roots []history.Version
	for _, id := range []string{"left", "right"} {
		side := boat.Sea.Add()
		side.CommitLines(Put(id, ""))
		Check(t, side.Commits.Seal())
		roots = append(roots, history.Settled(Must(station.Roots.Merge(ctx, side.Head())).Hash))
		Must(boat.Ask(roots[len(roots)-1], view.Query{}))
	}
	boat.Restart()
	disk.room.Store(disk.used("/") + free) // less than the reserve
	if got, err := boat.Ask(history.Union(roots...), view.Query{}); err != nil || len(got) != 2 {
		t.Errorf("the query gives %v, and %v", got, err)
	}
}
