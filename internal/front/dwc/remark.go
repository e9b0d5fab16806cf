package dwc

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// remarks picks out the lines among a table's rows that are no data: comments, rows of units or descriptions, totals and footers.
// It errs towards taking a line for a record, and the summary counts and quotes those that it doesn't.
type remarks struct {
	cols []column
	sum  *Summary
	end  int64 // the last line so far that had something in it
	rows int64 // that were data

	first      line // if it may describe the columns
	doubt      error
	statistics statistics

	last           rawtable.Place // of the headings, or of a later row
	isNCCSV, ended bool           // all after its end mark is no data
}

// newRemarks starts after the line of the headings.
func newRemarks(h *header, sum *Summary, headings rawtable.Place) *remarks {
	return &remarks{cols: h.cols[:h.width()], sum: sum, end: headings.N, last: headings, isNCCSV: h.nccsv != nil}
}

// refusal is the verdict on a table that has ended.
func (r *remarks) refusal() error {
	if r.isNCCSV && !r.ended {
		return op.BadInput("%v: the file ends without the line %s; was it cut short? If not, add that line", r.last, nccsvEndData)
	}
	return cmp.Or(r.doubt, r.statistics.refusal())
}

var (
	totalWord = object.LazyRegexp(`(?i)^((grand |sum |sub-?)?totals?( \pL+)?|` +
		`sum|summe|somme|gesamt|totaal|totalt|totale|average|mean|` +
		`median|minimum|maximum|variance|standard (deviation|error)|std?\.? ?dev\.?)(:|$| \(| of )`)
	// endMark takes in ERDDAP's *END_DATA*, and the byte with which DOS ends a text.
	endMark    = object.LazyRegexp(`(?i)^([[:punct:] ]*(eof|end([ _-]?(of[ _-]?)?(data|file|table|records?))?)[[:punct:] ]*|\x1a+)$`)
	footerText = object.LazyRegexp(`(?i)^(` +
		`(sources?|notes?|licen[cs]e|citation|contact|comments?) ?(:|$)|` +
		`(exported|generated|downloaded|created|printed|compiled|updated|last updated|copyright|end of) |` +
		`©|\*+ |\(?\d+ (rows?|records?)\b|(end|eof)$|` + "```" + `|[-=_*]{3,}$)`)
	unitText = object.LazyRegexp(`(?i)^([\[(].*[\])]|%|°.{0,2}|(decimal[ _]?)?deg(rees?)?([ _]?([nsewc]|north|south|east|west))?|` +
		`dd(\.d+)?|wgs ?84|[ckm]?m|met(er|re)s?|ft|feet|in\.?|inch(es)?|fms?|fathoms?|k?g|(n|no|ind|g|kg)\.? ?/ ?(k?m[23²³]?|l|h)|` +
		`utc|iso[ -]?8601|[dmy]{2,4}[-/.][dmy]{2,3}[-/.][dmy]{2,4}.*|date|` + countUnits + `|` + noUnits + `)$`)
	countText, noUnitText = object.LazyRegexp(`(?i)^(` + countUnits + `)$`), object.LazyRegexp(`(?i)^(|1|` + noUnits + `)$`)
)

const countUnits, noUnits = `#|n|no\.?|count|number|ind(ividuals|\.)?`, `-+|units?|unitless|none|n/a|text|string|id|name`

// skip reports whether a row that ends at a line is a remark, and notes it if so.
func (r *remarks) skip(cells []string, at rawtable.Place, end int64) bool {
	apart := at.N > r.end+1
	r.end, r.last = end, at
	switch {
	case r.ended:
		if r.doubt == nil && looksLikeRecord(cells, r.cols) {
			r.doubt = op.BadInput("%v: this looks like a record, but comes after %s; if files were joined, import each by itself", at, nccsvEndData)
		}
	case r.isNCCSV && (line{at, cells}).startsWith(nccsvEndData):
		r.ended = true
	case r.rows == 0 && r.isSubheading(cells):
		for i, unit := range r.withoutTypes(cells)[:min(len(cells), len(r.cols))] {
			if c := &r.cols[i]; len(c.units) < 100 {
				c.units = strings.TrimSpace(c.units + " " + object.ToUTF8(unit))
			}
		}
	case !r.isRemark(cells, apart):
		if !r.isExported(cells) {
			r.watchFirst(line{at, cells})
			r.statistics.watch(r.cols, line{at, cells})
		}
		r.rows++
		return false
	}
	noteRemark(r.sum, line{at, cells})
	return true
}

