package dwc

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/base/zstdpool"
	"tidewater/internal/db/importer"
	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/history"
)

// An outliner makes the outline of a join. A nil one does nothing.
type outliner struct {
	terms.Outline
	sum              *Summary
	filled, repeated map[string]bool
	parents          map[string]bool
	events           map[string]*watchedEvent // by link
	room             int
	lastLink         string
}

type watchedEvent struct {
	row, first object.Object // the second is what its first record has in those fields, and its position
	shown      []bool        // for each field of row, by some record
}

func newOutliner(name string, d dataset, sum *Summary) *outliner {
	if !d.described && d.events == nil && len(d.extensions) == 0 {
		return nil
	}
	o := &outliner{
		Outline: terms.Outline{Dataset: object.ToUTF8(name)}, sum: sum, room: terms.OutlineMemory / 2,
		filled: map[string]bool{}, repeated: map[string]bool{}, parents: map[string]bool{}, events: map[string]*watchedEvent{},
	}
	for _, x := range d.extensions {
		if !x.hasRecords() {
			o.Tables = append(o.Tables, outlineOf(x.table, x.field, ""))
		}
	}
	o.Tables = append(o.Tables, outlineOf(d.events, "", terms.EventType.RowType), outlineOf(d.occurrences, "", terms.OccurrenceType.RowType))
	return o
}

// outlineOf keeps the addresses that meta.xml gives, but not for a column that is renamed or misspelled.
func outlineOf(t table, list, rowType string) terms.TableOutline {
	o := terms.TableOutline{List: list, RowType: rowType}
	described, ok := t.(archiveTable)
	if !ok || described.descriptor != terms.MetaFile {
		return o
	}
	o.RowType = cmp.Or(rowType, described.RowType)
	cols, _ := described.rename.columns("", described.names(), new(Summary)) // reading the table reports that
	for i, col := range cols {
		term := described.Fields[i].Term
		if number, ok := strings.CutPrefix(col.name, terms.LocalName(term)); !ok || strings.Trim(number, "_0123456789") != "" || !terms.IsAddress(term) {
			term = ""
		}
		o.Terms = append(o.Terms, [2]string{col.name, term})
	}
	return o
}

// noteMixed takes in that a list's row about one record names an event.
func (o *outliner) noteMixed(list string) {
	for i := 0; o != nil && i < len(o.Tables); i++ {
		o.Tables[i].Mixed = o.Tables[i].Mixed || o.Tables[i].List == list
	}
}

// noteEvent takes in a row of the table of events. All of them come before any record.
func (o *outliner) noteEvent(row object.Object) {
	if o == nil {
		return
	}
	for _, f := range row {
		o.noteName(o.filled, f.Name)
	}
	o.noteName(o.parents, row.Text("parentEventID"))
}

func (o *outliner) noteName(names map[string]bool, name string) {
	if name != "" && !names[name] && o.spend(len(name)+scratch.EntryOverhead) {
		names[strings.Clone(name)] = true
	}
}

func (o *outliner) spend(bytes int) bool {
	o.room -= bytes
	return o.room >= 0
}

// noteRecord compares a complete record with the events above it.
func (o *outliner) noteRecord(record object.Object, lineage []event) {
	if o == nil || len(lineage) == 0 {
		return
	}
	if len(lineage) > 1 && lineage[0].link != o.lastLink {
		o.lastLink = lineage[0].link
		o.noteRepeats(lineage)
	}
	for _, e := range lineage {
		if w := o.watch(e, record); w != nil {
			w.compare(record)
		}
	}
}

func (o *outliner) noteRepeats(lineage []event) {
	var above object.Object
	for _, e := range lineage[1:] {
		above = terms.Inherit(above, e.fields, true)
	}
	for _, f := range terms.Redundant(lineage[0].fields, above, o.repeated) {
		o.noteName(o.repeated, f.Name)
	}
}

// watch returns nil for an event that is no parent.
func (o *outliner) watch(e event, record object.Object) *watchedEvent {
	if w := o.events[e.link]; w != nil || !o.parents[e.fields.Text("eventID")] {
		return w
	}
	const fieldBytes = 32 + 2 // in a watchedEvent, besides its text
	if o.room < 0 || !o.spend(len(e.fields.AppendJSON(nil))+fieldBytes*len(e.fields)+scratch.EntryOverhead) {
		return nil
	}
	w, own := &watchedEvent{row: e.fields, shown: make([]bool, len(e.fields))}, e.fields.Values()
	for _, f := range record {
		if own(f.Name) != "" || slices.Contains(object.StatedBy[object.PlaceGroup], f.Name) { // so that to blur the records hides its footprint too
			w.first = append(w.first, object.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)})
			o.spend(len(f.Name) + len(f.Value) + fieldBytes)
		}
	}
	o.events[strings.Clone(e.link)] = w
	return w
}

func (w *watchedEvent) compare(record object.Object) {
	shown := record.Values()
	for i, f := range w.row {
		w.shown[i] = w.shown[i] || shown(f.Name) == f.Value
	}
}

func (w *watchedEvent) outline() terms.EventOutline {
	for i, f := range w.row {
		if w.shown[i] {
			w.first = w.first.Set(f.Name, f.Value)
		}
	}
	text := func(o object.Object) string {
		o = slices.DeleteFunc(slices.Clone(o), func(f object.Field) bool { return !terms.HandsDown(f.Name, false) })
		return string(o.Without("eventID").Without("parentEventID").Sorted().AppendJSON(nil))
	}
	return terms.EventOutline{ID: w.row.Text("eventID"), Row: text(w.row), Basis: text(w.first)}
}

// write ends an import's lines with its outline. If not all events fit, the summary says so.
func (o *outliner) write(w *bufio.Writer) {
	if o == nil {
		return
	}
	o.EventFields, o.Repeated = slices.Sorted(maps.Keys(o.filled)), slices.Sorted(maps.Keys(o.repeated))
	for _, link := range slices.Sorted(maps.Keys(o.events)) {
		o.Events = append(o.Events, o.events[link].outline())
	}
	packed := zstdpool.Fast.Append(nil, history.Marshal(o.Outline))
	if o.room < 0 || len(packed) > history.MaxOutline {
		o.sum.note(partOutline, o.Dataset)
	}
	for len(packed) > history.MaxOutline && len(o.Events) > 0 {
		o.Events = o.Events[:len(o.Events)*3/4]
		packed = zstdpool.Fast.Append(nil, history.Marshal(o.Outline))
	}
	if len(packed) <= history.MaxOutline {
		_, _ = w.WriteString(importer.OutlinePrefix + `"` + base64.StdEncoding.EncodeToString(packed) + "\"}\n") // Flush reports it
	}
}
