package undo_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/blame"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	. "tidewater/test/harness"
)

func TestUndoingADeleteKeepsTheRecordsConflicts(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, SetA(`"x":2`))
	if r := d.undo(d.on("", deleteA)); len(r.LeftAlone) > 0 {
		t.Errorf("it lists %v", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=1 a.x=2")
}

func TestRevertOfAResolutionBringsTheConflictBack(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, SetA(`"x":2`))
	shown := sightOf(d.Peer).docs["a"]["x"]
	if r := d.undo(Must(d.Resolve(Patient, Resolution{ID: "a", Field: "x", Value: shown})).Root); r.LeftAloneCount > 0 {
		t.Errorf("it reports %+v", r)
	}
	if holdsValues(t, d.Peer, "a.x=1 a.x=2"); !bytes.Equal(sightOf(d.Peer).docs["a"]["x"], shown) {
		t.Error("the other value is shown")
	}
}

func TestUndoingOneSideOfAConflictKeepsTheOther(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	first, second := d.on(base, SetA(`"x":1`)), d.on(base, SetA(`"x":2`))
	if r := d.undo(first); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" {
		t.Errorf("it lists %v", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=2")
	if r := d.undo(second); r.LeftAloneCount > 0 {
		t.Errorf("undoing the other too lists %v", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=0")
}

func TestUndoingAnImportKeepsAConflictThatItLeftAsItWas(t *testing.T) {
	d := newDesk(t)
	empty := Must(d.Status(Patient)).Root
	d.bring("", DocA(`"x":1,"y":1`))
	for sightOf(d.Peer).docs["a"]["y"][0] != '2' { // until the clock has moved on
		d.on(empty, PutA(`"y":2`))
	}
	if r := d.undo(d.bring("", DocA(`"x":2,"y":1`))); r.LeftAloneCount > 0 || sightOf(d.Peer).docs["a"]["y"][0] != '2' {
		t.Errorf("it lists %v, or the other y is shown", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=1 a.y=1 a.y=2")
}

func TestOnlyUndoingItsImportMakesARowCountAgain(t *testing.T) {
	d := newDesk(t)
	imported := d.bring("", DocA(`"x":1`))
	d.undo(d.undo(imported).Root)
	d.undo(d.on("", SetA(`"x":300`)))
	d.undo(d.on("", deleteA))
	d.on("", SetA(`"x":30`))
	d.bring("", DocA(`"x":1`))
	holdsValues(t, d.Peer, "a.x=30")

	// A wrong file is undone, put right and imported, without a conflict.
	d.undo(d.bring("", `{"occurrenceID":"b","x":1,"y":1}`))
	d.bring("", `{"occurrenceID":"b","x":2}`)
	d.undo(d.bring("", `{"occurrenceID":"b","x":3}`))
	d.bring("", `{"occurrenceID":"b","x":4}`)
	holdsValues(t, d.Peer, "a.x=30 b.x=4")
}

func TestAReadersRevertIsBadInput(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	root, reader := f.Stations[0].MustCommit(PutA(`"x":1`)), f.Join("reader")
	f.Stations[0].MustSync()
	reader.MustSync()
	if _, err := reader.Revert(Patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) {
		t.Errorf("it gives %v", err)
	}
}

func TestUndoingKeepsEveryCredit(t *testing.T) {
	d := newDesk(t)
	var wrong, deletes []string
	for i := range 6 {
		c := Credit{Title: fmt.Sprint("Survey ", i), Licence: "CC-BY" + strings.Repeat("-NC", i%2), Citation: strings.Repeat(fmt.Sprint("Author ", i, ", "), 100)}
		d.bring(c.Message(""), fmt.Sprintf(`{"occurrenceID":"r%d","x":1,"y":1}`, i))
		wrong, deletes = append(wrong, fmt.Sprintf(`{"occurrenceID":"r%d","x":2,"y":1}`, i)), append(deletes, fmt.Sprintf(`{"op":"delete","id":"r%d"}`, i))
	}
	credits := func() string {
		return strings.Join(Must(d.Query(Patient, Query{Count: true, Credits: true}, nil)).Credits.Lines(), "\n")
	}
	want := credits()
	if d.undo(d.on("", deletes...)); credits() != want {
		t.Errorf("after a delete is undone, the credits are %.300s", credits())
	}
	if d.undo(d.bring(Credit{Licence: "CC0"}.Message(""), wrong...)); credits() != want {
		t.Errorf("after an import is undone, the credits are %.300s", credits())
	}
}

//test:large
func TestUndoingLeavesWhatOthersWroteToACrowdedRecord(t *testing.T) {
	d := newDesk(t)
	empty := Must(d.Status(Patient)).Root
	d.crowd(empty, `"x":1,`)
	for n := 2; ; n++ { // until the clock has moved on
		last := d.on(empty, PutA(fmt.Sprintf(`"x":%d,"pad":"%s"`, n, strings.Repeat("x", 900_000))))
		if string(sightOf(d.Peer).docs["a"]["x"]) == fmt.Sprint(n) {
			if r := d.undo(last); r.Edits > 0 || len(r.LeftAlone) != 1 || !sightOf(d.Peer).facts[fact{"a", "x", "1"}] {
				t.Errorf("it reports %+v", r)
			}
			return
		}
	}
}

func TestARevertLeavesAValueThatALaterCommandWroteAgain(t *testing.T) {
	d := newDesk(t)
	d.bring("", DocA(`"x":1,"y":1`))
	second := d.bring("", DocA(`"x":2,"y":2`))
	third := d.bring("", DocA(`"x":2,"y":3`))
	leaves := func(root, fields string) {
		t.Helper()
		if r := d.undo(root); fmt.Sprint(r.LeftAlone) != fields {
			t.Errorf("it has left %v alone, not %s", r.LeftAlone, fields)
		}
	}
	undo := func(root string) { Must(d.Revert(Patient, RevertOptions{Root: root, Message: "a slip"})) }
	leaves(second, "[{a [x y]}]")
	holdsValues(t, d.Peer, "a.x=2 a.y=3")
	undo(third) // which writes only y
	d.undo(second)
	holdsValues(t, d.Peer, "a.x=1 a.y=1")

	first := d.on("", SetA(`"x":5`))
	d.on("", SetA(`"x":5`))
	leaves(first, "[{a [x]}]")
	holdsValues(t, d.Peer, "a.x=5 a.y=1")

	first = d.on("", SetA(`"x":3,"y":3`))
	d.on("", SetA(`"x":3,"y":4`))
	d.on("", SetA(`"y":5`))
	leaves(first, "[{a [x y]}]")
	d.on("", SetA(`"x":5`))

	// What a revert brings back is not written since, whatever its message.
	first = d.on("", SetA(`"x":6`))
	d.on("", SetA(`"y":6`))
	undo(d.on("", SetA(`"x":7,"y":7`)))
	leaves(first, "[]")
	holdsValues(t, d.Peer, "a.x=5 a.y=6")
}

func TestImportsWithALicenceAreUndoneInTurnWhateverTheMessage(t *testing.T) {
	d := newDesk(t)
	licence := credit.Credit{Licence: "CC0"}.Message("")
	first, second := d.bring(licence, DocA(`"x":1,"y":1`)), d.bring(licence, DocA(`"x":1,"y":2`))
	for _, root := range []string{second, first} {
		if r := Must(d.Revert(Patient, RevertOptions{Root: root, Message: "a slip"})); len(r.LeftAlone) > 0 {
			t.Errorf("it has left %v alone", r.LeftAlone)
		}
	}
	holdsValues(t, d.Peer, "")
}

func TestARevertLeavesAValueThatWasWrittenBackByHand(t *testing.T) {
	d := newDesk(t)
	d.on("", PutA(`"x":1,"y":1`))
	first := d.on("", SetA(`"x":2,"y":2`))
	d.on("", SetA(`"x":3`))
	Must(d.Commit(Patient, strings.NewReader(SetA(`"x":2`)), CommitOptions{Message: "Revert to the first count"}))
	d.on("", SetA(`"y":2`))
	if r := d.undo(first); fmt.Sprint(r.LeftAlone) != "[{a [x y]}]" {
		t.Errorf("it has left %v alone", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=2 a.y=2")
}

func TestARevertOfAnotherEditDoesNotHideThatAValueWasWrittenAgain(t *testing.T) {
	d := newDesk(t)
	d.on("", PutA(`"x":1`))
	first := d.on("", SetA(`"x":2`))
	d.on("", SetA(`"x":2`))
	d.undo(d.on("", SetA(`"y":1`)))
	if r := d.undo(first); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" {
		t.Errorf("it has left %v alone", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=2")
}

func TestAValueIsWrittenAgainOnceTheRevertOfThatIsUndone(t *testing.T) {
	d := newDesk(t)
	d.on("", PutA(`"x":1,"y":1`))
	first := d.on("", SetA(`"x":2`))
	redone := d.undo(d.undo(d.on("", SetA(`"x":2,"y":2`))).Root).Root
	d.undo(first)
	holdsValues(t, d.Peer, "a.x=2 a.y=2")
	d.undo(redone)
	d.undo(first)
	holdsValues(t, d.Peer, "a.x=1 a.y=1")
}

// Each of these reverts writes over the one before it.
func TestCommitsThatRepeatAValueAreUndoneInTurn(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"station", "port", "sea"} {
		for _, imports := range []bool{true, false} {
			t.Run(fmt.Sprint(where, imports), func(t *testing.T) {
				t.Parallel()
				f := NewFleet(t, 1, 4)
				station, boat := f.Stations[0], f.Join("boat")
				d := desk{boat.Peer, t}
				if where == "station" {
					d.Peer = station.Peer
				}
				d.bring("", DocA(`"x":0,"y":0`))
				if boat.MustSync(); where == "sea" {
					Must(boat.Keep(Patient, Filter{}))
					Stop(station)
				}
				var roots []string
				for y := range 4 {
					if fields := fmt.Sprintf(`"x":1,"y":%d`, y+1); imports {
						roots = append(roots, d.bring("", DocA(fields)))
					} else {
						roots = append(roots, d.on("", SetA(fields)))
					}
				}
				for _, root := range slices.Backward(roots) {
					if where == "port" {
						boat.MustSync()
					}
					if r := d.undo(root); len(r.LeftAlone) > 0 {
						t.Errorf("it has left %v alone", r.LeftAlone)
					}
				}
				if r := Must(d.Get(Patient, "a", "")); string(r.Doc) != DocA(`"x":0,"y":0`) {
					t.Errorf("the record is %s", r.Doc)
				}
			})
		}
	}
}

// agreeing makes a patch, an import that is in conflict with it, and one that has the patch's value.
func agreeing(importer, patcher desk, pass func()) (patch, differing, agreed string) {
	importer.bring("", DocA(`"x":1,"y":1`))
	pass()
	patch = patcher.on("", SetA(`"x":2`))
	pass()
	differing = importer.bring("", DocA(`"x":3,"y":1`))
	agreed = importer.bring("", DocA(`"x":2,"y":2`))
	pass()
	return patch, differing, agreed
}

func TestRevertOfAnImportThatAgreedWithAnEdit(t *testing.T) {
	d := newDesk(t)
	_, _, agreed := agreeing(d, d, func() {})
	d.undo(agreed)
	holdsValues(t, d.Peer, "a.x=2 a.x=3 a.y=1")
}

func TestRevertBesideAPutContestsTheFieldThatItRemoved(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	a, b := f.Join("boat"), f.Join("boat")
	d := desk{a.Peer, t}
	d.bring("", DocA(`"x":1,"note":1`))
	d.on("", SetA(`"x":2`))
	d.bring("", DocA(`"x":3,"note":1`))
	agreed := d.bring("", DocA(`"x":2,"y":2,"note":1`))
	a.MustSync()
	b.MustSync()
	b.MustCommit(PutA(`"x":2,"y":2`))
	b.MustSync()
	d.undo(agreed)
	a.MustSync()
	if seen := sightOf(a.Peer); seen.docs["a"]["note"] != nil && !seen.inConflict("a", "note") {
		t.Error("the note is back in silence")
	}
}

func TestARevertsMessageBeginsAsItWasGiven(t *testing.T) {
	d := newDesk(t)
	root := d.on("", PutA(`"x":1`))
	mark := " (Revert " + root[:12] + ")"
	text := strings.Repeat("a", history.MaxMessage-len(mark))
	if _, err := d.Revert(Patient, RevertOptions{Root: root, Message: text + "a"}); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), fmt.Sprint(len(text))) {
		t.Errorf("a message that is too long: %v", err)
	}
	Must(d.Revert(Patient, RevertOptions{Root: root, Message: text}))
	if got := Must(blame.Log(Patient, CoreOf(d.Peer).DB, CoreOf(d.Peer).DB.Head(), 1))[0].Message; got != text+mark {
		t.Errorf("the message is %q", got)
	}
}

const unsetX = `{"op":"patch","id":"a","unset":["x"]}`

func TestARevertLeavesWhatALaterCommitDeletedOrRemovedAgain(t *testing.T) {
	slip := func(d desk, edit string) { d.undo(d.on("", edit)) }
	for name, c := range map[string]struct {
		edit         string
		later        func(a, b desk)
		left, values string
	}{
		"a delete": {deleteA, func(a, _ desk) { a.on("", PutA(`"x":7`)); a.on("", deleteA) }, "[{a [_deleted]}]", ""},
		"a delete and a slip": {deleteA, func(a, _ desk) {
			a.on("", PutA(`"x":7`))
			a.on("", deleteA)
			slip(a, PutA(`"x":8`))
		}, "[{a [_deleted]}]", ""},
		"a put":             {unsetX, func(_, b desk) { b.on("", SetA(`"x":5`)); b.on("", PutA(`"y":9`)) }, "[{a [x]}]", "a.y=9"},
		"a put and a patch": {PutA(`"y":1`), func(_, b desk) { b.on("", PutA(`"y":8`)); b.on("", SetA(`"y":9`)) }, "[{a [x]}]", "a.y=9"},
		"imports": {PutA(`"y":1`), func(a, _ desk) {
			a.bring("", DocA(`"x":5,"y":1`))
			Must(a.Import(Patient, strings.NewReader(DocA(`"y":2`)), ImportOptions{Replace: true}))
		}, "[{a [x]}]", "a.y=2"},
		"a value that a slip's revert brought back": {SetA(`"x":2`), func(a, b desk) {
			b.on("", SetA(`"x":3`))
			b.on("", SetA(`"x":2`))
			Must(b.Sync(Patient, SyncOptions{}))
			Must(a.Sync(Patient, SyncOptions{}))
			slip(a, SetA(`"x":4`))
		}, "[{a [x]}]", "a.x=2 a.y=1"},

		"only a slip after a delete":   {deleteA, func(a, _ desk) { slip(a, PutA(`"x":7`)) }, "[]", "a.x=1 a.y=1"},
		"only a put that was undone":   {unsetX, func(_, b desk) { slip(b, PutA(`"y":9`)) }, "[]", "a.x=1 a.y=1"},
		"only a patch of all the rest": {PutA(`"y":1`), func(_, b desk) { b.on("", SetA(`"y":9`)) }, "[]", "a.x=1 a.y=9"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			a, b := f.Join("boat"), f.Join("boat")
			a.MustCommit(PutA(`"x":1,"y":1`))
			root := a.MustCommit(c.edit)
			a.MustSync()
			b.MustSync()
			c.later(desk{a.Peer, t}, desk{b.Peer, t})
			b.MustSync()
			a.MustSync()
			if r := (desk{a.Peer, t}).undo(root); fmt.Sprint(r.LeftAlone) != c.left {
				t.Errorf("it has left %v alone", r.LeftAlone)
			}
			holdsValues(t, a.Peer, c.values)
		})
	}
}

func TestImportsAreUndoneInTurnAlthoughAPatchHasReplacedTheFirstRevert(t *testing.T) {
	d := newDesk(t)
	d.bring("", DocA(`"x":0,"y":0`))
	wrong := d.bring("", DocA(`"x":1,"y":0`))
	d.undo(d.bring("", DocA(`"x":1,"y":1`)))
	d.on("", SetA(`"y":7`))
	d.undo(wrong)
	holdsValues(t, d.Peer, "a.x=0 a.y=7")
}

// The stations answer everything but the question by which a boat finds out whether it is at sea.
func TestARevertThatTakesItselfToBeAtSeaReadsNothingFromTheShore(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	station := f.Stations[0]
	edit := station.MustCommit(Patch(1, `"x":7`))
	station.MustSync()
	other := f.Join("boat")
	other.MustSync()
	Must(other.Log(Patient, edit, 1))
	link.HandleCall(station.Core().Node, link.Method{Name: "directory", Least: member.Reader}, func(context.Context, member.Member, map[string]any) (bool, error) {
		return false, op.ErrUnreachable
	})
	if r, err := other.Revert(WithTimeout(t.Context(), 2*time.Second), RevertOptions{Root: edit}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("the revert made %d edits: %v", r.Edits, err)
	}
}

func TestAnEditThatARevertBroughtBackOutlivesAnImportThatAgreedWithIt(t *testing.T) {
	for _, y := range []string{"1", "2"} { // the first writes nothing
		t.Run(y, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 4)
			a, b := f.Join("boat"), f.Join("boat")
			d := desk{a.Peer, t}
			d.bring("", DocA(`"x":1,"y":1`))
			a.MustSync()
			b.MustSync()
			b.MustCommit(SetA(`"x":2`))
			b.MustSync()
			a.MustSync()
			d.undo(d.bring("", DocA(`"x":3,"y":1`)))
			d.bring("", DocA(`"x":2,"y":`+y))
			d.bring("", DocA(`"x":4,"y":4`))
			holdsValues(t, d.Peer, "a.x=2 a.x=4 a.y=4")
		})
	}
}

func TestARevertLeavesAFieldThatAPutRemovedBesideOtherEdits(t *testing.T) {
	for name, c := range map[string]struct {
		later func(d desk, before, root string)
		left  string
	}{
		"an older patch": {func(d desk, _, root string) {
			d.on(root, SetA(`"z":1`))
			d.on(d.on(root, SetA(`"x":5`)), PutA(`"y":9`))
		}, "[{a [x]}]"},
		"the same put":             {func(d desk, before, _ string) { d.on(before, PutA(`"y":1`)) }, "[{a [x]}]"},
		"the same put and a patch": {func(d desk, before, _ string) { d.on(d.on(before, PutA(`"y":2`)), SetA(`"y":1`)) }, "[{a [x]}]"},
		"only patches": {func(d desk, before, _ string) {
			d.on(before, SetA(`"z":1`))
			for i := range 20 {
				d.on("", SetA(fmt.Sprintf(`"f%d":1`, i)))
			}
		}, "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			before := d.on("", PutA(`"x":1,"y":1`))
			root := d.on("", PutA(`"y":1`))
			c.later(d, before, root)
			values := func() string { s := sightOf(d.Peer); return fmt.Sprint(s.docs, s.facts) }
			was, r := values(), d.undo(root)
			if changed := values() != was; fmt.Sprint(r.LeftAlone) != c.left || changed != (c.left == "[]") {
				t.Errorf("it reports %+v", r)
			}
		})
	}
}

func TestARevertAtSeaLeavesTheValueOfACommitThatAnotherHasPutBack(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	a, b := f.Join("boat"), f.Join("boat")
	a.MustCommit(PutA(`"x":1,"y":0`))
	a.MustSync()
	Must(a.Keep(Patient, Filter{}))
	first := a.MustCommit(PutA(`"x":2,"y":1`))
	undone := desk{a.Peer, t}.undo(a.MustCommit(PutA(`"x":2,"y":2`))).Root
	a.MustSync()
	b.MustSync()
	desk{b.Peer, t}.undo(undone)
	b.MustSync()
	a.MustSync()
	f.CutOff(true)
	if r := Must(a.Revert(t.Context(), RevertOptions{Root: first})); fmt.Sprint(r.LeftAlone) != "[{a [x y]}]" {
		t.Errorf("it reports %+v", r)
	}
}

func TestABoatUndoesTheOnlyStationsImportsInTurn(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	shore, boat := desk{f.Stations[0].Peer, t}, f.Join("boat")
	shore.bring("", DocA(`"x":1,"y":0`))
	first, second := shore.bring("", DocA(`"y":1`)), shore.bring("", DocA(`"y":2`))
	boat.MustSync()
	for _, root := range []string{second, first} {
		Must(boat.Revert(Patient, RevertOptions{Root: root}))
	}
	holdsValues(t, boat.Peer, "a.x=1 a.y=0")
}

func TestUndoingAnUnsetLeavesAFieldThatALaterImportLacksToo(t *testing.T) {
	d := newDesk(t)
	d.bring("", DocA(`"x":1,"y":1`))
	unset := d.on("", unsetX)
	imported := d.bring("", DocA(`"y":2`))
	if r := d.undo(unset); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" {
		t.Fatalf("it reports %+v", r)
	}
	d.undo(imported)
	d.undo(unset)
	holdsValues(t, d.Peer, "a.x=1 a.y=1")
}

