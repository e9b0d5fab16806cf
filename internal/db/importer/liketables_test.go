package importer_test

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

// The second table is another day's under the same file name, but has the bytes of a correction that TestSecondTable takes.
func TestKnownBugALikeTableIsTakenForACorrection(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the second table replaces 6 records, <nil>", func(t *testing.T) {
		h := newHarbour(t)
		h.bring(h.a, file("log"), seals("h-#")...)
		if w, err := h.try(h.a, file("log"), seals("h-#", "08-10", "08-11", ":10", ":11")...); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("the second table replaces %d records, %v; want a refusal", w.Edits, err)
		}
	})
}
