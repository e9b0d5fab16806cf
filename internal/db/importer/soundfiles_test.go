package importer_test

import (
	"errors"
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

func TestSheetThatLacksAnUnsetColumn_ofRowsAboard(t *testing.T) {
	t.Parallel()
	h := newHarbour(t)
	h.call(h.a)
	h.atSea = true
	Must(h.now(h.a, plain, rows(`"sex":"m","gear":"net"`, `"sex":"m","gear":"net"`)...))
	narrower := []string{sheet(`"sex"`, Doc("h1", `"sex":"f"`)), Doc("h2", `"sex":"m"`)}
	h.a.CommitLines(Patch("h1", `"gear":null`))
	if _, err := h.now(h.a, plain, narrower...); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), `"h2" would lose`) {
		t.Errorf("while a record has the column, the sheet gives %v", err)
	}
	h.a.CommitLines(Patch("h2", `"gear":null`))
	if _, err := h.now(h.a, plain, narrower...); err != nil {
		t.Fatalf("the sheet is refused: %v", err)
	}
	h.call(h.a)
	h.shows(rows(`"sex":"f"`, `"sex":"m"`))
}
