package dwc

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/db/importer"
	"tidewater/internal/front/object"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// The limits of a record, checked here so that the error can name the row.
const (
	maxRecord = 1 << 20
	maxID     = 1024
)

// A recordWriter turns complete rows into lines of NDJSON.
type recordWriter struct {
	ctx      context.Context
	w        *bufio.Writer
	sum      *Summary
	ids      identifier
	verbatim bool            // the rows are records already: only a date is added unasked
	keyed    bool            // a row's link is its publisher's key for it
	headings map[string]bool // the fields that a sheet has columns for; nil for other formats
	blank    map[string]bool // see startUpdate
	line     []byte
	checker  *checker
	written  int64
}

func (rw *recordWriter) occurrence(r row) error {
	if rw.ids.options.update {
		return rw.part(r)
	}
	if err := r.checkPoint(rw.sum); err != nil {
		return err
	}
	if o := rw.ids.options; r.header == nil && r.root == "" && !o.backup { // JSON, whose values are never changed
		if err := o.checkPlaced(r.at, r.fields.Text("decimalLatitude"), r.fields.Text("decimalLongitude")); err != nil {
			return err
		}
	}
	if r.literal != nil {
		rw.addDate(r.literal)
	}
	if date := rw.addDate(&r); date != "" {
		rw.sum.noteAt(madeDate, r.at, "eventDate", date)
	}
	if rw.verbatim {
		return rw.record(r)
	}
	if !rw.keyed {
		return rw.identified(r, "")
	}
	return rw.identified(r, r.asLiteral().link)
}

// part writes a row that is to update a record. It gets no id but its own.
func (rw *recordWriter) part(r row) error {
	id := r.fields.Text(terms.IDField)
	if id == "" {
		return op.BadInput("%v: no occurrenceID says which record to update; an export of the records has their ids", r.at)
	}
	return rw.write(r, identity{id: rw.ids.options.IDPrefix + id}, "")
}

// addDate gives a row without an eventDate the one that its year, month and day make, if any.
func (rw *recordWriter) addDate(r *row) string {
	if r.root != "" && (r.header == nil || r.header.typed) && r.fields.Has(terms.IDField) { // an export, which has what its record had
		return ""
	}
	date := rw.ids.options.madeDate(r.fields, rw.sum.Format, terms.WholeNumber)
	if r.literal == nil && r.fields.Text(terms.IDField) == "" {
		r.dateForID(date, rw.ids.options.madeDate(r.joinedForID(), rw.sum.Format, strconv.Atoi))
	}
	if date != "" {
		r.fields = r.fields.Set("eventDate", object.Quoted(date))
	}
	return date
}

// record writes a row of NDJSON. As in a plain import, it must bring its own id
// unless the options say how to make one.
func (rw *recordWriter) record(r row) error {
	if !r.fields.Has(terms.IDField) && rw.ids.options.makesIDs() {
		return rw.identified(r, "")
	}
	id := r.fields.Text(terms.IDField)
	if id == "" || id == r.fields.Get(terms.IDField) && !rw.ids.options.changesRecords() {
		return op.BadInput("%v: occurrenceID must be a string that isn't empty; --dataset NAME makes ids for records without", r.at)
	}
	rw.ids.unique(id) // so that no made id is this. The importer numbers these, as it knows how they were read before.
	return cmp.Or(rw.ids.scratch.Err, rw.write(r, identity{id: rw.ids.options.IDPrefix + id}, ""))
}

// event writes an event as a record of its own.
func (rw *recordWriter) event(r row) error {
	for each := &r; each != nil; each = each.literal {
		each.fields = each.fields.Without(terms.IDField).Set("basisOfRecord", `"Event"`)
	}
	ids, literal := rw.ids, r.asLiteral()
	ids.options.IDColumns = nil // they name columns of occurrences
	is, err := ids.identify(*literal, "event:"+literal.link)
	if err != nil {
		return err
	}
	return rw.write(r, is, "")
}

