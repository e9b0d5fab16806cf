package undo_test

import (
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugAnEditOfANewRecordCannotBeUndoneAtSea(t *testing.T) {
	t.Parallel()
	for name, create := range map[string]func(trip, string) string{
		"added":    trip.adds,
		"imported": func(v trip, doc string) string { return v.imports(doc) },
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the revert fails: .* is not all aboard, so nothing was undone", func(t *testing.T) {
				v := sail(t, nil)
				create(v, westerly("new", 1))
				edit := v.MustCommit(`{"op":"patch","id":"new","set":{"x":2}}`)
				if _, err := v.Revert(atlas.Offline(Patient), RevertOptions{Root: edit}); err != nil {
					t.Fatalf("the revert fails: %v", err)
				}
				v.has(westerly("new", 1))
				v.returns(westerly("new", 1))
			})
		})
	}
}
