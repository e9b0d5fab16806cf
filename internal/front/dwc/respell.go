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
	"tidewater/internal/model/spelling"
)

// Spelling says how a table's numbers, dates and positions are written, where the table itself leaves that in doubt.
// All are off by default, as a wrong one misreads values in silence. Give one when a refusal asks for it.
// See journal/local-spellings.md.
type Spelling struct {
	Decimal    string // the decimal mark: "point" or "comma"
	DateFormat string // a pattern such as DD/MM/YYYY or DD.MM.20YY; "excel" for its serial days; "none" to leave dates as they are
	Positions  string // what a coordinate that is one number counts: "degrees", or "gps" for ddmm.m
}

const (
	serialDates, keptDates     = "excel", "none"
	gpsPositions, degreesAlone = "gps", "degrees"
)

var decimalMarks = map[string]spelling.Mark{"point": spelling.Point, "comma": spelling.Comma}

func (s Spelling) validate() error {
	_, isPattern := spelling.ParseDateFormat(s.DateFormat)
	switch {
	case s.Decimal != "" && decimalMarks[s.Decimal] == 0:
		return op.BadInput("--decimal %q: choose point or comma", s.Decimal)
	case !isPattern && !slices.Contains([]string{"", serialDates, keptDates}, s.DateFormat):
		return op.BadInput("--date-format %q: give a pattern such as DD/MM/YYYY, MM/DD/YYYY or DD.MM.20YY, or excel, or none",
			s.DateFormat)
	case !slices.Contains([]string{"", gpsPositions, degreesAlone}, s.Positions):
		return op.BadInput("--positions %q: choose degrees or gps", s.Positions)
	}
	return nil
}

// A respelt table reads the cells of another as their writer meant them, in any local spelling. A cell that can be
// read in two ways is settled by an option, or else by the cells that can be read in only one, or else is refused.
// Rows of JSON have no cells, and pass unchanged.
type respelt struct {
	literal table
	Spelling
	update bool // see update.go
}

// A respeller is one reading of a respelt table.
type respeller struct {
	respelt
	sum        *Summary
	columns    map[string]*habit
	marks      spelling.Mark       // that the table's numbers and coordinates show
	series     map[series]cellForm // nil until one is needed
	bareCount  bool                // some individualCount has only digits
	surveyed   bool                // the habits are those of the whole table
	header     *header             // of the last row
	own        ownFields
	scales     []scale
	clocks     []clock
	united     []column              // whose headings have the unit of a quantity
	codes      *missingCodes         // nil until one is needed
	ownNumbers map[string]ownNumbers // likewise
	positions  positions
	dates      dateReader
	rows       int64
}

// A habit is what a column's cells show of how it is written.
type habit struct {
	marks  spelling.Mark
	uneven bool // a number of it that may have thousands doesn't end in 000
	orders spelling.Order
	iso    bool // it has a day in ISO 8601 that a spreadsheet would have respelt
	// relied is the first cell that was read by the habit so far. A later cell that breaks the habit makes it doubtful.
	relied *quote
	// For the refusal: the first cell that showed the habit, and the first that broke it.
	shown, broken *quote
}

// A quote is a cell that a refusal may have to name.
type quote struct {
	at         rawtable.Place
	name, text string
}

func (r *row) quote(c cell) *quote { return &quote{r.at, r.fields[c.field].Name, c.text} }

func (q *quote) String() string {
	return fmt.Sprintf("%v: %s %q", q.at, q.name, object.Clip(q.text, 60))
}

// mixed says, for a refusal, why a column settles nothing.
func (h *habit) mixed() string {
	if h.broken == nil {
		return "and nothing else in the table settles which"
	}
	return fmt.Sprintf("and the column has both spellings (%q in %s %d, %q in %[2]s %[5]d)",
		object.Clip(h.shown.text, 40), h.shown.at.Unit, h.shown.at.N, object.Clip(h.broken.text, 40), h.broken.at.N)
}

// show notes a cell that shows something new of the column.
func (h *habit) show(q *quote) {
	if h.shown == nil {
		h.shown = q
	} else {
		h.broken = cmp.Or(h.broken, q)
	}
}

func (t respelt) each(sum *Summary, f func(row) error) error {
	s := &respeller{respelt: t, sum: sum, columns: map[string]*habit{}}
	s.dates.given, _ = spelling.ParseDateFormat(t.DateFormat)
	err := t.literal.each(sum, func(r row) error {
		if r.header != nil {
			if err := s.respell(&r); err != nil {
				return err
			}
		}
		return f(r)
	})
	return cmp.Or(err, s.positions.verdict(s.rows), s.dates.verdict(s.rows))
}

// start learns what a row says of its table.
func (s *respeller) start(r *row) error {
	if s.rows++; s.header != r.header {
		s.header, s.own, s.scales = r.header, findOwnFields(r.header.cols), findScales(r.header.cols)
		s.clocks, s.united = findClocks(r.header.cols), withUnitFields(r.header.cols)
		for i, k := range []terms.Kind{terms.Latitude, terms.Longitude} {
			s.positions.beside[i], s.positions.next[i] = findCompanions(r.header.cols, k)
		}
	}
	if err := s.own.takeRoot(r, s.update); err != nil {
		return err
	}
	if r.header.exported { // its coordinates are whole, and may have been corrected since they had companions
		s.positions.beside = [2]companions{}
		r.restoreLongLists()
	}
	if r.header.exported && s.update {
		return nil
	}
	r.restoreLists()
	return s.observe(r)
}

