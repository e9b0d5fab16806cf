package tidewater

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/test/knownbug"
)

// A desk is the only peer of an atlas.
type desk struct {
	*Peer
	t *testing.T
}

func newDesk(t *testing.T) desk {
	t.Parallel()
	p := must(Init(t.TempDir(), 0, Options{}))
	t.Cleanup(func() { p.Close() })
	return desk{p, t}
}

func (d desk) on(parent string, edits ...string) string {
	return must(d.Commit(patient, strings.NewReader(strings.Join(edits, "\n")), CommitOptions{Parent: parent})).Root
}

func (d desk) bring(message string, docs ...string) string {
	return must(d.Import(patient, strings.NewReader(strings.Join(docs, "\n")), ImportOptions{Message: message})).Root
}

func (d desk) undo(root string) RevertResult {
	return must(d.Revert(patient, RevertOptions{Root: root}))
}

func docA(fields string) string { return `{"occurrenceID":"a",` + fields + `}` }
func putA(fields string) string { return `{"op":"put","doc":` + docA(fields) + `}` }
func setA(fields string) string { return `{"op":"patch","id":"a","set":{` + fields + `}}` }

const deleteA = `{"op":"delete","id":"a"}`

// holdsValues checks all the values that a peer shows or has in conflict, as "id.field=value".
func holdsValues(t *testing.T, p *Peer, want string) {
	t.Helper()
	var got []string
	for f := range sightOf(p).facts {
		got = append(got, f.id+"."+f.field+"="+f.value)
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		t.Errorf("the values are %s, want %s", got, want)
	}
}

func TestUndoingADeleteKeepsTheRecordsConflicts(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, setA(`"x":2`))
	if r := d.undo(d.on("", deleteA)); len(r.LeftAlone) > 0 {
		t.Errorf("it lists %v", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=1 a.x=2")
}

func TestUndoingAResolutionListsTheConflictThatItEnded(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, setA(`"x":2`))
	shown := sightOf(d.Peer).docs["a"]["x"]
	if r := d.undo(must(d.Resolve(patient, Resolution{ID: "a", Field: "x", Value: shown})).Root); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" || r.Ended != 1 {
		t.Errorf("it reports %+v", r)
	}
}

func TestUndoingOneSideOfAConflictKeepsTheOther(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	for _, side := range []string{d.on(base, setA(`"x":1`)), d.on(base, setA(`"x":2`))} {
		if r := d.undo(side); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" {
			t.Errorf("it lists %v", r.LeftAlone)
		}
		holdsValues(t, d.Peer, "a.x=1 a.x=2")
	}
}

func TestUndoingAnImportKeepsAConflictThatItLeftAsItWas(t *testing.T) {
	d := newDesk(t)
	empty := must(d.Status(patient)).Root
	d.bring("", docA(`"x":1,"y":1`))
	for sightOf(d.Peer).docs["a"]["y"][0] != '2' { // until the clock has moved on
		d.on(empty, putA(`"y":2`))
	}
	if r := d.undo(d.bring("", docA(`"x":2,"y":1`))); fmt.Sprint(r.LeftAlone) != "[{a [y]}]" {
		t.Errorf("it lists %v", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=1 a.y=1 a.y=2")
}

func TestOnlyUndoingItsImportMakesARowCountAgain(t *testing.T) {
	d := newDesk(t)
	imported := d.bring("", docA(`"x":1`))
	d.undo(d.undo(imported).Root)
	d.undo(d.on("", setA(`"x":300`)))
	d.undo(d.on("", deleteA))
	d.on("", setA(`"x":30`))
	d.bring("", docA(`"x":1`))
	holdsValues(t, d.Peer, "a.x=30")

	// A wrong file is undone, put right and imported, without a conflict.
	d.undo(d.bring("", `{"occurrenceID":"b","x":1,"y":1}`))
	d.bring("", `{"occurrenceID":"b","x":2}`)
	d.undo(d.bring("", `{"occurrenceID":"b","x":3}`))
	d.bring("", `{"occurrenceID":"b","x":4}`)
	holdsValues(t, d.Peer, "a.x=30 b.x=4")
}

func TestUndoingWhatWroteNothingUndoesNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	boat := desk{f.join("boat").Peer, t}
	refused := func(what, root string) {
		if r, err := boat.Revert(patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) {
			t.Errorf("undoing %s made %d edits: %v", what, r.Edits, err)
		}
	}
	boat.bring("", docA(`"x":1`))
	must(boat.Sync(patient, SyncOptions{}))
	desk{f.stations[0].Peer, t}.bring("", `{"occurrenceID":"b","x":1}`)
	refused("a sync", must(boat.Sync(patient, SyncOptions{})).Root)
	refused("an import at a settled root", boat.bring("", docA(`"x":1`)))
	edit := boat.on("", setA(`"x":7`))
	refused("an import after an edit", boat.bring("", docA(`"x":1`)))
	holdsValues(t, boat.Peer, "a.x=7 b.x=1")
	must(boat.Revert(patient, RevertOptions{Root: edit, Anyway: true}))
	holdsValues(t, boat.Peer, "a.x=1 b.x=1")
}

// importsAgain has a peer edit a record that it imported, and import it again. It returns the root of the edit and of that import.
func importsAgain(t *testing.T, p *testPeer, id string) string {
	d, row := desk{p.Peer, t}, `{"occurrenceID":"`+id+`","x":1}`
	d.bring("", row)
	d.on("", `{"op":"patch","id":"`+id+`","set":{"x":7}}`)
	return d.bring("", row)
}

func TestAReadersRevertIsBadInput(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	root, reader := f.stations[0].commit(putA(`"x":1`)), f.join("reader")
	f.stations[0].sync()
	reader.sync()
	if _, err := reader.Revert(patient, RevertOptions{Root: root}); !errors.Is(err, ErrBadInput) {
		t.Errorf("it gives %v", err)
	}
}

func TestKnownBugAnotherPeerUndoesTheCommitBeforeAnImportAtSeaThatWroteNothing(t *testing.T) {
	knownbug.Expect(t, "made 1 edits", func(t *testing.T) {
		f := newFleet(t, 1, 4)
		boat, other := f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
		importsAgain(t, boat, "a")
		boat.commit(setA(`"x":8`))
		boat.syncWith(other.addr())
		idle := desk{boat.Peer, t}.bring("", docA(`"x":1`))
		if r, _ := other.Revert(patient, RevertOptions{Root: idle}); r.Edits > 0 {
			t.Errorf("undoing an import that wrote nothing made %d edits", r.Edits)
		}
	})
}

func TestASyncTellsARestoredFolderWhatItHasImportedSince(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	boat, restored := f.join("boat"), &testPeer{t: t, dir: t.TempDir()}
	d := desk{boat.Peer, t}
	d.bring("", docA(`"x":1`))
	d.undo(d.bring("", `{"occurrenceID":"b"}`)) // which ends the writer, as a reboot does
	boat.sync()
	check(t, boat.Close())
	check(t, os.CopyFS(restored.dir, os.DirFS(boat.dir)))
	boat.adopt(Open(boat.dir, boat.options()))
	desk{boat.Peer, t}.bring("", docA(`"x":2`))
	boat.sync()
	check(t, boat.Close())

	restored.adopt(Open(restored.dir, restored.options()))
	restored.sync()
	f.cutOff(true)
	must(restored.Import(hasty, strings.NewReader(docA(`"x":1`)), ImportOptions{}))
	f.cutOff(false)
	restored.sync()
	holdsValues(t, restored.Peer, "a.x=1")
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
		return strings.Join(must(d.Query(patient, Query{Count: true, Credits: true}, nil)).Credits.Lines(), "\n")
	}
	want := credits()
	if d.undo(d.on("", deletes...)); credits() != want {
		t.Errorf("after a delete is undone, the credits are %.300s", credits())
	}
	if d.undo(d.bring(Credit{Licence: "CC0"}.Message(""), wrong...)); credits() != want {
		t.Errorf("after an import is undone, the credits are %.300s", credits())
	}
}

