package tidewater

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/op"
)

func TestKnownBugAfterManyOtherUsersListsTheEndOfALongOneGuardsNothing(t *testing.T) {
	knownbug.Expect(t, "a value that the first user never saw was replaced", func(t *testing.T) {
		d := newDesk(t)
		first, empty := op.WithUser(patient, "first"), must(d.Status(patient)).Root
		putB := func(x int) string { return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"b","x":%d}}`, x) }
		for side := range 2 {
			var fields []string
			for i := range maxShown {
				fields = append(fields, fmt.Sprintf(`"f%d":%d`, i, side))
			}
			d.on(empty, putA(strings.Join(fields, ",")), putB(side))
		}
		check(t, d.Conflicts(first, "", io.Discard))
		d.on(empty, putB(2))
		for user := range maxUsers {
			check(t, d.Conflicts(op.WithUser(patient, fmt.Sprint(user)), "", io.Discard))
		}
		if _, err := d.Resolve(first, Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}); err == nil {
			t.Error("a value that the first user never saw was replaced")
		}
	})
}
