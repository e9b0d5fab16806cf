package dwc

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/db/importer"
	"tidewater/internal/front/export"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

const labSpace, netSpace = "http://example.org/lab/", "http://example.org/nets#"

// archiveOf zips tables, the core first. Each is its row type, a line of headings, and rows. The first column has the
// links. A heading is an address, or a name in Darwin Core.
func archiveOf(t *testing.T, name string, tables ...string) string {
	files, description := map[string]string{}, `<archive xmlns="http://rs.tdwg.org/dwc/text/">`
	for i, table := range tables {
		rowType, text, _ := strings.Cut(table, "\n")
		tag, link := "extension", "coreid"
		if i == 0 {
			tag, link = "core", "id"
		}
		files[fmt.Sprint(i, ".txt")] = text + "\n"
		description += fmt.Sprintf(`<%s rowType=%q ignoreHeaderLines="1"><files><location>%d.txt</location></files><%s index="0"/>`, tag, rowType, i, link)
		for k, term := range strings.Split(strings.SplitN(text, "\n", 2)[0], ",")[1:] {
			if !terms.IsAddress(term) {
				term = terms.DwcSpace + term
			}
			description += fmt.Sprintf(`<field index="%d" term=%q/>`, k+1, term)
		}
		description += "</" + tag + ">"
	}
	files[terms.MetaFile] = description + "</archive>"
	return writeFile(t, name+".zip", zipped(t, files))
}

// cellsOf returns the sorted rows of each row type in an archive, each as its link and its cells under their addresses.
func cellsOf(t *testing.T, path string) map[string][]string {
	z, err := zip.OpenReader(path)
	must(t, err)
	defer z.Close()
	var m terms.Meta
	must(t, rawtable.ReadXML(z, terms.MetaFile, &m))
	tables := map[string][]string{}
	for _, table := range append(m.Extensions, m.Core) {
		text, err := fs.ReadFile(z, table.Files[0])
		must(t, err)
		rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
		must(t, err)
		for _, row := range rows[1:] {
			var cells []string
			for _, f := range table.Fields {
				if row[*f.Index] != "" {
					cells = append(cells, strings.TrimPrefix(f.Term, terms.DwcSpace)+"="+row[*f.Index])
				}
			}
			slices.Sort(cells)
			tables[table.RowType] = append(tables[table.RowType], row[0]+": "+strings.Join(cells, " "))
		}
		slices.Sort(tables[table.RowType])
	}
	return tables
}

var cruiseTables = []string{
	terms.DwcSpace + `Event
id,eventID,parentEventID,eventType,eventDate,decimalLatitude,decimalLongitude,country,eventRemarks,` + labSpace + `wind
c,c,,Cruise,2020-05/2020-06,,,Norway,a rough trip,
s,s,c,Station,,60.5,4.5,,by the buoy,
h1,h1,s,Haul,2020-05-02,60.51,4.5,,torn net,NW 5
h2,h2,s,Haul,2020-05-03,,,,,`,
	terms.DwcSpace + `Occurrence
id,occurrenceID,scientificName,eventDate
h1,a,Gadus morhua,
h1,b,Molva molva,
h2,c,Gadus morhua,`,
	terms.OBISSpace + `ExtendedMeasurementOrFact
id,occurrenceID,measurementType,measurementValue,` + terms.OBISSpace + `measurementTypeID
c,,vessel,Skua,
h2,,mesh,20,
h1,a,length,41,http://example.org/length`,
	labSpace + `Permit
id,` + labSpace + `type,` + netSpace + `type,` + netSpace + `mesh
c,,trawl,fine
h2,,,coarse`,
}

func importInto(t *testing.T, p *tidewater.Peer, path string, how tidewater.ImportOptions) Result {
	t.Helper()
	res, err := Import(t.Context(), p, path, how, Options{})
	must(t, err)
	return res
}

