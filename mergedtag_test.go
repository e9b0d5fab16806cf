package tidewater

import "testing"

func TestATagOfAnothersMergeOutlivesThatPeer(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(50)
	station, merger := f.stations[0], f.join("boat").serve(ServeOptions{ManualSync: true})
	boat, older := f.join("boat"), f.join("boat")
	merger.sync()
	own := merger.commit(put(100))
	station.commit(put(101))
	merged := must(merger.Merge(patient, []string{own, station.sync().Root}))
	want := merger.all(merged)
	eventually(t, "the boat attended", func() bool { return len(station.node.Attending()) == 1 })
	check(t, older.db.Tag("paper", must(older.db.Resolve(patient, merged)))) // as older builds did
	must(boat.Tag(patient, "paper", merged))
	station.commit(put(102))
	station.sync()
	merger.sync()
	stop(merger)
	boat.shows("paper", want)
	older.shows("paper", want)
}
