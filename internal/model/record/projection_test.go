package record

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestProjection(t *testing.T) {
	names := []Name{NameOf("scientificName"), NameOf("eventID"), NameOf("genus"), NameOf("net"), NameOf("depth")}
	some := rapid.SliceOf(rapid.SampledFrom(names))
	t.Run("shows_just_its_fields", rapid.MakeCheck(func(t *rapid.T) {
		s := State(appendHead(nil, rapid.ByteMax(3).Draw(t, "flags"), rapid.SliceOf(rapid.Byte()).Draw(t, "history")))
		for _, name := range names {
			if size := rapid.SampledFrom([]int{-1, 0, 1, 63, 64, 9000}).Draw(t, "size"); size >= 0 {
				s = AppendField(s, name, Text{bytes.Repeat([]byte("1"), size), rapid.Bool().Draw(t, "quoted")})
			}
		}
		fields := some.Draw(t, "fields")
		got := NewProjection(fields...).Append(nil, s)
		want := appendIf(nil, s.visible(), func(name Name, _ Text) bool {
			return slices.ContainsFunc(fields, func(n Name) bool { return bytes.Equal(n, name) })
		})
		if got.Live() != s.Live() || !bytes.Equal(got.visible(), want) {
			t.Fatalf("got %q, want the fields %q", got, want)
		}
	}))
	t.Run("takes_no_malformed_field", rapid.MakeCheck(func(t *rapid.T) {
		s := append(State{0}, rapid.SliceOf(rapid.Byte()).Draw(t, "list")...)
		got := NewProjection(some.Draw(t, "fields")...).Append(nil, s).visible()
		if !bytes.Equal(got, appendIf(nil, got, func(Name, Text) bool { return true })) {
			t.Fatalf("%q is malformed", got)
		}
	}))
}
