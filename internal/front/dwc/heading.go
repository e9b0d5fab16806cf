package dwc

import (
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// A line is a row of a text or a sheet whose meaning isn't known yet.
type line struct {
	at    rawtable.Place
	cells []string
}

// width counts the cells up to the last that has something in it.
func (l line) width() int {
	n := len(l.cells)
	for n > 0 && !object.Filled(l.cells[n-1]) {
		n--
	}
	return n
}

// size counts the bytes of the cells, and one for each.
func (l line) size() (n int) {
	for _, text := range l.cells {
		n += len(text) + 1
	}
	return n
}

const (
	// maxAbove is how many lines of titles and comments may stand above the headings.
	maxAbove = 200
	// sureTerms is how many standard terms end the search for the headings. A title may name one or two.
	sureTerms = 3
)

// A headingSearch finds the headings among a table's first lines. They are the first line with the most standard
// terms, of those that would pass as headings. If none would, it is the one to name in the refusal.
type headingSearch struct {
	rename *renamer
	check  tableCheck
	lines  []line
	best   int
	score  int
	// NCCSV says itself where its headings are.
	inMetadata, afterMetadata bool
}

// plainColumns names a line's columns, with no regard to each other, and counts those that are known.
func (r *renamer) plainColumns(headings []string) (cols []column, known int) {
	cols = make([]column, len(headings))
	for i, heading := range headings {
		heading = strings.TrimSpace(object.ToUTF8(heading))
		name, mapped := r.mapping[heading]
		if !mapped {
			name = terms.StandardName(heading)
		}
		if term, isUnit := termWithUnit(column{heading: heading, mapped: mapped}); isUnit {
			name = term.name
		}
		if cols[i] = (column{name: name, kind: terms.KindOf(name), heading: heading}); mapped || name != "" && terms.ByName()[name].Name == name {
			known++
		}
	}
	return cols, known
}

// add reports whether later lines are of interest.
func (s *headingSearch) add(l line) bool {
	if s.inMetadata = s.inMetadata || l.startsWith(nccsvStart) && s.score <= 2*rawtable.MaxFields; s.inMetadata {
		s.lines = append(s.lines, l)
		if s.afterMetadata && l.width() > 0 {
			s.best = len(s.lines) - 1
			return false
		}
		s.afterMetadata = s.afterMetadata || l.startsWith(nccsvEndMetadata)
		return true
	}
	cols, known := s.rename.plainColumns(l.cells)
	names := make([]string, len(cols))
	for i, c := range cols {
		names[i] = c.name
	}
	passes, score := s.check(l.at, cols) == nil, 1+known
	switch {
	case passes && !isComment(l.cells):
		score += 2 * rawtable.MaxFields
	case passes:
		score += rawtable.MaxFields
	default:
		score += len(suggestMap(names)) + min(countFilled(l.cells)-1, 1)
	}
	// A record may have terms for values, as the rank "species" is. So headings give way only to a wider line.
	isRecord := s.score > 2*rawtable.MaxFields && l.width() <= s.lines[s.best].width()
	if s.lines = append(s.lines, l); score > s.score && !isRecord {
		s.best, s.score = len(s.lines)-1, score
	}
	return s.score <= 2*rawtable.MaxFields+sureTerms && len(s.lines) <= maxAbove
}

// readHeader names the columns. The lines above are noted, and refused if one looks like a record.
func readHeader(headings line, above []line, rename *renamer, check tableCheck, sum *Summary) (*header, error) {
	if headings.startsWith(nccsvStart) {
		return nil, op.BadInput("%v: NCCSV's metadata starts here, but the first %d KiB have no line %s with headings after it",
			headings.at, textAhead>>10, nccsvEndMetadata)
	}
	metadata := readNCCSV(above)
	if metadata != nil {
		headings.cells = slices.Concat(headings.cells, metadata.scalars)
	}
	// Only an export in CSV is guarded, and it has a column for its root.
	guarded := rename.root == "" && slices.ContainsFunc(headings.cells, func(cell string) bool { return isColumn(cell, terms.RootColumn) })
	names := slices.Clone(headings.cells)
	for i := 0; guarded && i < len(names); i++ {
		names[i] = terms.Unguarded(names[i])
	}
	cols, err := rename.columns(headings.at.File, names, sum)
	if err == nil {
		err = rename.nameTerms(headings.at.File, cols, sum)
	}
	if err == nil {
		err = check(headings.at, cols)
	}
	if err != nil {
		return nil, err
	}
	for _, l := range above {
		if metadata == nil && !isComment(l.cells) && looksLikeRecord(l.cells, cols) {
			return nil, op.BadInput("%v: this looks like a record, but the headings are in %s %d; move it below them, or remove it",
				l.at, headings.at.Unit, headings.at.N)
		}
		if countFilled(l.cells) > 0 {
			noteRemark(sum, l)
		}
	}
	h := &header{cols: cols, exported: hasRootColumn(cols) || rename.root != "", root: rename.root, nccsv: metadata}
	h.guarded = guarded && (hasRootColumn(cols) || hasColumn(cols, terms.IDField)) // made ids are of the cells as they are written
	if metadata != nil {
		err = metadata.describe(h)
	}
	return h, err
}

func checkNotHeadings(cells, headings []string, at rawtable.Place) error {
	if len(headings) > 1 && slices.Equal(cells[1:], headings[1:]) && strings.TrimPrefix(cells[0], "\ufeff") == headings[0] {
		return op.BadInput("%v: the headings come again, as when files are joined; remove this %s", at, at.Unit)
	}
	return nil
}

// checkOccurrences refuses a table that can't be one of occurrences.
func checkOccurrences(at rawtable.Place, cols []column) error {
	switch {
	case hasColumn(cols, terms.IDField, "scientificName", "scientificNameID", "taxonID"):
		return nil
	case hasColumn(cols, "measurementType", "measurementValue"):
		return op.BadInput("%s holds measurements, not occurrences: import the occurrences, and add --measurements %[1]s", at.File)
	case hasColumn(cols, "eventID"):
		return op.BadInput("%s holds events, not occurrences: import the occurrences, and add --events %[1]s", at.File)
	}
	var names []string
	for _, c := range cols {
		names = append(names, c.name)
	}
	return refuseHeadings(at, names)
}

func refuseHeadings(at rawtable.Place, names []string) error {
	var shown []string
	for _, name := range names[:min(len(names), 12)] {
		shown = append(shown, object.Clip(name, 30))
	}
	mapping, advice := suggestMap(names), "say which is with --map COLUMN=scientificName"
	if flags := mapFlags(mapping); strings.Contains(flags, "=scientificName") || strings.Contains(flags, "="+terms.IDField) {
		advice = "try " + flags
	} else if flags != "" {
		advice += ", and add " + flags
	}
	return &HeadingError{op.BadInput("%v: no column is occurrenceID or scientificName (found %q); %s", at, shown, advice), mapping}
}

// checkLinked refuses a table of events or measurements that can't be joined.
func checkLinked(at rawtable.Place, cols []column) error {
	if hasColumn(cols, "eventID", terms.IDField) {
		return nil
	}
	return op.BadInput("%v: no column is eventID or occurrenceID, so its rows can't be joined; "+
		"say which is with --map COLUMN=eventID", at)
}