func TestResolvingAFieldLeavesADeleteInConflict(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	for _, edit := range []string{setA(`"x":1`), setA(`"x":2`), deleteA} {
		d.on(base, edit)
	}
	if _, err := d.Resolve(patient, Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}); !errors.Is(err, ErrBadInput) {
		t.Errorf("it gives %v", err)
	}
	holdsValues(t, d.Peer, "a._deleted=true a.x=1 a.x=2")
}

func TestResolvingReplacesOnlyWhatWasListed(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, setA(`"x":2`))
	var listed bytes.Buffer
	check(t, d.ExplainConflicts(patient, ConflictQuery{}, &listed))
	d.on(base, setA(`"x":3`))
	r := Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}
	if _, err := d.Resolve(patient, r); !errors.Is(err, ErrBadInput) {
		t.Fatalf("without a root, it gives %v", err)
	}
	r.Root = decodeLines[Conflict](&listed)[0].Root
	must(d.Resolve(patient, r))
	holdsValues(t, d.Peer, "a.x=2 a.x=3")
}

func TestEditsAreCombinedFromTheValueThatBothSidesHad(t *testing.T) {
	d := newDesk(t)
	list := func(length, weight, age int) string {
		return fmt.Sprintf(`[{"measurementType":"l","v":%d},{"measurementType":"w","v":%d},{"measurementType":"a","v":%d}]`, length, weight, age)
	}
	explained := func() Conflict {
		var listed bytes.Buffer
		check(t, d.ExplainConflicts(patient, ConflictQuery{Before: 1}, &listed))
		return decodeLines[Conflict](&listed)[0]
	}
	base := d.bring("", docA(`"m":`+list(0, 0, 0)))
	d.on(d.on(base, setA(`"m":`+list(1, 0, 0))), setA(`"m":`+list(1, 0, 1)))
	d.on(d.on(base, setA(`"m":`+list(0, 1, 0))), setA(`"m":`+list(0, 2, 0)))
	if c := explained(); string(c.Before) != list(0, 0, 0) || string(c.Combined) != list(1, 2, 1) {
		t.Errorf("before was %s, and combined is %s", c.Before, c.Combined)
	}
	// A file was not made from the edits that it meets.
	d.on("", setA(`"m":`+list(1, 2, 1)))
	if d.bring("", docA(`"m":`+list(0, 0, 5))); explained().Combined != nil {
		t.Errorf("an import is combined to %s", explained().Combined)
	}
}

func TestARescueKeepsConflicts(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	shore, lost := desk{f.stations[0].Peer, t}, f.join("boat")
	aboard := desk{lost.Peer, t}
	aboard.bring("", `{"occurrenceID":"b","x":1,"y":1}`)
	shore.on("", putA(`"x":0,"y":0`), `{"op":"put","doc":{"occurrenceID":"c","x":1}}`, `{"op":"put","doc":{"occurrenceID":"d","x":1}}`)
	f.stations[0].sync()
	older := lost.sync().Root
	slip := aboard.on("", `{"op":"delete","id":"d"}`)
	lost.sync()
	shore.on("", setA(`"y":7`), `{"op":"patch","id":"b","set":{"y":7}}`)
	f.stations[0].sync()
	base := lost.sync().Root

	aboard.on(older, setA(`"y":8`))
	aboard.on(base, setA(`"x":1`), `{"op":"delete","id":"c"}`)
	aboard.on(base, setA(`"x":2`), `{"op":"patch","id":"c","set":{"x":2}}`)
	aboard.bring("", `{"occurrenceID":"b","x":2,"y":1}`)
	aboard.undo(slip)
	const want = "a.x=1 a.x=2 a.y=7 a.y=8 b.x=2 b.y=1 b.y=7 c._deleted=true c.x=2 d.x=1"
	holdsValues(t, lost.Peer, want)

	operator := f.join("boat")
	desk{operator.Peer, t}.on(base, aboard.pendingEdits()...)
	operator.sync()
	holdsValues(t, operator.Peer, want)
}

func TestARescueKeepsTheEditsBeforeADelete(t *testing.T) {
	t.Parallel()
	const correct = `{"op":"patch","id":"a","set":{"x":2},"unset":["wrong"]}`
	for name, c := range map[string]struct {
		edit func(aboard desk, older, base string)
		want string
	}{
		"a patch":           {func(d desk, _, _ string) { d.on("", correct) }, "a.x=2"},
		"a put":             {func(d desk, _, _ string) { d.on("", putA(`"x":2`)) }, "a.x=2"},
		"two sides":         {func(d desk, _, base string) { d.on(base, correct); d.on(base, setA(`"x":3`)) }, "a.x=2 a.x=3"},
		"on an older root":  {func(d desk, older, _ string) { d.on(older, correct) }, "a.x=2"},
		"a delete and back": {func(d desk, _, _ string) { d.on("", correct); d.undo(d.on("", deleteA)) }, "a.x=2"},
		"too many to hold": {func(d desk, _, _ string) {
			for range 17 {
				d.on("", putA(`"pad":"`+strings.Repeat("x", 1_000_000)+`"`))
			}
			d.on("", putA(`"x":2`))
		}, "a.x=2"},
		"more puts than sides": {func(d desk, older, _ string) {
			d.on(older, correct)
			for n := range 1030 {
				d.on("", putA(fmt.Sprint(`"x":`, n)))
			}
		}, "a.x=1029"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 4)
			shore, lost, operator := desk{f.stations[0].Peer, t}, f.join("boat"), f.join("boat")
			shore.on("", putA(`"x":1,"wrong":1`), `{"op":"put","doc":{"occurrenceID":"b"}}`)
			f.stations[0].sync()
			older := lost.sync().Root
			shore.on("", `{"op":"delete","id":"b"}`)
			f.stations[0].sync()
			base, aboard := lost.sync().Root, desk{lost.Peer, t}
			c.edit(aboard, older, base)
			aboard.on("", deleteA)

			desk{operator.Peer, t}.on(base, aboard.pendingEdits()...)
			holdsValues(t, operator.Peer, "")
			shore.on("", setA(`"note":1`))
			f.stations[0].sync()
			operator.sync()
			holdsValues(t, operator.Peer, "a._deleted=true a.note=1 "+c.want)
		})
	}
}