func TestARevertLeavesWhatTheRevertOfAnEarlierCommitHasWritten(t *testing.T) {
	d := newDesk(t)
	made := d.on("", PutA(`"x":1`))
	deleted := d.on("", deleteA)
	d.undo(deleted)
	withdrawn := d.undo(made).Root
	if r := d.undo(deleted); fmt.Sprint(r.LeftAlone) != "[{a [_deleted]}]" {
		t.Errorf("it reports %+v", r)
	}
	holdsValues(t, d.Peer, "")
	d.undo(withdrawn)
	holdsValues(t, d.Peer, "a.x=1")
}

func TestARevertBringsBackAFieldAfterManyPatchesOfOthers(t *testing.T) {
	d := newDesk(t)
	d.bring("", DocA(`"x":1,"y":1`))
	wrong := d.bring("", DocA(`"y":1`))
	for i := range 210 {
		d.on("", SetA(fmt.Sprintf(`"z":%d`, i)))
	}
	d.on("", `{"op":"put","doc":{"occurrenceID":"b","x":2}}`)
	d.undo(wrong)
	holdsValues(t, d.Peer, "a.x=1 a.y=1 a.z=209 b.x=2")
}

func TestRevertAtSeaBringsBackAFieldBesideAnothersPatch(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	a, b := f.Join("boat"), f.Join("boat")
	a.MustCommit(PutA(`"x":1,"y":1`))
	a.MustSync()
	Must(a.Keep(Patient, Filter{}))
	wrong := a.MustCommit(PutA(`"y":1`))
	a.MustSync()
	b.MustSync()
	b.MustCommit(SetA(`"z":1`))
	b.MustSync()
	a.MustSync()
	f.CutOff(true)
	if r := Must(a.Revert(t.Context(), RevertOptions{Root: wrong})); len(r.LeftAlone) > 0 {
		t.Errorf("it leaves %v", r.LeftAlone)
	}
	holdsValues(t, a.Peer, "a.x=1 a.y=1 a.z=1")
}

