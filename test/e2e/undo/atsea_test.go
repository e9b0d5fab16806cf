package undo_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

// A trip is a boat at sea that keeps only the west, of an atlas too large for it to have the rest.
type trip struct {
	*TestPeer
	t       *testing.T
	fleet   *Fleet
	station *TestPeer
	west    []string // as it was when the boat sailed
}

// sail lets inPort prepare the boat, and cuts it off.
func sail(t *testing.T, inPort func(trip)) trip {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	v := trip{TestPeer: f.Join("boat"), t: t, fleet: f, station: f.Stations[0]}
	if inPort != nil {
		inPort(v)
		v.MustSync()
		v.station.MustCommit(PutA(`"far":1`), Patch(2, `"moved":1`)) // so that the boat's leaves are out of date
		v.station.Rewrite(400, 1)
	}
	v.MustSync()
	Must(v.Keep(Patient, West))
	v.west = v.inTheWest()
	f.CutOff(true)
	return v
}

func westerly(id string, x int) string {
	return fmt.Sprintf(`{"occurrenceID":%q,"decimalLongitude":1,"decimalLatitude":1,"x":%d}`, id, x)
}

func (v trip) inTheWest() []string { return Must(v.Ask(Hasty, Query{Filter: West})) }

func (v trip) imports(docs ...string) string {
	return Must(v.Import(Hasty, strings.NewReader(strings.Join(docs, "\n")), ImportOptions{})).Root
}

func (v trip) adds(doc string) string {
	return Must(v.Commit(Hasty, strings.NewReader(`{"op":"put","doc":`+doc+`}`), CommitOptions{Add: true})).Root
}

// undoes reverts a root, and checks how many records that changes and what it lists.
func (v trip) undoes(ctx context.Context, root string, edits int64, left string) string {
	v.t.Helper()
	r := Must(v.Revert(ctx, RevertOptions{Root: root}))
	if r.Edits != edits || fmt.Sprint(r.LeftAlone) != left || r.OutOfReach != int64(strings.Count(left, "_out_of_reach")-strings.Count(left, "_undone")) {
		v.t.Errorf("the revert reports %+v, want %d edits and %s", r, edits, left)
	}
	return r.Root
}

// has checks that the west has the given records beside those that it had.
func (v trip) has(docs ...string) {
	v.t.Helper()
	docs = withNewlines(docs)
	got := slices.DeleteFunc(v.inTheWest(), func(doc string) bool { return slices.Contains(v.west, doc) })
	if len(v.inTheWest()) != len(v.west)+len(docs) || !slices.Equal(got, docs) {
		v.t.Errorf("the west has %d records for %d, with %v, want %v", len(v.inTheWest()), len(v.west), got, docs)
	}
}

func withNewlines(docs []string) (lines []string) {
	for _, doc := range docs {
		lines = append(lines, doc+"\n")
	}
	return lines
}

// returns syncs, and checks that the shore then has the records that it had, but for the given new ones, and no conflict.
func (v trip) returns(docs ...string) {
	v.t.Helper()
	v.fleet.CutOff(false)
	want := slices.Concat(v.station.All(""), withNewlines(docs))
	slices.Sort(want)
	r := v.MustSync()
	if v.station.Shows(r.Root, want); len(sightOf(v.Peer).conflicts) > 0 {
		v.t.Errorf("there are conflicts: %v", sightOf(v.Peer).conflicts)
	}
	v.has(docs...)
}

func TestHistory_ListsAWithdrawnRowBeforeAndAfterItSettles(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	f.Load(400)
	boat := f.Join("boat")
	boat.MustSync()
	f.CutOff(true)
	rows := westerly(IDOf(10), 1) + "\n" + westerly("new", 1)
	Must(boat.Revert(Hasty, RevertOptions{Root: Must(boat.Import(Hasty, strings.NewReader(rows), ImportOptions{})).Root}))
	f.CutOff(false)
	for _, when := range []string{"pending", "settled"} {
		for id, edits := range map[string]int{IDOf(10): 3, "new": 2} {
			h, err := boat.History(Patient, id, Must(boat.Status(Patient)).Root)
			if err != nil || len(h.Changes) != edits || !h.Changes[0].Withdrawn || h.Changes[1].Withdrawn {
				t.Errorf("%s, the history of %s is %+v: %v", when, id, h.Changes, err)
			}
		}
		boat.MustSync()
	}
}

