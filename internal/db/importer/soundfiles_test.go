package importer_test

import (
	"strings"
	"testing"

	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/test/knownbug"
)

func sheetAfterUnsetting(h *harbour) {
	h.bring(h.a, plain, Doc("h", `"sex":"m","gear":"net"`))
	h.edit(Patch("h", `"gear":null`))
	if _, err := h.try(h.a, plain, sheet(`"sex"`, Doc("h", `"sex":"f"`))); err != nil {
		h.Errorf("the sheet is refused: %v", err)
	}
}

func TestSheetThatLacksAnUnsetColumn(t *testing.T) {
	t.Parallel()
	sheetAfterUnsetting(newHarbour(t))
}

func TestKnownBugASheetThatLacksAnUnsetColumnIsRefusedAtSea(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `refused: the file has no column for "gear"`, func(t *testing.T) {
		h := newHarbour(t)
		h.atSea = true
		sheetAfterUnsetting(h)
	})
}

func TestKnownBugALargeEditedRowIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "refused: .* is larger than 1 MiB", func(t *testing.T) {
		h, text := newHarbour(t), strings.Repeat("x", 600<<10)
		row := Doc("h", `"a":"`+text+`","b":"`+text+`"`)
		h.afterABackup(func() { h.bring(h.a, plain, row) })
		h.edit(Patch("h", `"n":1`))
		if _, err := h.try(h.a, plain, row); err != nil {
			t.Errorf("the same file is refused: %v", err)
		}
	})
}
