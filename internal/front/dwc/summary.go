package dwc

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"tidewater"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

// A Summary says what an import found in its file.
type Summary struct {
	Format string `json:"format"`
	// Checked is how many records the rest is about: all of them, except in a
	// long NDJSON file outside a dry run.
	Checked int64  `json:"checked"`
	NoPlace int64  `json:"no_place"`
	NoDate  int64  `json:"no_date"`
	LeftOut int64  `json:"left_out"` // rows of events and extensions that are in no record
	Notes   []Note `json:"notes,omitempty"`
	// SuggestedMap is an Options.Map for the columns that look like a term that the records lack.
	SuggestedMap map[string]string `json:"suggested_map,omitempty"`
	Credit       tidewater.Credit  `json:"credit,omitzero"`
	Sample       []json.RawMessage `json:"sample,omitempty"` // the first records of a dry run

	parts   bool              // the rows are to update records, so what they lack is no oddity
	advised map[string]string // by a scope
	names   []string          // of the fields of the first records

	inspector inspector
}

// A Note counts one kind of oddity.
type Note struct {
	Kind     string   `json:"kind"`
	Meaning  string   `json:"meaning"`
	Count    int64    `json:"count"`
	Examples []string `json:"examples"` // the first few

	oddity oddity
}

// An oddity is a kind of note. They are listed in the order they are shown.
type oddity int

const (
	noPlace oddity = iota
	noDate
	goneRow
	replacedRow
	restoredApart
	partialOrigins
	unwritten
	eventDiffers
	pointElsewhere
	notData
	missingCode
	flawed
	otherDatum
	unusedEvent
	unusedRow
	repeatedEvent
	partOutline
	unknownEvent
	unknownParent
	overruled
	datumNotInherited
	noAcceptedName
	eventsElsewhere
	repeatedID
	madeID
	hashedID
	madeDate
	madeDegrees
	rescaled
	formatted
	respeltNumber
	respeltDate
	respeltName
	notNumber
	notUTF8
	shortRow
	emptyRow
	renamedColumn
	otherSheet
	otherTable

	leftOpen // is never noted; see update.go
)