func (rw *recordWriter) identified(r row, key string) error {
	if r.header == nil && (rw.verbatim || rw.sum.Format == formatJSON) && !r.feature {
		if err := checkIsRecord(r, rw.ids.options.IDColumns); err != nil {
			return err
		}
	}
	named := *r.asLiteral()
	if r.formerID() != "" {
		named = r
	}
	is, err := rw.ids.identify(named, key)
	if err != nil {
		return err
	}
	return rw.write(r, is, rw.ids.oldestID(*r.asLiteral()))
}

// formerID returns a row's own id as a workbook stores it, if it shows another, as it does 0007 for 7.
func (r *row) formerID() string {
	if r.literal == nil || !r.fields.Has(terms.IDField) || r.fields.Get(terms.IDField) == r.literal.fields.Get(terms.IDField) {
		return ""
	}
	return r.literal.fields.Text(terms.IDField)
}

func (rw *recordWriter) write(r row, is identity, oldestID string) error {
	id := is.id
	if len(id) > maxID {
		return op.BadInput("%v: the id has %d bytes, and may have %d", r.at, len(id), maxID)
	}
	rw.line = rw.line[:0]
	if r.higherEvents != "" && r.fields.Has(index.HigherEventsField) {
		r.higherEvents = "" // the row's own stands
	}
	named := rw.datasetField(r)
	if rw.ids.options.marked {
		rw.mark(r, is, oldestID, named)
	} else if rw.ids.options.update {
		rw.line = r.startUpdate(rw.line, rw.blank)
	}
	start := len(rw.line)
	fields := r.fields.Set(terms.IDField, object.Quoted(object.ToUTF8(id)))
	if r.higherEvents != "" {
		fields = fields.Set(index.HigherEventsField, r.higherEvents)
	}
	if named != "" {
		fields = fields.Set(named, object.Quoted(object.ToUTF8(rw.ids.options.Dataset)))
	}
	rw.line = fields.AppendJSON(rw.line)
	if size := len(rw.line) - start; size > maxRecord && !restorable(fields, id) {
		return op.BadInput("%v: the record has %d bytes, and may have 1 MiB; --map COLUMN= leaves a column out", r.at, size)
	}
	if rw.ids.options.sample && len(rw.sum.Sample) < sampleSize {
		rw.sum.Sample = append(rw.sum.Sample, slices.Clone(rw.line[start:]))
	}
	if rw.ids.options.update {
		fields = r.withoutOpen(fields)
	}
	rw.checker.add(fields, r.at, len(rw.line))
	if rw.written++; rw.written%1024 == 0 {
		if rw.ctx.Err() != nil {
			return context.Cause(rw.ctx)
		}
		if rw.sum.Format == formatArchive || rw.sum.Format == formatParquet { // others report their bytes
			op.Report(rw.ctx, op.Progress{Stage: "reading", Unit: "records", Done: rw.written})
		}
	}
	if start > 0 { // the marks have opened the object
		rw.line = slices.Delete(rw.line, start, start+1)
	}
	rw.line = append(rw.line, '\n')
	_, err := rw.w.Write(rw.line)
	return err
}

// datasetField returns the field in which a row is to get the name of --dataset, so that a filter finds it by that. It
// returns "" if the row needs none, or has none free.
func (rw *recordWriter) datasetField(r row) string {
	name := object.ToUTF8(rw.ids.options.Dataset)
	fields := []string{"datasetName", "datasetID", "datasetKey"}
	if name == "" || !rw.ids.options.marked || slices.ContainsFunc(fields, func(field string) bool { return r.fields.Text(field) == name }) {
		return ""
	} else if free := slices.IndexFunc(fields, func(field string) bool { return r.fields.Text(field) == "" }); free >= 0 {
		return fields[free]
	}
	return ""
}