// The tests of this file are told of in journal/bugs/revert-misjudges-later-commits.md.

func TestRevertTakesNoMessageForARevert(t *testing.T) {
	d := newDesk(t)
	d.on("", PutA(`"x":1`))
	deleted := d.on("", deleteA)
	d.undo(deleted)
	// This is what a revert of the put leaves, but for the root that it names.
	Must(d.Commit(Patient, strings.NewReader(deleteA), CommitOptions{Message: "Revert 0123456789ab"}))
	d.undo(deleted)
	holdsValues(t, d.Peer, "")
}

func TestUndoingACreationLeavesARecordThatALaterCommitLeftAsItWas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, later string }{
		"an unset":       {PutA(`"x":1`), `{"op":"patch","id":"a","unset":["y"]}`},
		"a put of an id": {`{"op":"put","doc":{"occurrenceID":"a"}}`, `{"op":"put","doc":{"occurrenceID":"a"}}`},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			made := d.on("", c.first)
			d.on("", c.later)
			if r := d.undo(made); len(sightOf(d.Peer).docs) == 0 || len(r.LeftAlone) != 1 {
				t.Errorf("the record is deleted, or it lists %v", r.LeftAlone)
			}
		})
	}
}

func TestRevertNeedsNoRootOfALaterCommit(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(5)
	station := f.Stations[0]
	Must(station.Tag(Patient, "before", ""))
	made := station.MustCommit(Put(10))
	between := station.MustSync().Root
	later := station.MustCommit(Patch(10, `"note":1`))
	station.MustSync()
	Must(station.Revert(Patient, RevertOptions{Root: later}))
	station.MustSync()
	station.MustCommit(Put(11))
	station.MustSync()
	f.Reopen(Options{Retention: Brief})
	f.AwaitCollected(between)
	if r := Must(station.Revert(Patient, RevertOptions{Root: made})); station.Has(IDOf(10)) {
		t.Errorf("the record is still there, and it lists %v", r.LeftAlone)
	}
}

