package export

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
	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/rules"
)

// A rowFunc takes one row of one of an archive's tables. link is the id of its row of the core, as JSON.
type rowFunc func(table *terms.ExtensionType, link string, row object.Object)

// An itemList is the rows that a record has of one extension.
type itemList struct {
	field string
	table *terms.ExtensionType
	rows  []object.Object
}

// writeArchive writes a Darwin Core Archive. The same answer always gives the same bytes.
func (a *Answer) writeArchive(w io.Writer, p Publication) error {
	memory := scratch.NewMap(scratch.DefaultMemory)
	defer memory.Close()
	events := &eventSurvey{memory: memory, outlined: outlinedEvents{memory: memory, fields: a.query.Fields}}
	events.catalogue = newCatalogue(a.Credits.Outlines, &events.outlined)
	l, err := a.chooseCore(p.Core, events)
	if err != nil {
		return err
	}
	m := terms.Meta{XMLName: xml.Name{Space: "http://rs.tdwg.org/dwc/text/", Local: "archive"}, Metadata: "eml.xml"}
	var files []*outTable
	names := map[string]int{}
	for _, x := range append([]*terms.ExtensionType{terms.EventType, terms.OccurrenceType}, events.extensions...) {
		if t := l.tables[x]; t != nil {
			defer t.held.Close()
			t.file = object.FreeName(x.File, 0, names) + ".txt"
			files, m.Extensions = append(files, t), append(m.Extensions, t.start(x, l.core, events.catalogue))
		}
	}
	m.Core, m.Extensions = m.Extensions[0], m.Extensions[1:]
	l.lacking = make(obisCount, len(rules.OBISTerms))
	err = mapBlocks(a, l.rowsOf, func(parts map[*terms.ExtensionType]*tablePart) (err error) {
		for x, part := range parts {
			err = cmp.Or(err, writingTo(&l.tables[x].held)(part.text))
		}
		return err
	})
	if err = cmp.Or(err, memory.Err); err != nil {
		return err
	}
	if l.core == terms.EventType {
		content, err := files[0].held.Reader()
		if err != nil {
			return err
		}
		m.Comment = terms.EventsChecksum(content)
	}
	a.LacksForOBIS = l.lacking.lacks()
	return writeZip(w, files, m, a.eml(p))
}

// A splitFunc cuts a record, less its lists, and those lists into rows. It is safe for concurrent use.
type splitFunc func(record object.Object, lists []itemList, emit rowFunc)

// An archiveLayout says how an answer's records become the rows of tables.
type archiveLayout struct {
	*catalogue
	core    *terms.ExtensionType
	split   splitFunc
	tables  outTables
	lacking obisCount
	traced  bool // some record has what only a table of events leaves, which serves if its import has no mark
}

// chooseCore takes events for the core if that is wanted, or if some of the records are known to have come so.
func (a *Answer) chooseCore(wanted string, events *eventSurvey) (flat archiveLayout, err error) {
	c := events.catalogue
	if wanted == terms.OccurrenceCore || wanted == "" && (a.Records == 0 || !a.Credits.Events) {
		if flat, err = a.layOut(c, terms.OccurrenceType, c.splitOccurrence); err != nil || wanted != "" || !flat.traced {
			return flat, err
		}
	}
	err = a.Objects(func(o object.Object) error { return events.add(c.splitLists(o)) })
	if events.weighParted(); err == nil && events.parted != "" && events.obstacle == "" {
		err = a.Objects(func(o object.Object) error { return events.checkParted(c.splitLists(o)) })
	}
	if err == nil && events.nested && events.obstacle == "" {
		err = a.Objects(events.withhold)
	}
	if err == nil && events.strays && events.obstacle == "" {
		err = a.Objects(func(o object.Object) error { return events.claimStrays(c.splitLists(o)) })
	}
	switch {
	case events.obstacle != "" && wanted == terms.EventCore:
		return flat, op.BadInput("the archive can't have a core of events, as %s; export fewer records, or occurrences as the core",
			events.obstacle)
	case events.obstacle != "" && flat.core == nil:
		return a.layOut(c, terms.OccurrenceType, c.splitOccurrence)
	case events.obstacle != "":
		return flat, nil
	case err != nil:
		return flat, err
	}
	return a.layOut(c, terms.EventType, events.split)
}