func TestARescueKeepsTheValuesOfADeletedRecordThatIsCrowdedAndMuchEdited(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	shore, lost, operator := desk{f.stations[0].Peer, t}, f.join("boat"), f.join("boat")
	shore.on("", putA(`"x":0,"wrong":1`))
	f.stations[0].sync()
	base, aboard := lost.sync().Root, desk{lost.Peer, t}
	for range 4 {
		aboard.crowd(base, `"x":1,`)
	}
	aboard.on(base, putA(`"x":2`))
	aboard.on("", deleteA)

	desk{operator.Peer, t}.on(base, aboard.pendingEdits()...)
	holdsValues(t, operator.Peer, "")
	shore.on("", setA(`"note":1`))
	f.stations[0].sync()
	operator.sync()
	if seen := sightOf(operator.Peer); !seen.facts[fact{"a", "x", "1"}] || !seen.facts[fact{"a", "x", "2"}] || seen.facts[fact{"a", "wrong", "1"}] {
		t.Errorf("the record is back with x=%s and wrong=%s", seen.docs["a"]["x"], seen.docs["a"]["wrong"])
	}
}

func (d desk) pendingEdits() (edits []string) {
	var pending bytes.Buffer
	check(d.t, d.Pending(patient, Filter{}, &pending))
	for _, r := range decodeLines[PendingRecord](&pending) {
		for _, e := range r.Edits {
			edits = append(edits, string(e))
		}
	}
	return edits
}

func TestARescueKeepsTheConflictsOfARecordWithVeryManyEdits(t *testing.T) {
	lost := newDesk(t)
	for range 17 {
		lost.on("", putA(`"pad":"`+strings.Repeat("x", 1_000_000)+`"`))
	}
	base := lost.on("", putA(`"x":0`))
	lost.on(base, setA(`"x":"one"`))
	lost.on(base, setA(`"x":2`))
	other := desk{must(Init(t.TempDir(), 0, Options{})), t}
	defer other.Close()
	other.on("", lost.pendingEdits()...)
	holdsValues(t, other.Peer, `a.x="one" a.x=2`)
}

func TestASyncRemovesTheCopiesThatAnImportAtSeaCouldNot(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	f.load(400)
	boat := f.join("boat")
	boat.sync()
	f.cutOff(true)
	rows := []string{`{"occurrenceID":"h","x":1}`, RepeatPrefix + `"occurrenceID":"h#2","x":1}`}
	for n := 2; n > 0; n-- {
		r := must(boat.Import(WithTimeout(t.Context(), 100*time.Millisecond), strings.NewReader(strings.Join(rows[:n], "\n")), ImportOptions{}))
		if r.NotRemoved != int64(2-n) {
			t.Fatalf("the import reports %+v", r)
		}
	}
	f.cutOff(false)
	if r := boat.sync(); !boat.has("h") || boat.has("h#2") || !r.Settled || must(boat.Status(patient)).Pending > 0 {
		t.Errorf("the copy is still there, or its removal is not settled: %+v", r)
	}
}

func TestASyncShowsTheFieldThatAnImportAtSeaBroughtBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	boat := f.join("boat")
	desk{boat.Peer, t}.bring("", docA(`"x":1,"y":1`))
	boat.sync()
	f.stations[0].commit(putA(`"x":2`))
	f.stations[0].sync()
	boat.sync()
	f.cutOff(true)
	if r := must(boat.Import(WithTimeout(t.Context(), 100*time.Millisecond), strings.NewReader(docA(`"x":2,"y":1`)), ImportOptions{})); r.Unchecked != 1 {
		t.Fatalf("the import reports %+v", r)
	}
	f.cutOff(false)
	if r := boat.sync(); r.Conflicts != 1 || !sightOf(boat.Peer).inConflict("a", "y") {
		t.Errorf("the sync reports %+v", r)
	}
}

// crowd writes enough to record a, on one root, to crowd it.
func (d desk) crowd(parent, fields string) {
	for range 5 {
		d.on(parent, putA(fields+`"pad":"`+strings.Repeat("x", 900_000)+`"`))
	}
}

func TestUndoingLeavesWhatOthersWroteToACrowdedRecord(t *testing.T) {
	d := newDesk(t)
	empty := must(d.Status(patient)).Root
	d.crowd(empty, `"x":1,`)
	for n := 2; ; n++ { // until the clock has moved on
		last := d.on(empty, putA(fmt.Sprintf(`"x":%d,"pad":"%s"`, n, strings.Repeat("x", 900_000))))
		if string(sightOf(d.Peer).docs["a"]["x"]) == fmt.Sprint(n) {
			if r := d.undo(last); r.Edits > 0 || len(r.LeftAlone) != 1 || !sightOf(d.Peer).facts[fact{"a", "x", "1"}] {
				t.Errorf("it reports %+v", r)
			}
			return
		}
	}
}

func TestASyncCountsNoConflictInACrowdedRecordOfEqualValues(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	boat := f.join("boat")
	base := f.stations[0].commit(putA(`"x":1`))
	f.stations[0].sync()
	desk{f.stations[0].Peer, t}.crowd(base, `"x":1,`)
	f.stations[0].sync()
	boat.sync()
	f.cutOff(true)
	must(boat.Import(hasty, strings.NewReader(docA(`"x":1,"pad":"`+strings.Repeat("x", 900_000)+`"`)), ImportOptions{}))
	f.cutOff(false)
	if r := boat.sync(); r.Edits != 1 || r.Conflicts != 0 || len(sightOf(boat.Peer).conflicts) > 0 {
		t.Errorf("the sync reports %+v", r)
	}
}

func (d desk) list(q ConflictQuery) { check(d.t, d.ExplainConflicts(patient, q, io.Discard)) }

