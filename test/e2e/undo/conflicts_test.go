package undo_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/peer/shown"
	. "tidewater/test/harness"
)

var crowd = flag.Int("crowd", 5, "how many values of a megabyte are written to one record at once")

func TestACrowdedRecordIsSettledListedAndResolved(t *testing.T) {
	f := NewFleet(t, 2, 4)
	f.Load(50)
	writer, reader := f.Join("boat"), f.Join("boat")
	parent := writer.MustSync().Root
	for n := range *crowd {
		edit := Patch(1, fmt.Sprintf(`"photo":"%d%s"`, n, strings.Repeat("x", 1_000_000)))
		Must(writer.Commit(Patient, strings.NewReader(edit), CommitOptions{Parent: parent}))
	}
	var pending, settled bytes.Buffer
	Check(t, writer.Conflicts(Patient, "", &pending))
	if result := writer.MustSync(); !result.Settled || result.Conflicts == 0 {
		t.Fatalf("the sync gave %+v", result)
	}
	reader.MustSync()
	Must(reader.Keep(Patient, West))
	Check(t, reader.Conflicts(Patient, "", &settled))
	var conflict Conflict
	Check(t, json.Unmarshal(settled.Bytes(), &conflict))
	if conflict.ID != IDOf(1) || conflict.Field != "photo" || len(conflict.Values) != *crowd || !bytes.Equal(pending.Bytes(), settled.Bytes()) {
		t.Fatalf("%q has %d values in conflict, in %d bytes; pending, they were %d", conflict.Field, len(conflict.Values), settled.Len(), pending.Len())
	}
	if shown := Must(reader.Get(Patient, IDOf(1), "")); !bytes.Contains(shown.Doc, conflict.Values[0].Value) {
		t.Error("the first value of the conflict is not the one shown")
	}
	if report := Must(f.Stations[1].Verify(Patient, "", VerifyOptions{})); !report.OK {
		t.Fatal(report.Problems)
	}

	Must(reader.Resolve(Patient, Resolution{ID: IDOf(1), Field: "photo", Value: json.RawMessage("0")}))
	f.CutOff(true)
	Must(reader.Ask(Hasty, Query{Filter: West}))
	f.CutOff(false)
	reader.Answers(Query{Filter: West}, f.Stations[0], reader.MustSync().Root)
	settled.Reset()
	if Check(t, reader.Conflicts(Patient, "", &settled)); settled.Len() > 0 || !Must(f.Stations[0].Verify(Patient, "", VerifyOptions{})).OK {
		t.Errorf("once resolved, it has %d bytes of conflicts, or does not verify", settled.Len())
	}
}

// crowdList gives record a as many conflicts as a note holds.
func crowdList(d desk, empty string) {
	for side := range 2 {
		var fields []string
		for i := range shown.MaxConflicts {
			fields = append(fields, fmt.Sprintf(`"f%d":%d`, i, side))
		}
		d.on(empty, PutA(strings.Join(fields, ",")))
	}
}

