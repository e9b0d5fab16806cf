package ask_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/db/blame"
	. "tidewater/test/harness"
)

//test:large
func TestHistory_TooLongForOneMessageIsLeftToTheAsker(t *testing.T) {
	t.Parallel()
	const versions = 40
	f := NewFleet(t, 1, 8)
	boat, reader := f.Join("boat"), f.Join("reader")
	for n := range versions {
		boat.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"tag","track":"%d %s"}}`, n, strings.Repeat("x", 900_000)))
		if n%5 == 4 {
			boat.MustSync()
		}
	}
	db := f.Stations[0].Core().DB
	if a, err := blame.Respond(Patient, db, blame.Question{Bases: db.Head().Bases, ID: "tag"}); !errors.Is(err, blame.ErrNoAnswer) {
		t.Errorf("the station has collected %d edits of 900 kB: %v", len(a.Citations), err)
	}
	reader.MustSync()
	h := Must(reader.History(Patient, "tag", ""))
	if len(h.Changes) != versions || h.Truncated {
		t.Fatalf("the history has %d edits", len(h.Changes))
	}
	for i, c := range h.Changes {
		if !strings.Contains(string(c.Edit), fmt.Sprintf(`"%d x`, versions-1-i)) {
			t.Errorf("edit %d is %.80s", i, c.Edit)
		}
	}
}
