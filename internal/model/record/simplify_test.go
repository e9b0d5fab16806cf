package record

import "testing"

func TestSimplified(t *testing.T) {
	id, first, later := []byte("a"), Dot{Time: 1, Seq: 1}, Dot{Time: 2, Seq: 2}
	x := func(value string) []byte { return AppendField(nil, NameOf("x"), Text{Bytes: []byte(value)}) }
	restore := func(shares ...Share) Edit {
		e, err := Restoration{Names: []Name{NameOf("y")}, Shares: shares}.Edit(id)
		if err != nil {
			t.Fatal(err)
		}
		return e
	}
	const deleted = `{"op":"delete","id":"a"}`
	for name, c := range map[string]struct {
		Edit
		want string
	}{
		"import":          {Edit{Op: Import, ID: id, Fields: x("1")}.Replacing(Writer{1}), `{"op":"put","doc":{"occurrenceID":"a","x":1}}`},
		"withdraw":        {NewWithdraw(id, first), deleted},
		"restored_delete": {restore(Share{Source: Source{Origin: first, Mark: MarkDeleted}}), deleted},
		"restored_conflict": {
			restore(Share{Source{Origin: first, Mark: MarkLive}, x("1000")}, Share{Source{Origin: later, Mark: MarkLive}, x("2")}),
			`{"op":"patch","id":"a","set":{"x":2},"unset":["y"]}`,
		},
	} {
		if got := string(c.Simplified().AppendExactJSON(nil)); got != c.want {
			t.Errorf("%s is shown as %s, want %s", name, got, c.want)
		}
	}
}