func (d desk) refusesToResolve(id, field, value string) {
	d.t.Helper()
	if _, err := d.Resolve(patient, Resolution{ID: id, Field: field, Value: json.RawMessage(value)}); !errors.Is(err, ErrBadInput) {
		d.t.Errorf("resolving %s of %s gives %v", field, id, err)
	}
}

func TestResolvingToADeleteTakesNoEditThatWasNotListed(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, deleteA)
	d.list(ConflictQuery{})
	d.on(base, setA(`"y":2`))
	d.refusesToResolve("a", "_deleted", "true")
	holdsValues(t, d.Peer, "a._deleted=true a.x=1 a.y=2")
	d.list(ConflictQuery{})
	must(d.Resolve(patient, Resolution{ID: "a", Field: "_deleted", Value: json.RawMessage("true")}))
}

func TestResolvingReplacesOnlyWhatWasListedOfACrowdedRecord(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	d.crowd(base, `"x":1,`)
	d.on(base, setA(`"x":2`))
	d.list(ConflictQuery{})
	d.on(base, setA(`"x":3`))
	d.refusesToResolve("a", "x", "2")
	d.list(ConflictQuery{})
	must(d.Resolve(patient, Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}))
}

func TestResolvingReplacesOnlyWhatALongListHad(t *testing.T) {
	d := newDesk(t)
	empty := must(d.Status(patient)).Root
	for side := range 2 {
		var fields []string
		for i := range maxShown {
			fields = append(fields, fmt.Sprintf(`"f%d":%d`, i, side))
		}
		d.on(empty, putA(strings.Join(fields, ",")), fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"b","x":%d,"y":%[1]d}}`, side))
	}
	d.list(ConflictQuery{})
	d.on(empty, `{"op":"put","doc":{"occurrenceID":"b","x":2}}`)
	d.refusesToResolve("b", "x", "1")
	must(d.Resolve(patient, Resolution{ID: "b", Field: "y", Value: json.RawMessage("1")}))
	d.list(ConflictQuery{})
	must(d.Resolve(patient, Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}))
}

func TestAnotherUsersListShowsNothingToTheFirst(t *testing.T) {
	d := newDesk(t)
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, setA(`"x":2`))
	d.list(ConflictQuery{})
	d.on(base, setA(`"x":3`))
	d.list(ConflictQuery{Shared: true})
	d.refusesToResolve("a", "x", "2")
}

// outlive has the stations collect a root.
func (f *fleet) outlive(root string) {
	f.stations[0].rewrite(20, 3)
	f.reopen(Options{Retention: brief})
	station := f.stations[0]
	eventually(f.t, "the old root was collected", func() bool { station.collect(); return station.isCollected(root) })
}

// correctsOnACollectedRoot has a boat correct a row at sea, after a put of the record, and stay away beyond retention.
func correctsOnACollectedRoot(t *testing.T, put string) (SyncResult, sight) {
	f := newFleet(t, 1, 4)
	f.load(20)
	boat := f.join("boat")
	desk{boat.Peer, t}.bring("", docA(`"x":1,"y":1`), `{"occurrenceID":"b","x":1,"y":1}`)
	boat.sync()
	f.stations[0].commit(put, `{"op":"patch","id":"b","set":{"x":2}}`)
	f.stations[0].sync()
	base := boat.sync().Root
	f.cutOff(true)
	if r := must(boat.Import(hasty, strings.NewReader(docA(`"x":2,"y":1`)+"\n"+`{"occurrenceID":"b","x":2,"y":1,"z":1}`), ImportOptions{})); r.Unchecked != 2 {
		t.Fatalf("the import reports %+v", r)
	}
	f.cutOff(false)
	f.stations[0].commit(setA(`"z":1`), `{"op":"patch","id":"b","set":{"w":1}}`)
	f.outlive(base)
	return boat.sync(), sightOf(boat.Peer)
}

func TestASyncShowsTheFieldThatAnImportOnACollectedRootBroughtBack(t *testing.T) {
	t.Parallel()
	if r, seen := correctsOnACollectedRoot(t, putA(`"x":2`)); r.Conflicts != 1 || !seen.inConflict("a", "y") {
		t.Errorf("the sync reports %+v", r)
	}
}

func TestAnImportOnACollectedRootDoesNotRefillAnEmptiedRecordInSilence(t *testing.T) {
	t.Parallel()
	if r, seen := correctsOnACollectedRoot(t, `{"op":"put","doc":{"occurrenceID":"a"}}`); r.Conflicts != 1 || !seen.inConflict("a", "y") {
		t.Errorf("y is back, and the sync reports %+v", r)
	}
}

func TestUsersOfOneFolderDoNotShareWhatTheyHaveListed(t *testing.T) {
	d := newDesk(t)
	list := func(user string) { check(t, d.Conflicts(op.WithUser(patient, user), "", io.Discard)) }
	resolve := func(user string) error {
		_, err := d.Resolve(op.WithUser(patient, user), Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")})
		return err
	}
	refused := func(user string) {
		t.Helper()
		if err := resolve(user); !errors.Is(err, ErrBadInput) {
			t.Fatalf("to %s, resolving gives %v", user, err)
		}
	}
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, setA(`"x":2`))
	list("first")
	d.on(base, setA(`"x":3`))
	list("second")
	refused("first")
	refused("one who may have read either list")
	check(t, resolve("second"))
	d.on(base, setA(`"x":4`))
	refused("first")
	list("first")
	check(t, resolve("first"))
}

func TestManyOtherUsersListsShowNothingToTheFirst(t *testing.T) {
	d := newDesk(t)
	first, resolution := op.WithUser(patient, "first"), Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}
	base := d.on("", putA(`"x":0`))
	d.on(base, setA(`"x":1`))
	d.on(base, setA(`"x":2`))
	check(t, d.Conflicts(first, "", io.Discard))
	d.on(base, setA(`"x":3`))
	for user := range maxUsers + 2 {
		check(t, d.Conflicts(op.WithUser(patient, fmt.Sprint(user)), "", io.Discard))
	}
	if _, err := d.Resolve(first, resolution); !errors.Is(err, ErrBadInput) {
		t.Fatalf("resolving gives %v", err)
	}
	check(t, d.Conflicts(first, "", io.Discard))
	must(d.Resolve(first, resolution))
}

func TestARescueOnCollectedRootsKeepsConflicts(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"boat", "station"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 4)
			f.load(20)
			shore, lost := desk{f.stations[0].Peer, t}, f.join("boat")
			shore.on("", putA(`"x":0,"y":0,"z":0`), `{"op":"put","doc":{"occurrenceID":"b","x":1}}`, `{"op":"put","doc":{"occurrenceID":"c","x":1}}`)
			f.stations[0].sync()
			older := lost.sync().Root
			shore.on("", `{"op":"patch","id":"c","set":{"x":2}}`)
			f.stations[0].sync()
			base := lost.sync().Root
			aboard := desk{lost.Peer, t}
			aboard.on("", setA(`"x":1,"y":1`), `{"op":"patch","id":"b","set":{"x":2}}`)
			aboard.on(older, `{"op":"patch","id":"c","set":{"x":3}}`)
			edits := aboard.pendingEdits()
			check(t, lost.Close())
			shore.on("", setA(`"x":2`), `{"op":"delete","id":"b"}`)
			f.outlive(base)
			f.awaitCollected(older)

			operator := f.stations[0]
			if role == "boat" {
				operator = f.join("boat")
			}
			if _, err := operator.Commit(patient, strings.NewReader(`{"op":"patch","id":"d","set":{"x":1}}`), CommitOptions{Parent: base}); !errors.Is(err, ErrBadInput) {
				t.Errorf("patching a record that never was gives %v", err)
			}
			desk{operator.Peer, t}.on(base, edits...)
			for range 2 {
				var got []string
				for f := range sightOf(operator.Peer).facts {
					if len(f.id) == 1 {
						got = append(got, f.id+"."+f.field+"="+f.value)
					}
				}
				if slices.Sort(got); strings.Join(got, " ") != "a.x=1 a.x=2 a.y=1 a.z=0 b._deleted=true b.x=2 c.x=2 c.x=3" {
					t.Errorf("the values are %s", got)
				}
				operator.sync()
			}
			f.awaitAllCopies()
		})
	}
}

func TestARescueKeepsCredits(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	lost, operator := desk{f.join("boat").Peer, t}, desk{f.join("boat").Peer, t}
	lost.bring(Credit{Title: "Cod", Licence: "CC-BY-NC"}.Message(""), docA(`"x":1`))
	must(lost.Import(patient, strings.NewReader(`{"occurrenceID":"b","x":1}`), ImportOptions{Replace: true, Message: Credit{Title: "Hake", Licence: "CC0"}.Message("")}))
	lost.on("", setA(`"y":2`), `{"op":"put","doc":{"occurrenceID":"c","x":1}}`)
	operator.on(must(lost.Status(patient)).Base, lost.pendingEdits()...)
	for id, want := range map[string]string{"a": "Cod. Licence: CC-BY-NC.", "b": "Hake. Licence: CC0.", "c": ""} {
		for _, d := range []desk{lost, operator} {
			got := must(d.Query(patient, Query{Filter: Filter{IDFrom: id, IDTo: id + "z"}, Count: true, Credits: true}, nil)).Credits.Lines()
			if text := strings.Join(got, " "); !strings.Contains(text, want) || want == "" && text != "" {
				t.Errorf("%s is credited to %q", id, got)
			}
		}
	}
}

func TestACorrectedRowIsInConflictWithTheDeleteOfAReplacedRecord(t *testing.T) {
	d := newDesk(t)
	d.bring("", docA(`"x":1,"y":1`))
	d.on("", putA(`"x":2`))
	d.on("", deleteA)
	d.bring("", docA(`"x":3,"y":1`))
	holdsValues(t, d.Peer, "a._deleted=true a.x=2 a.x=3 a.y=1")
	must(d.Resolve(patient, Resolution{ID: "a", Field: "_deleted", Value: json.RawMessage("true")}))
	d.bring("", docA(`"x":3,"y":1`))
	holdsValues(t, d.Peer, "")
}

func TestASyncNamesNoConflictThatItsLaterCommitsEnded(t *testing.T) {
	t.Parallel()
	boat := newFleet(t, 1, 4).join("boat")
	aboard := desk{boat.Peer, t}
	boat.boat.InstalmentBytes = 1 // so that the commits settle one after another
	// Stations list a hundred ids. The last records are deleted again.
	for from, c := range []struct{ records, standing int }{{1, 0}, {3, 2}, {130, 120}} {
		each := func(first int, format string) (edits []string) {
			for n := first; n < c.records; n++ {
				edits = append(edits, fmt.Sprintf(format, fmt.Sprintf("%d-%03d", from, n)))
			}
			return edits
		}
		aboard.on("", each(0, `{"op":"put","doc":{"occurrenceID":%q}}`)...)
		base := boat.sync().Root
		for x := range 2 {
			aboard.on(base, each(0, `{"op":"patch","id":%q,"set":{"x":`+fmt.Sprint(x)+`}}`)...)
			check(t, boat.db.Seal())
		}
		aboard.on("", each(c.standing, `{"op":"delete","id":%q}`)...)
		r, seen := boat.sync(), sightOf(boat.Peer)
		if r.Conflicts != int64(c.standing) || len(r.ConflictIDs) != min(c.standing, 100) || slices.ContainsFunc(r.ConflictIDs, func(id string) bool { return !seen.inConflict(id, "x") }) {
			t.Errorf("%d conflicts stand, and the sync counts %d and names %d", c.standing, r.Conflicts, len(r.ConflictIDs))
		}
	}
}

func TestARescuedImportIsNotCombinedWithAListThatItLeftOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	station, boat := f.stations[0], f.join("boat")
	boat.commit(putA(`"x":1,"m":[{"measurementType":"l"}]`))
	base := boat.sync().Root
	boat.commit(setA(`"m":[{"measurementType":"l"},{"measurementType":"w"}]`))
	desk{boat.Peer, t}.bring("", docA(`"x":2`))
	var pending, edits, listed bytes.Buffer
	check(t, boat.Pending(patient, Filter{}, &pending))
	for _, e := range decodeLines[PendingRecord](&pending)[0].Edits {
		fmt.Fprintf(&edits, "%s\n", e)
	}
	must(station.Commit(patient, &edits, CommitOptions{Parent: base}))
	check(t, station.ExplainConflicts(patient, ConflictQuery{Before: 10}, &listed))
	if c := decodeLines[Conflict](&listed)[0]; c.Field != "m" || c.Combined != nil {
		t.Errorf("keeping both edits of %s gives %s", c.Field, c.Combined)
	}
}

func TestARevertLeavesAValueThatALaterCommandWroteAgain(t *testing.T) {
	d := newDesk(t)
	d.bring("", docA(`"x":1,"y":1`))
	second := d.bring("", docA(`"x":2,"y":2`))
	third := d.bring("", docA(`"x":2,"y":3`))
	leaves := func(root, fields string) {
		t.Helper()
		if r := must(d.Revert(patient, RevertOptions{Root: root})); fmt.Sprint(r.LeftAlone) != fields {
			t.Errorf("it has left %v alone, not %s", r.LeftAlone, fields)
		}
	}
	undo := func(root string) { must(d.Revert(patient, RevertOptions{Root: root, Message: "a slip", Anyway: true})) }
	leaves(second, "[{a [x y]}]")
	holdsValues(t, d.Peer, "a.x=2 a.y=3")
	undo(third) // which writes only y
	must(d.Revert(patient, RevertOptions{Root: second, Anyway: true}))
	holdsValues(t, d.Peer, "a.x=1 a.y=1")

	first := d.on("", setA(`"x":5`))
	d.on("", setA(`"x":5`))
	leaves(first, "[{a [x]}]")
	holdsValues(t, d.Peer, "a.x=5 a.y=1")

	first = d.on("", setA(`"x":3,"y":3`))
	d.on("", setA(`"x":3,"y":4`))
	d.on("", setA(`"y":5`))
	leaves(first, "[{a [x y]}]")
	d.on("", setA(`"x":5`))

	// What a revert brings back is not written since, whatever its message.
	first = d.on("", setA(`"x":6`))
	d.on("", setA(`"y":6`))
	undo(d.on("", setA(`"x":7,"y":7`)))
	leaves(first, "[]")
	holdsValues(t, d.Peer, "a.x=5 a.y=6")
}

func TestImportsWithALicenceAreUndoneInTurnWhateverTheMessage(t *testing.T) {
	d := newDesk(t)
	licence := credit.Credit{Licence: "CC0"}.Message("")
	first, second := d.bring(licence, docA(`"x":1,"y":1`)), d.bring(licence, docA(`"x":1,"y":2`))
	for _, root := range []string{second, first} {
		if r := must(d.Revert(patient, RevertOptions{Root: root, Message: "a slip"})); len(r.LeftAlone) > 0 {
			t.Errorf("it has left %v alone", r.LeftAlone)
		}
	}
	holdsValues(t, d.Peer, "")
}

func TestARevertLeavesAValueThatWasWrittenBackByHand(t *testing.T) {
	d := newDesk(t)
	d.on("", putA(`"x":1,"y":1`))
	first := d.on("", setA(`"x":2,"y":2`))
	d.on("", setA(`"x":3`))
	must(d.Commit(patient, strings.NewReader(setA(`"x":2`)), CommitOptions{Message: "Revert to the first count"}))
	d.on("", setA(`"y":2`))
	if r := d.undo(first); fmt.Sprint(r.LeftAlone) != "[{a [x y]}]" {
		t.Errorf("it has left %v alone", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=2 a.y=2")
}

func TestARevertOfAnotherEditDoesNotHideThatAValueWasWrittenAgain(t *testing.T) {
	d := newDesk(t)
	d.on("", putA(`"x":1`))
	first := d.on("", setA(`"x":2`))
	d.on("", setA(`"x":2`))
	d.undo(d.on("", setA(`"y":1`)))
	if r := d.undo(first); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" {
		t.Errorf("it has left %v alone", r.LeftAlone)
	}
	holdsValues(t, d.Peer, "a.x=2")
}

func TestAValueIsWrittenAgainOnceTheRevertOfThatIsUndone(t *testing.T) {
	d := newDesk(t)
	d.on("", putA(`"x":1,"y":1`))
	first := d.on("", setA(`"x":2`))
	redone := d.undo(d.undo(d.on("", setA(`"x":2,"y":2`))).Root).Root
	d.undo(first)
	holdsValues(t, d.Peer, "a.x=2 a.y=2")
	must(d.Revert(patient, RevertOptions{Root: redone, Anyway: true}))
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
				f := newFleet(t, 1, 4)
				station, boat := f.stations[0], f.join("boat")
				d := desk{boat.Peer, t}
				if where == "station" {
					d.Peer = station.Peer
				}
				d.bring("", docA(`"x":0,"y":0`))
				if boat.sync(); where == "sea" {
					must(boat.Keep(patient, Filter{}))
					stop(station)
				}
				var roots []string
				for y := range 4 {
					if fields := fmt.Sprintf(`"x":1,"y":%d`, y+1); imports {
						roots = append(roots, d.bring("", docA(fields)))
					} else {
						roots = append(roots, d.on("", setA(fields)))
					}
				}
				for _, root := range slices.Backward(roots) {
					if where == "port" {
						boat.sync()
					}
					if r := d.undo(root); len(r.LeftAlone) > 0 {
						t.Errorf("it has left %v alone", r.LeftAlone)
					}
				}
				if r := must(d.Get(patient, "a", "")); string(r.Doc) != docA(`"x":0,"y":0`) {
					t.Errorf("the record is %s", r.Doc)
				}
			})
		}
	}
}

// agreeing makes a patch, an import that is in conflict with it, and one that has the patch's value.
func agreeing(importer, patcher desk, pass func()) (patch, differing, agreed string) {
	importer.bring("", docA(`"x":1,"y":1`))
	pass()
	patch = patcher.on("", setA(`"x":2`))
	pass()
	differing = importer.bring("", docA(`"x":3,"y":1`))
	agreed = importer.bring("", docA(`"x":2,"y":2`))
	pass()
	return patch, differing, agreed
}

func TestKnownBugAnImportThatAgreedWithAnEditStaysInThatField(t *testing.T) {
	knownbug.Expect(t, `the values are \[?a.x=2 a.y=1`, func(t *testing.T) {
		d := newDesk(t)
		_, _, agreed := agreeing(d, d, func() {})
		d.undo(agreed)
		holdsValues(t, d.Peer, "a.x=2 a.x=3 a.y=1")
	})
}

func TestUndoingAnImportThatAgreedWithAnEditBringsBackNoFieldThatAPutRemoved(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	a, b := f.join("boat"), f.join("boat")
	d := desk{a.Peer, t}
	d.bring("", docA(`"x":1,"note":1`))
	d.on("", setA(`"x":2`))
	d.bring("", docA(`"x":3,"note":1`))
	agreed := d.bring("", docA(`"x":2,"y":2,"note":1`))
	a.sync()
	b.sync()
	b.commit(putA(`"x":2,"y":2`))
	b.sync()
	d.undo(agreed)
	a.sync()
	if doc := string(must(d.Get(patient, "a", "")).Doc); strings.Contains(doc, "note") {
		t.Errorf("the record is %s", doc)
	}
}

func TestARevertsMessageBeginsAsItWasGiven(t *testing.T) {
	d := newDesk(t)
	root := d.on("", putA(`"x":1`))
	mark := " (Revert " + root[:12] + ")"
	text := strings.Repeat("a", history.MaxMessage-len(mark))
	if _, err := d.Revert(patient, RevertOptions{Root: root, Message: text + "a"}); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), fmt.Sprint(len(text))) {
		t.Errorf("a message that is too long: %v", err)
	}
	must(d.Revert(patient, RevertOptions{Root: root, Message: text}))
	if got := must(d.db.Log(patient, d.db.Head(), 1))[0].Message; got != text+mark {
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
		"a delete": {deleteA, func(a, _ desk) { a.on("", putA(`"x":7`)); a.on("", deleteA) }, "[{a [_deleted]}]", ""},
		"a delete and a slip": {deleteA, func(a, _ desk) {
			a.on("", putA(`"x":7`))
			a.on("", deleteA)
			slip(a, putA(`"x":8`))
		}, "[{a [_deleted]}]", ""},
		"a put":             {unsetX, func(_, b desk) { b.on("", setA(`"x":5`)); b.on("", putA(`"y":9`)) }, "[{a [x]}]", "a.y=9"},
		"a put and a patch": {putA(`"y":1`), func(_, b desk) { b.on("", putA(`"y":8`)); b.on("", setA(`"y":9`)) }, "[{a [x]}]", "a.y=9"},
		"imports": {putA(`"y":1`), func(a, _ desk) {
			a.bring("", docA(`"x":5,"y":1`))
			must(a.Import(patient, strings.NewReader(docA(`"y":2`)), ImportOptions{Replace: true}))
		}, "[{a [x]}]", "a.y=2"},
		"a value that a slip's revert brought back": {setA(`"x":2`), func(a, b desk) {
			b.on("", setA(`"x":3`))
			b.on("", setA(`"x":2`))
			must(b.Sync(patient, SyncOptions{}))
			must(a.Sync(patient, SyncOptions{}))
			slip(a, setA(`"x":4`))
		}, "[{a [x]}]", "a.x=2 a.y=1"},

		"only a slip after a delete":   {deleteA, func(a, _ desk) { slip(a, putA(`"x":7`)) }, "[]", "a.x=1 a.y=1"},
		"only a put that was undone":   {unsetX, func(_, b desk) { slip(b, putA(`"y":9`)) }, "[]", "a.x=1 a.y=1"},
		"only a patch of all the rest": {putA(`"y":1`), func(_, b desk) { b.on("", setA(`"y":9`)) }, "[]", "a.x=1 a.y=9"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 4)
			a, b := f.join("boat"), f.join("boat")
			a.commit(putA(`"x":1,"y":1`))
			root := a.commit(c.edit)
			a.sync()
			b.sync()
			c.later(desk{a.Peer, t}, desk{b.Peer, t})
			b.sync()
			a.sync()
			if r := (desk{a.Peer, t}).undo(root); fmt.Sprint(r.LeftAlone) != c.left {
				t.Errorf("it has left %v alone", r.LeftAlone)
			}
			holdsValues(t, a.Peer, c.values)
		})
	}
}

func TestImportsAreUndoneInTurnAlthoughAPatchHasReplacedTheFirstRevert(t *testing.T) {
	d := newDesk(t)
	d.bring("", docA(`"x":0,"y":0`))
	wrong := d.bring("", docA(`"x":1,"y":0`))
	d.undo(d.bring("", docA(`"x":1,"y":1`)))
	d.on("", setA(`"y":7`))
	d.undo(wrong)
	holdsValues(t, d.Peer, "a.x=0 a.y=7")
}

// The stations answer everything but the question by which a boat finds out whether it is at sea.
func TestARevertThatTakesItselfToBeAtSeaReadsNothingFromTheShore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	f.load(400)
	station := f.stations[0]
	idle := importsAgain(t, station, "a")
	station.sync()
	other := f.join("boat")
	other.sync()
	must(other.Log(patient, idle, 1))
	link.HandleCall(station.node, link.Method{Name: "directory", Least: member.Reader}, func(context.Context, member.Member, map[string]any) (bool, error) {
		return false, op.ErrUnreachable
	})
	if r, err := other.Revert(WithTimeout(t.Context(), 2*time.Second), RevertOptions{Root: idle}); !errors.Is(err, ErrUnreachable) {
		t.Errorf("undoing an import that wrote nothing made %d edits: %v", r.Edits, err)
	}
}

func TestASyncNamesTheConflictsOfCommitsThatHadSettledBefore(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	shore, boat, other := desk{f.stations[0].Peer, t}, f.join("boat"), f.join("boat").serve(ServeOptions{ManualSync: true})
	for id, bringAshore := range map[string]func(){
		"left":    func() { must(boat.Sync(patient, SyncOptions{NoWait: true})) },
		"carried": func() { boat.syncWith(other.addr()); other.sync() },
	} {
		set := func(x int) string { return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":%q,"x":%d}}`, id, x) }
		base := boat.sync().Root
		shore.on(base, set(1))
		f.stations[0].sync()
		desk{boat.Peer, t}.on(base, set(2))
		bringAshore()
		eventually(t, "the commit settles", func() bool { f.stations[0].sync(); return sightOf(shore.Peer).inConflict(id, "x") })
		if r := boat.sync(); r.Conflicts != 1 || !slices.Equal(r.ConflictIDs, []string{id}) {
			t.Errorf("%s: the sync reports %+v", id, r)
		}
	}
}

