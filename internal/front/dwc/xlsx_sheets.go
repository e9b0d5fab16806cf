package dwc

import (
	"slices"

	"tidewater/internal/base/op"
)

// checkLaterSheets refuses to take the first sheet unasked if that would leave out the records of others.
func (t workbookTable) checkLaterSheets() error {
	switch names, bare := t.laterRecords(); {
	case bare != nil:
		return op.BadInput("%s: the table of its first sheet, %q, seems to go on without headings on %q; "+
			"copy the headings above those rows, and import each sheet by itself with --sheet NAME; "+
			"or, if they are no records, give --sheet %[2]q", t.file, clip(t.sheetName(), 80), bare)
	case names != nil:
		return op.BadInput("%s has records after its first sheet, %q, on %q; import each sheet that you need by itself, with --sheet NAME",
			t.file, clip(t.sheetName(), 80), names)
	}
	return nil
}

// laterRecords names the first few later sheets that hold occurrences, and those of them that have no headings, unless
// a sheet was chosen. A workbook's faults are left to the reading that counts.
func (t workbookTable) laterRecords() (names, bare []string) {
	const enough = 12
	if t.sheet != "" || len(t.sheetNames()) < 2 {
		return nil, nil
	}
	t.rename, t.check = newRenamer(t.rename.mapping), checkOccurrences
	book, err := t.open(new(Summary))
	if err != nil {
		return nil, nil
	}
	first, rows := t.columnsOverRows(book)
	form, seen := formOfTable(first, rows), map[string]bool{book.sheetFile: true}
	for i, file := range book.sheetFiles {
		if seen[file] || len(names) == enough {
			continue
		}
		seen[file], book.sheetFile = true, file
		name := clip(book.sheets[i], 80)
		if cols, _ := t.columnsOverRows(book); holdsRecords(cols, first) {
			names = append(names, name)
		} else if form.goesOnIn(t.linesAfter(book, 0)) {
			names, bare = append(names, name), append(bare, name)
		}
	}
	return names, bare
}

// columnsOverRows returns a sheet's columns and its first rows, or nil if it has nothing under its headings.
func (t workbookTable) columnsOverRows(book workbook) (cols []column, rows []line) {
	headings, _, err := t.findHeadings(book)
	if err != nil {
		return nil, nil
	}
	if rows = t.linesAfter(book, headings.at.n); rows != nil {
		cols, _ = t.rename.columns(t.file, headings.cells, new(Summary))
	}
	return cols, rows
}

// linesAfter returns a sheet's first lines below a row. It is nil only if the sheet is sound, and has none.
func (t workbookTable) linesAfter(book workbook, row int64) (lines []line) {
	const enough = 200
	size := 0
	err := t.eachLine(book, func(_ sheetRow, l line, _ map[int]string) error {
		if l.at.n <= row {
			return nil
		} else if size += l.size(); size > maxCell || len(lines) == enough {
			return errEnough
		}
		lines = append(lines, l)
		return nil
	})
	if err != nil && lines == nil {
		return []line{}
	}
	return lines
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
