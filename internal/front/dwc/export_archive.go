package dwc

import (
	"archive/zip"
	"cmp"
	"encoding/csv"
	"encoding/xml"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
)

const eventCore, occurrenceCore = "event", "occurrence"

var (
	eventType      = &extensionType{rowType: dwcSpace + "Event", file: eventCore}
	occurrenceType = &extensionType{rowType: dwcSpace + "Occurrence", file: occurrenceCore}
)

// A rowFunc takes one row of one of an archive's tables. link is the id of its row of the core, as JSON.
type rowFunc func(table *extensionType, link string, row object) error

// An itemList is the rows that a record has of one extension.
type itemList struct {
	table *extensionType
	rows  []object
}

// writeArchive writes a Darwin Core Archive. The same answer always gives the same bytes.
func (a *Answer) writeArchive(w io.Writer, p Publication) error {
	memory := newScratch(defaultMemory)
	defer memory.close()
	core, split, err := a.chooseCore(p.Core, memory)
	if err != nil {
		return err
	}
	tables := map[*extensionType]*outTable{core: newOutTable(), occurrenceType: newOutTable()}
	err = a.eachArchiveRow(split, func(x *extensionType, _ string, row object) error {
		if tables[x] == nil {
			tables[x] = newOutTable()
		}
		tables[x].survey(row)
		return nil
	})
	m := meta{XMLName: xml.Name{Space: "http://rs.tdwg.org/dwc/text/", Local: "archive"}, Metadata: "eml.xml"}
	var files []*outTable
	for _, x := range append([]*extensionType{eventType, occurrenceType}, extensionTypes...) {
		if t := tables[x]; t != nil {
			defer t.held.Close()
			files, m.Extensions = append(files, t), append(m.Extensions, t.start(x, core))
		}
	}
	m.Core, m.Extensions = m.Extensions[0], m.Extensions[1:]
	if err == nil {
		err = a.eachArchiveRow(split, func(x *extensionType, link string, row object) error { return tables[x].write(link, row) })
	}
	if err != nil {
		return err
	}
	return writeZip(w, files, m, a.eml(p))
}

// A splitFunc cuts a record, less its lists, and those lists into rows.
type splitFunc func(record object, lists []itemList, emit rowFunc) error

// chooseCore takes events for the core if that is wanted, or if some of the records are known to have come so.
func (a *Answer) chooseCore(wanted string, memory *scratch) (*extensionType, splitFunc, error) {
	if wanted == occurrenceCore || wanted == "" && a.Records == 0 {
		return occurrenceType, splitOccurrence, nil
	}
	events := &eventSurvey{memory: memory}
	err := a.objects(func(o object) error { return events.add(splitLists(o)) })
	switch {
	case events.obstacle != "" && wanted == eventCore:
		return nil, nil, op.BadInput("the archive can't have a core of events, as %s; export fewer records, or occurrences as the core",
			events.obstacle)
	case events.obstacle != "":
		return occurrenceType, splitOccurrence, memory.err
	case wanted == "" && !a.Credits.Events && !events.traced:
		return occurrenceType, splitOccurrence, err
	}
	return eventType, events.split, err
}

func (a *Answer) eachArchiveRow(split splitFunc, emit rowFunc) error {
	return a.objects(func(o object) error {
		record, lists := splitLists(o)
		return split(record, lists, emit)
	})
}

func splitOccurrence(record object, lists []itemList, emit rowFunc) error {
	id := record.get(idField)
	err := emit(occurrenceType, id, record)
	for _, l := range lists {
		for i := 0; i < len(l.rows) && err == nil; i++ {
			err = emit(l.table, id, l.rows[i].set(idField, id))
		}
	}
	return err
}

// splitLists takes a record's extensions out. A field that is anything but a list of objects stays a column.
func splitLists(o object) (record object, lists []itemList) {
	record = slices.DeleteFunc(o, func(f field) bool {
		if f.value[0] != '[' || typeOfList(f.name, nil) == nil {
			return false
		}
		var rows []object
		for _, item := range gjson.Parse(f.value).Array() {
			row := parseObject(nil, item.Raw)
			if rows = append(rows, row); !item.IsObject() || len(row) == 0 || row.has(idField) {
				return false
			}
		}
		lists = append(lists, itemList{typeOfList(f.name, rows), rows})
		return true
	})
	return record, lists
}

// An outTable is one file of an archive. A zip takes its files one at a time, so each is held until all are whole.
type outTable struct {
	schema  schema
	hasText map[string]bool // the columns with a value that is no address
	file    string
	grid    *grid
	held    Spool
	out     *csv.Writer
}

func newOutTable() *outTable { return &outTable{schema: schema{}, hasText: map[string]bool{}} }

func (t *outTable) survey(row object) {
	t.schema.add(row)
	for _, f := range row {
		if !t.hasText[f.name] && !strings.HasPrefix(f.value, `"http`) {
			t.hasText[strings.Clone(f.name)] = true
		}
	}
}

// linkColumn heads the column that joins the tables, where that is no field of theirs. No field can have this name.
const linkColumn = "_coreid"

// start writes the headings, and returns the table's part of meta.xml. Its first column has the links.
func (t *outTable) start(x, core *extensionType) metaTable {
	link := linkColumn
	if x == eventType {
		link = "eventID"
	} else if core == occurrenceType {
		link = idField
	}
	t.schema[link] = hasString
	columns := t.schema.ordered(slices.Concat([]string{link}, leadingFields(),
		[]string{"measurementType", "measurementValue", "measurementUnit"}))
	t.file, t.grid, t.out = x.file+".txt", newGrid(columns), csv.NewWriter(&t.held)
	m := metaTable{RowType: x.rowType, Encoding: "UTF-8", Delimiter: ",", Quote: new(`"`), HeaderLines: 1, Files: []string{t.file}}
	if m.CoreID = (&metaField{Index: new(uint16)}); x == core {
		m.ID, m.CoreID = m.CoreID, nil
	}
	for i, name := range columns {
		if i > 0 || x == core || x == measurementsType && link == idField {
			m.Fields = append(m.Fields, metaField{Index: new(uint16(i)), Term: x.termOf(name, t.hasText[name])})
		}
	}
	_ = t.out.Write(columns) // its failure sticks
	return m
}

func (t *outTable) write(link string, row object) error {
	cells := t.grid.text(row)
	cells[0] = plain(link)
	return t.out.Write(cells)
}

func writeZip(w io.Writer, tables []*outTable, m meta, eml string) error {
	z := zip.NewWriter(w)
	z.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.DefaultCompression) })
	for _, t := range tables {
		t.out.Flush()
		content, err := t.held.Reader()
		if err = cmp.Or(t.out.Error(), err); err == nil {
			err = addFile(z, t.file, content)
		}
		if err != nil {
			return err
		}
	}
	description, err := xml.MarshalIndent(m, "", "  ")
	document := func(text string) io.Reader { return strings.NewReader(xml.Header + text + "\n") }
	return cmp.Or(err, addFile(z, "meta.xml", document(string(description))), addFile(z, "eml.xml", document(eml)), z.Close())
}

func addFile(z *zip.Writer, name string, content io.Reader) error {
	f, err := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)})
	if err == nil {
		_, err = io.Copy(f, content)
	}
	return err
}
