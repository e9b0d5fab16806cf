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
	"tidewater/internal/model/history"
)

// An outline is what a file's tables had that its records don't show. It goes with the import's commit, so it changes no
// record and no id, and an exported archive gets its shape back from it. See journal/archives-to-publish.md.
type outline struct {
	Dataset     string         `cbor:"1,keyasint,omitempty"`
	Tables      []tableOutline `cbor:"2,keyasint,omitempty"`
	EventFields []string       `cbor:"3,keyasint,omitempty"` // that the table of events fills
	Repeated    []string       `cbor:"4,keyasint,omitempty"` // those in which some event repeats what it would inherit
	Events      []eventOutline `cbor:"5,keyasint,omitempty"`
}

type tableOutline struct {
	_       struct{} `cbor:",toarray"`
	List    string   // the records' field for its rows; "" for the events and the occurrences
	RowType string
	Terms   [][2]string // each column's name, and its address or ""
	Mixed   bool        // some row about one record names an event, as all rows about events do
}

// An eventOutline has the row of a parent event.
type eventOutline struct {
	_     struct{} `cbor:",toarray"`
	ID    string
	Row   string // as JSON
	Basis string // likewise, values that records under it had. A field of Row is out of date once none has that value
}

// An outline takes at most this much memory while it is made, and when it is unpacked.
const outlineMemory = 32 << 20

// maxTables is far more than any archive has.
const maxTables = 1000

var outlineDecoders = zstdpool.NewDecoders(outlineMemory)

// unpackOutline takes one that it can't read, which another program wrote, for none.
func unpackOutline(packed []byte) (o outline) {
	if text, err := outlineDecoders.Append(nil, packed); err != nil || history.Unmarshal(text, &o) != nil || len(o.Tables) > maxTables {
		return outline{}
	}
	return o
}

// An outliner makes the outline of a join. A nil one does nothing.
type outliner struct {
	outline
	sum              *Summary
	filled, repeated map[string]bool
	parents          map[string]bool
	events           map[string]*watchedEvent // by link
	room             int
	lastLink         string
}

type watchedEvent struct {
	row, first object // the second is what its first record has in those fields, and its position
	shown      []bool // for each field of row, by some record
}

func newOutliner(name string, d dataset, sum *Summary) *outliner {
	if !d.described && d.events == nil && len(d.extensions) == 0 {
		return nil
	}
	o := &outliner{
		outline: outline{Dataset: toUTF8(name)}, sum: sum, room: outlineMemory / 2,
		filled: map[string]bool{}, repeated: map[string]bool{}, parents: map[string]bool{}, events: map[string]*watchedEvent{},
	}
	for _, x := range d.extensions {
		if !x.hasRecords() {
			o.Tables = append(o.Tables, outlineOf(x.table, x.field, ""))
		}
	}
	o.Tables = append(o.Tables, outlineOf(d.events, "", eventType.rowType), outlineOf(d.occurrences, "", occurrenceType.rowType))
	return o
}

// outlineOf keeps the addresses that meta.xml gives, but not for a column that is renamed or misspelled.
func outlineOf(t table, list, rowType string) tableOutline {
	o := tableOutline{List: list, RowType: rowType}
	described, ok := t.(archiveTable)
	if !ok || described.descriptor != metaFile {
		return o
	}
	o.RowType = cmp.Or(rowType, described.RowType)
	cols, _ := described.rename.columns("", described.names(), new(Summary)) // reading the table reports that
	for i, col := range cols {
		term := described.Fields[i].Term
		if number, ok := strings.CutPrefix(col.name, localName(term)); !ok || strings.Trim(number, "_0123456789") != "" || !isAddress(term) {
			term = ""
		}
		o.Terms = append(o.Terms, [2]string{col.name, term})
	}
	return o
}

func isAddress(term string) bool {
	return strings.Contains(term, "://") || strings.HasPrefix(term, "urn:")
}

// noteMixed takes in that a list's row about one record names an event.
func (o *outliner) noteMixed(list string) {
	for i := 0; o != nil && i < len(o.Tables); i++ {
		o.Tables[i].Mixed = o.Tables[i].Mixed || o.Tables[i].List == list
	}
}

// noteEvent takes in a row of the table of events. All of them come before any record.
func (o *outliner) noteEvent(row object) {
	if o == nil {
		return
	}
	for _, f := range row {
		o.noteName(o.filled, f.name)
	}
	o.noteName(o.parents, row.text("parentEventID"))
}

func (o *outliner) noteName(names map[string]bool, name string) {
	if name != "" && !names[name] && o.spend(len(name)+entryOverhead) {
		names[strings.Clone(name)] = true
	}
}

func (o *outliner) spend(bytes int) bool {
	o.room -= bytes
	return o.room >= 0
}

// noteRecord compares a complete record with the events above it.
func (o *outliner) noteRecord(record object, lineage []event) {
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
	var above object
	for _, e := range lineage[1:] {
		above = inherit(above, e.fields, true)
	}
	for _, f := range redundant(lineage[0].fields, above, o.repeated) {
		o.noteName(o.repeated, f.name)
	}
}

// watch returns nil for an event that is no parent.
func (o *outliner) watch(e event, record object) *watchedEvent {
	if w := o.events[e.link]; w != nil || !o.parents[e.fields.text("eventID")] {
		return w
	}
	const fieldBytes = 32 + 2 // in a watchedEvent, besides its text
	if o.room < 0 || !o.spend(len(e.fields.appendJSON(nil))+fieldBytes*len(e.fields)+entryOverhead) {
		return nil
	}
	w, own := &watchedEvent{row: e.fields, shown: make([]bool, len(e.fields))}, e.fields.values()
	for _, f := range record {
		if own(f.name) != "" || slices.Contains(statedBy[placeGroup], f.name) { // so that to blur the records hides its footprint too
			w.first = append(w.first, field{strings.Clone(f.name), strings.Clone(f.value)})
			o.spend(len(f.name) + len(f.value) + fieldBytes)
		}
	}
	o.events[strings.Clone(e.link)] = w
	return w
}

func (w *watchedEvent) compare(record object) {
	shown := record.values()
	for i, f := range w.row {
		w.shown[i] = w.shown[i] || shown(f.name) == f.value
	}
}

func (w *watchedEvent) outline() eventOutline {
	for i, f := range w.row {
		if w.shown[i] {
			w.first = w.first.set(f.name, f.value)
		}
	}
	text := func(o object) string {
		o = slices.DeleteFunc(slices.Clone(o), func(f field) bool { return !handsDown(f.name, false) })
		return string(o.without("eventID").without("parentEventID").sorted().appendJSON(nil))
	}
	return eventOutline{ID: w.row.text("eventID"), Row: text(w.row), Basis: text(w.first)}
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
	packed := zstdpool.Fast.Append(nil, history.Marshal(o.outline))
	if o.room < 0 || len(packed) > history.MaxOutline {
		o.sum.note(partOutline, o.Dataset)
	}
	for len(packed) > history.MaxOutline && len(o.Events) > 0 {
		o.Events = o.Events[:len(o.Events)*3/4]
		packed = zstdpool.Fast.Append(nil, history.Marshal(o.outline))
	}
	if len(packed) <= history.MaxOutline {
		_, _ = w.WriteString(importer.OutlinePrefix + `"` + base64.StdEncoding.EncodeToString(packed) + "\"}\n") // Flush reports it
	}
}
