package wire

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
)

type (
	inner struct {
		Rows [][]byte `cbor:"1,keyasint"`
		Hash [2]byte  `cbor:"2,keyasint,omitzero"`
	}
	pair struct {
		_ struct{} `cbor:",toarray"`
		N int
		I inner
	}
	embedded struct{ Name string }
	message  struct {
		embedded
		Count  int              `json:"count"`
		Note   string           `cbor:",omitempty"`
		When   time.Time        `cbor:",omitzero"`
		One    *inner           `cbor:",omitempty"`
		List   []inner          `cbor:",omitempty"`
		ByName map[string]inner `cbor:",omitempty"`
		Pair   pair             `cbor:",omitzero"`
		Any    any              `cbor:",omitempty"`
	}
)

func TestFieldsMustBeThoseOfTheType(t *testing.T) {
	mode, _ := cbor.DecOptions{}.DecMode()
	type object = map[string]any
	with := func(name string, value any) object { return object{"Name": "a", "count": 1, name: value} }
	for _, c := range []struct {
		sent any
		want string
	}{
		{object{"Name": "a"}, "field count of wire.message is missing"},
		{object{"count": 1}, "field Name of wire.message is missing"},
		{object{}, "is missing"},
		{nil, "null for a wire.message"},
		{with("count", nil), "null for a int"},
		{with("Renamed", "x"), `no field "Renamed"`},
		{with("note", "x"), `no field "note"`},
		{with("One", map[int]any{1: nil, 3: true}), "no field number 3"},
		{with("One", map[int]any{}), "field Rows of wire.inner is missing"},
		{with("One", map[int]any{1: nil, 2: []byte{1}}), "1 bytes for a [2]uint8"},
		{with("List", []any{inner{}, map[int]any{}}), "Rows of wire.inner is missing"},
		{with("ByName", object{"x": map[int]any{}}), "Rows of wire.inner is missing"},
		{with("Pair", []any{1, map[int]any{}}), "Rows of wire.inner is missing"},
	} {
		b, _ := cbor.Marshal(c.sent)
		if err := Unmarshal(mode, b, new(message)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v gave %v, not %q", c.sent, err, c.want)
		}
	}

	rows := inner{Rows: [][]byte{nil, make([]byte, 70000)}, Hash: [2]byte{1, 2}}
	for _, sent := range []message{{}, {
		embedded{"a"}, -300, "b", time.Unix(1e9, 0), &rows, []inner{{}, rows}, map[string]inner{"c": rows}, pair{N: 1, I: rows}, []any{nil, 1.5},
	}} {
		b, _ := cbor.Marshal(sent)
		var got message
		if err := Unmarshal(mode, b, &got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("a sound message came back changed, or with %v", err)
		}
	}
}
