package tags_test

import (
	"slices"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// A commit's root is its base and some commits. Only the base has an age, which settling those doesn't renew.
func TestRetention_StartsAgainWhenARootIsBuiltOn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(5)
	station, boat := f.Stations[0], f.Join("boat")
	base := Must(chunk.ParseHash(boat.MustSync().Root))
	station.Rewrite(5, 1)
	f.AwaitCheckpoint()
	station.LastHeadAt(base, time.Now().Add(-2*time.Hour))
	root := boat.MustCommit(Put(100))
	want := boat.All(root)
	boat.MustSync()
	Stop(boat)
	Eventually(t, "no work needed the base", func() bool {
		needed := append(Must(station.Core().DB.InUse(Patient)), station.Core().WorkingStation().Custody().Checkpoint()...)
		return !slices.Contains(needed, base) && Must(station.Status(Patient)).Unsettled == 0
	})
	station.CollectWith(time.Hour)
	station.Shows(root, want)
}

func TestKnownBugACommitOnACollectedRootCannotBeReverted(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "collected", func(t *testing.T) {
		f := NewFleet(t, 1, 5)
		f.Load(5)
		station, boat := f.Stations[0], f.Join("boat")
		base := boat.MustSync().Root
		Stop(boat)
		station.Rewrite(5, 1)
		Eventually(t, "the base was given up", func() bool { station.CollectWith(Brief); return station.HasGivenUp(base) })
		Start(boat)
		root := boat.MustCommit(Put(1))
		boat.MustSync()
		_, err := station.Revert(Patient, RevertOptions{Root: root})
		Check(t, err)
	})
}