func TestKnownBugASyncMissesAConflictThatIsMadeBeforeItEnds(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "its root has a conflict, and", func(t *testing.T) {
		f := newFleet(t, 1, 4)
		shore, boat := desk{f.stations[0].Peer, t}, f.join("boat")
		base := boat.sync().Root
		boat.boat.InstalmentBytes = 1 // so that the commits settle one after another
		boat.commit(putA(`"x":1`))
		check(t, boat.db.Seal())
		boat.commit(photo(1, 200<<10))
		var once sync.Once
		r := must(boat.Sync(WithProgress(patient, func(Progress) {
			if sightOf(shore.Peer).docs["a"] != nil {
				once.Do(func() { shore.on(base, putA(`"x":2`)); f.stations[0].sync() })
			}
		}), SyncOptions{}))
		if sightOf(boat.Peer).inConflict("a", "x") && r.Conflicts != 1 {
			t.Errorf("its root has a conflict, and the sync counts %d", r.Conflicts)
		}
	})
}

func TestAnImportThatIsSavedOnTheOnlyStationDoesNotTimeOut(t *testing.T) {
	d := newDesk(t)
	other, end, err := d.syncer.begin(patient, true)
	check(t, err)
	defer end()
	_, wait := op.Wait(other) // the indexing comes after a sync that gets nowhere
	defer wait.End()
	r, err := d.Import(hasty, strings.NewReader(docA(`"x":1`)), ImportOptions{})
	if holdsValues(t, d.Peer, "a.x=1"); err != nil || r.Root != must(d.Status(patient)).Root {
		t.Errorf("the import gives root %s: %v", r.Root, err)
	}
}

