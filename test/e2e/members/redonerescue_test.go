package members_test

import (
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	. "tidewater/test/harness"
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

// redo expects a file to be refused with nothing changed, and does what the error says. It returns the last root.
func (w wreck) redo(p *TestPeer, file string) (root string) {
	w.t.Helper()
	had := p.Core().DB.Head().Tips
	_, err := p.Commit(Patient, strings.NewReader(file), CommitOptions{})
	isNew := func(tip history.Tip) bool { return !slices.Contains(had, tip) }
	if !errors.Is(err, ErrBadInput) || slices.ContainsFunc(p.Core().DB.Head().Tips, isNew) {
		w.t.Fatalf("the file gives %v, and the head is %v", err, p.Core().DB.Head())
	}
	p.MustSync()
	for _, undoer := range regexp.MustCompile(`[0-9a-f]{40,}`).FindAllString(err.Error(), -1) {
		root = mustRevert(p, undoer)
	}
	return root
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
		for _, by := range []string{"a_station", "a_boat_that_has_not_heard_of_it"} {
			t.Run(name+"/"+by, func(t *testing.T) {
				w := newWreck(t)
				rescuer := w.station
				if by != "a_station" {
					rescuer = w.fleet.Join("boat")
				}
				voyage(w)
				root := rescuer.MustCommit(w.print())
				for round := range 4 {
					if round > 0 {
						root = w.redo(rescuer, w.print())
					}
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
		w.redo(w.station, w.print())
		showsWithoutConflict(w.station, w.All(""))
	})
	t.Run("of_a_haul_that_has_moved", func(t *testing.T) {
		const inHaul = `"datasetName":"d","eventID":"h","parentEventID":"s1"`
		w := newWreck(t)
		w.station.MustCommit(Patch(1, inHaul))
		w.MustCommit(Put(5), Patch(5, inHaul))
		mustRevert(w.station, w.station.MustCommit(w.print()))
		w.station.MustCommit(Patch(1, `"parentEventID":"s2"`))
		w.redo(w.station, w.print())
		Must(w.station.Get(Patient, IDOf(5), ""))
	})
	t.Run("leaves_what_was_written_since", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Patch(1, `"n":1`), Put(5))
		file := w.print()
		mustRevert(w.station, w.station.MustCommit(file))
		w.station.MustCommit(Patch(1, `"n":7`))
		w.redo(w.station, file)
		w.station.MustCommit(file)
		w.MustCommit(Patch(1, `"n":7`))
		showsWithoutConflict(w.station, w.All(""))
	})
}

func TestRescue_AfterItsRevertLeavesCarriedCommits(t *testing.T) {
	t.Parallel()
	f, skua, tern := carrying(t)
	station := f.Stations[0]
	root := station.MustCommit(wreck{TestPeer: skua, t: t}.print())
	for range 3 {
		showsWithoutConflict(station, skua.All(""))
		root = mustRevert(station, root)
		showsWithoutConflict(station, tern.All(""))
		station.MustSync()
		root = mustRevert(station, root)
	}
}

func TestRescue_OfNewCommitsUndoesNoRevert(t *testing.T) {
	t.Run("of_a_carrier", func(t *testing.T) {
		w := newWreck(t)
		tern := wreck{TestPeer: w.fleet.Join("boat"), t: t}
		tern.MustSync()
		tern.MustCommit(Put(6))
		want := tern.All("")
		w.MustCommit(Remove(1), Patch(2, `"bad":1`))
		byFile(w.TestPeer, tern.TestPeer)
		mustRevert(w.station, w.station.MustCommit(w.print()))
		for range 2 {
			w.station.MustCommit(tern.print())
			showsWithoutConflict(w.station, want)
		}
	})
	t.Run("after_two_rescues", func(t *testing.T) {
		w := newWreck(t)
		for i := range 2 {
			w.MustCommit(Put(5 + i))
			mustRevert(w.station, w.station.MustCommit(w.print()))
		}
		w.MustCommit(Put(7))
		r := Must(w.station.Commit(Patient, strings.NewReader(w.print()), CommitOptions{}))
		if r.Edits != 1 || r.Skipped != 2 {
			t.Errorf("the file gives %+v", r)
		}
		mustRevert(w.station, r.Root)
		showsWithoutConflict(w.station, w.ashore)
	})
	t.Run("that_delete_a_record", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Patch(1, `"n":1`))
		w.MustCommit(Put(5))
		for range 2 {
			if r, err := w.station.Commit(Patient, strings.NewReader(w.print()), CommitOptions{}); !errors.Is(err, ErrBadInput) {
				mustRevert(w.station, Must(r, err).Root)
			}
		}
		w.MustCommit(Remove(5))
		w.station.MustCommit(w.print())
		showsWithoutConflict(w.station, w.ashore)
	})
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

