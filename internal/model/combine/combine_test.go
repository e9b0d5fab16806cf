package combine

import (
	"encoding/json"
	"strings"
	"testing"
)

// list spells "length=1 weight=2,g" as measurements.
func list(short string) json.RawMessage {
	var rows []string
	for row := range strings.FieldsSeq(short) {
		rows = append(rows, `{"measurementType":"`+strings.NewReplacer("=", `","measurementValue":`, ",g", `,"measurementUnit":"g"`).Replace(row)+"}")
	}
	return json.RawMessage("[" + strings.Join(rows, ",") + "]")
}

func TestLists(t *testing.T) {
	const refused = "-"
	for _, c := range []struct{ before, a, b, want string }{
		{"length=1.50 weight=2", "length=9007199254740993 weight=2", "length=1.50 weight=3.0", "length=9007199254740993 weight=3.0"},
		{"weight=2", "weight=2,g", "weight=3", "weight=3,g"},
		{"length=1 weight=2", "weight=2", "length=1 weight=3 age=4", "weight=3 age=4"},
		{"", "age=4 length=1", "age=4 age=4", "age=4 length=1 age=4"},
		{"length=1 length=2 length=3", "length=2 length=3", "length=1 length=2 length=4", "length=2 length=4"},
		{"length=1 length=1", "length=2 length=1", "length=1 length=3", "length=2 length=3"},
		{"length=1 weight=2", "length=5 weight=3", "length=5 weight=2", "length=5 weight=3"},
		{`length=1.00 weight=2.0 area="m²"`, `length=5 weight=2 area="m\u00b2"`, `length=1 weight=3 area="cm²"`, `length=5 weight=3 area="cm²"`},
		{"length=9007199254740992", "length=9007199254740993", "length=3", refused},
		{"length=1", "length=2", "length=3", refused},
		{"length=1", "", "length=3", refused},
		// Rows that could be paired in two ways matter only if both sides changed them.
		{"length=10 length=20 length=30", "length=20 length=31", "length=10,g length=20 length=30", refused},
		{"length=10 length=20", "length=20 length=31", "length=10,g length=20", refused},
		{"length=10 length=20", "length=21 length=11", "length=10,g length=20", refused},
		{"length=1 length=1", "length=1", "length=1,g length=1", refused},
		{"length=1 length=1", "age=4 length=1,g length=1", "length=5 length=1", refused},
		{"length=1 length=2 weight=3", "length=5 length=6 weight=3", "length=1 length=2 weight=4", "length=5 length=6 weight=4"},
	} {
		for _, sides := range [][2]string{{c.a, c.b}, {c.b, c.a}} {
			got, want := Lists(list(c.before), list(sides[0]), list(sides[1])), list(c.want)
			if c.want == refused {
				want = nil
			}
			if c.before == "" && sides[0] == c.b { // new rows come in the order of the sides
				want = list("age=4 age=4 length=1")
			}
			if string(got) != string(want) {
				t.Errorf("%q to %q: got %s, want %s", c.before, sides, got, c.want)
			}
		}
	}
	if Lists([]byte("1"), []byte("2"), []byte("3")) != nil {
		t.Error("numbers were combined")
	}
}

func TestUpdateReplacesOnlyItsOwnType(t *testing.T) {
	for _, c := range []struct{ old, rows, want string }{
		{"Co=3 CO=40", "Co=4", "Co=4 CO=40"},
		{"CO=40 n=2", "Co=4 N=1", "CO=40 n=2 Co=4 N=1"},
		{"total_CO=40", "total_Co=4", "total_CO=40 total_Co=4"},
		{"Length=1 length=2", "length=3", "Length=1 length=3"},
		{"Length=1 LENGTH=2", "length=3", "Length=1 LENGTH=2 length=3"},
		{"Length=1 pH=7", "length=3 PH=8", "length=3 PH=8"},
	} {
		if got, _ := Update(string(list(c.old)), string(list(c.rows))); got != string(list(c.want)) {
			t.Errorf("%s with %s gives %s, want %s", c.old, c.rows, got, c.want)
		}
	}
}
