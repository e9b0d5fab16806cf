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

	"tidewater/internal/base/op"
)

const eventCore, occurrenceCore = "event", "occurrence"

var (
	eventType      = &extensionType{rowType: dwcSpace + "Event", file: eventCore}
	occurrenceType = &extensionType{rowType: dwcSpace + "Occurrence", file: occurrenceCore}
)

// A rowFunc takes one row of one of an archive's tables. link is the id of its row of the core, as JSON.
type rowFunc func(table *extensionType, link string, row object)

// An itemList is the rows that a record has of one extension.
type itemList struct {
	field string
	table *extensionType
	rows  []object
}

// writeArchive writes a Darwin Core Archive. The same answer always gives the same bytes.
func (a *Answer) writeArchive(w io.Writer, p Publication) error {
	memory := newScratch(defaultMemory)
	defer memory.close()
	events := &eventSurvey{memory: memory, outlined: outlinedEvents{memory: memory, fields: a.query.Fields}}
	events.catalogue = newCatalogue(a.Credits.Outlines, &events.outlined)
	l, err := a.chooseCore(p.Core, events)
	if err != nil {
		return err
	}
	m := meta{XMLName: xml.Name{Space: "http://rs.tdwg.org/dwc/text/", Local: "archive"}, Metadata: "eml.xml"}
	var files []*outTable
	names := map[string]int{}
	for _, x := range append([]*extensionType{eventType, occurrenceType}, events.extensions...) {
		if t := l.tables[x]; t != nil {
			defer t.held.Close()
			t.file = freeName(x.file, 0, names) + ".txt"
			files, m.Extensions = append(files, t), append(m.Extensions, t.start(x, l.core, events.catalogue))
		}
	}
	m.Core, m.Extensions = m.Extensions[0], m.Extensions[1:]
	err = mapBlocks(a, l.rowsOf, func(parts map[*extensionType]*tablePart) (err error) {
		for x, part := range parts {
			err = cmp.Or(err, writingTo(&l.tables[x].held)(part.text))
		}
		return err
	})
	if err = cmp.Or(err, memory.err); err != nil {
		return err
	}
	if l.core == eventType {
		content, err := files[0].held.Reader()
		if err != nil {
			return err
		}
		m.Comment = eventsChecksum(content)
	}
	return writeZip(w, files, m, a.eml(p))
}

// A splitFunc cuts a record, less its lists, and those lists into rows. It is safe for concurrent use.
type splitFunc func(record object, lists []itemList, emit rowFunc)

// An archiveLayout says how an answer's records become the rows of tables.
type archiveLayout struct {
	*catalogue
	core   *extensionType
	split  splitFunc
	tables outTables
	traced bool // some record has what only a table of events leaves, which serves if its import has no mark
}

// chooseCore takes events for the core if that is wanted, or if some of the records are known to have come so.
func (a *Answer) chooseCore(wanted string, events *eventSurvey) (flat archiveLayout, err error) {
	c := events.catalogue
	if wanted == occurrenceCore || wanted == "" && (a.Records == 0 || !a.Credits.Events) {
		if flat, err = a.layOut(c, occurrenceType, c.splitOccurrence); err != nil || wanted != "" || !flat.traced {
			return flat, err
		}
	}
	err = a.objects(func(o object) error { return events.add(c.splitLists(o)) })
	if events.weighParted(); err == nil && events.parted != "" && events.obstacle == "" {
		err = a.objects(func(o object) error { return events.checkParted(c.splitLists(o)) })
	}
	if err == nil && events.nested && events.obstacle == "" {
		err = a.objects(events.withhold)
	}
	if err == nil && events.strays && events.obstacle == "" {
		err = a.objects(func(o object) error { return events.claimStrays(c.splitLists(o)) })
	}
	switch {
	case events.obstacle != "" && wanted == eventCore:
		return flat, op.BadInput("the archive can't have a core of events, as %s; export fewer records, or occurrences as the core",
			events.obstacle)
	case events.obstacle != "" && flat.core == nil:
		return a.layOut(c, occurrenceType, c.splitOccurrence)
	case events.obstacle != "":
		return flat, nil
	case err != nil:
		return flat, err
	}
	return a.layOut(c, eventType, events.split)
}

