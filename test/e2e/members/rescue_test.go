package members_test

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
)

func TestRescue_ByABoatThatHadSwapped(t *testing.T) {
	t.Parallel()
	for _, revoked := range []string{"before", "after"} {
		t.Run("revoked "+revoked, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			wreck, tern := f.Join("boat"), f.Join("boat")
			wreck.MustCommit(Put(1))
			wreck.MustCommit(Put(2))
			if byFile(wreck, tern); revoked == "before" {
				revoke(f, wreck)
			}
			tern.MustCommit(editsOf(wreck, Filter{}))
			if revoke(f, wreck); tern.MustSync().SetAside != 0 {
				t.Error("rescued commits stay aside")
			}
			f.Stations[0].MustSync()
			holds(f.Stations[0], 1, 2)
		})
	}
}

func TestRescue_FiltersKeepDeletes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		parts []Filter
		want  []int
	}{
		"an empty list":       {[]Filter{{Species: []string{}, Where: []string{}, Taxon: []string{}, Dataset: []string{}}}, []int{0, 4}},
		"both ranges of ids":  {[]Filter{{IDTo: IDOf(2)}, {IDFrom: IDOf(2)}}, []int{0, 4}},
		"one range":           {[]Filter{{IDTo: IDOf(2)}}, []int{0, 2}},
		"a species":           {[]Filter{{Species: []string{"Species 2"}}}, []int{0, 1}},
		"one put and deleted": {[]Filter{{Species: []string{"Species 3", "Species 4"}}}, []int{0, 1, 2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			f.Load(3)
			wreck := f.Join("boat")
			wreck.MustCommit(Remove(1), Put(3), Put(4))
			wreck.MustCommit(Remove(2), Remove(3))
			revoke(f, wreck)
			for _, part := range c.parts {
				f.Stations[0].MustCommit(editsOf(wreck, part))
			}
			holds(f.Stations[0], c.want...)
			var list strings.Builder
			if Check(t, wreck.Pending(Patient, c.parts[0], &list)); len(c.parts[0].Species) == 0 && !strings.Contains(list.String(), IDOf(1)) {
				t.Errorf("pending lacks a delete:\n%s", &list)
			}
		})
	}
}

func TestRescue_IsUndoneByOneRevert(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"pending", "settled", "on another peer"} {
		t.Run(when, func(t *testing.T) {
			f := NewFleet(t, 1, 4)
			f.Load(3)
			wreck, tern := f.Join("boat"), f.Join("boat")
			Must(wreck.Import(Patient, Sightings(2, 5), ImportOptions{}))
			wreck.MustCommit(Remove(0), Patch(2, `"n":1`), Patch(3, `"n":1`))
			wreck.MustCommit(Patch(1, `"n":1`), Put(5))
			Must(wreck.Commit(Patient, strings.NewReader(Put(6)), CommitOptions{Parent: f.Loaded}))
			tern.MustCommit(Patch(1, `"n":2`), Put(7))
			before, file := tern.All(""), editsOf(wreck, Filter{})
			root, again := tern.MustCommit(file), tern.MustCommit(file)
			after := tern.All("")
			if when != "pending" {
				tern.MustSync()
			}
			if when == "on another peer" {
				tern = f.Join("boat")
			}
			if r := Must(tern.Revert(Patient, RevertOptions{Root: again})); r.Edits != 0 {
				t.Errorf("the revert of a rescue that added nothing gives %+v", r)
			}
			undone := Must(tern.Revert(Patient, RevertOptions{Root: root}))
			if got := tern.All(""); undone.LeftAloneCount != 0 || !slices.Equal(got, before) {
				t.Fatalf("the revert gives %+v and %v, want %v", undone, got, before)
			}
			if Must(tern.Revert(Patient, RevertOptions{Root: undone.Root})); !slices.Equal(tern.All(""), after) {
				t.Error("a revert of the revert doesn't bring the rescue back")
			}
		})
	}
}

func TestPending_LeavesOutASettledCommitThatAFileBringsBack(t *testing.T) {
	t.Run("after_a_restart", func(t *testing.T) { checkSettledCommitIsLeftOut(t, true, ErrPartial) })
	t.Run("while_it_has_the_proof", func(t *testing.T) { checkSettledCommitIsLeftOut(t, false, nil) })
}