// wantRoundTrip checks that all tables but the occurrences leave as they came, and that the records come back the same.
func wantRoundTrip(t *testing.T, p *tidewater.Peer, original string) {
	t.Helper()
	path, _, _ := archived(t, p, export.Publication{})
	got, want := cellsOf(t, path), cellsOf(t, original)
	got[terms.OccurrenceType.RowType] = want[terms.OccurrenceType.RowType]
	if !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the tables are\n%q, and not\n%q", got, want)
	}
	again, _ := converted(t, path, Options{})
	records, _ := converted(t, original, Options{})
	wantRecords(t, again, records...)
}

func TestOutline(t *testing.T) {
	cruise := archiveOf(t, "cruise", cruiseTables...)
	t.Run("core_of_events", func(t *testing.T) {
		p := newPeer(t)
		importInto(t, p, cruise, tidewater.ImportOptions{})
		wantRoundTrip(t, p, cruise)
		wantRoundTrip(t, p, cruise) // from the notes that the first has left
	})
	t.Run("core_of_occurrences", func(t *testing.T) {
		p, path := newPeer(t), archiveOf(t, "jars", terms.DwcSpace+"Occurrence\nid,occurrenceID\na,a\nb,b",
			labSpace+"Jar\nid,"+labSpace+"fluid,"+terms.IRISpace+"recordedBy\na,ethanol,http://example.org/1\na,formalin,\nb,,")
		importInto(t, p, path, tidewater.ImportOptions{})
		wantRoundTrip(t, p, path)
	})
	t.Run("after_a_reverted_delete", func(t *testing.T) {
		p := newPeer(t)
		importInto(t, p, cruise, tidewater.ImportOptions{})
		deleted, err := p.Commit(t.Context(), strings.NewReader(editsOf(`{"op":"delete","id":"%s"}`, "abc")), tidewater.CommitOptions{})
		must(t, err)
		_, err = p.Revert(t.Context(), tidewater.RevertOptions{Root: deleted.Root})
		must(t, err)
		wantRoundTrip(t, p, cruise)
	})
	t.Run("records_that_came_without_one", func(t *testing.T) {
		records, _ := converted(t, cruise, Options{})
		p := newPeer(t)
		_, err := p.Import(t.Context(), strings.NewReader(strings.Join(records, "\n")), tidewater.ImportOptions{})
		must(t, err)
		for i, replace := range []bool{false, true, true} {
			if res := importInto(t, p, cruise, tidewater.ImportOptions{Replace: replace}); res.Records != 3 || res.Changed != int64(i%2*3) {
				t.Errorf("import %d changed %d of %d records", i, res.Changed, res.Records)
			}
		}
		wantRoundTrip(t, p, cruise)
	})
	t.Run("another_data_set_with_the_same_parent", func(t *testing.T) {
		p := newPeer(t)
		importInto(t, p, cruise, tidewater.ImportOptions{})
		importInto(t, p, archiveOf(t, "other", terms.DwcSpace+"Event\nid,eventID,parentEventID,eventType\nc,c,,Flight\nx,x,c,Leg",
			terms.DwcSpace+"Occurrence\nid,occurrenceID\nx,z"), tidewater.ImportOptions{})
		if path, _, _ := archived(t, p, export.Publication{}); cellsOf(t, path)[terms.EventType.RowType][0] != "c: eventID=c" {
			t.Errorf("the events are %q", cellsOf(t, path)[terms.EventType.RowType])
		}
	})
	t.Run("too_many_events", func(t *testing.T) {
		var events, occurrences strings.Builder
		for i := range 1000 {
			fmt.Fprintf(&events, "\nh%d,h%[1]d,s%[1]d,fine\ns%[1]d,s%[1]d,,", i)
			for k := range 20 {
				fmt.Fprintf(&events, "%x", sha256.Sum256(fmt.Append(nil, i, k)))
			}
			fmt.Fprintf(&occurrences, "\nh%d,o%[1]d", i)
		}
		p, path := newPeer(t), archiveOf(t, "large", terms.DwcSpace+"Event\nid,eventID,parentEventID,eventRemarks"+events.String(),
			terms.DwcSpace+"Occurrence\nid,occurrenceID"+occurrences.String())
		sum := importInto(t, p, path, tidewater.ImportOptions{}).Summary
		if _, _, tables := archived(t, p, export.Publication{}); noted(sum, "part_outline") != 1 || tables != "Event:2000 Occurrence:1000" {
			t.Errorf("the tables are %s, and the notes %v", tables, sum.Notes)
		}
	})
	t.Run("unreadable", func(t *testing.T) {
		p := newPeer(t)
		_, err := p.Import(t.Context(), strings.NewReader(`{"occurrenceID":"a"}`+"\n"+importer.OutlinePrefix+`"AAAA"}`), tidewater.ImportOptions{})
		must(t, err)
		if _, _, tables := archived(t, p, export.Publication{}); tables != "Occurrence:1" {
			t.Errorf("the tables are %s", tables)
		}
	})
}