func TestRescue_NamesTheRevertsThatKeepItsCommitsUndone(t *testing.T) {
	commit := func(w wreck) CommitResult {
		return Must(w.station.Commit(Patient, strings.NewReader(w.print()), CommitOptions{}))
	}
	// Each returns the reverts that stand at its end, the newest first. The boat has patched record 1.
	for name, story := range map[string]func(w wreck, rescue string) []string{
		"none": func(wreck, string) []string { return nil },
		"one":  func(w wreck, rescue string) []string { return []string{mustRevert(w.station, rescue)} },
		"under_an_undone_edit": func(w wreck, rescue string) []string {
			undoer := mustRevert(w.station, rescue)
			mustRevert(w.station, w.station.MustCommit(Patch(1, `"n":5`)))
			return []string{undoer}
		},
		"redone": func(w wreck, rescue string) []string {
			mustRevert(w.station, mustRevert(w.station, rescue))
			return nil
		},
		"redone_and_undone_again": func(w wreck, rescue string) []string {
			mustRevert(w.station, mustRevert(w.station, rescue))
			w.station.MustSync()
			return []string{mustRevert(w.station, rescue)}
		},
		"of_two_rescues": func(w wreck, rescue string) []string {
			first := mustRevert(w.station, rescue)
			w.station.MustSync()
			w.MustCommit(Put(7), Put(8))
			w.MustCommit(Put(9))
			return []string{mustRevert(w.station, commit(w).Root), first}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWreck(t)
			w.MustCommit(Patch(1, `"n":1`))
			want := story(w, commit(w).Root)
			w.MustCommit(Put(6))
			r := commit(w)
			if !slices.Equal(r.UndoneBy, want) || r.UndoneUnknown || !w.station.Has(IDOf(6)) {
				t.Fatalf("the file gives %+v, and the reverts are %q", r, want)
			}
			for _, undoer := range r.UndoneBy {
				mustRevert(w.station, undoer)
			}
			if name != "under_an_undone_edit" && !slices.Equal(w.station.All(""), w.All("")) {
				t.Errorf("the head has %q", w.station.All(""))
			}
		})
	}
	t.Run("in_its_refusal_although_they_are_written_over", func(t *testing.T) {
		w := newWreck(t)
		w.MustCommit(Patch(1, `"n":1`))
		undoer := mustRevert(w.station, commit(w).Root)
		mustRevert(w.station, w.station.MustCommit(Patch(1, `"n":5`)))
		_, err := w.station.Commit(Patient, strings.NewReader(w.print()), CommitOptions{})
		if !errors.Is(err, ErrBadInput) || !strings.Contains(err.Error(), undoer) {
			t.Errorf("the file gives %v", err)
		}
	})
}

func TestRescue_OfARevertKeepsEachValuesCredit(t *testing.T) {
	for _, by := range []string{"the_station", "the_boat", "an_earlier_rescue"} {
		t.Run("imported_by_"+by, func(t *testing.T) {
			w := newWreck(t)
			importer := w.TestPeer
			if by == "the_station" {
				importer = w.station
			}
			titles := map[int]string{10: "Cod survey", 11: "Sole survey", 12: ""}
			for n, title := range titles {
				Must(importer.Import(Patient, Sightings(n, n+1), ImportOptions{Message: credit.Credit{Title: title}.Message("")}))
			}
			if by == "an_earlier_rescue" {
				w.station.MustCommit(w.print())
			}
			if w.station.MustSync(); by != "the_boat" {
				w.TestPeer = w.fleet.Join("boat")
				w.MustSync()
			}
			mistake := w.MustCommit(Remove(10), Remove(11), Remove(12))
			mustRevert(w.TestPeer, mistake)
			w.station.MustCommit(w.print())
			check := func(when string) {
				for n, title := range titles {
					q := Query{Filter: Filter{IDFrom: IDOf(n), IDTo: IDOf(n) + "0"}, Credits: true}
					var got []string
					r := Must(w.station.Query(Patient, q, io.Discard))
					for _, d := range r.Credits.Datasets {
						got = append(got, d.Title)
					}
					if strings.Join(got, ", ") != title || r.Records != 1 || r.Credits.Incomplete {
						t.Errorf("%s, the record of %q has the credits %+v", when, title, r.Credits)
					}
				}
			}
			check("at once")
			w.station.MustSync()
			check("once settled")
			mustRevert(w.station, w.station.MustCommit(Remove(10), Remove(11), Remove(12)))
			check("after another revert")
		})
	}
}
