package bulk

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
	"tidewater/internal/model/combine"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/resave"
)

// An export has shown each record's whole list of measurements, so a row that is gone from it was removed. Any other
// file may have only some, and changes only those that it names.

var measurementsName = record.NameOf(combine.Field)

const lackedMeasurements = "the file lacks some of its rows, which only an export or a patch removes; those that it has are written"

// completeMeasurements puts in a row the whole list that its measurements make of the record's.
func (s *sheet) completeMeasurements(e *entry) error {
	isWhole := s.roots != nil && !e.SomeRows
	if isWhole && !s.table.Joined || !record.Names(e.fields, measurementsName) {
		return nil
	}
	old := e.shownMeasurements()
	if isWhole {
		old = e.straysIn(old)
	}
	var fields []byte
	for it := record.Iterate(e.fields); it.Next(); {
		value := it.Value
		if slices.Equal(it.Name, measurementsName) {
			given := resave.Plain(string(value.AppendJSON(nil)))
			if !isWhole && !s.Corrects {
				if err := CheckMeasurementIDs(string(e.id), old, given); err != nil {
					return err
				}
			}
			list, unnamed := combine.Update(old, e.asImported(given))
			if list != given {
				value = record.TextOfJSON([]byte(list))
				delete(e.Texts, combine.Field)
			}
			if unnamed > 0 && s.roots == nil && !e.SomeRows {
				e.shortList, e.wholeList = given, list
			}
		}
		fields = record.AppendField(fields, it.Name, value)
	}
	e.fields = fields
	return nil
}

// CheckMeasurementIDs refuses rows that would replace a record's measurements, and may well be other ones with their ids.
func CheckMeasurementIDs(id, list, rows string) error {
	if reused := combine.ReusedID(list, rows); reused != "" {
		return op.BadInput("measurement %q of record %q would get another type and another value, so this may be another table "+
			"that numbers its rows alike, and nothing was changed; if they are different measurements, give them other ids, or "+
			"leave those out with --map measurementID=; if this corrects them, give --corrects", reused, id)
	}
	return nil
}

// asImported returns a table's rows as an import has them. If the record's row names no event, all were joined by its id,
// and nothing showed that their eventID only repeats the record's.
func (e *entry) asImported(rows string) string {
	if !e.SomeRows || record.Names(e.fields, record.NameOf("eventID")) {
		return rows
	}
	return combine.WithoutEvents(rows, index.EventsOf(e.was))
}

// shownMeasurements returns the list as the sheet's export, or an earlier import of that, has it.
func (e *entry) shownMeasurements() string {
	if e.showsOwn(combine.Field) {
		return valueIn(e.now, combine.Field)
	}
	return valueIn(e.was, combine.Field)
}

// straysIn returns the rows of events that the record has left. An archive has each once, and maybe under other records.
func (e *entry) straysIn(list string) string {
	events := index.EventsOf(e.was)
	var strays []string
	for _, row := range gjson.Parse(list).Array() {
		if event := row.Get("eventID").String(); event != "" && !slices.Contains(events, event) {
			strays = append(strays, row.Raw)
		}
	}
	if strays == nil {
		return ""
	}
	return "[" + strings.Join(strays, ",") + "]"
}

func (s *sheet) noteLackedRows(e *entry) {
	if e.shortList != "" {
		s.unwritten.add(e.id, combine.Field, lackedMeasurements, e.shortList, e.wholeList)
	}
}

// onlyAdds reports whether a list is the record's with more rows from a table.
func (e *entry) onlyAdds(list record.Text) bool {
	return e.SomeRows && combine.Extends(string(list.AppendJSON(nil)), valueIn(e.now, combine.Field))
}

// otherMeasurements returns a test of whether an earlier list has other rows than the record's, among those that a list changes.
func (e *entry) otherMeasurements(list record.Text) func(record.Text) bool {
	now, next := valueIn(e.now, combine.Field), string(list.AppendJSON(nil))
	return func(was record.Text) bool { return combine.DiffersWhereChanged(string(was.AppendJSON(nil)), now, next) }
}
