package migrate

import (
	"context"
	"fmt"
	"strings"
	"unicode"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/index"
	"tidewater/internal/store/chunk"
)

// dropShortFindings forgets where the matches lie of the filters that match more since folder 11: those with text that
// has several forms, and with conditions that are put to measurements. The next sync then completes what is kept.
func dropShortFindings(_ context.Context, db *atlas.DB) error {
	var b chunk.Batch
	b.Delete("credited") // the mark that what is kept is complete
	db.Views.DropFindings(&b, func(f index.Filter) bool {
		text := fmt.Sprint(f.Species, f.Taxon, f.Dataset, f.Event, f.Where)
		return f.ReadsLists() || strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII && unicode.IsGraphic(r) })
	})
	return db.Store().Apply(&b)
}