// typeMark matches what programs write under a heading to give its column's type.
var typeMark = object.LazyRegexp(`(?i)^[\[(<](t|f|text|str(ing)?|ch(a?r|aracter)|float\d*|double|dbl|real|decimal|num(ber|eric)?|` +
	`int(eger|\d*)|long|bool(ean)?|lgl|logical|factor|fct|date(time)?|dttm|time(stamp)?)[\])>]$`)

// withoutTypes drops such marks. EcoTaxa's [t] and [f] may by themselves be tonnes and feet, but not if a column of ids or
// names has one.
func (r *remarks) withoutTypes(cells []string) []string {
	rest, areTypes := slices.Clone(cells), false
	for i, c := range r.cols[:min(len(cells), len(r.cols))] {
		if mark := strings.TrimSpace(cells[i]); typeMark().MatchString(mark) {
			rest[i], areTypes = "", areTypes || identifies(c) || len(mark) > len("[t]")
		}
	}
	if areTypes {
		return rest
	}
	return cells
}

func (r *remarks) isSubheading(cells []string) bool {
	_, describes := r.describes(cells)
	return r.areUnits(cells) || describes && !r.isExported(cells)
}

func noteRemark(sum *Summary, l line) {
	text := object.ToUTF8(strings.Join(slices.DeleteFunc(slices.Clone(l.cells), func(c string) bool { return !object.Filled(c) }), " | "))
	sum.note(notData, fmt.Sprintf("%v: %q", l.at, object.Clip(strings.TrimSpace(text), 80)))
}

// isRemark judges a row. apart says that an empty one comes before it.
func (r *remarks) isRemark(cells []string, apart bool) bool {
	first, whole := slices.IndexFunc(cells, object.Filled), len(cells) == len(r.cols)
	if len(r.cols) < 2 || first >= len(r.cols) || r.isExported(cells) {
		return false
	} else if isComment(cells) {
		isRecord := r.identified(cells, 0) && (whole && countFilled(cells) > 2 || !isProse(cells, whole))
		return !isRecord && !looksLikeRecord(cells, r.cols)
	} else if r.isTotal(cells) {
		return true
	}
	text, named := strings.TrimSpace(cells[first]), r.identified(cells, first)
	if named && (whole || !isProse(cells, whole)) { // as nearly all are
		return false
	}
	alone := countFilled(cells) == 1
	switch {
	case alone && endMark().MatchString(text):
		return true
	case !named && totalWord().MatchString(text):
		return false
	case first > 0 && !alone || looksLikeRecord(cells, r.cols):
		return false
	case footerText().MatchString(text):
		return true
	}
	// Any other text by itself is one only where it can be neither a name, nor the rest of the line before.
	words := len(strings.Fields(text))
	return alone && r.cols[first].kind != terms.TaxonName && (apart && words > 1 || whole && words > 3)
}

// isExported reports whether a row names the root from which it was exported, as only a record does.
func (r *remarks) isExported(cells []string) bool {
	return len(cells) == len(r.cols) && r.cols[len(cells)-1].heading == terms.RootColumn && object.Filled(cells[len(cells)-1])
}

// isTotal reports whether a row has a word such as Total, and then only sums, none of which could say which row it is.
func (r *remarks) isTotal(cells []string) bool {
	label := slices.IndexFunc(cells, hasValue)
	for i := label + 1; i < min(len(cells), len(r.cols)); i++ {
		if identifies(r.cols[i]) && hasValue(cells[i]) {
			return false
		}
	}
	return label >= 0 && label < len(r.cols) && totalWord().MatchString(strings.TrimSpace(cells[label])) &&
		!slices.ContainsFunc(cells[label+1:], isNoSum)
}

