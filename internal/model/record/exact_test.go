package record_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/record"
)

func exactly(n byte) record.Commit { return record.Commit{Dot: by(n).Dot, Exact: true} }

// These bytes are hashed into roots and commits, and docs/format.md explains them.
func TestExactSourcesAreFrozen(t *testing.T) {
	const d1, d2, d3 = "0201000000000000000000000001", "0402000000000000000000000001", "0603000000000000000000000001"
	const x1, y2 = "ff01780231", "ff01790232"
	row := mustEdit(t, put(`,"x":1`))
	first := must(record.Apply(nil, nil, row, exactly(1), always))
	patch, remove := mustEdit(t, `{"op":"patch","id":"a","set":{"y":2}}`), record.Edit{Op: record.Delete, ID: row.ID}
	remove = remove.Within(record.Scope{Origins: []record.Dot{by(1).Dot}, Undoes: true})
	copied := must(record.Apply(nil, nil, row, record.Commit{Dot: by(2).Dot, Original: by(1).Dot, Exact: true, Stays: true}, always))
	spare := must(first.Shares())
	spare[0].Behind = by(2).Dot
	restore := must(record.Restoration{Shares: spare, Scope: record.ScopeOf(by(3).Dot)}.WithCredits().Edit(row.ID))
	for name, c := range map[string]struct {
		got  []byte
		want string
	}{
		"stamp":    {first, "3c" + d1 + "0e" + x1},
		"answered": {must(record.Apply(nil, first, patch, exactly(2), always)), "a001" + d1 + "180904ff017900" + "01" + d2 + "01" + "020101" + x1 + y2},
		"scope":    {dataOf(remove), "01" + d1},
		"spared":   {dataOf(patch.Within(record.Scope{}.Sparing(record.Spare{Origin: by(1).Dot, Name: record.NameOf("y")}))), "0201" + d1 + "03ff0179"},
		"undone":   {must(record.Apply(nil, first, remove, exactly(2), always)), "8901" + d1 + "181900" + "01" + d2 + "02" + "00" + x1},
		"lost":     {must(record.Apply(nil, copied, mustEdit(t, put("")), exactly(3), always)), "d401" + d2 + "384004" + "739fe323" + d1 + "00" + "01" + d3 + "0e" + "00"},
		"restore":  {dataOf(restore), "030f00" + d3 + "01" + "7920" + d2 + "00" + "382b00" + d2 + d1 + "00"},
	} {
		if got := hex.EncodeToString(c.got); got != c.want {
			t.Errorf("%s is\n%s, want\n%s", name, got, c.want)
		}
	}
}

// describe gives a state's fields, and the values of each conflict.
func describe(s record.State) string {
	text := strings.TrimPrefix(string(s.AppendJSON(nil, nil)), `{"occurrenceID":""`)
	for _, c := range s.Conflicts() {
		text += " " + c.Field
		for _, v := range c.Values {
			text += "|" + string(v.JSON)
		}
	}
	return text
}

func TestExactEdits(t *testing.T) {
	set := func(fields string) string { return `{"op":"patch","id":"a","set":{` + fields + `}}` }
	for name, c := range map[string]struct {
		first, a, b, last string // a and b are concurrent
		want              string
	}{
		"removal_by_a_put":      {put(`,"x":1`), set(`"x":2`), put(""), set(`"y":1`), `,"x":2,"y":1} x|null|2`},
		"choice_of_the_value":   {put(`,"x":1`), set(`"x":2`), put(""), set(`"x":2`), `,"x":2}`},
		"edit_of_another_field": {put(""), set(`"x":2`), `{"op":"delete","id":"a"}`, set(`"y":1`), `,"x":2,"y":1} _deleted|true|false`},
		"choice_to_keep":        {put(""), set(`"x":2`), `{"op":"delete","id":"a"}`, set(""), `,"x":2}`},
		"put_of_one_coordinate": {put(""), put(`,"decimalLatitude":1,"decimalLongitude":2`), put(`,"decimalLatitude":50`), set(""),
			`,"decimalLatitude":50} decimalLongitude|2|null decimalLatitude|1|50`},
	} {
		var state record.State
		for i, line := range []string{c.first, c.a, c.b, c.last} {
			state = must(record.Apply(nil, state, mustEdit(t, line), exactly(byte(i+1)), func(d record.Dot) bool { return i != 2 || d.Time != 2 }))
		}
		if got := describe(state); got != c.want {
			t.Errorf("%s gives %s, want %s", name, got, c.want)
		}
	}
}

func TestAnsweredIsBoundedInAnyOrder(t *testing.T) {
	first := must(record.Apply(nil, nil, mustEdit(t, put("")), exactly(1), always))
	patch := func(on record.State, n byte) record.State {
		name := strings.Repeat(fmt.Sprint(n), record.MaxAnswered/2)
		e := mustEdit(t, `{"op":"patch","id":"a","set":{"`+name+`":1}}`)
		return must(record.Apply(nil, on, e, exactly(n), func(d record.Dot) bool { return d.Time == 1 }))
	}
	lacks := func(n int64) func(record.Dot) bool { return func(d record.Dot) bool { return d.Time != n } }
	applied, merged := patch(patch(first, 3), 2), must(record.Merge(nil, patch(first, 2), patch(first, 3), lacks(3), lacks(2)))
	if row := must(applied.Shares())[0]; string(applied) != string(merged) || applied.HasConflict() || row.Omits || row.Answered != nil {
		t.Errorf("the put has answered %d bytes, and the states have %d and %d", len(row.Answered), len(applied), len(merged))
	}
}

// The value is shown, as the import is not among its hiders.
func TestImportBeyondTheHidersIsAConflict(t *testing.T) {
	state := must(record.Apply(nil, nil, mustEdit(t, `{"op":"patch","id":"a","set":{"y":1}}`), exactly(1), always))
	for n := range record.MaxHiders + 1 {
		c := record.Commit{Dot: record.Dot{Time: 2, Writer: record.Writer{2, byte(n >> 8), byte(n)}, Seq: 1}, Exact: true}
		past := func(d record.Dot) bool { return d.Time == 1 || d.Writer == c.Writer }
		if state = must(record.Apply(nil, state, importOf(t, ""), c, past)); n > 0 {
			withdraw := record.NewWithdraw([]byte("a"), c.Dot)
			c.Seq++
			state = must(record.Apply(nil, state, withdraw, c, past))
		}
	}
	if got := describe(state); got != `,"y":1} y|null|1` {
		t.Errorf("the record is %s", got)
	}
}
