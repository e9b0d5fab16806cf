package tidewater

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/internal/link"
	"tidewater/internal/member"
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

// The station is slow only to give a sign of life, and far slower than it need be, so that no pause of the machine matters.
func TestKnownBugWithoutATimeoutASlowLinkPassesForNone(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the boat takes itself for at sea", func(t *testing.T) {
		f := newFleet(t, 1, 5)
		station, boat := f.stations[0], f.join("boat")
		station.commit(putA(`"x":1`))
		station.sync()
		boat.sync()
		link.HandleCall(station.node, link.Method{Name: "directory", Least: member.Reader}, func(ctx context.Context, _ member.Member, _ map[string]any) (map[string]any, error) {
			return map[string]any{}, op.Sleep(ctx, 30*probeTimeout)
		})
		if _, err := boat.History(t.Context(), "a", ""); errors.Is(err, ErrUnreachable) {
			t.Errorf("the boat takes itself for at sea: %v", err)
		}
	})
}