func (o oddity) describe() (kind, meaning string) {
	text := [...][2]string{
		noPlace: {"no_place", "No usable place, so no search by area finds them"},
		noDate:  {"no_date", "No usable date, so no search by time finds them"},
		goneRow: {"gone", "Records of your earlier imports of this table that the file lacks, left as they are. " +
			"Delete any whose row is now there under another id"},
		restoredApart:     {"restored_apart", "Data sets that were each imported by a commit of their own, which is reverted by itself"},
		partialOrigins:    {"partial_origins", "The export was made at sea, and lacks names that its records were imported under; check your embargoes"},
		replacedRow:       {"replaced", "Records of your earlier imports that the file's rows replace"},
		unwritten:         {"unwritten", "Cells that differ from their records, and were not written (--edited COLUMNS writes those that were taken for a program's work)"},
		eventDiffers:      {"event_differs", "Values in an export's table of events that its occurrences don't have, not written; correct the occurrences"},
		pointElsewhere:    {"point_elsewhere", "Points that are not at their record's decimalLatitude and decimalLongitude, which were taken"},
		notData:           {"not_data", "Lines that are no records, such as titles, comments, units and totals, skipped"},
		missingCode:       {"missing_code", "Coordinates that are the table's code for a missing value, kept only as verbatim ones"},
		otherDatum:        {"other_datum", "Positions on another datum than WGS 84, imported as they are. Searches by area compare them unshifted"},
		respeltNumber:     {"respelled_number", "Numbers in a local spelling, converted"},
		respeltDate:       {"respelled_date", "Dates in another spelling than ISO 8601, converted"},
		respeltName:       {"respelled_name", "Texts with no-break or invisible spaces, or loose accents, spelled plainly"},
		flawed:            {"flaw", "Values that can't be right, imported as they are (`tidewater flaws` lists them)"},
		unusedEvent:       {"unused_event", "Events left out, as no occurrence is under them (--event-records imports them, with their measurements)"},
		unusedRow:         {"unused_row", "Measurements or other extension rows left out, as they belong to no record"},
		repeatedEvent:     {"repeated_event", "Events left out, as an earlier row has the same id"},
		partOutline:       {"part_outline", "Too many parent events to keep each as it came. Some will be exported with their fields in their children"},
		unknownEvent:      {"unknown_event", "Occurrences whose event is not in the table of events"},
		unknownParent:     {"unknown_parent", "Events whose parent is not in the table of events, so that they inherit nothing"},
		overruled:         {"overruled", "Datums and uncertainties of rows without coordinates, replaced by those that came with their event's"},
		datumNotInherited: {"datum_not_inherited", "Positions that name no datum and are taken for WGS 84, though their event has another position on another datum"},
		noAcceptedName:    {"no_name", "No scientificName, and no one accepted identification, so no search by name finds them"},
		eventsElsewhere:   {"events_elsewhere", "Occurrences with an eventID but no place or date; if the events are in another file, add --events FILE"},
		repeatedID:        {"repeated_id", "Ids that an earlier row has too, numbered so that both are kept"},
		madeID:            {"made_id", "No occurrenceID, so one was made from the data set's name (--dataset) and the row's key"},
		hashedID: {"hashed_id", "No occurrenceID, so one was made from the data set's name (--dataset), the species and the event. " +
			"Correcting those makes a new record, unless --id-columns names a steadier key"},
		madeDate:      {"made_date", "No eventDate, so one was made from year, month and day"},
		madeDegrees:   {"made_degrees", "Coordinates in degrees and minutes, converted to decimal degrees"},
		rescaled:      {"rescaled", "Values whose heading names a hemisphere or a unit, converted to signed degrees or to metres"},
		formatted:     {"formatted", "Numbers that a workbook shows as percentages, codes, months or with a unit, read as they are shown"},
		notNumber:     {"not_a_number", "Values of numeric terms that are not numbers, kept as text"},
		notUTF8:       {"not_utf8", "Values that are not UTF-8, read as Windows-1252"},
		shortRow:      {"short_row", "Rows with fewer cells than columns; the rest count as empty"},
		emptyRow:      {"empty_row", "Rows with nothing in them, skipped"},
		renamedColumn: {"renamed_column", "Columns renamed, as the name is reserved or taken, or has a standard term with a prefix or a unit"},
		otherTable:    {"other_table", "Files in it that are named like tables, and were not read"},
		otherSheet:    {"other_sheet", "Sheets after the first, which were not read (--sheet NAME reads one)"},
	}[o]
	return text[0], text[1]
}

const (
	maxExamples = 3
	sampleSize  = 5
	// headingRows is how many records are searched for headings to map. An empty cell hides its heading.
	headingRows = 100
)

// count counts one oddity, and returns its note if that wants an example.
func (s *Summary) count(o oddity) *Note {
	if o == leftOpen || s.parts && (o == noPlace || o == noDate || o == eventsElsewhere) {
		return nil
	}
	i, found := slices.BinarySearchFunc(s.Notes, o, func(n Note, o oddity) int { return cmp.Compare(n.oddity, o) })
	if !found {
		kind, meaning := o.describe()
		s.Notes = slices.Insert(s.Notes, i, Note{Kind: kind, Meaning: meaning, oddity: o})
	}
	switch o {
	case noPlace:
		s.NoPlace++
	case noDate:
		s.NoDate++
	case unusedEvent, unusedRow, repeatedEvent:
		s.LeftOut++
	}
	if s.Notes[i].Count++; s.Notes[i].Count > maxExamples {
		return nil
	}
	return &s.Notes[i]
}

