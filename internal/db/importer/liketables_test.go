package importer_test

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/test/knownbug"
)

// Each second table is another survey, but has the bytes of a correction that TestSecondTable takes. So a fix must ask of both.
func TestKnownBugALikeTableIsTakenForACorrection(t *testing.T) {
	t.Parallel()
	const id = "h-#"
	for name, c := range map[string]struct {
		first, second []string
		file          string // of the second; the first is log
	}{
		"only_its_date":     {seals(id), seals(id, "08-10", "08-11", ":10", ":11"), "log"},
		"only_its_counts":   {seals(id), seals(id, "#0", "#7"), "other"},
		"a_column_is_alike": {seals(id), seals(id, "Oban", "Mallaig"), "other"},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the second table replaces 6 records, <nil>", func(t *testing.T) {
				h := newHarbour(t)
				h.bring(h.a, file("log"), c.first...)
				if w, err := h.try(h.a, file(c.file), c.second...); !errors.Is(err, op.ErrBadInput) {
					t.Errorf("the second table replaces %d records, %v; want a refusal", w.Edits, err)
				}
			})
		})
	}
}
