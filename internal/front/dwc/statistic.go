package dwc

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
)

// statistics finds the rows of occurrences that may sum up others. Such a row has a word and then only numbers. No list
// has all those words, and some are also ids, so it is compared with the rows above too.
// journal/ambiguous-sheets.md has the reasons.
type statistics struct {
	cols     []column
	above    []columnTally // nil unless the table is of occurrences
	rows     int
	name     int // the column of scientific names, or -1
	noLabels map[string]bool

	lastWord   string // the first cell of the last row that is surely a record
	firm, last error  // of the first row with that doubt
}

// A rowDoubt says where a row has to be for the table to be refused.
type rowDoubt int

const (
	noDoubt     rowDoubt = iota
	doubtIfLast          // chance gives some records such a look, so it counts only if no record follows
	doubtAnywhere
)

// Each of these may also be a place, an animal's name, or the code of a country or species.
var doubtfulTotal = object.LazyRegexp(`(?i)^((min|max|avg|s\.?[de]|std|sem|cv|var|iqr|n|count|mode|range)\.?|` +
	`(sum|mean|average|median|min|max|minimum|maximum)[ _]\pL+|(overall|grand|weighted|geometric) (mean|average)|` +
	`\d\d ?% ?ci|(\w+ )?(quartile|percentile)|moyenne|mittelwert|durchschnitt|gemiddelde|m[eé]dia|promedio|` +
	`gjennomsnitt|gennemsnit|medelvärde|keskiarvo|średnia|среднее|m[eé]diaa?n[aei]?|медиана|m[ií]nimo|m[aá](x|ss)imo|` +
	`summ?a|somm?a|yhteensä|samtals|i alt|razem|toplam|jumlah|итого|всего|平均[値值]?|中央値|中位数|合計|合计|总计|평균|합계)(:|$| ?=| \()`)

// A row of a species is a record, even if its count happens to be the sum of those above.
var speciesName = object.LazyRegexp(`^[A-Z][a-z]+ [a-z]+(\.| |$)`)

// watch takes each row that is no remark.
func (s *statistics) watch(cols []column, l line) {
	if s.cols == nil {
		s.cols, s.name = cols, slices.IndexFunc(cols, func(c column) bool { return c.name == "scientificName" })
		if roleOfColumns(cols) == ofOccurrences {
			s.above = make([]columnTally, len(cols))
		}
	}
	l.cells = l.cells[:min(len(l.cells), len(s.above))]
	label := slices.IndexFunc(l.cells, hasValue)
	if label < 0 || s.firm != nil {
		return
	}
	switch doubt := s.judge(l, label); {
	case doubt == doubtAnywhere:
		s.firm = cmp.Or(s.last, errStatistic(l, label))
	case doubt == noDoubt:
		if s.name < 0 || s.isNamed(l) {
			s.lastWord, s.last = l.cells[label], nil
		}
		for i := range l.cells {
			s.above[i].add(l.cells[i])
		}
		s.rows++
	case s.last == nil:
		s.last = errStatistic(l, label)
	}
}

// refusal is the verdict on a table that has ended.
func (s *statistics) refusal() error { return cmp.Or(s.firm, s.last) }

func errStatistic(l line, label int) error {
	return op.BadInput("%v: %q may be a record, or a statistic of other rows; delete the line, or if it is a record, "+
		"give it a scientificName or a basisOfRecord", l.at, object.Clip(object.ToUTF8(l.cells[label]), 80))
}

func (s *statistics) isNamed(l line) bool {
	return s.name >= 0 && hasValue(l.cell(s.name)) && !isNumber(l.cell(s.name))
}