func TestUndoingACreationLeavesAnUnsetUnderAPatchThatWasUndone(t *testing.T) {
	d := newDesk(t)
	made := d.on("", PutA(`"x":1`))
	d.on("", `{"op":"patch","id":"a","unset":["y"]}`)
	d.undo(d.on("", SetA(`"y":1`)))
	if r := d.undo(made); len(sightOf(d.Peer).docs) == 0 {
		t.Errorf("the record is deleted, and it lists %v", r.LeftAlone)
	}
}

func TestARestoredBoatThatRevertsASwappedImportTakesItsRowsAgain(t *testing.T) {
	f := NewFleet(t, 1, 4)
	boat, restored := f.Join("boat"), &TestPeer{T: t, Dir: t.TempDir()}
	neighbour := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	desk{boat.Peer, t}.bring("", DocA(`"x":1`))
	boat.MustSync()
	Check(t, boat.Close())
	Check(t, os.CopyFS(restored.Dir, os.DirFS(boat.Dir)))
	boat.Adopt(Open(boat.Dir, boat.Options()))
	corrected := desk{boat.Peer, t}.bring("", DocA(`"x":2`))
	boat.SyncWith(neighbour.Addr())
	Check(t, boat.Close())

	restored.Adopt(Open(restored.Dir, restored.Options()))
	restored.SyncWith(neighbour.Addr())
	d := desk{restored.Peer, t}
	undone := d.undo(corrected)
	if undone.Edits != 1 {
		t.Fatalf("the revert made %d edits", undone.Edits)
	}
	holdsValues(t, d.Peer, "a.x=1")
	d.bring("", DocA(`"x":2`))
	holdsValues(t, d.Peer, "a.x=2")
}

