package attack

import (
	"testing"

	"tidewater"
	"tidewater/internal/model/history"
)

// Their descriptions are more than one call, or one batch of notes, can take.
//
//test:norace
func TestAnyAmountOfCarriedCommitsGetsThroughASwapAndLetsABoatSync(t *testing.T) {
	f := newFleet(t, 1)
	station, boat, second, r := f.stations[0], f.join("boat").serve(), f.join("boat"), f.rogue("boat")
	second.put("second")
	var tips []history.Tip
	for range 5000 {
		tips = append(tips, never())
	}
	parent := r.empty.With(tips...)
	var runs []signed
	for range 66 << 20 / len(history.Marshal(parent)) {
		runs = append(runs, r.start(parent, "rogue"))
	}
	r.swap(boat, tipsOf(runs...), runs)
	check(t, r.Node.Close())

	if swapped := must(second.Sync(patient, tidewater.SyncOptions{Peer: boat.addr})); swapped.Carried != int64(len(runs)) {
		t.Fatalf("the second boat carries %d commits of %d", swapped.Carried, len(runs))
	}
	station.holds(second.sync(station).Root, "second")
}