func checkSettledCommitIsLeftOut(t *testing.T, restart bool, want error) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	tern := f.Join("boat")
	tern.MustCommit(Put(1))
	var stick, list bytes.Buffer
	Must(tern.SyncToFile(Patient, &stick))
	Stop(tern)
	restore := tern.BackUp()
	tern.OpenAtRest()
	for n := 2; n < 5; n++ {
		tern.MustSync()
		tern.MustCommit(Put(n))
	}
	restore()
	tern.OpenAtRest()
	tern.MustSync()
	if restart { // so that it forgets the runs by which that sync proved its commit settled
		Stop(tern)
		tern.OpenAtRest()
	}
	f.CutOff(true)
	tern.MustCommit(Put(5))
	Must(tern.SyncFromFile(Patient, &stick))
	err := tern.Pending(Patient, Filter{}, &list)
	if got := list.String(); !errors.Is(err, want) || strings.Contains(got, IDOf(1)) || !strings.Contains(got, IDOf(5)) {
		t.Errorf("pending gives %v, and\n%s", err, got)
	}
}

func TestRescue_OfPartsWithAGapIsUndoneWhole(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	wreck, station := f.Join("boat"), f.Stations[0]
	for n := range 3 {
		wreck.MustCommit(Put(n))
	}
	file := editsOf(wreck, Filter{Species: []string{"Species 0", "Species 2"}})
	for _, before := range []uint32{0, 2} { // as the first and last part of a large command
		header := history.Header{Kind: history.Edit, Before: before, After: 2 - before}
		plain := regexp.MustCompile(`"header":".."`).FindString(file)
		file = strings.Replace(file, plain, fmt.Sprintf(`"header":"%x"`, header.Append(nil)), 1)
	}
	root := station.MustCommit(file)
	holds(station, 0, 2)
	Must(station.Revert(Patient, RevertOptions{Root: root}))
	holds(station)
}

func TestRescue_FiltersWhatIsSetAsideAsItsAuthorWould(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(3)
	wreck, tern := f.Join("boat"), f.Join("boat")
	const name = `"scientificName":"Gadus morhua"`
	wreck.MustCommit(Put(3), Remove(2))
	wreck.MustCommit(Patch(1, name), Patch(3, name))
	byFile(wreck, tern)
	revoke(f, wreck)
	f.Stations[0].MustCommit(Put(4))
	f.Stations[0].MustSync()
	tern.MustSync()
	for species, edits := range map[string]int{"Gadus morhua": 3, "Species 1": 0, "Species 2": 1, "Species 3": 0} {
		filter := Filter{Species: []string{species}}
		if got, want := editsOf(tern, filter), editsOf(wreck, filter); got != want || strings.Count(got, `"op"`) != edits {
			t.Errorf("for %s the holder prints\n%s\nand the author\n%s", species, got, want)
		}
	}
}

func TestRescue_ByAHolderThatHasNotSyncedCopiesNothingSettled(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	wreck, tern := f.Join("boat"), f.Join("boat")
	wreck.MustCommit(Put(1), Put(2))
	byFile(wreck, tern)
	wreck.MustSync()
	f.Stations[0].MustCommit(Remove(1))
	f.Stations[0].MustSync()
	revoke(f, wreck)
	tern.MustCommit(editsOf(tern, Filter{}))
	tern.MustSync()
	showsWithoutConflict(tern, []string{Sighting(2) + "\n"})
}

func TestRescue_ThenTheHandedOverOriginalSettles(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 2, 4)
	wreck, station := f.Join("boat"), f.Stations[0]
	wreck.MustCommit(Put(1), Put(2))
	handedOver := wreck.LastRun()
	wreck.MustCommit(Remove(1), Patch(2, `"tag":"corrected"`))
	station.MustCommit(editsOf(wreck, Filter{}))
	rescued := station.MustSync().Root
	f.Relay(f.Stations[1], wreck, handedOver)
	Eventually(t, "the original settled", func() bool { return station.MustSync().Root != rescued })
	showsWithoutConflict(station, wreck.All(""))
}

func showsWithoutConflict(p *TestPeer, want []string) {
	p.T.Helper()
	var conflicts strings.Builder
	if Check(p.T, p.Conflicts(Patient, "", &conflicts)); conflicts.Len() > 0 || !slices.Equal(p.All(""), want) {
		p.T.Errorf("the head has %v, want %v; its conflicts are %s", p.All(""), want, &conflicts)
	}
}

func TestHistory_ListsAnOriginalThatSettlesAfterItsCopyWasCorrected(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(3)
	station, tern := f.Stations[0], f.Join("boat")
	original := tern.MustCommit(Patch(1, `"n":2`))
	station.MustCommit(editsOf(tern, Filter{}))
	station.MustSync()
	station.MustCommit(Patch(1, `"n":3`))
	station.MustSync()
	root := tern.MustSync().Root
	for _, p := range []*TestPeer{station, tern} {
		h := Must(p.History(Patient, IDOf(1), root))
		if len(h.Changes) != 4 || !slices.ContainsFunc(h.Changes, func(c Change) bool { return c.Root == original }) {
			t.Errorf("the history is %+v", h)
		}
	}
}
