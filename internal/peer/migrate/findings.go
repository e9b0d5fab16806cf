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
// has several forms, and with conditions that are put to measurements.
func dropShortFindings(_ context.Context, db *atlas.DB) error {
	return dropFindings(db, func(f index.Filter) bool {
		text := fmt.Sprint(f.Species, f.Taxon, f.Dataset, f.Event, f.Where)
		return f.ReadsLists() || strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII && unicode.IsGraphic(r) })
	})
}

// dropFindingsOfSpecies does that for folder 12, since which a species matches its names with odd characters.
func dropFindingsOfSpecies(_ context.Context, db *atlas.DB) error {
	return dropFindings(db, func(f index.Filter) bool { return len(f.Species) > 0 })
}

// dropFindings has the next sync complete what is kept.
func dropFindings(db *atlas.DB, of func(index.Filter) bool) error {
	var b chunk.Batch
	b.Delete("credited") // the mark that what is kept is complete
	db.Views.DropFindings(&b, of)
	return db.Store().Apply(&b)
}