func putXOfB(x int) string { return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"b","x":%d}}`, x) }

func TestAfterManyOtherUsersListsTheEndOfALongOneIsStillGuarded(t *testing.T) {
	d := newDesk(t)
	first, empty := op.WithUser(Patient, "first"), Must(d.Status(Patient)).Root
	crowdList(d, empty)
	d.on(empty, putXOfB(0))
	d.on(empty, putXOfB(1))
	Check(t, d.Conflicts(first, "", io.Discard))
	d.on(empty, putXOfB(2))
	for user := range shown.MaxUsers {
		Check(t, d.Conflicts(op.WithUser(Patient, fmt.Sprint(user)), "", io.Discard))
	}
	r := Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}
	if _, err := d.Resolve(first, r); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a value that the first user never saw was replaced: %v", err)
	}
	Check(t, d.Conflicts(first, "", io.Discard))
	Must(d.Resolve(first, r))
}

func TestTheEndOfASecondLongListOverHTTPIsGuarded(t *testing.T) {
	d := newDesk(t)
	empty := Must(d.Status(Patient)).Root
	crowdList(d, empty)
	Check(t, d.ExplainConflicts(Patient, ConflictQuery{Shared: true}, io.Discard))
	d.on(empty, putXOfB(0))
	d.on(empty, putXOfB(1))
	Check(t, d.ExplainConflicts(Patient, ConflictQuery{Shared: true}, io.Discard))
	d.on(empty, putXOfB(2))
	r := Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}
	if _, err := d.Resolve(Patient, r); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a value that no client saw was replaced: %v", err)
	}
	r.Root = Must(d.Status(Patient)).Root
	Must(d.Resolve(Patient, r))
}

func TestResolvingAFieldLeavesADeleteInConflict(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	for _, edit := range []string{SetA(`"x":1`), SetA(`"x":2`), deleteA} {
		d.on(base, edit)
	}
	if _, err := d.Resolve(Patient, Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}); !errors.Is(err, ErrBadInput) {
		t.Errorf("it gives %v", err)
	}
	holdsValues(t, d.Peer, "a._deleted=true a.x=1 a.x=2")
}

func TestResolvingReplacesOnlyWhatWasListed(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, SetA(`"x":2`))
	var listed bytes.Buffer
	Check(t, d.ExplainConflicts(Patient, ConflictQuery{}, &listed))
	d.on(base, SetA(`"x":3`))
	r := Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}
	if _, err := d.Resolve(Patient, r); !errors.Is(err, ErrBadInput) {
		t.Fatalf("without a root, it gives %v", err)
	}
	r.Root = decodeLines[Conflict](&listed)[0].Root
	Must(d.Resolve(Patient, r))
	holdsValues(t, d.Peer, "a.x=2 a.x=3")
}

func TestEditsAreCombinedFromTheValueThatBothSidesHad(t *testing.T) {
	d := newDesk(t)
	list := func(length, weight, age int) string {
		return fmt.Sprintf(`[{"measurementType":"l","v":%d},{"measurementType":"w","v":%d},{"measurementType":"a","v":%d}]`, length, weight, age)
	}
	explained := func() Conflict {
		var listed bytes.Buffer
		Check(t, d.ExplainConflicts(Patient, ConflictQuery{Before: 1}, &listed))
		return decodeLines[Conflict](&listed)[0]
	}
	base := d.bring("", DocA(`"m":`+list(0, 0, 0)))
	d.on(d.on(base, SetA(`"m":`+list(1, 0, 0))), SetA(`"m":`+list(1, 0, 1)))
	d.on(d.on(base, SetA(`"m":`+list(0, 1, 0))), SetA(`"m":`+list(0, 2, 0)))
	if c := explained(); string(c.Before) != list(0, 0, 0) || string(c.Combined) != list(1, 2, 1) {
		t.Errorf("before was %s, and combined is %s", c.Before, c.Combined)
	}
	// The values of a conflict that comes back were not made from the one that had ended it.
	d.undo(d.on("", SetA(`"m":`+list(1, 2, 1))))
	if c := explained(); string(c.Before) != list(0, 0, 0) || string(c.Combined) != list(1, 2, 1) {
		t.Errorf("after an undo, before was %s, and combined is %s", c.Before, c.Combined)
	}
	// A file was not made from the edits that it meets.
	d.on("", SetA(`"m":`+list(1, 2, 1)))
	if d.bring("", DocA(`"m":`+list(0, 0, 5))); explained().Combined != nil {
		t.Errorf("an import is combined to %s", explained().Combined)
	}
}

func (d desk) list(q ConflictQuery) { Check(d.t, d.ExplainConflicts(Patient, q, io.Discard)) }

func (d desk) refusesToResolve(id, field, value string) {
	d.t.Helper()
	if _, err := d.Resolve(Patient, Resolution{ID: id, Field: field, Value: json.RawMessage(value)}); !errors.Is(err, ErrBadInput) {
		d.t.Errorf("resolving %s of %s gives %v", field, id, err)
	}
}

func TestResolvingToADeleteTakesNoEditThatWasNotListed(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, deleteA)
	d.list(ConflictQuery{})
	d.on(base, SetA(`"y":2`))
	d.refusesToResolve("a", "_deleted", "true")
	holdsValues(t, d.Peer, "a._deleted=true a.x=1 a.y=2")
	d.list(ConflictQuery{})
	Must(d.Resolve(Patient, Resolution{ID: "a", Field: "_deleted", Value: json.RawMessage("true")}))
}

//test:large
func TestResolvingReplacesOnlyWhatWasListedOfACrowdedRecord(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	d.crowd(base, `"x":1,`)
	d.on(base, SetA(`"x":2`))
	d.list(ConflictQuery{})
	d.on(base, SetA(`"x":3`))
	d.refusesToResolve("a", "x", "2")
	d.list(ConflictQuery{})
	Must(d.Resolve(Patient, Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}))
}

func TestResolvingReplacesOnlyWhatALongListHad(t *testing.T) {
	d := newDesk(t)
	empty := Must(d.Status(Patient)).Root
	for side := range 2 {
		var fields []string
		for i := range shown.MaxConflicts {
			fields = append(fields, fmt.Sprintf(`"f%d":%d`, i, side))
		}
		d.on(empty, PutA(strings.Join(fields, ",")), fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"b","x":%d,"y":%[1]d}}`, side))
	}
	d.list(ConflictQuery{})
	d.on(empty, `{"op":"put","doc":{"occurrenceID":"b","x":2,"y":1}}`)
	d.refusesToResolve("b", "x", "1")
	Must(d.Resolve(Patient, Resolution{ID: "b", Field: "y", Value: json.RawMessage("1")}))
	d.list(ConflictQuery{})
	Must(d.Resolve(Patient, Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}))
}

