package dwc

import (
	"cmp"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// A columnCheck refuses a table whose columns are not where meta.xml has them. Publishers misspell headings, and map
// any heading to any term, so one that merely differs from its term is no sign of that.
type columnCheck struct {
	width     int  // that meta.xml expects
	vouched   bool // the last heading is like its column's term, so that any columns which are missing come after it
	first     rawtable.Place
	cells     int  // of the first row
	irregular bool // some row has another number
}

const correctMeta = "so values may have shifted; correct the indexes in meta.xml, which count from 0"

// headings compares them with the terms.
func (c *columnCheck) headings(t archiveTable, headings []string, at rawtable.Place) error {
	fold := func(name string) string { return strings.ToLower(terms.LocalName(strings.TrimSpace(name))) }
	headed, described, termAt := map[string]int{}, map[string]bool{}, map[int]string{}
	for i, heading := range headings {
		headed[fold(heading)] = i
	}
	names := t.names()
	for i, f := range t.Fields {
		if f.Index != nil {
			described[fold(names[i])], termAt[int(*f.Index)] = true, fold(names[i])
		}
	}
	last := len(headings) - 1
	c.vouched = c.vouched || len(headings) >= c.width || startAlike(fold(headings[last]), termAt[last])
	link := cmp.Or(t.ID, t.CoreID, t.CoreIDInGuide, &terms.MetaField{}).Index
	for i, f := range t.Fields {
		other, found := headed[fold(names[i])]
		heading := fold(terms.MetaField{Index: f.Index}.Of(headings))
		if f.Index == nil || link != nil && *link == *f.Index || !found || heading == fold(names[i]) || termAt[other] == fold(names[i]) {
			continue
		}
		if own := int(*f.Index); own > last || described[heading] || other == own+1 && termAt[other] == "" {
			return op.BadInput("%v: meta.xml has %s at index %d, and the headings have it at %d, "+correctMeta+", or else the headings",
				at, object.Clip(names[i], 80), own, other)
		}
	}
	return nil
}

// strayHeadings takes headings that ignoreHeaderLines doesn't cover. Any rows above them may be titles or records.
func (c *columnCheck) strayHeadings(t archiveTable, headings []string, at rawtable.Place, sum *Summary) error {
	if c.cells > 0 {
		return op.BadInput("%v: these are headings, after other rows; remove this %s, and any titles above it", at, at.Unit)
	}
	sum.noteAt(notData, at, "", "")
	if t.descriptor != terms.MetaFile {
		return nil
	}
	return c.headings(t, headings, at)
}

func startAlike(heading, term string) bool {
	const enough = 4
	term = letters(term)
	return term != "" && strings.HasPrefix(letters(heading), term[:min(len(term), enough)])
}

func (c *columnCheck) row(cells int, at rawtable.Place) {
	if c.cells == 0 {
		c.first, c.cells = at, cells
	}
	c.irregular = c.irregular || cells != c.cells
}

// verdict comes after the last row. Rows that only lack their last empty cells differ in length.
func (c *columnCheck) verdict() error {
	if c.vouched || c.irregular || c.cells == 0 || c.cells >= c.width {
		return nil
	}
	return op.BadInput("%v: meta.xml describes %d columns, and the table has %d, "+correctMeta+", and remove the fields that the table lacks",
		c.first, c.width, c.cells)
}