func (s *respeller) respell(r *row) error {
	r.takeShown()
	if err := s.start(r); err != nil {
		return err
	}
	for _, c := range r.cells {
		if c.kind.Axis() != "" || s.isCounted(r, c) {
			continue
		}
		value, change, err := s.read(r, c)
		if err != nil {
			return err
		}
		if f := r.fields[c.field]; value != f.Value && f.Name != terms.IDField { // an id is never respelt
			s.sum.noteRead(change, r.at, f.Name, c.text, cmp.Or(value, "empty"))
			r.change(c.field, value)
		}
		if c.kind.IsNumeric() && change != leftOpen && strings.HasPrefix(value, `"`) {
			s.sum.noteAt(notNumber, r.at, r.fields[c.field].Name, c.text)
		}
	}
	for _, step := range [...]func(*respeller, *row) error{
		(*respeller).dropMissing, (*respeller).readPosition, (*respeller).rescale, (*respeller).readClocks,
		(*respeller).readZone, (*respeller).readOwnNumbers,
	} {
		if err := step(s, r); err != nil {
			return err
		}
	}
	r.addUnits(s.united)
	if r.amend(); s.update {
		s.describe(r)
	}
	return nil
}

// read returns a cell's value as JSON, or "" if it has none, and the kind of change that this may be.
func (s *respeller) read(r *row, c cell) (value string, change oddity, err error) {
	if r.header.exported && !s.update && c.kind.IsText() { // which comes back as the records had it
		return r.fields[c.field].Value, respeltName, nil
	}
	if c.text = spelling.Trim(c.text); r.header.exported && s.update && !c.kind.IsAbsent(c.text) {
		if value, left := s.leaveOpen(r, c); left {
			return value, leftOpen, nil
		}
	}
	switch {
	case c.kind.IsAbsent(c.text):
		return "", respeltName, nil
	case c.kind == terms.Dated:
		value, err = s.readDate(r, c)
		return value, respeltDate, err
	case c.kind == terms.NumberText:
		value, err = s.readQuantity(r, c, numberIn("", c.text), terms.Quantity.Literal(c.text, false))
		return object.Quoted(object.Plain(value)), respeltNumber, err
	case c.kind.IsNumeric() || c.kind == terms.Quantity:
		value, err = s.readNumber(r, c)
		return value, respeltNumber, err
	case c.kind == terms.TaxonName:
		c.text = spelling.Name(c.text)
	case c.kind == terms.Label:
		c.text = spelling.Label(c.text)
	}
	return c.kind.Literal(c.text, false), respeltName, nil
}

func (r *row) takeShown() {
	if r.shown != nil {
		r.keepLiteral()
		r.fields, r.cells = r.shown.fields, r.shown.cells
	}
}

// change sets a field by its index. One that is left with no value is removed by amend.
func (r *row) change(field int, value string) {
	r.keepLiteral()
	r.fields[field].Value = value
}

// amend makes the changes that the table has asked for.
func (r *row) amend() {
	if len(r.amended) > 0 || r.coreID != "" {
		r.keepLiteral()
	}
	for _, f := range r.amended {
		r.fields = r.fields.Set(f.Name, f.Value)
	}
	if r.link = cmp.Or(r.coreID, r.link); r.literal != nil {
		r.fields = slices.DeleteFunc(r.fields, func(f object.Field) bool { return f.Value == "" })
	}
}

func (s *respeller) habit(r *row, c cell) *habit {
	name := r.fields[c.field].Name
	h := s.columns[name]
	if h == nil {
		h = new(habit)
		s.columns[name] = h
	}
	return h
}

// observe learns from a row's cells. It refuses an earlier cell whose reading they put in doubt.
func (s *respeller) observe(r *row) (err error) {
	s.bareCount = s.bareCount || isWhole(r.fields.Get("individualCount"))
	for _, c := range r.cells {
		switch c.kind {
		case terms.Latitude, terms.Longitude:
			s.marks |= markOfAngle(c.text)
		case terms.Numeric, terms.Whole, terms.Quantity, terms.NumberText:
			err = s.observeNumber(r, c)
		case terms.Dated:
			if s.isCounted(r, c) {
				err = s.observeNumber(r, cell{c.field, c.text, terms.Numeric})
			} else {
				err = s.observeDate(r, c)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// survey reads ahead until the table has shown enough, or has ended. So that takes one more reading at most for each
// column, and none in a table without doubtful cells.
func (s *respeller) survey(enough func() bool) error {
	if s.surveyed || enough() {
		return nil
	}
	err := s.literal.each(new(Summary), func(r row) error {
		r.takeShown()
		if err := s.observe(&r); err != nil || !enough() {
			return err
		}
		return rawtable.ErrEnough
	})
	s.surveyed = err == nil
	return rawtable.UnlessEnough(err)
}