// hasValue is false for what programs put in a cell for which they have no sum.
func hasValue(cell string) bool {
	cell = strings.TrimSpace(cell)
	return !terms.Textual.IsAbsent(cell) && cell != "-" && cell != "NaN" && !record.IsFormulaError(cell)
}

func isNumber(cell string) bool {
	cell = strings.TrimSpace(cell)
	return startsAsValue(cell) && spelling.Decimal(cell, true) != ""
}

// isProse reports whether a line's cells are likely a text that its own commas have cut, or a label and its text.
func isProse(cells []string, whole bool) bool {
	return len(cells) > 1 && strings.HasPrefix(cells[1], " ") || strings.HasSuffix(cells[0], ":") || strings.Contains(cells[0], ": ") ||
		!whole && (strings.HasPrefix(cells[0], "# ") || strings.HasPrefix(cells[0], "##"))
}

// isNoSum reports whether a cell has a date, or words that are no unit, which a line of totals lacks.
func isNoSum(cell string) bool {
	cell = strings.TrimSpace(cell)
	if startsAsValue(cell) {
		return len(cell) > len("20060102") && object.UsableDate(object.Quoted(cell))
	}
	return hasValue(cell) && !unitText().MatchString(cell) && !totalWord().MatchString(cell) && !strings.EqualFold(cell, "all")
}

// identified reports whether a cell, other than the given one, says what was seen or which row this is.
func (r *remarks) identified(cells []string, but int) bool {
	for i, c := range r.cols[:min(len(cells), len(r.cols))] {
		if i != but && identifies(c) && object.Filled(cells[i]) {
			return true
		}
	}
	return false
}

func identifies(c column) bool {
	switch c.name {
	case terms.IDField, "scientificName", "scientificNameID", "taxonID", "eventID", "measurementType":
		return true
	}
	return false
}

// areUnits reports whether a row has units, and no value where a record would have its id, name, place or date.
func (r *remarks) areUnits(cells []string) bool {
	found := false
	for i, c := range r.cols[:min(len(cells), len(r.cols))] {
		text := strings.TrimSpace(object.ToUTF8(cells[i]))
		typed, unit := c.isTyped(), unitText().MatchString(text) || c.kind == terms.Dated && countsTime(text)
		if text != "" && !unit && (identifies(c) || typed && startsAsValue(text)) {
			return false
		}
		found = found || unit && (typed || !identifies(c) && !r.identified(cells, -1))
	}
	return found
}

// isComment doesn't take "#12" or "# 12" for one, which may be ids, nor a heading "#" or "#id".
func isComment(cells []string) bool {
	text := strings.TrimLeft(cells[0], " ")
	rest, marked := strings.CutPrefix(text, "#")
	switch {
	case !marked:
		return strings.HasPrefix(text, "// ") || strings.HasPrefix(text, "/*")
	case isWhole(strings.TrimSpace(rest)):
		return false
	}
	return strings.HasPrefix(rest, "#") || strings.Contains(rest, " ") || countFilled(cells) == 1
}

// looksLikeRecord reports whether a row says what was seen, and has a value in a column of numbers or dates.
func looksLikeRecord(cells []string, cols []column) bool {
	named, values := false, 0
	for i, c := range cols[:min(len(cells), len(cols))] {
		text := strings.TrimSpace(cells[i])
		named = named || identifies(c) && text != ""
		if c.isTyped() && startsAsValue(text) {
			values++
		}
	}
	return named && values > 0 && countFilled(cells) > min(2, len(cols)-1)
}

func startsAsValue(text string) bool {
	text = strings.TrimLeft(text, "+-−.")
	return text != "" && spelling.Digits(text[:1])
}

func countFilled(cells []string) int { return countFunc(cells, object.Filled) }