func TestABoatRestoredToBeforeItsFirstImportTakesTheRowsThatItReverts(t *testing.T) {
	f := NewFleet(t, 1, 4)
	boat, restored := f.Join("boat"), &TestPeer{T: t, Dir: t.TempDir()}
	neighbour := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	Check(t, boat.Close())
	Check(t, os.CopyFS(restored.Dir, os.DirFS(boat.Dir)))
	boat.Adopt(Open(boat.Dir, boat.Options()))
	first := desk{boat.Peer, t}.bring("", DocA(`"x":1`))
	boat.SyncWith(neighbour.Addr())
	Check(t, boat.Close())

	restored.Adopt(Open(restored.Dir, restored.Options()))
	restored.SyncWith(neighbour.Addr())
	d := desk{restored.Peer, t}
	d.undo(first)
	holdsValues(t, d.Peer, "")
	d.bring("", `{"occurrenceID":"other"}`)
	d.bring("", DocA(`"x":1`))
	holdsValues(t, d.Peer, "a.x=1")
}

func TestARestoredBoatDoesNotTakeItsRevertOfAnothersImportForItsOwnRow(t *testing.T) {
	f := NewFleet(t, 1, 4)
	other, boat, restored := f.Join("boat"), f.Join("boat"), &TestPeer{T: t, Dir: t.TempDir()}
	desk{boat.Peer, t}.bring("", `{"occurrenceID":"own"}`)
	boat.MustSync()
	Check(t, boat.Close())
	Check(t, os.CopyFS(restored.Dir, os.DirFS(boat.Dir)))
	boat.Adopt(Open(boat.Dir, boat.Options()))
	_, _, agreed := agreeing(desk{other.Peer, t}, desk{other.Peer, t}, func() { other.MustSync() })
	boat.MustSync()
	desk{boat.Peer, t}.undo(agreed)
	boat.MustSync()
	Check(t, boat.Close())

	restored.Adopt(Open(restored.Dir, restored.Options()))
	restored.MustSync()
	if _, err := restored.Import(Patient, strings.NewReader(DocA(`"fish":1`)), ImportOptions{}); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("importing another record with that id gives %v", err)
	}
}

