package dwc

import (
	"slices"

	"tidewater/internal/base/op"
)

// checkLaterSheets refuses to take the first sheet unasked if that would leave out the records of others.
func (t workbookTable) checkLaterSheets() error {
	names := t.laterRecords()
	if names == nil {
		return nil
	}
	return op.BadInput("%s has records after its first sheet, %q, on %q; import each sheet that you need by itself, with --sheet NAME",
		t.file, clip(t.sheetName(), 80), names)
}

// laterRecords names the first few later sheets that hold occurrences, unless a sheet was chosen.
// A workbook's faults are left to the reading that counts.
func (t workbookTable) laterRecords() (names []string) {
	const enough = 12
	if t.sheet != "" || len(t.sheetNames()) < 2 {
		return nil
	}
	t.rename, t.check = newRenamer(t.rename.mapping), checkOccurrences
	book, err := t.open(new(Summary))
	if err != nil {
		return nil
	}
	first, seen := t.columnsOverRows(book), map[string]bool{book.sheetFile: true}
	for i, file := range book.sheetFiles {
		if seen[file] || len(names) == enough {
			continue
		}
		if seen[file], book.sheetFile = true, file; holdsRecords(t.columnsOverRows(book), first) {
			names = append(names, clip(book.sheets[i], 80))
		}
	}
	return names
}

// columnsOverRows returns a sheet's columns, or nil if it has nothing under its headings.
func (t workbookTable) columnsOverRows(book workbook) []column {
	headings, _, err := t.findHeadings(book)
	if err != nil {
		return nil
	}
	err = t.eachLine(book, func(_ sheetRow, l line, _ map[int]string) error {
		if l.at.n > headings.at.n {
			return errEnough
		}
		return nil
	})
	if err == nil {
		return nil
	}
	cols, _ := t.rename.columns(t.file, headings.cells, new(Summary))
	return cols
}

// holdsRecords tells occurrences from a list of species, which has neither an occasion nor the first sheet's columns.
// It also passes over a glossary that starts with the term occurrenceID.
func holdsRecords(cols, first []column) bool {
	if roleOfColumns(cols) != ofOccurrences || isExtension(cols) {
		return false
	}
	isLacking := func(c column) bool { return c.name != "" && !hasColumn(cols, c.name) }
	return hasColumn(cols, "eventID", "eventDate", "year", "decimalLatitude", "individualCount", "organismQuantity") ||
		hasColumn(cols, idField) && hasColumn(cols, "scientificName") ||
		first != nil && !slices.ContainsFunc(first, isLacking)
}

// isExtension reports whether a sheet has the sequences or media of occurrences, and names no taxon of its own.
func isExtension(cols []column) bool {
	return !hasColumn(cols, "scientificName", "scientificNameID", "taxonID", "eventDate", "decimalLatitude") &&
		hasColumn(cols, "DNA_sequence", "target_gene", "accessURI", "identifier")
}
