package tidewater

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

func TestBoatsSwapCommitsServeChunksAndCarryThemAshore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.load(600)
	station := f.stations[0]
	a, b := f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
	must(a.Keep(patient, west))
	must(b.Keep(patient, east))
	station.commit(put(3000))
	station.sync()
	later := f.join("boat") // on a base that the others lack
	f.cutOff(true)

	a.commit(patch(1, `"count":1`), put(1000))
	b.commit(patch(19, `"count":2`), remove(18))
	swapped := a.syncWith(b.addr())
	if theirs := must(b.Status(patient)); swapped.Settled || swapped.Commits != 1 || swapped.Edits != 2 || swapped.Root != theirs.Root || theirs.Pending != 2 {
		t.Errorf("after a swap, one boat says %+v, and the other %+v", swapped, theirs)
	}
	seen := must(a.ask(patient, Query{Filter: east})) // from the other boat's kept area

	later.commit(put(1019))
	later.syncWith(b.addr())
	if carried := a.syncWith(b.addr()).Carried; carried != 1 || must(b.Status(patient)).Carried != 1 {
		t.Errorf("%d commits are carried", carried)
	}
	check(t, errors.Join(b.Close(), later.Close()))
	a.restart()
	f.cutOff(false)
	result := a.sync()
	if result.Commits != 3 || result.Carried != 0 || !a.has(idOf(1019)) {
		t.Errorf("ashore: %+v", result)
	}
	want := slices.DeleteFunc(must(station.ask(patient, Query{Filter: east, Root: result.Root, Scan: true})),
		func(line string) bool { return strings.Contains(line, idOf(1019)) })
	if !slices.Equal(seen, want) {
		t.Errorf("at sea the boat saw %d records, which are not the %d ashore", len(seen), len(want))
	}
}

func TestKeepingAgainInAnotherIndexLeavesPendingEditsReadable(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 5)
	f.load(4000)
	boat := f.join("boat")
	boat.sync()
	species := Filter{Species: []string{"Species 1"}}
	kept := Filter{Species: species.Species, BBox: west.BBox}
	must(boat.ask(patient, Query{Filter: west}))
	must(boat.Keep(patient, kept))
	was := must(boat.db.Kept())[0].Range
	must(boat.ask(patient, Query{Filter: species}))
	f.cutOff(true)
	boat.commit(patch(2, `"note":1`)) // in the west, and of another species
	must(boat.Keep(patient, kept))
	if must(boat.db.Kept())[0].Range == was {
		t.Fatal("it is still kept in the same index")
	}
	boat.reopen(Options{})
	if _, err := boat.ask(hasty, Query{Filter: kept}); err != nil {
		t.Error(err)
	}
}

func TestACrowdedRecordWhoseSharesAreAshoreHidesNoOtherConflict(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	shore, boat := desk{f.stations[0].Peer, t}, f.join("boat")
	base := boat.sync().Root
	shore.crowd(base, `"x":1,`)
	shore.on(base, putA(`"x":2`))
	f.stations[0].sync()
	base = boat.sync().Root
	must(boat.db.Query(patient, boat.db.Head(), atlas.Query{Range: index.Conflicts}, func([]byte, record.State) error { return nil }))
	for _, x := range []string{"1", "2"} {
		desk{boat.Peer, t}.on(base, `{"op":"put","doc":{"occurrenceID":"b","x":`+x+`}}`)
	}
	f.cutOff(true)
	var out strings.Builder
	if err := boat.Conflicts(atlas.Offline(patient), "", &out); !errors.Is(err, ErrPartial) || !strings.HasPrefix(out.String(), `{"id":"b"`) {
		t.Errorf("it lists %.100q: %v", out.String(), err)
	}
}
