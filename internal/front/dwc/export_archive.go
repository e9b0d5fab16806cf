package dwc

import (
	"archive/zip"
	"cmp"
	"encoding/csv"
	"encoding/xml"
	"fmt"
	"html"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// writeArchive writes a Darwin Core Archive: an occurrence core, and OBIS's
// extended measurements if any record has some. The same answer always gives
// the same bytes.
func (a *Answer) writeArchive(w io.Writer) error {
	core, facts := schema{idField: hasString}, schema{}
	err := a.objects(func(o object) error {
		record, measurements := splitMeasurements(o)
		core.add(record)
		for _, m := range measurements {
			facts.add(m)
		}
		return nil
	})
	if err != nil {
		return err
	}
	z := zip.NewWriter(w)
	m := meta{XMLName: xml.Name{Space: "http://rs.tdwg.org/dwc/text/", Local: "archive"}, Metadata: "eml.xml"}
	columns := core.ordered(leadingFields())
	m.Core = describeTable("occurrence.txt", dwcSpace+"Occurrence", columns)
	m.Core.ID = &metaField{Index: new(uint16)}
	err = a.writeArchiveTable(z, m.Core, columns, func(record object, _ []object) []object { return []object{record} })
	if len(facts) > 0 && err == nil {
		facts[idField] = hasString
		columns := facts.ordered([]string{idField, "measurementType", "measurementValue", "measurementUnit"})
		x := describeTable("extendedmeasurementorfact.txt", obisSpace+"ExtendedMeasurementOrFact", columns)
		x.CoreID = m.Core.ID
		m.Extensions = []metaTable{x}
		err = a.writeArchiveTable(z, x, columns, func(_ object, measurements []object) []object { return measurements })
	}
	if err != nil {
		return err
	}
	description, err := xml.MarshalIndent(m, "", "  ")
	return cmp.Or(err, addFile(z, "meta.xml", string(description)), addFile(z, "eml.xml", a.eml()), z.Close())
}

// splitMeasurements takes a record's measurements out, each with the record's
// id. If the field is anything but a list of objects, it stays a column.
func splitMeasurements(o object) (record object, measurements []object) {
	list := gjson.Parse(o.get(measurementsField))
	if !list.IsArray() {
		return o, nil
	}
	for _, item := range list.Array() {
		m := parseObject(nil, item.Raw)
		if !item.IsObject() || len(m) == 0 || m.has(idField) {
			return o, nil
		}
		measurements = append(measurements, m.set(idField, o.get(idField)))
	}
	return o.without(measurementsField), measurements
}

func describeTable(file, rowType string, columns []string) metaTable {
	t := metaTable{RowType: rowType, Encoding: "UTF-8", Delimiter: ",", Quote: new(`"`), HeaderLines: 1, Files: []string{file}}
	for i, name := range columns {
		uri := ownSpace + url.QueryEscape(name)
		if term := terms()[strings.ToLower(name)]; name != "" && term.name == name {
			uri = term.space + name
		}
		t.Fields = append(t.Fields, metaField{Index: new(uint16(i)), Term: uri})
	}
	return t
}

func (a *Answer) writeArchiveTable(z *zip.Writer, t metaTable, columns []string, rows func(object, []object) []object) error {
	f, err := createFile(z, t.Files[0])
	if err != nil {
		return err
	}
	out, g := csv.NewWriter(f), newGrid(columns)
	if err := out.Write(columns); err != nil {
		return err
	}
	err = a.objects(func(o object) error {
		for _, r := range rows(splitMeasurements(o)) {
			if err := out.Write(g.text(r)); err != nil {
				return err
			}
		}
		return nil
	})
	out.Flush()
	return cmp.Or(err, out.Error())
}

func createFile(z *zip.Writer, name string) (io.Writer, error) {
	return z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Date(1980, 1, 1, 0, 0, 0, 0, time.UTC)})
}

func addFile(z *zip.Writer, name, document string) error {
	f, err := createFile(z, name)
	if err == nil {
		_, err = io.WriteString(f, xml.Header+document+"\n")
	}
	return err
}

// eml is the archive's metadata. Whoever publishes it adds the people, and a licence for the whole.
func (a *Answer) eml() string {
	rights := ""
	for _, line := range a.Credits.Lines() {
		rights += "\n      <para>" + html.EscapeString(line) + "</para>"
	}
	if rights != "" {
		rights = "\n    <intellectualRights>" + rights + "\n    </intellectualRights>"
	}
	return fmt.Sprintf(`<eml:eml xmlns:eml="https://eml.ecoinformatics.org/eml-2.2.0" packageId="tidewater:%[1]s" system="tidewater" xml:lang="eng">
  <dataset>
    <alternateIdentifier>tidewater:%[1]s</alternateIdentifier>
    <title>Occurrences at Tidewater root %[1]s</title>
    <creator><organizationName>Members of the Tidewater atlas</organizationName></creator>
    <abstract><para>%[2]d records of one exact snapshot. To get them again, query the same root with the same filter: %[3]s</para></abstract>%[4]s
    <contact><organizationName>Members of the Tidewater atlas</organizationName></contact>
  </dataset>
</eml:eml>`, html.EscapeString(a.Root), a.Records, html.EscapeString(a.citation()), rights)
}