func editsOf(format, ids string) (lines string) {
	for _, id := range ids {
		lines += fmt.Sprintf(format+"\n", string(id))
	}
	return lines
}

func TestOutline_GivesWayToCorrections(t *testing.T) {
	for name, c := range map[string]struct {
		patch, ids  string
		fields      []string
		gone, stays string
	}{
		"set_in_all":       {patch: `"set":{"country":"Sweden"}`, ids: "abc", gone: "Norway", stays: "a rough trip"},
		"set_in_one":       {patch: `"set":{"country":"Sweden"}`, ids: "a", gone: "Sweden", stays: "Norway"},
		"unset_in_one":     {patch: `"unset":["country"]`, ids: "a", gone: "c: country", stays: "h2: country"},
		"blurred_position": {patch: `"set":{"decimalLatitude":61}`, ids: "abc", gone: "60.5", stays: "by the buoy"},
		"overridden_text":  {patch: `"set":{"eventRemarks":"withheld"}`, ids: "abc", gone: "a rough trip", stays: "Norway"},
		"chosen_fields": {patch: `"set":{"sex":"male"}`, ids: "a", gone: "Station", stays: "by the buoy",
			fields: []string{"eventID", "parentEventID", "eventRemarks"}},
	} {
		t.Run(name, func(t *testing.T) {
			p, q := newPeer(t), tidewater.Query{Fields: c.fields}
			importInto(t, p, archiveOf(t, "cruise", cruiseTables...), tidewater.ImportOptions{})
			_, err := p.Commit(t.Context(), strings.NewReader(editsOf(`{"op":"patch","id":"%s",`+c.patch+`}`, c.ids)), tidewater.CommitOptions{})
			must(t, err)
			content, _ := exported(t, p, q, export.Archive, export.Layout{})
			path := writeFile(t, "a.zip", content)
			if events := strings.Join(cellsOf(t, path)[terms.EventType.RowType], "\n"); strings.Contains(events, c.gone) || !strings.Contains(events, c.stays) {
				t.Errorf("the events are\n%s", events)
			}
			if c.fields == nil {
				records, _ := exported(t, p, q, export.NDJSON, export.Layout{})
				again, _ := converted(t, path, Options{})
				wantRecords(t, again, strings.Split(strings.TrimSpace(records), "\n")...)
			}
		})
	}
}

func TestOutline_AnEditOfAnEventIsRefused(t *testing.T) {
	d := desk{newPeer(t), t}
	importInto(t, d.Peer, archiveOf(t, "cruise", cruiseTables...), tidewater.ImportOptions{})
	d.patch("a", `"country":"Sweden"`)
	_, z, _ := archived(t, d.Peer, export.Publication{})
	for _, country := range []string{"Norway", "Denmark"} {
		files := map[string]string{}
		names, _ := fs.Glob(z, "*")
		for _, name := range names {
			text, _ := fs.ReadFile(z, name)
			files[name] = string(text)
		}
		files["event.txt"] = strings.Replace(files["event.txt"], "Norway", country, 1)
		if r, err := d.try("a.zip", zipped(t, files), tidewater.ImportOptions{}, Options{}); country == "Denmark" {
			wantRefusal(t, err, `its event has "Denmark" in event.txt`)
		} else if must(t, err); r.Changed != 0 || noted(r.Summary, "event_differs") != 0 {
			t.Errorf("with %s, %d records change, and the notes are %v", country, r.Changed, r.Summary.Notes)
		}
	}
}