func TestRevertLeavesAloneWhatAnotherMemberHasWritten(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(20)
	careless, careful, manager := f.Join("boat"), f.Join("boat"), f.Join("boat")
	base := Must(manager.Status(Patient)).Root
	slip := careless.MustCommit(Patch(1, `"count":7,"note":"x"`), Patch(2, `"count":7`), Remove(3), Remove(4), Remove(5))
	careful.MustCommit(Patch(2, `"count":8`), Patch(3, `"count":8`)) // meanwhile
	careless.MustSync()
	if _, err := manager.Revert(Patient, RevertOptions{Root: slip}); !errors.Is(err, ErrBadInput) {
		t.Errorf("reverting what the head lacks: %v", err)
	}
	careful.MustSync()
	careful.MustCommit(Patch(1, `"count":7`)) // the same value is a write too
	careful.MustSync()
	manager.MustSync()

	result := Must(manager.Revert(Patient, RevertOptions{Root: slip}))
	var left []string
	for _, l := range result.LeftAlone {
		left = append(left, fmt.Sprint(l.ID, l.Fields))
	}
	if want := []string{IDOf(1) + "[count]", IDOf(2) + "[count]", IDOf(3) + "[count]"}; !slices.Equal(left, want) || result.Edits != 5 {
		t.Errorf("it made %d edits, and left alone %q", result.Edits, left)
	}
	var diff bytes.Buffer
	Check(t, f.Stations[0].Diff(Patient, base, manager.MustSync().Root, &diff))
	if strings.Count(diff.String(), "\n") != 3 || strings.Count(diff.String(), `"count":8`) != 2 || strings.Contains(diff.String(), `"note"`) {
		t.Errorf("what still differs is:\n%s", &diff)
	}
}