func (s *Summary) note(o oddity, example string) {
	if n := s.count(o); n != nil {
		n.Examples = append(n.Examples, example)
	}
}

// noteAt notes an oddity of a row, and of one field unless name is empty.
func (s *Summary) noteAt(o oddity, at rawtable.Place, name, value string) {
	n := s.count(o)
	switch {
	case n == nil:
	case name == "":
		n.Examples = append(n.Examples, at.String())
	case value == "":
		n.Examples = append(n.Examples, fmt.Sprintf("%v: no %s", at, name))
	default:
		n.Examples = append(n.Examples, fmt.Sprintf("%v: %s %q", at, name, object.Clip(value, 80)))
	}
}

// noteRows notes what only the database can tell, unless the file's reader has.
func (s *Summary) noteRows(o oddity, rows *tidewater.RowList) {
	const named = 10 // more than of other kinds, as each may need a command
	if rows == nil || slices.ContainsFunc(s.Notes, func(n Note) bool { return n.oddity == o }) {
		return
	}
	if n := s.count(o); n != nil {
		n.Count = rows.Count
		for _, id := range rows.IDs[:min(len(rows.IDs), named)] {
			n.Examples = append(n.Examples, fmt.Sprintf("%s %q", terms.IDField, id))
		}
	}
}

// noteRead notes what a cell was read as.
func (s *Summary) noteRead(o oddity, at rawtable.Place, name, text, value string) {
	if n := s.count(o); n != nil {
		n.Examples = append(n.Examples, fmt.Sprintf("%v: %s %q is %s", at, name, object.Clip(text, 80), object.Clip(value, 80)))
	}
}

// check counts a record, and notes what would hide it from a search.
func (s *Summary) check(o object.Object, at rawtable.Place) {
	s.Checked++
	flaws := s.inspector.flaws(o)
	if len(flaws) > 0 || !o.Has("decimalLatitude") || !o.Has("decimalLongitude") { // one that is of no use is a flaw
		if _, _, ok := o.Position(); !ok {
			s.noteAt(noPlace, at, "position", strings.Trim(o.Text("decimalLatitude")+", "+o.Text("decimalLongitude"), ", "))
		}
	}
	if date := o.Get("eventDate"); (len(flaws) > 0 || date == "") && !object.UsableDate(date) {
		s.noteAt(noDate, at, "eventDate", o.Text("eventDate"))
	}
	for _, flaw := range flaws {
		if flaw.Kind == datumFlaw {
			s.noteAt(otherDatum, at, flaw.Field, flaw.Value)
		} else if n := s.count(flawed); n != nil {
			n.Examples = append(n.Examples, fmt.Sprintf("%v: %v", at, flaw))
		}
	}
	if s.Checked <= headingRows {
		for _, f := range o {
			if !slices.Contains(s.names, f.Name) && len(s.names) < rawtable.MaxColumns {
				s.names = append(s.names, strings.Clone(f.Name))
			}
		}
		s.SuggestedMap = suggestMap(s.names)
	}
}

// String is the summary as people read it.
func (s Summary) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Records checked: %s", humanize.Comma(s.Checked))
	if s.Checked > 0 && s.NoPlace == 0 && s.NoDate == 0 && !s.parts {
		b.WriteString(", each with a usable place and date")
	}
	b.WriteByte('\n')
	for _, n := range s.Notes {
		fmt.Fprintf(&b, "%s: %s\n", n.Meaning, humanize.Comma(n.Count))
		for _, example := range n.Examples {
			fmt.Fprintf(&b, "    %s\n", example)
		}
	}
	if len(s.SuggestedMap) > 0 {
		fmt.Fprintf(&b, "Some columns look like standard terms under other names. To use them, add: %s\n", mapFlags(s.SuggestedMap))
	}
	if s.Credit != (tidewater.Credit{}) {
		fmt.Fprintf(&b, "Exports will credit: %v\n", s.Credit)
	}
	return b.String()
}