// layOut reads the answer through to find its tables and their columns.
func (a *Answer) layOut(c *catalogue, core *terms.ExtensionType, split splitFunc) (archiveLayout, error) {
	l := archiveLayout{catalogue: c, core: core, split: split, tables: outTables{}}
	l.tables.of(core)
	l.tables.of(terms.OccurrenceType)
	err := mapBlocks(a, func(lines string, _ bool) archiveLayout {
		part := archiveLayout{tables: outTables{}}
		for _, o := range recordsOf(lines) {
			record, lists := l.splitLists(o)
			part.traced = part.traced || core == terms.OccurrenceType && c.hasTraces(record, lists)
			split(record, lists, func(x *terms.ExtensionType, _ string, row object.Object) { part.tables.of(x).columns.add(row) })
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

func (l archiveLayout) rowsOf(lines string, _ bool) map[*terms.ExtensionType]*tablePart {
	parts := map[*terms.ExtensionType]*tablePart{}
	write := func(x *terms.ExtensionType, link string, row object.Object) {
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
		l.lacking.add(o)
		record, lists := l.splitLists(o)
		l.split(record, lists, write)
	}
	return parts
}

// splitOccurrence must repeat an event's row for each of its records, but doesn't give it their ids as its own.
func (c *catalogue) splitOccurrence(record object.Object, lists []itemList, emit rowFunc) {
	id := record.Get(terms.IDField)
	emit(terms.OccurrenceType, id, record)
	for _, l := range lists {
		for _, row := range l.rows {
			if !c.ofEvents[l.field] || !row.Has("eventID") || !slices.Contains(lineageOf(record), eventIDOf(row.Get("eventID"))) {
				row = row.Set(terms.IDField, id)
			} else if l.table == terms.MeasurementsType {
				row = row.Set(terms.LinkColumn, id)
			}
			emit(l.table, id, row)
		}
	}
}

// splitLists takes a record's extensions out. A field that is anything but a list of objects stays a column.
func (c *catalogue) splitLists(o object.Object) (record object.Object, lists []itemList) {
	record = slices.DeleteFunc(o, func(f object.Field) bool {
		if f.Value[0] != '[' || !c.isList(f.Name) {
			return false
		}
		var rows []object.Object
		for item := range object.ItemsOf(f.Value) {
			if item[0] != '{' {
				return false
			}
			row := parseRecord(make(object.Object, 0, 8), item)
			if rows = append(rows, row); len(row) == 0 && c.declared[f.Name] == nil || row.Has(terms.IDField) {
				return false
			}
		}
		lists = c.appendLists(lists, f.Name, rows)
		return true
	})
	return record, lists
}

// An outTable is one file of an archive. A zip takes its files one at a time, so each is held until all are whole.
type outTable struct {
	columns columnSurvey
	file    string
	grid    *grid
	held    scratch.Spool
}

type outTables map[*terms.ExtensionType]*outTable

// of adds the table if need be.
func (tables outTables) of(x *terms.ExtensionType) *outTable {
	if tables[x] == nil {
		tables[x] = &outTable{columns: columnSurvey{schema: schema{}}}
	}
	return tables[x]
}

// start writes the headings, and returns the table's part of meta.xml. Its first column has the links.
func (t *outTable) start(x, core *terms.ExtensionType, c *catalogue) terms.MetaTable {
	link := terms.LinkColumn
	if x == terms.EventType {
		link = "eventID"
	} else if core == terms.OccurrenceType && t.columns.schema[terms.LinkColumn] == 0 {
		link = terms.IDField
	}
	t.columns.schema[link] |= 0
	c.addTwins(x, t.columns.schema)
	columns := t.columns.schema.ordered(slices.Concat([]string{link}, leadingFields(),
		[]string{"measurementType", "measurementValue", "measurementUnit"}))
	t.grid = newGrid(columns)
	m := terms.MetaTable{RowType: x.RowType, Encoding: "UTF-8", Delimiter: ",", Quote: new(`"`), HeaderLines: 1, Files: []string{t.file}}
	if m.CoreID = (&terms.MetaField{Index: new(uint16)}); x == core {
		m.ID, m.CoreID = m.CoreID, nil
	}
	for i, name := range columns {
		if i > 0 || x == core || x == terms.MeasurementsType && link == terms.IDField {
			m.Fields = append(m.Fields, terms.MetaField{Index: new(uint16(i)), Term: c.termOf(x, name, t.columns.schema[name]&^hasAddress != 0)})
		}
	}
	_ = csv.NewWriter(&t.held).WriteAll([][]string{columns}) // its failure sticks
	return m
}

func writeZip(w io.Writer, tables []*outTable, m terms.Meta, eml string) error {
	z := zip.NewWriter(w)
	z.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) { return flate.NewWriter(w, flate.DefaultCompression) })
	for _, t := range tables {
		content, err := t.held.Reader()
		if err == nil {
			err = AddFile(z, t.file, content)
		}
		if err != nil {
			return err
		}
	}
	description, err := xml.MarshalIndent(m, "", "  ")
	document := func(text string) io.Reader { return strings.NewReader(xml.Header + text + "\n") }
	return cmp.Or(err, AddFile(z, "meta.xml", document(string(description))), AddFile(z, "eml.xml", document(eml)), z.Close())
}

func AddFile(z *zip.Writer, name string, content io.Reader) error {
	f, err := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)})
	if err == nil {
		_, err = io.Copy(f, content)
	}
	return err
}
