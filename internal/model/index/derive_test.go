package index

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"tidewater/internal/model/record"
)

// keysOf returns a record's key in each range that has it.
func keysOf(t rapid.TB, id string, s record.State) map[Range][]byte {
	keys := map[Range][]byte{Documents: DocKey(nil, []byte(id))}
	err := new(Deriver).Changes([]byte(id), nil, s, func(key, _ []byte) error {
		keys[Range(key[0])] = bytes.Clone(key)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

// Whatever states a record goes through, its entries are those of the last alone.
func TestChangesDependOnlyOnTheLastState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var d Deriver
		var state record.State
		entries := map[string]string{}
		for writer := range byte(6) {
			members := rapid.SampledFrom(append(drawMembers(t), `"other":1`, `"eventDate":null`)).Draw(t, "set")
			line := rapid.SampledFrom([]string{
				`{"op":"patch","id":"a","set":{` + members + `}}`,
				string(stateOf(t, drawMembers(t)...).AppendJSON([]byte(`{"op":"put","doc":`), []byte("a"))) + "}",
				`{"op":"delete","id":"a"}`,
			}).Draw(t, "edit")
			next, seen := edited(t, state, line, writer+1, rapid.Bool().Draw(t, "seen")), map[string]bool{}
			err := d.Changes([]byte("a"), state, next, func(key, value []byte) error {
				_, held := entries[string(key)]
				if seen[string(key)] || value == nil && !held || string(ID(key)) != "a" {
					return fmt.Errorf("key %q came twice, was never there, or lacks its id", key)
				}
				seen[string(key)] = true
				if entries[string(key)] = string(value); value == nil {
					delete(entries, string(key))
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			state = next
			want, keys := map[string]string{}, keysOf(t, "a", state)
			delete(keys, Documents)
			for _, key := range keys {
				want[string(key)] = string(state)
			}
			if !maps.Equal(entries, want) || (keys[Conflicts] != nil) != state.HasConflict() || !state.Live() && len(keys) > 0 {
				t.Fatalf("entries are %q, want %q", entries, want)
			}
		}
	})
}

// The examples in docs/format.md. If these change, so does every root.
func TestGoldenKeys(t *testing.T) {
	for _, c := range []struct {
		state record.State
		want  map[Range]string
	}{
		{typicalRecord(t), map[Range]string{
			Species: "734761647573206d6f7268756100008e0b4200e99a3aa761",
			Cell:    "6323830b420a459a3aa761",
			Time:    "740b429a2383a43aa761",
		}},
		{stateOf(t, named("A")), map[Range]string{Species: "73410003ffffff0fffffffff61"}},
		{stateOf(t, at("-180", "-90")), map[Range]string{Cell: "630000ffff0000ffffff61"}},
		{stateOf(t, on("0001")), map[Range]string{Time: "74000001ffffff000061"}},
	} {
		keys := keysOf(t, "a", c.state)
		for _, r := range []Range{Species, Cell, Time} {
			if got := fmt.Sprintf("%x", keys[r]); got != c.want[r] {
				t.Errorf("the %v key is %s, want %s", r, got, c.want[r])
			}
		}
	}
}

func TestIDOfMalformedKeys(t *testing.T) {
	for _, key := range []string{"", "d", "?a", "sGadus", "sGadus\x00ab", "cabc"} {
		if id := ID([]byte(key)); id != nil {
			t.Errorf("ID(%q) = %q", key, id)
		}
	}
}

func BenchmarkChanges(b *testing.B) {
	s, id := typicalRecord(b), []byte("a")
	var d Deriver
	for b.Loop() {
		_ = d.Changes(id, nil, s, func(_, _ []byte) error { return nil })
	}
}
