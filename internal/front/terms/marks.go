package terms

import (
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"tidewater"
	"tidewater/internal/front/object"
	"tidewater/internal/model/record"
)

// PassesForOther reports whether a value is a string that spells a number or a boolean.
func PassesForOther(value string) bool {
	return value[0] == '"' && strings.IndexByte("-0123456789tf", value[1]) >= 0 && value[len(value)-2] != ' ' &&
		record.ValidJSON(value[1:len(value)-1])
}

const (
	CitationKey      = "tidewater" // in GeoJSON and Parquet
	CreditsSeparator = " | "       // in CSV
)

// A Citation says which snapshot an export is of, and which part of it.
type Citation struct {
	Root    string             `json:"root"`
	Filter  tidewater.Filter   `json:"filter"`
	Records int64              `json:"records"`
	Partial bool               `json:"partial,omitempty"` // a limit, or Aboard, may have left matches out
	Credits *tidewater.Credits `json:"credits,omitempty"`
	Tables  string             `json:"tables,omitempty"`
	Datums  string             `json:"datums,omitempty"`

	Unjudged []tidewater.Unjudged `json:"unjudged,omitempty"`
	// Mixed has GeoParquet's columns of text in which what looks like a number or a boolean is one.
	Mixed []string `json:"mixed,omitempty"`
}

const EventCore, OccurrenceCore = "event", "occurrence"

var (
	EventType      = &ExtensionType{RowType: DwcSpace + "Event", File: EventCore}
	OccurrenceType = &ExtensionType{RowType: DwcSpace + "Occurrence", File: OccurrenceCore}
)

// LinkColumn heads the column that joins the tables, where that is no field of theirs. No field can have this name.
const LinkColumn = "_coreid"

// EventRecordField has, in an exported event, the id of the record that left as just that event.
const EventRecordField = "eventRecordID"

// In a record's list, a row that names one of its events is a copy of that event's row, and leaves once, as the event's.
// Earlier builds left the eventID in a record's own rows too, so there the records must bear that out.
// A row keeps its event's id when that is renamed, or its record is moved. Such a stray still leaves once, wherever its
// copies have got to.
// See journal/whole-places-and-owners.md.

// An event's row that only some of its records have gets a label, which those records list. So an import gives it to
// no other.
const LabelField, LabelsField = "eventRowLabel", "eventRowLabels"

// WithoutOthers takes the rows with labels that a record of an export doesn't list out of its items, and the others'
// labels off. Each item is followed by a comma.
func WithoutOthers(items, labels string) string {
	if !strings.Contains(items, LabelField) {
		return items
	}
	listed := map[string]bool{"": true}
	for label := range strings.FieldsSeq(labels) {
		listed[label] = true
	}
	var kept []byte
	for item := range object.ItemsOf("[" + strings.TrimSuffix(items, ",") + "]") {
		if row := object.Parse(nil, item); listed[row.Text(LabelField)] {
			kept = append(row.Without(LabelField).AppendJSON(kept), ',')
		}
	}
	return string(kept)
}

// EventsChecksum tells whether an export's table of events is as it was written.
func EventsChecksum(table io.Reader) string {
	sum := crc32.NewIEEE()
	_, _ = io.Copy(sum, table) // the reading of its rows reports that
	return fmt.Sprintf(" CRC-32 of the events: %08x ", sum.Sum32())
}