func TestAnotherUsersListShowsNothingToTheFirst(t *testing.T) {
	d := newDesk(t)
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, SetA(`"x":2`))
	d.list(ConflictQuery{})
	d.on(base, SetA(`"x":3`))
	d.list(ConflictQuery{Shared: true})
	d.refusesToResolve("a", "x", "2")
}

func TestUsersOfOneFolderDoNotShareWhatTheyHaveListed(t *testing.T) {
	d := newDesk(t)
	list := func(user string) { Check(t, d.Conflicts(op.WithUser(Patient, user), "", io.Discard)) }
	resolve := func(user string) error {
		_, err := d.Resolve(op.WithUser(Patient, user), Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")})
		return err
	}
	refused := func(user string) {
		t.Helper()
		if err := resolve(user); !errors.Is(err, ErrBadInput) {
			t.Fatalf("to %s, resolving gives %v", user, err)
		}
	}
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, SetA(`"x":2`))
	list("first")
	d.on(base, SetA(`"x":3`))
	list("second")
	refused("first")
	refused("one who may have read either list")
	Check(t, resolve("second"))
	d.on(base, SetA(`"x":4`))
	refused("first")
	list("first")
	Check(t, resolve("first"))
}

func TestManyOtherUsersListsShowNothingToTheFirst(t *testing.T) {
	d := newDesk(t)
	first, resolution := op.WithUser(Patient, "first"), Resolution{ID: "a", Field: "x", Value: json.RawMessage("2")}
	base := d.on("", PutA(`"x":0`))
	d.on(base, SetA(`"x":1`))
	d.on(base, SetA(`"x":2`))
	Check(t, d.Conflicts(first, "", io.Discard))
	d.on(base, SetA(`"x":3`))
	for user := range shown.MaxUsers + 2 {
		Check(t, d.Conflicts(op.WithUser(Patient, fmt.Sprint(user)), "", io.Discard))
	}
	if _, err := d.Resolve(first, resolution); !errors.Is(err, ErrBadInput) {
		t.Fatalf("resolving gives %v", err)
	}
	Check(t, d.Conflicts(first, "", io.Discard))
	Must(d.Resolve(first, resolution))
}

func TestAtSeaTheConflictsAboardAreListedAndTheRestAreSaidToBeMissing(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	station, boat, other := f.Stations[0], f.Join("boat"), f.Join("boat")
	Must(boat.Keep(Patient, West))
	for i, p := range []*TestPeer{station, other} {
		var edits []string
		for n := range 400 {
			edits = append(edits, Patch(n, fmt.Sprint(`"count":`, -i)))
		}
		p.MustCommit(edits...)
	}
	station.MustSync()
	other.MustSync()
	boat.MustSync()
	boat.MustCommit(Patch(1, `"count":5`))
	f.CutOff(true)

	var aboard bytes.Buffer
	if err := boat.Conflicts(t.Context(), "", &aboard); !errors.Is(err, ErrPartial) || !errors.Is(err, ErrUnreachable) {
		t.Fatalf("it says %v", err)
	}
	for n := range 400 {
		if listed := strings.Contains(aboard.String(), IDOf(n)); n%20 < 5 && listed != (n != 1) {
			t.Errorf("record %d is in the kept area; listed: %v", n, listed)
		}
	}
}

func TestACrowdedRecordWhoseSharesAreAshoreHidesNoOtherConflict(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	shore, boat := desk{f.Stations[0].Peer, t}, f.Join("boat")
	base := boat.MustSync().Root
	shore.crowd(base, `"x":1,`)
	shore.on(base, PutA(`"x":2`))
	f.Stations[0].MustSync()
	base = boat.MustSync().Root
	Must(boat.Core().DB.Views.Query(Patient, boat.Core().DB.Head(), view.Query{Range: index.Conflicts}, func([]byte, record.State) error { return nil }))
	for _, x := range []string{"1", "2"} {
		desk{boat.Peer, t}.on(base, `{"op":"put","doc":{"occurrenceID":"b","x":`+x+`}}`)
	}
	f.CutOff(true)
	var out strings.Builder
	if err := boat.Conflicts(core.Offline(Patient), "", &out); !errors.Is(err, ErrPartial) || !strings.HasPrefix(out.String(), `{"id":"b"`) {
		t.Errorf("it lists %.100q: %v", out.String(), err)
	}
}
