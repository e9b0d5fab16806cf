package api

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/export"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

const (
	maxSorted   = 10_000
	maxSortText = 2048 // bytes of a text that decide its place
)

// An order is that of a field, and then of ids.
type order struct {
	field      string
	descending bool

	measured, unit index.Field // if the field is a measurement's, and if it has a unit
	units          index.Units // of the rows so far
}

func parseOrder(text string) (o order, err error) {
	o.field, o.descending = strings.CutPrefix(text, "-")
	if o.measured, err = index.ParseField(o.field); err == nil && index.UnitOf(o.field) != "" {
		o.units = index.Units{}
		o.unit, err = index.ParseField(index.UnitOf(o.field))
	}
	return o, err
}

// A sortedRow is what places a record in an order.
type sortedRow struct {
	offset, length int64 // of the record, in its answer
	id, text       string
	number, second float64
	rank           int // numbers or dates, then text, then records without the field
}

// rowOf places a record that has several measurements of the type by the one that comes first.
func (o order) rowOf(doc string) sortedRow {
	if !o.measured.IsMeasured() {
		row := o.rowWith(doc, gjson.Get(doc, gjson.Escape(o.field)).String())
		if o.units != nil && row.rank == 0 {
			o.units.Add(gjson.Get(doc, index.UnitOf(o.field)))
		}
		return row
	}
	e, _ := new(record.Parser).LargeDoc([]byte(doc)) // a query wrote it
	state := append(record.State{0}, e.Fields...)
	if o.units != nil {
		o.units.Add(gjson.ParseBytes(o.unit.AppendAll(nil, state)))
	}
	rows := []sortedRow{o.rowWith(doc, "")}
	for _, value := range gjson.ParseBytes(o.measured.AppendAll(nil, state)).Array() {
		rows = append(rows, o.rowWith(doc, value.String()))
	}
	return slices.MinFunc(rows, o.compare)
}

func (o order) rowWith(doc, text string) sortedRow {
	row := sortedRow{id: strings.Clone(gjson.Get(doc, record.IDField).Str), length: int64(len(doc)), rank: 1}
	row.text = strings.Clone(strings.ToLower(text[:min(len(text), maxSortText)]))
	var ok bool
	if o.field == index.Depth {
		row.number, row.second, ok = index.Depths(func(field string) string { return gjson.Get(doc, field).String() })
	} else {
		row.number, ok = index.Magnitude(o.field, []byte(text))
	}
	if ok {
		row.rank = 0
	} else if row.number = 0; text == "" {
		row.rank = 2
	}
	return row
}

// isAmong reports whether a query's fields have all that decide the order.
func (o order) isAmong(fields []string) bool {
	needed := []string{o.field}
	if o.field == index.Depth {
		needed = index.DepthFields[:]
	}
	return len(fields) == 0 || !slices.ContainsFunc(needed, func(field string) bool { return !slices.Contains(fields, field) })
}

func (o order) compare(a, b sortedRow) int {
	byField := cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.second, b.second), strings.Compare(a.text, b.text))
	if o.descending {
		byField = -byField
	}
	return cmp.Or(a.rank-b.rank, byField, strings.Compare(a.id, b.id))
}

// first returns the first n records of an answer that come after a row, if that isn't nil.
func (o order) first(n int, a *export.Answer, after *sortedRow) (rows []sortedRow, err error) {
	trim := func() {
		slices.SortStableFunc(rows, o.compare)
		rows = rows[:min(len(rows), n)]
	}
	var offset int64
	err = a.Each(func(doc string) error {
		row := o.rowOf(doc)
		if row.offset, offset = offset, offset+row.length+1; after == nil || o.compare(row, *after) > 0 {
			if rows = append(rows, row); len(rows) == 2*n {
				trim()
			}
		}
		return nil
	})
	trim()
	return rows, cmp.Or(err, o.units.Check(o.field))
}

// lastRow returns the row with which the page before ended, or nil for the first page. A page's next is that row's id.
func (s *server) lastRow(r *http.Request, q tidewater.Query, o order) (*sortedRow, error) {
	if q.After == "" {
		return nil, nil
	}
	id, err := base64.RawURLEncoding.DecodeString(q.After)
	if err != nil {
		return nil, op.BadInput("after must be the next of a page of the same query")
	}
	last, err := s.db.Get(r.Context(), string(id), q.Root)
	return new(o.rowOf(string(last.Doc))), err
}

func without(doc string, hidden []string) string {
	var fields []string
	for name, value := range gjson.Parse(doc).ForEach {
		if !slices.Contains(hidden, name.Str) {
			fields = append(fields, name.Raw+":"+value.Raw)
		}
	}
	return "{" + strings.Join(fields, ",") + "}"
}

// sorted answers with a page of records in the order of a field. No index has that order, so each page reads all that match.
func (s *server) sorted(out *reply, r *http.Request, q tidewater.Query) error {
	o, err := parseOrder(r.URL.Query().Get("sort"))
	if err != nil {
		return err
	}
	limit := int(q.Limit)
	if limit < 1 || limit > maxSorted || r.URL.Query().Has("format") || !o.isAmong(q.Fields) {
		return op.BadInput("sort needs a limit of at most %d and the fields that it goes by among any fields, and can't have format", maxSorted)
	}
	var hidden []string // the fields that only the order and the next page need
	if len(q.Fields) > 0 {
		if hidden = []string{record.IDField}; o.units != nil {
			hidden = append(hidden, index.UnitOf(o.field))
		}
		hidden = slices.DeleteFunc(hidden, func(name string) bool { return slices.Contains(q.Fields, name) })
		q.Fields = append(q.Fields, hidden...)
	}
	after, err := s.lastRow(r, q, o)
	if err != nil {
		return err
	}
	q.Limit, q.After = 0, ""
	a, err := export.Ask(r.Context(), s.db, q, export.NDJSON)
	if err != nil {
		return err
	}
	defer a.Close()
	rows, err := o.first(limit+1, a, after)
	if err != nil {
		return err
	}
	page := a.QueryResult
	if len(rows) > limit {
		rows = rows[:limit]
		page.Next = base64.RawURLEncoding.EncodeToString([]byte(rows[limit-1].id))
	}
	page.Records = int64(len(rows))
	return out.object("application/json", out.describePage(page), "records", func() error { return writeRows(out, a, rows, hidden) })
}

// writeRows writes the rows' records as an array, holding one at a time.
func writeRows(out *reply, a *export.Answer, rows []sortedRow, hidden []string) error {
	lines, err := a.Lines()
	if err != nil {
		return err
	}
	fmt.Fprint(out, "[") // a spool's failure sticks
	for i, row := range rows {
		doc := make([]byte, row.length)
		if _, err := lines.ReadAt(doc, row.offset); err != nil {
			return err
		}
		if len(hidden) > 0 {
			doc = []byte(without(string(doc), hidden))
		}
		fmt.Fprintf(out, "%s%s", ","[:min(i, 1)], doc)
	}
	_, err = io.WriteString(out, "]")
	return err
}
