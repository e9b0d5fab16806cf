package bulk

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
)

// The records are too large to read at once at the export's root, and small at the head.
func TestUpdateRows_shrunk_records(t *testing.T) {
	const bulky, all = 80, 16<<10 + 100 // more than one batch
	id := func(n int) string { return fmt.Sprintf("r%05d", n) }
	p := NewSea(t, 4).Add()
	var puts, shrinks []string
	for n := range all {
		fields := `"label":"old"`
		if n < bulky {
			fields += `,"dump":"` + strings.Repeat("x", 500<<10) + `"`
			shrinks = append(shrinks, Patch(id(n), `"dump":null`))
		}
		puts = append(puts, Put(id(n), fields))
	}
	exported := p.CommitLines(puts...).String()
	p.CommitLines(shrinks...)
	update := func(rows int, label func(n int) string) error {
		var sheet []string
		for n := range rows {
			sheet = append(sheet, fmt.Sprintf(`{"_root":%q,"occurrenceID":%q,"label":%q}`, exported, id(n), label(n)))
		}
		_, err := UpdateRows(t.Context(), p.DB, Lines(sheet...), SheetOptions{File: "sheet.csv", Untyped: true})
		return err
	}

	Check(t, update(all, id))
	if err := update(bulky, func(int) string { return "old" }); !errors.Is(err, op.ErrBadInput) {
		t.Errorf("the untouched export, after the changed one, gave %v", err)
	}
	records := p.All(p.Head())
	for n := range all {
		if got := records[id(n)]; !strings.Contains(got, `"label":"`+id(n)+`"`) {
			t.Fatalf("record %s is %s", id(n), got)
		}
	}
}
