package dwc

import (
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
)

// joinLaterSheets adds a workbook's events, measurements and other extensions to the occurrences of its first sheet,
// unless a sheet was chosen. It refuses to leave out any that may hold records.
func (t workbookTable) joinLaterSheets(d *dataset, o Options) error {
	if t.sheet != "" {
		return nil
	}
	names, roles, first := t.sheetRoles()
	left := map[role][]string{}
	for i := 1; i < len(names); i++ {
		r, later := roles[i], t
		later.sheet, later.check, later.unread = names[i], checkLinked, nil
		switch given := r == ofEvents && o.Events != "" || r == ofMeasurements && o.Measurements != ""; {
		case r == ofNotes, r == ofSpecies, given, o.update && (r.isJoined() || r == ofUnknown): // an update takes only rows with ids
			t.unread = append(t.unread, names[i])
		case !d.join(r, addedTable{table: later}):
			if r.isJoined() {
				r = ofUnknown
			}
			left[r] = append(left[r][:min(len(left[r]), 11)], object.Clip(names[i], 80))
		}
	}
	d.occurrences = t
	switch name := object.Clip(t.sheetName(), 80); {
	case left[ofMoreRows] != nil:
		return op.BadInput("%s: the table of its first sheet, %q, seems to go on without headings on %q; "+
			"copy the headings above those rows, and import each sheet by itself with --sheet NAME; "+
			"or, if they are no records, give --sheet %[2]q", t.file, name, left[ofMoreRows])
	case left[ofOccurrences] != nil:
		return op.BadInput("%s has records after its first sheet, %q, on %q; import each sheet that you need by itself, with --sheet NAME",
			t.file, name, left[ofOccurrences])
	case left[ofUnknown] != nil && roleOfColumns(first.cols) == ofOccurrences: // or else the first sheet's refusal says more
		return op.BadInput("%s may have records after its first sheet, %q, on %q; import each sheet that you need by itself, "+
			"with --sheet NAME and a --map for its headings; or, if they are no records, give --sheet %[2]q", t.file, name, left[ofUnknown])
	}
	return nil
}

// sheetFor chooses the sheet that an option such as --events means: the one with such headings, or else the first.
func (t workbookTable) sheetFor(wanted role) (table, error) {
	names, roles, _ := t.sheetRoles()
	switch at := slices.Index(roles, wanted); {
	case at < 0 && len(roles) > 0 && roles[0] != ofUnknown:
		return nil, op.BadInput("--%s: no sheet of %s has the headings of %[1]s; name its columns with --map, or save it as a file of its own",
			wanted, t.file)
	case at >= 0 && slices.Contains(roles[at+1:], wanted), slices.Contains(roles, ofMoreRows) && at == 0:
		return nil, op.BadInput("--%s: %s has %[1]s on several sheets; put them on one, or save the one that you need as a file of its own",
			wanted, t.file)
	case at >= 0:
		t.sheet = names[at]
	}
	return t, nil
}

// sheetRoles judges the sheets of a workbook that has several. Its faults are left to the reading that counts.
func (t workbookTable) sheetRoles() (names []string, roles []role, first preview) {
	if names = t.sheetNames(); len(names) < 2 {
		return nil, nil, first
	}
	err := t.eachPreview(func(p preview, err error) {
		if roles = append(roles, p.role(first)); err != nil {
			roles[len(roles)-1] = ofUnknown
		}
		if len(roles) == 1 {
			first = p
		}
	})
	if err != nil {
		return nil, nil, first
	}
	return names, roles, first
}

// eachPreview calls f with the start of each sheet, or with why it can't be read.
func (t workbookTable) eachPreview(f func(preview, error)) error {
	book, err := t.open()
	seen := map[string]bool{}
	for i := 0; i < len(book.sheetFiles) && err == nil; i++ {
		p := preview{name: book.sheets[i]}
		var failure error
		if book.sheetFile = book.sheetFiles[i]; !seen[book.sheetFile] && findPart(t.files, book.sheetFile) != "" {
			failure = t.eachLine(book, func(_ sheetRow, l line, _ map[int]string) error { return p.add(l) })
		}
		seen[book.sheetFile] = true
		p.findHeadings(t.rename.forTable(p.name).mapping)
		f(p, rawtable.UnlessEnough(failure))
	}
	return err
}
