package resave

import (
	"cmp"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/charmap"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// Hints are what a file's reader and its user know of how it is written.
type Hints struct {
	Mark       spelling.Mark       `json:"mark,omitempty"`
	Dates      spelling.DateFormat `json:"dates,omitzero"`
	KeepDates  bool                `json:"keep_dates,omitempty"` // edited ones are not converted
	Semicolons bool                `json:"semicolons,omitempty"` // which are a sign of a decimal comma
	Workbook   bool                `json:"workbook,omitempty"`
	Feature    bool                `json:"feature,omitempty"` // it is JSON, but may have been through a GIS
	JSON       bool                `json:"json,omitempty"`    // so its values have types, which a program may have guessed
	Joined     bool                `json:"joined,omitempty"`  // its lists are made of other tables' rows, which have no order
}

// A Table is what the cells of one file show of the programs that have saved it. The zero value is ready for use.
type Table struct {
	Hints
	Export bool // its cells began as the records' values
	// Edited and Untouched list the columns whose doubts the user has settled.
	Edited, Untouched []string

	columns map[string]*column
	known   map[comparison]likeness
	habits
	tidied  int              // of the signs, as people tidy too
	points  bool             // some identical cell has a decimal point
	page    *charmap.Charmap // that has garbled some cell
	doubled bool             // the quotes in some cell are
	// misread says that a coordinate has lost its point, which nobody means.
	misread bool
}

// habits are what the cells that are no longer as exported show of how they are written.
type habits struct {
	signs int // cells that are respelt or lossy
	marks spelling.Mark
	// shown has the orders of untouched dates that can have only one, and typed those of such edits.
	shown, typed spelling.Order
}

type column struct {
	habits
	forms map[form]*tally
	cells int
	edits int
	// sample is an exported value that is no plain text, if all are of its kind.
	sample     string
	mixed      bool
	hasNumbers bool
	codeWidth  int // of the shortest value that has lost its zeros
	respellings
	// suspicions has those of its edits, and whether each is borne out, once that is known.
	suspicions map[suspicion]*bool
	disputed   bool // the caller has a doubt of its own
	// fitting has, by order, some of the dates that are as exported if they are read in it.
	fitting map[spelling.Order][]string
}

// A tally counts the cells of a column that have kept a form, and those that have lost it.
type tally struct {
	kept, lost int
	most, left extent // that any of them has kept, and been left with
}

// maxForms bounds the shapes that a column remembers as kept.
const maxForms = 256

func (t *Table) column(name string) *column {
	c := t.columns[name]
	if c == nil {
		if t.columns == nil {
			t.columns = map[string]*column{}
		}
		c = &column{forms: map[form]*tally{}, suspicions: map[suspicion]*bool{}, fitting: map[spelling.Order][]string{}}
		t.columns[strings.Clone(name)] = c
	}
	return c
}

func (c *column) tally(f form) *tally {
	if c.forms[f] == nil {
		f.shape = strings.Clone(f.shape)
		c.forms[f] = new(tally)
	}
	return c.forms[f]
}

func (c *column) keep(f form, e extent) {
	if len(c.forms) < maxForms || c.forms[f] != nil {
		n := c.tally(f)
		n.kept, n.most = n.kept+1, n.most.union(e)
	}
}

// Observe learns from a cell and its exported value, and reports whether they differ at all. All cells must be
// observed before any is decided.
func (t *Table) Observe(name string, c Cell, was string) (differs bool) {
	if isStructure(was) { // whose values are columns of their own
		t.column(name).observeKind(was)
	}
	eachLeaf(name, c, was, t.Joined, func(name string, c Cell, was string) string {
		differs = t.observe(name, c, was) != identical || differs
		return ""
	})
	return differs || c.text() != Plain(was)
}

func (t *Table) observe(name string, c Cell, was string) relation {
	col, like := t.column(name), t.compare(name, c, was, reading{t.Mark, t.Dates.Order & dayOrMonth})
	col.observeKind(was)
	col.unquoted = col.unquoted || t.JSON && like.relation != edited && isText(was) && isNumber(c.Value)
	switch col.cells++; like.relation {
	case identical:
		if eachForm(was, col.keep); keepsSpelling(name, was) {
			col.keep(form{madeLocal, strconv.Itoa(len(was))}, whole)
		}
		if !t.points {
			_, _, mark := spelling.Plain(c.text())
			t.points = mark == spelling.Point
		}
		return identical
	case respelt:
		eachForm(was, func(f form, e extent) {
			if !slices.Contains([]*loss{tidied, madeNumber, madeBoolean, madeDate, reordered}, f.loss) {
				col.keep(f, e)
			}
		})
	case lossy:
		n := col.tally(like.form)
		n.lost, n.left = n.lost+1, n.left.union(like.left)
		t.observeLoss(name, c, was, like.loss)
	case edited:
		col.edits++
		for _, s := range suspicionsOf(spelling.Trim(c.text()), Plain(was)) {
			col.suspicions[s] = nil
		}
	}
	text := spelling.Trim(c.text())
	if like.relation != edited {
		col.note(text, c.Value, was)
	}
	if like.doubt && like.relation != edited {
		col.observeFit(c, was)
	}
	shown := habitsOf(text, like, !isText(c.Value) || was != "" && !isText(was))
	col.add(shown)
	t.add(shown)
	return like.relation
}

func (c *column) observeKind(was string) {
	c.hasNumbers = c.hasNumbers || isNumber(was)
	switch {
	case was == "" || c.mixed:
	case kindOf(was) == '"' || c.sample != "" && kindOf(was) != kindOf(c.sample):
		c.sample, c.mixed = "", true
	case c.sample == "":
		c.sample = strings.Clone(was)
	}
}

// kindOf returns a character that stands for numbers, percentages, booleans, lists, objects or other text.
func kindOf(value string) byte {
	switch {
	case isNumber(value):
		return '0'
	case strings.HasSuffix(value, `%"`):
		return '%'
	case value == "false":
		return 't'
	}
	return value[0]
}

func (t *Table) observeLoss(name string, c Cell, was string, l *loss) {
	switch {
	case l == lostZeros:
		col := t.column(name)
		col.codeWidth = min(cmp.Or(col.codeWidth, maxSpelled), len(Plain(was)))
	case l == tidied:
		t.tidied++
	case l == doubledQuotes:
		t.doubled = true
	case l == garbled && t.page == nil:
		t.page = garbledBy(c.text(), Plain(was))
	case l == lostPoint && record.OtherCoordinate(name) != "" && !readAmount(c.text()).Ambiguous():
		n, _ := parseNumeral(readAmount(c.text()).With(0))
		t.misread = t.misread || max(n.value, -n.value) > 180
	case l == lostDigits: // it still has more decimals than a format leaves
		if n, ok := parseNumeral(readAmount(c.text()).With(0)); ok {
			t.column(name).keep(form{lostDecimals, ""}, extent{n.decimals(), len(n.digits())})
		}
	}
}

func habitsOf(text string, like likeness, isNumber bool) (h habits) {
	if like.relation != edited || isNumber {
		h.marks = readAmount(text).Shows()
	}
	if like.relation == edited {
		h.typed = orderShown(text)
	} else if like.loss != madeBoolean && like.loss != madeNumberInR { // which people type as often
		h.signs, h.shown = 1, orderShown(text)
	}
	return h
}

func (h *habits) add(o habits) {
	*h = habits{h.signs + o.signs, h.marks | o.marks, h.shown | o.shown, h.typed | o.typed}
}

// manyDates is how many different dates must be as exported in one order, for that to settle the order. With fewer,
// somebody may have swapped their days and months, which is the commonest correction of a date.
const manyDates = 5

func (c *column) observeFit(cell Cell, was string) {
	if c.shown != 0 || !numberedDate().MatchString(cell.text()) {
		return
	}
	for _, order := range []spelling.Order{spelling.DayFirst, spelling.MonthFirst} {
		known, day := c.fitting[order], was[:min(len(was), len(`"2006-01-02`))]
		if len(known) < manyDates && !slices.Contains(known, day) && compare(cell, was, reading{order: order}).relation != edited {
			c.fitting[order] = append(known, strings.Clone(day))
		}
	}
}

// only returns a set if it has one member, and else 0.
func only[S ~byte](set S) S {
	if bits.OnesCount8(byte(set)) != 1 {
		return 0
	}
	return set
}

// reading returns how a column's cells are read, as far as that is settled.
func (t *Table) reading(col *column, text string) reading {
	var fitting spelling.Order
	for order, dates := range col.fitting {
		if len(dates) == manyDates && len(col.fitting) == 1 {
			fitting |= order
		}
	}
	in := reading{
		mark:  cmp.Or(t.Mark, only(cmp.Or(col.marks, t.marks))),
		order: cmp.Or(t.Dates.Order&dayOrMonth, only(cmp.Or(col.shown, fitting|col.typed, t.shown, t.typed))),
	}
	if in.order == 0 && len(col.fitting[spelling.DayFirst]) > 0 && strings.Count(text, ".") >= 2 {
		in.order = spelling.DayFirst // no program puts the month first among points
	}
	switch {
	case t.Mark != 0 || !strings.Contains(text, "."):
	case in.mark == spelling.Comma && t.points: // which the program has left as text
		in.mark = 0
	case t.marks == 0 && (t.points || !t.Semicolons):
		in.mark = spelling.Point
	}
	return in
}

func (t *Table) compare(name string, c Cell, was string, in reading) likeness {
	like := t.remembered(comparison{c, was, in})
	if (like.relation == edited || like.loss == lostDecimals) && t.Feature && isText(was) && isLeadingNumber(c.Value, Plain(was)) {
		return lost(lostWords, "", unbounded)
	}
	if like.loss == lostEnd && t.Feature && strings.Contains(was, ":") { // as GDAL does
		return lost(lostTime, "/", unbounded)
	}
	if like.relation == respelt && keepsSpelling(name, was) {
		return lost(madeLocal, strconv.Itoa(len(was)), extent{})
	}
	if (like.loss == madeDate || like.loss == reordered) && spelling.IsDateTerm(name) { // where people complete dates too
		like.form = form{guessed, ""}
	}
	return like
}

// keepsSpelling reports whether a spreadsheet may respell a value as a date, and somebody may as well mean that: a day in a
// field that is there for its spelling, or a month outside the terms for dates, as 2021-05 may be a number in a catalogue.
func keepsSpelling(name, value string) bool {
	layout := `"2006-01"`
	if strings.HasPrefix(name, "verbatim") && len(value) > len(layout) {
		layout = `"2006-01-02"`
	} else if len(value) != len(layout) || spelling.IsDateTerm(name) {
		return false
	}
	day, err := time.Parse(layout, value)
	return err == nil && day.Year() >= 1900
}

type comparison struct {
	cell Cell
	was  string
	in   reading
}

// maxRemembered bounds Table.known.
const maxRemembered = 1 << 15

// remembered spares the reading of dates, as a table has the same days over and over.
func (t *Table) remembered(of comparison) likeness {
	if text := of.cell.text(); len(text)+len(of.was) > maxSpelled || !isText(of.was) || of.cell.Value == of.was {
		return compare(of.cell, of.was, of.in)
	}
	like, ok := t.known[of]
	if !ok {
		if t.known == nil || len(t.known) == maxRemembered {
			t.known = map[comparison]likeness{}
		}
		like = compare(of.cell, of.was, of.in)
		t.known[of] = like
	}
	return like
}