// judge weighs a row, whose first value is in the column label.
func (s *statistics) judge(l line, label int) rowDoubt {
	word, rest := l.cell(label), l.cells[label+1:]
	switch {
	case s.isNamed(l) && l.cell(s.name) != word && !strings.EqualFold(l.cell(s.name), "all"), l.cells[label] == s.lastWord:
		return noDoubt
	case s.isLabel(word) && mayBeStatistic(l.cells[label:], label == s.name):
		return s.judgeKnownWord(l, label)
	case s.rows < 2 || object.HasDigit(word) || slices.ContainsFunc(rest, isNoNumber) || !slices.ContainsFunc(rest, isNumber),
		label == s.name && speciesName().MatchString(word):
		return noDoubt
	}
	switch match, gap := s.match(l, label), s.hasGap(l); {
	case gap && (match >= closeMatch || !s.above[label].lettered && !s.isNamed(l) && !s.hasID(l, label)):
		return doubtAnywhere
	case gap && (match == looseMatch || s.isUnplaced(l) && !s.hasID(l, label) && (label == s.name || len(word) > 3)), match == longMatch && s.rows > 2:
		return doubtIfLast
	}
	return noDoubt
}

// judgeKnownWord weighs a row that starts with a word such as SD. An id, a date or a full row speak for a record.
func (s *statistics) judgeKnownWord(l line, label int) rowDoubt {
	dated := slices.ContainsFunc(l.cells[label+1:], isNoSum)
	switch {
	case s.hasID(l, label):
	case s.match(l, label) != noMatch, !dated && (s.hasGap(l) || s.name >= 0 && !s.isNamed(l)):
		return doubtAnywhere
	case !dated:
		return doubtIfLast
	}
	if s.name < 0 || s.lastWord == "" {
		return noDoubt
	}
	return doubtIfLast
}

func (s *statistics) hasID(l line, label int) bool {
	id := slices.IndexFunc(s.cols, func(c column) bool { return c.name == terms.IDField })
	return id > label && hasValue(l.cell(id))
}

// hasGap reports whether a row lacks a cell that nine in ten of those above have.
func (s *statistics) hasGap(l line) bool {
	for i := range s.above {
		if 10*s.above[i].filled > 9*s.rows && !hasValue(l.cell(i)) {
			return true
		}
	}
	return false
}

// isUnplaced reports whether a row has no date, position or event, though all above have one of those.
func (s *statistics) isUnplaced(l line) (unplaced bool) {
	for i, c := range s.cols {
		if c.kind.Axis() == "" && c.name != "eventDate" && c.name != "eventID" {
			continue
		} else if hasValue(l.cell(i)) {
			return false
		}
		unplaced = unplaced || s.above[i].filled == s.rows
	}
	return unplaced
}

// match returns the best match of a row's numbers, if each is some statistic of its column.
func (s *statistics) match(l line, label int) (best statisticMatch) {
	for i := label + 1; i < len(l.cells); i++ {
		if !isNumber(l.cells[i]) {
			continue
		}
		m := s.above[i].match(l.cell(i))
		if m == noMatch {
			return noMatch
		}
		best = max(best, m)
	}
	return best
}

func isNoNumber(cell string) bool { return hasValue(cell) && !isNumber(cell) }

// isLabel reports whether a cell is a word such as Max. It remembers the first few thousand that aren't, as names repeat.
func (s *statistics) isLabel(cell string) bool {
	if cell = strings.TrimSpace(cell); len(cell) > 200 || s.noLabels[cell] {
		return false
	} else if totalWord().MatchString(cell) || doubtfulTotal().MatchString(cell) {
		return true
	}
	if s.noLabels == nil {
		s.noLabels = map[string]bool{}
	}
	if len(s.noLabels) < 4096 {
		s.noLabels[strings.Clone(cell)] = true
	}
	return false
}

// mayBeStatistic reports whether the cells after a label are only numbers and dates. But a date
// makes a record of a name that could be a species' code, or is like "Total zooplankton".
func mayBeStatistic(cells []string, isName bool) bool {
	label := strings.TrimSpace(cells[0])
	dates := !isName || !strings.Contains(label, " ") && totalWord().MatchString(label)
	isOther := func(cell string) bool { return !(dates && startsAsValue(strings.TrimSpace(cell))) && isNoSum(cell) }
	return (strings.Contains(label, "=") || slices.ContainsFunc(cells[1:], isNumber)) && !slices.ContainsFunc(cells[1:], isOther)
}