func TestRevertAtSea(t *testing.T) {
	t.Parallel()
	none := context.Background() // no timeout
	t.Run("new_rows", func(t *testing.T) {
		v := sail(t, nil)
		for _, ctx := range []context.Context{none, Hasty} {
			root := v.imports(westerly("new1", 1), westerly("new2", 1))
			v.has(westerly("new1", 1), westerly("new2", 1))
			v.undoes(ctx, root, 2, "[]")
			v.has()
		}
		v.Restart()
		v.MustCollect()
		v.has()
		var pending bytes.Buffer
		Check(t, v.Pending(Hasty, Filter{}, &pending))
		if slices.ContainsFunc(decodeLines[PendingRecord](&pending), func(r PendingRecord) bool { return r.Doc != nil }) {
			t.Error("pending shows a record that was undone")
		}
		v.returns()
	})
	t.Run("new_rows_come_again", func(t *testing.T) {
		v := sail(t, nil)
		v.undoes(none, v.imports(westerly("new", 1)), 1, "[]")
		v.imports(westerly("new", 1))
		v.has(westerly("new", 1))
		v.returns(westerly("new", 1))
	})
	t.Run("added_record", func(t *testing.T) {
		v := sail(t, nil)
		v.undoes(none, v.adds(westerly("new", 1)), 1, "[]")
		v.has()
		v.returns()
	})
	t.Run("twice", func(t *testing.T) {
		v := sail(t, nil)
		root := v.adds(westerly("new", 1))
		v.undoes(none, root, 1, "[]")
		v.undoes(none, root, 0, "[{new [_out_of_reach _undone]}]")
		v.has()
		v.returns()
		v.undoes(Patient, root, 0, "[]")
	})
	t.Run("import_twice", func(t *testing.T) {
		v := sail(t, nil)
		root := v.imports(westerly("new", 1), westerly(IDOf(219), 1))
		v.undoes(none, root, 2, "[]")
		v.Restart()
		v.MustCollect()
		v.undoes(Hasty, root, 0, "[{new [_out_of_reach _undone]} {"+IDOf(219)+" [_out_of_reach _undone]}]")
		v.imports(westerly("new", 2))
		v.undoes(none, root, 0, "[{new [_deleted]} {"+IDOf(219)+" [_out_of_reach _undone]}]")
		v.returns(westerly("new", 2))
	})
	t.Run("rows_that_hid_the_shores", func(t *testing.T) {
		v := sail(t, nil)
		v.undoes(none, v.imports(westerly(IDOf(19), 1), westerly(IDOf(219), 1)), 2, "[]")
		v.has()
		v.returns()
	})
	t.Run("put_of_a_new_row_waits_for_port", func(t *testing.T) {
		v := sail(t, nil)
		v.adds(westerly("new", 1))
		root := v.MustCommit(`{"op":"put","doc":` + westerly("new", 3) + `}`)
		if _, err := v.Revert(none, RevertOptions{Root: root}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("at sea the revert gives %v", err)
		}
		v.fleet.CutOff(false)
		v.undoes(Patient, root, 1, "[]")
		v.has(westerly("new", 1))
	})
	t.Run("new_row_that_was_edited_since", func(t *testing.T) {
		v := sail(t, nil)
		root := v.imports(westerly("new1", 1), westerly("new2", 1))
		v.MustCommit(`{"op":"patch","id":"new1","set":{"x":2}}`)
		v.undoes(none, root, 1, "[{new1 [_out_of_reach x]}]")
		if _, err := v.Revert(none, RevertOptions{Root: root}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("a second revert, which has only that row left, gives %v", err)
		}
		v.has(westerly("new1", 2))
		v.returns(westerly("new1", 2))
		v.undoes(Patient, root, 0, "[{new1 [x]}]")
	})
	t.Run("edited_row_that_hid_the_shores_is_undone_further_in_port", func(t *testing.T) {
		v := sail(t, nil)
		root := v.imports(westerly(IDOf(219), 1), westerly("new", 1))
		v.MustCommit(Patch(219, `"x":2`))
		v.undoes(none, root, 1, "[{"+IDOf(219)+" [_out_of_reach x]}]")
		v.fleet.CutOff(false)
		v.MustSync()
		v.undoes(Patient, root, 1, "[{"+IDOf(219)+" [x]}]")
	})
	t.Run("corrected_row_waits_for_port", func(t *testing.T) {
		far := func(x int) string { return fmt.Sprintf(`{"occurrenceID":"far","x":%d}`, x) }
		v := sail(t, func(v trip) { desk{v.Peer, t}.bring("", far(1)) })
		alone := v.imports(far(2))
		head := Must(v.Status(Hasty)).Root
		if _, err := v.Revert(none, RevertOptions{Root: alone}); !errors.Is(err, ErrUnreachable) || Must(v.Status(Hasty)).Root != head {
			t.Errorf("a revert that can undo nothing gives %v", err)
		}
		mixed := v.imports(far(3), westerly("new", 1))
		if _, err := v.Revert(none, RevertOptions{Root: mixed}); !errors.Is(err, ErrUnreachable) || Must(v.Status(Hasty)).Root != mixed {
			t.Errorf("a revert that can undo only a part gives %v", err)
		}
		v.has(westerly("new", 1))
		v.fleet.CutOff(false)
		v.undoes(Patient, mixed, 2, "[]")
		v.undoes(Patient, alone, 1, "[]")
		v.returns()
	})
	t.Run("whole_voyage", func(t *testing.T) {
		v := sail(t, nil)
		author, _ := v.Member()
		since := Must(v.Status(Hasty)).Root
		v.imports(westerly("new1", 1), westerly("new2", 1), westerly(IDOf(219), 1))
		v.MustCommit(`{"op":"patch","id":"new1","set":{"x":2}}`, Patch(1, `"x":1`), Patch(219, `"x":2`))
		v.MustCommit(`{"op":"patch","id":"new1","set":{"x":3}}`, `{"op":"delete","id":"new2"}`, Patch(1, `"x":2`))
		if r := Must(v.Revert(none, RevertOptions{Author: author, Since: since})); r.Edits != 4 || r.LeftAloneCount != 0 {
			t.Errorf("the revert reports %+v", r)
		}
		v.has()
		v.returns()
	})
	t.Run("kept_record", func(t *testing.T) {
		v := sail(t, nil)
		v.undoes(Hasty, v.MustCommit(Patch(1, `"x":1`), Remove(21)), 2, "[]")
		v.has()
		v.undoes(none, v.imports(westerly("new", 1)), 1, "[]")
		v.returns()
	})
	t.Run("undone_again_in_port", func(t *testing.T) {
		v := sail(t, nil)
		undone := v.undoes(none, v.imports(westerly("new", 1)), 1, "[]")
		v.returns()
		v.undoes(Patient, undone, 1, "[]")
		v.returns(westerly("new", 1))
	})
	t.Run("swapped_with_another_boat", func(t *testing.T) {
		var other *TestPeer
		v := sail(t, func(v trip) { other = v.fleet.Join("boat").MustServe(ServeOptions{ManualSync: true}) })
		v.fleet.CutOff(false)
		other.MustSync()
		Must(other.Keep(Patient, West))
		v.fleet.CutOff(true)
		root := v.imports(westerly("new1", 1), westerly("new2", 1))
		v.SyncWith(other.Addr())
		if _, err := other.Revert(none, RevertOptions{Root: root}); !errors.Is(err, ErrUnreachable) {
			t.Errorf("another member's revert gives %v", err)
		}
		other.MustCommit(`{"op":"patch","id":"new1","set":{"x":2}}`)
		v.undoes(none, root, 2, "[]")
		v.SyncWith(other.Addr())
		v.inTheWest() // both can still read
		Must(other.Ask(Hasty, Query{Filter: West}))
		v.fleet.CutOff(false)
		v.MustSync()
		if seen := sightOf(v.Peer); !seen.inConflict("new1", "_deleted") || string(seen.docs["new1"]["x"]) != "2" || seen.docs["new2"] != nil {
			t.Errorf("the records are %s and %s", seen.docs["new1"], seen.docs["new2"])
		}
	})
}
