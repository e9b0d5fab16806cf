package undo_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func twoBoats(t *testing.T, start string) (skua, tern hand) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	skua, tern = hand{f.Join("boat")}, hand{f.Join("boat")}
	skua.MustCommit(start)
	meet(skua, tern)
	return skua, tern
}

func meet(a, b hand) { a.MustSync(); b.MustSync(); a.MustSync() }

func (p hand) conflict() Conflict {
	var listed bytes.Buffer
	Check(p.T, p.ExplainConflicts(Patient, ConflictQuery{Before: 1}, &listed))
	return decodeLines[Conflict](&listed)[0]
}

func TestHistory_ShowsARevertAsItsRootDoes(t *testing.T) {
	for name, c := range map[string]struct{ start, own, others, want string }{
		"one_of_two_rows":    {Put(1), PutA(`"x":1,"y":1`), PutA(`"x":2`), `{"op":"patch","id":"a"`},
		"one_of_two_patches": {PutA(`"x":0`), SetA(`"x":1`), SetA(`"x":2`), `{"op":"patch","id":"a","set":{"x":2}}`},
		"the_only_row":       {Put(1), PutA(`"x":1`), Put(2), `{"op":"delete","id":"a"}`},
	} {
		t.Run(name, func(t *testing.T) {
			skua, tern := twoBoats(t, c.start)
			root := skua.MustCommit(c.own)
			tern.MustCommit(c.others)
			meet(skua, tern)
			skua.reverts(root)
			var pending bytes.Buffer
			Check(t, skua.Pending(Patient, Filter{}, &pending))
			if r := decodeLines[PendingRecord](&pending)[0]; (r.Op == "delete") != (r.Doc == nil) {
				t.Errorf("pending has the op %s and the record %s", r.Op, r.Doc)
			}
			meet(skua, tern)
			if last := Must(tern.History(Patient, "a", "")).Changes[0]; !strings.HasPrefix(string(last.Edit), c.want) || last.Withdrawn {
				t.Errorf("the newest entry is %s, withdrawn: %t", last.Edit, last.Withdrawn)
			}
		})
	}
}

func TestConflicts_NameTheFirstWritersOfRestoredValues(t *testing.T) {
	skua, tern := twoBoats(t, PutA(`"x":0`))
	skua.MustCommit(SetA(`"x":30`))
	tern.MustCommit(SetA(`"x":60`))
	meet(skua, tern)
	want := fmt.Sprint(skua.conflict().Values)
	if skua.reverts(skua.MustCommit(SetA(`"x":30`))); fmt.Sprint(skua.conflict().Values) != want {
		t.Errorf("the values are %v, and were %s", skua.conflict().Values, want)
	}
}

func TestConflicts_CombineNoSheetWithValuesThatItHadNotSeen(t *testing.T) {
	list := func(length, weight, age int) string {
		return fmt.Sprintf(`"m":[{"measurementType":"l","v":%d},{"measurementType":"w","v":%d},{"measurementType":"a","v":%d}]`, length, weight, age)
	}
	skua, tern := twoBoats(t, PutA(list(0, 0, 0)))
	skua.MustCommit(SetA(list(1, 0, 0)))
	skua.MustCommit(SetA(list(1, 1, 0)))
	meet(skua, tern)
	Must(tern.Import(Patient, strings.NewReader(DocA(list(0, 0, 1))), ImportOptions{Update: true}))
	if c := tern.conflict(); c.Combined != nil && `"m":`+string(c.Combined) != list(1, 1, 1) {
		t.Errorf("before was %s, and combined is %s", c.Before, c.Combined)
	}
}

func TestPending_OfARestoredBoatsOwnCarriedCommit(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	boat.MustCommit(Put(1))
	boat.MustSync()
	restore := boat.BackUp()
	f.Stations[0].MustCommit(Put(2))
	f.Stations[0].MustSync()
	boat.MustSync()
	boat.MustCommit(PutA(`"x":1`))
	var stick, pending bytes.Buffer
	Must(boat.SyncToFile(Patient, &stick))
	f.CutOff(true)
	restore()
	boat.Restart()
	Must(boat.SyncFromFile(Hasty, &stick))
	Check(t, boat.Pending(Hasty, Filter{}, &pending))
	if listed := decodeLines[PendingRecord](&pending); len(listed) != 1 || string(listed[0].Doc) != DocA(`"x":1`) {
		t.Errorf("pending lists %+v", listed)
	}
}
