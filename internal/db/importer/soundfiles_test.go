package importer_test

import (
	"strings"
	"testing"

	"tidewater/internal/base/op"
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

func TestLargeRow_afterARestore(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("x", 600<<10)
	first, both := `"a":"`+text+`"`, `"a":"`+text+`","b":"`+text+`"`
	for name, o := range map[string]options{"imported": plain, "replaced": replace} {
		t.Run(name, func(t *testing.T) {
			h, file := newHarbour(t), rows(`"a":1`, both, both+`,"c":"`+text+`"`, `"a":4`)
			h.afterABackup(func() { h.bring(h.a, o, file...) })
			h.edit(Patch("h2", `"n":1`))
			h.edit(Patch("h3", `"n":1`))
			h.leavesOut(file...)
			h.refuses(h.a, corrects, op.ErrBadInput, "--replace", Doc("h2", first+`,"b":"y`+text+`"`))
			if w := h.bring(h.a, corrects, Doc("h2", first)); w.Changed != 1 {
				h.Errorf("a row with only its first part gives %+v", w)
			}
		})
	}
}