func TestARepeatedSyncCountsNoConflictInACrowdedRecordOfEqualValues(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	boat := f.join("boat")
	base := f.stations[0].commit(putA(`"x":1`))
	f.stations[0].sync()
	desk{f.stations[0].Peer, t}.crowd(base, `"x":1,`)
	f.stations[0].sync()
	boat.sync()
	f.cutOff(true)
	must(boat.Import(hasty, strings.NewReader(docA(`"x":1,"pad":"`+strings.Repeat("x", 900_000)+`"`)), ImportOptions{}))
	f.cutOff(false)
	must(boat.Sync(patient, SyncOptions{NoWait: true}))
	if r := boat.sync(); r.Edits != 1 || r.Conflicts != 0 {
		t.Errorf("the sync reports %+v", r)
	}
}

func TestAnEditThatARevertBroughtBackOutlivesAnImportThatAgreedWithIt(t *testing.T) {
	for _, y := range []string{"1", "2"} { // the first writes nothing
		t.Run(y, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 4)
			a, b := f.join("boat"), f.join("boat")
			d := desk{a.Peer, t}
			d.bring("", docA(`"x":1,"y":1`))
			a.sync()
			b.sync()
			b.commit(setA(`"x":2`))
			b.sync()
			a.sync()
			d.undo(d.bring("", docA(`"x":3,"y":1`)))
			d.bring("", docA(`"x":2,"y":`+y))
			d.bring("", docA(`"x":4,"y":4`))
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
			d.on(root, setA(`"z":1`))
			d.on(d.on(root, setA(`"x":5`)), putA(`"y":9`))
		}, "[{a [x]}]"},
		"the same put":             {func(d desk, before, _ string) { d.on(before, putA(`"y":1`)) }, "[{a [x]}]"},
		"the same put and a patch": {func(d desk, before, _ string) { d.on(d.on(before, putA(`"y":2`)), setA(`"y":1`)) }, "[{a [x]}]"},
		"only patches": {func(d desk, before, _ string) {
			d.on(before, setA(`"z":1`))
			for i := range 20 {
				d.on("", setA(fmt.Sprintf(`"f%d":1`, i)))
			}
		}, "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t)
			before := d.on("", putA(`"x":1,"y":1`))
			root := d.on("", putA(`"y":1`))
			c.later(d, before, root)
			if r := d.undo(root); fmt.Sprint(r.LeftAlone) != c.left || (r.Edits == 1) != (c.left == "[]") {
				t.Errorf("it reports %+v", r)
			}
		})
	}
}

