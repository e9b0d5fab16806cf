package tidewater

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"tidewater/internal/base/op"
)

// crowdList gives record a as many conflicts as a note holds.
func crowdList(d desk, empty string) {
	for side := range 2 {
		var fields []string
		for i := range maxShown {
			fields = append(fields, fmt.Sprintf(`"f%d":%d`, i, side))
		}
		d.on(empty, putA(strings.Join(fields, ",")))
	}
}

func putXOfB(x int) string { return fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"b","x":%d}}`, x) }

func TestAfterManyOtherUsersListsTheEndOfALongOneIsStillGuarded(t *testing.T) {
	d := newDesk(t)
	first, empty := op.WithUser(patient, "first"), must(d.Status(patient)).Root
	crowdList(d, empty)
	d.on(empty, putXOfB(0))
	d.on(empty, putXOfB(1))
	check(t, d.Conflicts(first, "", io.Discard))
	d.on(empty, putXOfB(2))
	for user := range maxUsers {
		check(t, d.Conflicts(op.WithUser(patient, fmt.Sprint(user)), "", io.Discard))
	}
	r := Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}
	if _, err := d.Resolve(first, r); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a value that the first user never saw was replaced: %v", err)
	}
	check(t, d.Conflicts(first, "", io.Discard))
	must(d.Resolve(first, r))
}

func TestTheEndOfASecondLongListOverHTTPIsGuarded(t *testing.T) {
	d := newDesk(t)
	empty := must(d.Status(patient)).Root
	crowdList(d, empty)
	check(t, d.ExplainConflicts(patient, ConflictQuery{Shared: true}, io.Discard))
	d.on(empty, putXOfB(0))
	d.on(empty, putXOfB(1))
	check(t, d.ExplainConflicts(patient, ConflictQuery{Shared: true}, io.Discard))
	d.on(empty, putXOfB(2))
	r := Resolution{ID: "b", Field: "x", Value: json.RawMessage("1")}
	if _, err := d.Resolve(patient, r); !errors.Is(err, ErrBadInput) {
		t.Fatalf("a value that no client saw was replaced: %v", err)
	}
	r.Root = must(d.Status(patient)).Root
	must(d.Resolve(patient, r))
}