// mark starts a line with what the database needs to know a row that it has imported before.
func (rw *recordWriter) mark(r row, is identity, oldestID, named string) {
	prefix := func(text string) { rw.line = append(rw.line, text[min(1, len(rw.line)):]...) }
	was := func(fields object.Object) {
		prefix(tidewater.WasPrefix)
		rw.line = append(fields.AppendJSON(rw.line), ',')
	}
	if rw.written == 0 && rw.headings != nil {
		prefix(importer.HeadingsPrefix)
		names, _ := json.Marshal(slices.AppendSeq([]string{}, maps.Keys(rw.headings)))
		rw.line = append(append(rw.line, names...), ',')
	}
	if scope := rw.ids.scopes.take(); scope != nil {
		prefix(importer.ScopePrefix)
		rw.line = append(append(rw.line, scope...), ',')
	}
	if is.repeat {
		prefix(tidewater.RepeatPrefix)
	}
	if r.fields.Text(terms.IDField) == "" && rw.ids.options.Dataset == "" && rw.ids.metadata == "" {
		prefix(tidewater.MadePrefix)
	}
	if former := r.formerID(); former != "" {
		prefix(importer.FormerPrefix)
		rw.line = append(object.AppendQuoted(rw.line, object.ToUTF8(rw.ids.options.IDPrefix+former)), ',')
	}
	if is.loose != "" {
		prefix(importer.LoosePrefix)
		rw.line = append(object.AppendQuoted(rw.line, object.ToUTF8(is.loose)), ',')
	}
	if is.unread != nil {
		prefix(importer.UnreadPrefix)
		ids, _ := json.Marshal(is.unread) // plain data can't fail
		rw.line = append(append(rw.line, ids...), ',')
	}
	if named != "" {
		prefix(importer.UnnamedPrefix)
		rw.line = append(object.Object{{Name: named, Value: cmp.Or(r.fields.Get(named), "null")}}.AppendJSON(rw.line), ',')
	}
	differences := r.literalDifferences().Without(terms.IDField)
	lately := r.changedLately(differences)
	if r.higherEvents != "" { // which builds up to folder version 5 left out
		if len(differences) > 0 {
			was(object.Object{{Name: index.HigherEventsField, Value: "null"}})
		}
		differences = differences.Set(index.HigherEventsField, "null")
	}
	if len(differences) > 0 {
		was(differences)
	}
	if lists := r.asLiteral().withStrays; len(lists) > 0 {
		for _, f := range lists {
			differences = differences.Set(f.Name, f.Value)
		}
		was(differences)
	}
	for _, fields := range lately {
		was(fields)
	}
	if len(r.lastReading) > 0 {
		was(r.lastReading)
		if named != "" {
			was(append(slices.Clip(r.lastReading), object.Field{Name: named, Value: object.Quoted(object.ToUTF8(rw.ids.options.Dataset))}))
		}
	}
	if len(rw.ids.formerly) > 0 {
		for _, fields := range rw.ids.withUnitsInNames(&r) {
			was(fields)
		}
	}
	if oldestID != "" {
		was(object.Object{{Name: terms.IDField, Value: object.Quoted(object.ToUTF8(oldestID))}})
	}
}

// changedLately returns the readings that folder versions 7 and 8 may have had of a row, where the literal one's marks
// don't cover them. Those builds listed higher events, and respelt the numbers, dates and names in its cells.
func (r *row) changedLately(literal object.Object) (readings []object.Object) {
	now := r.fields.Values()
	late := slices.DeleteFunc(slices.Clone(literal), func(f object.Field) bool {
		k, is := terms.KindOf(f.Name), now(f.Name)
		return f.Value != "null" && is != "" && k != terms.Textual && k != terms.Structure && (f.Value[0] == '"' || is[0] != '"')
	})
	if len(late) > 0 && len(late) < len(literal) {
		readings = append(readings, late)
	}
	if len(literal) > 0 && r.higherEvents != "" {
		readings = append(readings, slices.Clone(literal))
	}
	return readings
}

// restorable reports whether a record that is too large for one edit could have been merged from several.
func restorable(fields object.Object, id string) bool {
	size := 0
	for _, f := range fields {
		if size += len(f.Name) + len(f.Value); size > record.MaxShown+maxRecord || len(f.Value) > maxRecord/2 &&
			len(object.Object{{Name: terms.IDField, Value: object.Quoted(id)}, f}.AppendJSON(nil)) > maxRecord {
			return false
		}
	}
	return true
}