func TestARevertAtSeaLeavesTheValueOfACommitThatAnotherHasPutBack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	a, b := f.join("boat"), f.join("boat")
	a.commit(putA(`"x":1,"y":0`))
	a.sync()
	must(a.Keep(patient, Filter{}))
	first := a.commit(putA(`"x":2,"y":1`))
	undone := desk{a.Peer, t}.undo(a.commit(putA(`"x":2,"y":2`))).Root
	a.sync()
	b.sync()
	desk{b.Peer, t}.undo(undone)
	b.sync()
	a.sync()
	f.cutOff(true)
	if r := must(a.Revert(t.Context(), RevertOptions{Root: first, Anyway: true})); fmt.Sprint(r.LeftAlone) != "[{a [x y]}]" {
		t.Errorf("it reports %+v", r)
	}
}

func TestABoatUndoesTheOnlyStationsImportsInTurn(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 4)
	shore, boat := desk{f.stations[0].Peer, t}, f.join("boat")
	shore.bring("", docA(`"x":1,"y":0`))
	first, second := shore.bring("", docA(`"y":1`)), shore.bring("", docA(`"y":2`))
	boat.sync()
	for _, root := range []string{second, first} {
		must(boat.Revert(patient, RevertOptions{Root: root, Anyway: true}))
	}
	holdsValues(t, boat.Peer, "a.x=1 a.y=0")
}