func TestRevertUndoesNoMoreThanWasNamed(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(20)
	editor, deleter := f.Join("boat"), f.Join("boat")
	before := sightOf(editor.Peer).docs
	slip := editor.MustCommit(Patch(1, `"count":7`))
	deleter.MustCommit(Remove(1)) // meanwhile
	if _, err := editor.Revert(Patient, RevertOptions{Root: editor.MustSync().Root}); !errors.Is(err, ErrBadInput) {
		t.Errorf("reverting the root of a sync: %v", err)
	}
	deleter.MustSync()
	editor.MustSync()
	result := Must(editor.Revert(Patient, RevertOptions{Root: slip}))
	if result.Edits != 1 || result.LeftAloneCount > 0 || !sightOf(editor.Peer).inConflict(IDOf(1), "_deleted") {
		t.Errorf("against a deletion it made %d edits, and left alone %q", result.Edits, result.LeftAlone)
	}
	if docs := sightOf(editor.Peer).docs; fmt.Sprint(docs) != fmt.Sprint(before) {
		t.Errorf("the record is %s", docs[IDOf(1)])
	}
}

func TestRevertSaysWhenWhatCameBeforeWasCollected(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 6)
	f.Load(20)
	boat := f.Join("boat")
	base := Must(boat.Status(Patient)).Root
	slip := boat.MustCommit(Patch(1, `"note":"x"`))
	boat.MustSync()
	f.Stations[0].Rewrite(20, 3)
	f.Reopen(Options{Retention: Brief})
	station := f.Stations[0]
	Eventually(t, "the old root was collected", func() bool { station.MustCollect(); return station.IsCollected(base) })
	if _, err := station.Revert(Patient, RevertOptions{Root: slip}); err == nil || !strings.Contains(err.Error(), "was collected after the retention period, so nothing was undone") {
		t.Errorf("got %v", err)
	}
}

func TestRevertOfTwoImportsLeavesNothingForTheNextToContest(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored_", restored), func(t *testing.T) {
			t.Parallel()
			boat, backup := NewFleet(t, 1, 4).Join("boat"), &TestPeer{T: t, Dir: t.TempDir()}
			first := desk{boat.Peer, t}.bring("", DocA(`"x":1`))
			boat.MustSync()
			boat.Reopen(Options{}, func() { Check(t, os.CopyFS(backup.Dir, os.DirFS(boat.Dir))) })
			d := desk{boat.Peer, t}
			d.undo(d.bring("", DocA(`"x":2`)))
			d.undo(first)
			if boat.MustSync(); restored {
				Check(t, boat.Close())
				backup.Adopt(Open(backup.Dir, backup.Options()))
				backup.MustSync()
				d.Peer = backup.Peer
			}
			holdsValues(t, d.Peer, "")
			d.bring("", DocA(`"x":1`))
			holdsValues(t, d.Peer, "a.x=1")
		})
	}
}