// layOut reads the answer through to find its tables and their columns.
func (a *Answer) layOut(c *catalogue, core *extensionType, split splitFunc) (archiveLayout, error) {
	l := archiveLayout{catalogue: c, core: core, split: split, tables: outTables{}}
	l.tables.of(core)
	l.tables.of(occurrenceType)
	err := mapBlocks(a, func(lines string, _ bool) archiveLayout {
		part := archiveLayout{tables: outTables{}}
		for _, o := range recordsOf(lines) {
			record, lists := l.splitLists(o)
			part.traced = part.traced || core == occurrenceType && c.hasTraces(record, lists)
			split(record, lists, func(x *extensionType, _ string, row object) { part.tables.of(x).columns.add(row) })
		}
		return part
	}, func(part archiveLayout) error {
		for x, t := range part.tables {
			l.tables.of(x).columns.merge(t.columns.schema)
		}
		l.traced = l.traced || part.traced
		return nil
	})
	return l, err
}

// A tablePart is the rows that one block of records gives a table.
type tablePart struct {
	text []byte
	grid *grid
}

func (l archiveLayout) rowsOf(lines string, _ bool) map[*extensionType]*tablePart {
	parts := map[*extensionType]*tablePart{}
	write := func(x *extensionType, link string, row object) {
		part := parts[x]
		if part == nil {
			part = &tablePart{grid: l.tables[x].grid.another()}
			parts[x] = part
		}
		values := part.grid.values(row)
		values[0] = link
		part.text = appendCSVRow(part.text, values)
	}
	for _, o := range recordsOf(lines) {
		record, lists := l.splitLists(o)
		l.split(record, lists, write)
	}
	return parts
}

// splitOccurrence must repeat an event's row for each of its records, but doesn't give it their ids as its own.
func (c *catalogue) splitOccurrence(record object, lists []itemList, emit rowFunc) {
	id := record.get(idField)
	emit(occurrenceType, id, record)
	for _, l := range lists {
		for _, row := range l.rows {
			if !c.ofEvents[l.field] || !row.has("eventID") || !slices.Contains(lineageOf(record), eventIDOf(row.get("eventID"))) {
				row = row.set(idField, id)
			} else if l.table == measurementsType {
				row = row.set(linkColumn, id)
			}
			emit(l.table, id, row)
		}
	}
}

// splitLists takes a record's extensions out. A field that is anything but a list of objects stays a column.
func (c *catalogue) splitLists(o object) (record object, lists []itemList) {
	record = slices.DeleteFunc(o, func(f field) bool {
		if f.value[0] != '[' || !c.isList(f.name) {
			return false
		}
		var rows []object
		for item := range itemsOf(f.value) {
			if item[0] != '{' {
				return false
			}
			row := parseRecord(make(object, 0, 8), item)
			if rows = append(rows, row); len(row) == 0 && c.declared[f.name] == nil || row.has(idField) {
				return false
			}
		}
		lists = c.appendLists(lists, f.name, rows)
		return true
	})
	return record, lists
}

// An outTable is one file of an archive. A zip takes its files one at a time, so each is held until all are whole.
type outTable struct {
	columns columnSurvey
	file    string
	grid    *grid
	held    Spool
}

type outTables map[*extensionType]*outTable

// of adds the table if need be.
func (tables outTables) of(x *extensionType) *outTable {
	if tables[x] == nil {
		tables[x] = &outTable{columns: columnSurvey{schema: schema{}}}
	}
	return tables[x]
}

// linkColumn heads the column that joins the tables, where that is no field of theirs. No field can have this name.
const linkColumn = "_coreid"

// start writes the headings, and returns the table's part of meta.xml. Its first column has the links.
func (t *outTable) start(x, core *extensionType, c *catalogue) metaTable {
	link := linkColumn
	if x == eventType {
		link = "eventID"
	} else if core == occurrenceType && t.columns.schema[linkColumn] == 0 {
		link = idField
	}
	t.columns.schema[link] |= 0
	c.addTwins(x, t.columns.schema)
	columns := t.columns.schema.ordered(slices.Concat([]string{link}, leadingFields(),
		[]string{"measurementType", "measurementValue", "measurementUnit"}))
	t.grid = newGrid(columns)
	m := metaTable{RowType: x.rowType, Encoding: "UTF-8", Delimiter: ",", Quote: new(`"`), HeaderLines: 1, Files: []string{t.file}}
	if m.CoreID = (&metaField{Index: new(uint16)}); x == core {
		m.ID, m.CoreID = m.CoreID, nil
	}
	for i, name := range columns {
		if i > 0 || x == core || x == measurementsType && link == idField {
			m.Fields = append(m.Fields, metaField{Index: new(uint16(i)), Term: c.termOf(x, name, t.columns.schema[name]&^hasAddress != 0)})
		}
	}
	_ = csv.NewWriter(&t.held).WriteAll([][]string{columns}) // its failure sticks
	return m
}

func writeZip(w io.Writer, tables []*outTable, m meta, eml string) error {
	z := zip.NewWriter(w)
	z.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.DefaultCompression) })
	for _, t := range tables {
		content, err := t.held.Reader()
		if err == nil {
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
