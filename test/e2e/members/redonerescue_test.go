package members_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// A wreck is a boat whose commits are rescued. Records 0 to 3 are ashore.
type wreck struct {
	*TestPeer
	t       *testing.T
	station *TestPeer
	fleet   *Fleet
	ashore  []string
}

func newWreck(t *testing.T) wreck {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Stations[0].MustCommit(Put(0), Put(1), Put(2), Put(3))
	f.Stations[0].MustSync()
	skua := f.Join("boat")
	skua.MustSync()
	return wreck{skua, t, f.Stations[0], f, skua.All("")}
}

// print returns its file without the lines that have any of some texts.
func (w wreck) print(without ...string) string {
	var file strings.Builder
	Check(w.t, w.PendingEdits(Patient, Filter{}, &file))
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(file.String())), func(line string) bool {
		return slices.ContainsFunc(without, func(text string) bool { return strings.Contains(line, text) })
	}), "")
}

func mustRevert(p *TestPeer, root string) string {
	return Must(p.Revert(Patient, RevertOptions{Root: root})).Root
}

func TestRescue_AfterItsRevert(t *testing.T) {
	for name, voyage := range map[string]func(wreck){
		"one_commit": func(w wreck) { w.MustCommit(Put(5), Put(6), Patch(1, `"n":1`), Remove(2)) },
		"one_import": func(w wreck) { Must(w.Import(Patient, Sightings(5, 8), ImportOptions{})) },
		"several": func(w wreck) {
			Must(w.Import(Patient, Sightings(5, 8), ImportOptions{}))
			w.MustCommit(Patch(5, `"n":1`), Patch(1, `"n":1,"m":1`), Remove(2))
		},
	} {
		for _, by := range []string{"a_station", "a_later_file", "a_boat_that_has_not_heard_of_it"} {
			t.Run(name+"/"+by, func(t *testing.T) {
				w := newWreck(t)
				rescuer := w.station
				if by != "a_station" {
					rescuer = w.fleet.Join("boat")
				}
				voyage(w)
				for round := range 4 {
					if round == 1 && by == "a_later_file" {
						w.MustCommit(Patch(5, `"n":2`), Remove(6), Patch(1, `"n":2`), Put(9))
					}
					root := rescuer.MustCommit(w.print())
					showsWithoutConflict(rescuer, w.All(""))
					if again := Must(rescuer.Commit(Patient, strings.NewReader(w.print()), CommitOptions{})); again.Edits > 0 {
						t.Errorf("in round %d a file that stands gives %+v", round, again)
					}
					rescuer.MustSync()
					mustRevert(w.station, root)
					w.station.MustSync()
					if showsWithoutConflict(w.station, w.ashore); t.Failed() {
						t.Fatal("that was round", round)
					}
				}
			})
		}
	}
	t.Run("without_the_bad_lines", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Put(5), Patch(1, `"n":1`))
		want := w.All("")
		w.MustCommit(Patch(2, `"bad":1`))
		mustRevert(w.station, w.station.MustCommit(w.print()))
		w.station.MustCommit(w.print(`"bad"`))
		showsWithoutConflict(w.station, want)
		w.station.MustCommit(w.print())
		showsWithoutConflict(w.station, w.All(""))
	})
	t.Run("without_some_lines_of_a_record", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Put(5), Put(6))
		w.MustCommit(Patch(5, `"bad":1`))
		mustRevert(w.station, w.station.MustCommit(w.print()))
		if _, err := w.station.Commit(Patient, strings.NewReader(w.print(`"bad"`)), CommitOptions{}); !errors.Is(err, ErrBadInput) {
			t.Errorf("it gives %v", err)
		}
		showsWithoutConflict(w.station, w.ashore)
	})
	t.Run("of_two_rescues", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Patch(1, `"n":1`))
		first := w.station.MustCommit(w.print())
		w.MustCommit(Patch(1, `"n":2`))
		mustRevert(w.station, w.station.MustCommit(w.print()))
		mustRevert(w.station, first)
		w.station.MustSync()
		root := w.station.MustCommit(w.print())
		showsWithoutConflict(w.station, w.All(""))
		mustRevert(w.station, root)
		showsWithoutConflict(w.station, w.ashore)
	})
	t.Run("leaves_what_was_written_since", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Patch(1, `"n":1`), Put(5))
		file := w.print()
		mustRevert(w.station, w.station.MustCommit(file))
		w.station.MustCommit(Patch(1, `"n":7`))
		w.station.MustCommit(file)
		w.MustCommit(Patch(1, `"n":7`))
		showsWithoutConflict(w.station, w.All(""))
	})
}

func TestRescue_AfterItsRevertLeavesCarriedCommits(t *testing.T) {
	t.Parallel()
	f, skua, tern := carrying(t)
	station := f.Stations[0]
	for round := range 3 {
		if round == 1 {
			skua.MustCommit(Patch(1, `"n":1`), Patch(2, `"n":1`))
		}
		root := station.MustCommit(wreck{TestPeer: skua, t: t}.print())
		showsWithoutConflict(station, skua.All(""))
		mustRevert(station, root)
		showsWithoutConflict(station, tern.All(""))
		station.MustSync()
	}
}

func TestRescue_AgainLeavesOneCopyThatWasReverted(t *testing.T) {
	w := newWreck(t)
	w.MustCommit(Put(5))
	want := w.All("")
	Must(w.Commit(Patient, strings.NewReader(Patch(1, `"bad":1`)), CommitOptions{Message: "bad"}))
	w.station.MustCommit(w.print())
	for _, c := range Must(w.station.Log(Patient, "", 10)) {
		if c.Message == "bad" {
			mustRevert(w.station, c.Root)
		}
	}
	w.station.MustCommit(w.print())
	showsWithoutConflict(w.station, want)
}

func TestKnownBugAnotherFoldersFileLeavesARecordUndone(t *testing.T) {
	w := newWreck(t)
	tern := w.fleet.Join("boat")
	tern.MustSync()
	w.MustCommit(Put(5))
	byFile(w.TestPeer, tern)
	w.MustCommit(Patch(5, `"bad":1`))
	tern.MustCommit(Put(6))
	mustRevert(w.station, w.station.MustCommit(w.print()))
	w.TestPeer = tern
	w.station.MustCommit(w.print())
	Must(w.station.Get(Patient, IDOf(6), ""))
	knownbug.Expect(t, "the head has", func(t *testing.T) {
		if got := w.station.All(""); !slices.Equal(got, tern.All("")) {
			t.Errorf("the head has %q", got)
		}
	})
}