func TestUndoingAnUnsetLeavesAFieldThatALaterImportLacksToo(t *testing.T) {
	d := newDesk(t)
	d.bring("", docA(`"x":1,"y":1`))
	unset := d.on("", unsetX)
	imported := d.bring("", docA(`"y":2`))
	if r := d.undo(unset); fmt.Sprint(r.LeftAlone) != "[{a [x]}]" {
		t.Fatalf("it reports %+v", r)
	}
	must(d.Revert(patient, RevertOptions{Root: imported, Anyway: true}))
	d.undo(unset)
	holdsValues(t, d.Peer, "a.x=1 a.y=1")
}

func TestARevertLeavesWhatTheRevertOfAnEarlierCommitHasWritten(t *testing.T) {
	d := newDesk(t)
	made := d.on("", putA(`"x":1`))
	deleted := d.on("", deleteA)
	d.undo(deleted)
	withdrawn := d.undo(made).Root
	if r := d.undo(deleted); fmt.Sprint(r.LeftAlone) != "[{a [_deleted]}]" {
		t.Errorf("it reports %+v", r)
	}
	holdsValues(t, d.Peer, "")
	must(d.Revert(patient, RevertOptions{Root: withdrawn, Anyway: true}))
	holdsValues(t, d.Peer, "a.x=1")
}

func TestARevertBringsBackAFieldAfterManyPatchesOfOthers(t *testing.T) {
	d := newDesk(t)
	d.bring("", docA(`"x":1,"y":1`))
	wrong := d.bring("", docA(`"y":1`))
	for i := range 210 {
		d.on("", setA(fmt.Sprintf(`"z":%d`, i)))
	}
	d.on("", `{"op":"put","doc":{"occurrenceID":"b","x":2}}`)
	d.undo(wrong)
	holdsValues(t, d.Peer, "a.x=1 a.y=1 a.z=209 b.x=2")
}

func TestKnownBugARevertAtSeaLeavesARemovedFieldBesideAnothersPatch(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `it leaves \[\{a \[x\]\}\]`, func(t *testing.T) {
		f := newFleet(t, 1, 4)
		a, b := f.join("boat"), f.join("boat")
		a.commit(putA(`"x":1,"y":1`))
		a.sync()
		must(a.Keep(patient, Filter{}))
		wrong := a.commit(putA(`"y":1`))
		a.sync()
		b.sync()
		b.commit(setA(`"z":1`))
		b.sync()
		a.sync()
		f.cutOff(true)
		if r := must(a.Revert(t.Context(), RevertOptions{Root: wrong, Anyway: true})); len(r.LeftAlone) > 0 {
			t.Errorf("it leaves %v", r.LeftAlone)
		}
	})
}
