package dwc

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
)

const (
	firstPlace = "0.[decimalLatitude,decimalLongitude]"
	allIDs     = "#.occurrenceID"
	oneCod     = "occurrenceID,scientificName\na,Gadus morhua\n"
	oneHaul    = "eventID,eventDate,decimalLatitude,decimalLongitude\nh1,2021-03-04,55.5,3.25\n"
	twoFish    = "occurrenceID,eventID,scientificName\na,h1,Gadus morhua\nb,h1,Molva molva\n"
)

// A fileCase is a reading or an export, and the text that it should give.
type fileCase struct {
	got         func(*testing.T) (string, error)
	want, wrong string // the second is a part of what it gives, or of its error
	mayRefuse   bool   // a refusal would be right too
}

func (b fileCase) check(t *testing.T) {
	got, err := b.got(t)
	if err != nil {
		got = err.Error()
	}
	if got != b.want && !(b.mayRefuse && errors.Is(err, tidewater.ErrBadInput)) {
		t.Errorf("it should give: %s\nit gives: %s", b.want, got)
	}
}

// A given is a file to import, with the contents of its other tables.
type given struct {
	name, content, events, measurements string
	mapping                             map[string]string
}

func (g given) into(t *testing.T, p *tidewater.Peer) error {
	o := Options{Map: g.mapping}
	if g.events != "" {
		o.Events = writeFile(t, "event.csv", g.events)
	}
	if g.measurements != "" {
		o.Measurements = writeFile(t, "emof.csv", g.measurements)
	}
	_, err := Import(t.Context(), p, writeFile(t, g.name, g.content), tidewater.ImportOptions{}, o)
	return err
}

// gives imports the file, and picks from the list of all records by a path of gjson.
func (g given) gives(path string) func(*testing.T) (string, error) {
	return func(t *testing.T) (string, error) { return importAll(t, path, g) }
}

func importAll(t *testing.T, path string, files ...given) (string, error) {
	p := newPeer(t)
	for _, g := range files {
		if err := g.into(t, p); err != nil {
			return "", err
		}
	}
	lines, _ := exported(t, p, tidewater.Query{}, export.NDJSON, export.Layout{})
	return gjson.Get(lines, ".."+path).Raw, nil
}

// exportedAs imports the file, patches record "a" if there is anything to set, and exports all.
func (g given) exportedAs(t *testing.T, f export.Format, set string) given {
	d := desk{newPeer(t), t}
	if must(t, g.into(t, d.Peer)); set != "" {
		d.patch("a", set)
	}
	content, _ := d.export(f)
	return given{name: "out" + f.Extension(), content: content}
}

func (g given) unzipped(t *testing.T, file string) string {
	archive, err := zip.NewReader(strings.NewReader(g.content), int64(len(g.content)))
	must(t, err)
	text, err := fs.ReadFile(archive, file)
	must(t, err)
	return string(text)
}

func givenCSV(content string, mapping ...string) given {
	m, _ := ParseMap(mapping)
	return given{name: "log.csv", content: content, mapping: m}
}

func (g given) with(events, measurements string) given {
	g.events, g.measurements = events, measurements
	return g
}

// zipGives is gives for a zip, or a workbook, of some files.
func zipGives(path string, files map[string]string) func(*testing.T) (string, error) {
	return func(t *testing.T) (string, error) {
		return importAll(t, path, given{name: "survey.zip", content: zipped(t, files)})
	}
}

// metaOfTables describes tables that are each given as "RowType file term term…". The first is the core.
func metaOfTables(tables ...string) string {
	text, element, link := "", "core", "id"
	for _, table := range tables {
		words := strings.Fields(table)
		text += fmt.Sprintf(`<%s rowType="%s" ignoreHeaderLines="1"><files><location>%s</location></files><%s index="0"/>`,
			element, terms.DwcSpace+words[0], words[1], link)
		for i, term := range words[2:] {
			if term != "-" {
				text += fmt.Sprintf(`<field index="%d" term="%s"/>`, i, terms.DwcSpace+term)
			}
		}
		text, element, link = text+"</"+element+">", "extension", "coreid"
	}
	return "<archive>" + text + "</archive>"
}
