package dwc

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"tidewater"
	"tidewater/internal/base/op"
)

// meta is an archive's meta.xml: https://dwc.tdwg.org/text/.
type meta struct {
	XMLName    xml.Name
	Metadata   string      `xml:"metadata,attr"`
	Core       metaTable   `xml:"core"`
	Extensions []metaTable `xml:"extension"`
}

type metaTable struct {
	RowType     string      `xml:"rowType,attr"`
	Encoding    string      `xml:"encoding,attr"`
	Delimiter   string      `xml:"fieldsTerminatedBy,attr"`
	LineEnd     string      `xml:"linesTerminatedBy,attr,omitempty"`
	Quote       *string     `xml:"fieldsEnclosedBy,attr"`
	HeaderLines int         `xml:"ignoreHeaderLines,attr"`
	Files       []string    `xml:"files>location"`
	ID          *metaField  `xml:"id"`
	CoreID      *metaField  `xml:"coreid"`
	Fields      []metaField `xml:"field"`
}

type metaField struct {
	Index   *uint16 `xml:"index,attr"`
	Term    string  `xml:"term,attr,omitempty"`
	Default string  `xml:"default,attr,omitempty"`
}

// openArchive describes the tables of a Darwin Core Archive, zipped or unpacked.
func openArchive(name string, files fs.FS, rename *renamer) (dataset, error) {
	found, _ := fs.Glob(files, "meta.xml") // fails only on a bad pattern
	nested, _ := fs.Glob(files, "*/meta.xml")
	if len(found) == 0 && len(nested) > 1 {
		return dataset{}, op.BadInput("%s holds %d archives; import each folder by itself (if the first, %q, was imported like this before "+
			"and got ids made, give their part before the colon as --dataset)", name, len(nested), clip(path.Dir(nested[0]), 80))
	}
	if found = append(found, nested...); len(found) == 0 {
		return openBareArchive(name, files, rename)
	}
	dir := path.Dir(found[0])
	var m meta
	if err := readXML(files, found[0], &m); err != nil {
		return dataset{}, op.BadInput("%s: meta.xml: %w", name, err)
	}
	open := func(t metaTable) table { return archiveTable{t, name, files, dir, rename} }
	d := readMetadata(files, path.Join(dir, cmp.Or(m.Metadata, "eml.xml")))
	if localName(m.Core.RowType) == "Occurrence" {
		d.occurrences, d.occurrenceCore = open(m.Core), true
	} else {
		d.events = open(m.Core) // a checklist's taxa hand their fields down as events do
	}
	for _, t := range m.Extensions {
		if kind := localName(t.RowType); kind == "Occurrence" && d.occurrences == nil {
			d.occurrences = open(t)
		} else {
			d.extensions = append(d.extensions, extension{extensionField(kind), open(t)})
		}
	}
	if d.occurrences == nil {
		return d, op.BadInput("%s has no occurrences: meta.xml gives its core as %q and no Occurrence extension", name, m.Core.RowType)
	}
	return d, nil
}

// openBareArchive takes a zip without meta.xml if it holds just one table, as
// GBIF's simple downloads do.
func openBareArchive(name string, files fs.FS, rename *renamer) (dataset, error) {
	entries, err := fs.ReadDir(files, ".")
	if err != nil {
		return dataset{}, op.BadInput("%s: %w", name, err)
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool {
		return !slices.Contains([]string{".csv", ".tsv", ".txt"}, strings.ToLower(path.Ext(e.Name())))
	})
	if len(entries) != 1 {
		return dataset{}, op.BadInput("%s has no meta.xml to say what its %d tables are; "+
			"import the file of occurrences from it, with --events and --measurements for the others", name, len(entries))
	}
	file := entries[0].Name()
	open := func() (io.ReadCloser, error) { return files.Open(file) }
	d := readMetadata(files, "eml.xml")
	d.occurrences = textTable{name + ": " + file, open, rename, checkOccurrences}
	return d, nil
}

// extensionField names the record's list of an extension's rows.
func extensionField(rowType string) string {
	if strings.Contains(rowType, "MeasurementOrFact") {
		return measurementsField
	}
	name := strings.TrimLeft(rowType, "_")
	if len(name) > 1 && name[0] >= 'A' && name[0] <= 'Z' && name[1] >= 'a' { // Multimedia, but not DNADerivedData
		name = strings.ToLower(name[:1]) + name[1:]
	}
	return cmp.Or(name, "extension")
}

// readMetadata returns the name and the credit in an archive's EML file, if it has one.
func readMetadata(files fs.FS, eml string) dataset {
	var doc struct {
		ID       string  `xml:"packageId,attr"`
		Titles   []prose `xml:"dataset>title"`
		Rights   prose   `xml:"dataset>intellectualRights"`
		Licensed prose   `xml:"dataset>licensed"`
		Citation prose   `xml:"additionalMetadata>metadata>gbif>citation"`
	}
	if !exists(files, eml) {
		return dataset{}
	} else if err := readXML(files, eml, &doc); err != nil {
		return dataset{unreadable: fmt.Errorf("%s: %w", eml, err)}
	}
	return dataset{name: packageName(doc.ID), credit: tidewater.Credit{
		Title: string(append(doc.Titles, "")[0]), Licence: string(cmp.Or(doc.Rights, doc.Licensed)), Citation: string(doc.Citation),
	}}
}

// prose is all the text within an element of EML, and then the addresses that it links to.
type prose string

func (p *prose) UnmarshalXML(d *xml.Decoder, start xml.StartElement) error {
	var text, links strings.Builder
	for token := xml.Token(start); ; {
		switch t := token.(type) {
		case xml.CharData:
			text.Write(t)
		case xml.StartElement:
			if t.Name.Local != "ulink" && t.Name.Local != "citetitle" {
				text.WriteByte(' ')
			}
			for _, a := range t.Attr {
				if a.Name.Local == "url" || a.Name.Local == "identifier" {
					links.WriteString(" (" + a.Value + ")")
				}
			}
		}
		var err error
		if token, err = d.Token(); err == io.EOF { // the decoder ends with the element
			*p = prose(strings.Join(strings.Fields(text.String()+links.String()), " "))
			return nil
		} else if err != nil {
			return err
		}
	}
}

// packageName returns what names the data set in all of its versions, or "".
func packageName(id string) string {
	name := regexp.MustCompile(`/v[\d.]+$`).ReplaceAllString(strings.TrimSpace(id), "")
	if u, err := url.Parse(name); err == nil && u.Host != "" {
		if resource := cmp.Or(u.Query().Get("id"), u.Query().Get("r")); resource != "" {
			return u.Host + "/" + resource // an IPT's address, less what changes when it moves to https
		}
	}
	return name
}

// maxXML bounds a file of XML that is read whole.
const maxXML = 16 << 20

func readXML(files fs.FS, name string, v any) error {
	f, err := files.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	// A zip's checksum is checked at the end of the file, which the decoder doesn't reach.
	text, err := io.ReadAll(io.LimitReader(f, maxXML+1))
	if err != nil {
		return err
	} else if len(text) > maxXML {
		return fmt.Errorf("it has more than %d MiB", maxXML>>20)
	}
	d := xml.NewDecoder(decodeBOM(bufio.NewReader(bytes.NewReader(text))))
	d.CharsetReader = func(label string, r io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToUpper(label), "UTF") { // decoded already, by its byte-order mark
			return r, nil
		}
		return decodeCharset(label, r)
	}
	return d.Decode(v)
}

// decodeCharset returns r as UTF-8.
func decodeCharset(label string, r io.Reader) (io.Reader, error) {
	var e encoding.Encoding
	switch strings.NewReplacer("-", "", "_", "").Replace(strings.ToUpper(label)) {
	case "", "UTF8", "ASCII", "USASCII":
		return r, nil
	case "ISO88591", "LATIN1", "WINDOWS1252", "CP1252":
		e = charmap.Windows1252
	case "ISO88592", "LATIN2":
		e = charmap.ISO8859_2
	case "ISO885915":
		e = charmap.ISO8859_15
	case "WINDOWS1250", "CP1250":
		e = charmap.Windows1250
	case "WINDOWS1251", "CP1251":
		e = charmap.Windows1251
	case "UTF16", "UTF16BE":
		e = unicode.UTF16(unicode.BigEndian, unicode.UseBOM)
	case "UTF16LE":
		e = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)
	default:
		return nil, op.BadInput("the encoding %q is not supported; convert the file to UTF-8", label)
	}
	return e.NewDecoder().Reader(r), nil
}

// An archiveTable is a table whose columns meta.xml names. Its own headings
// are ignored, as publishers misspell them.
type archiveTable struct {
	metaTable
	archive string
	files   fs.FS
	dir     string
	rename  *renamer
}

func (t archiveTable) each(sum *Summary, f func(row) error) error {
	if len(t.Files) == 0 {
		return op.BadInput("%s: meta.xml names no file for %s", t.archive, t.RowType)
	}
	if strings.Trim(t.LineEnd, "\\rn\r\n ") != "" {
		return op.BadInput("%s: meta.xml ends lines with %q; only line breaks can be read as that", t.archive, clip(t.LineEnd, 20))
	}
	for _, file := range t.Files {
		if err := t.eachOf(strings.TrimSpace(file), sum, f); err != nil {
			return err
		}
	}
	return nil
}

func (t archiveTable) eachOf(file string, sum *Summary, f func(row) error) error {
	name := t.archive + ": " + file
	in, err := t.files.Open(path.Join(t.dir, file))
	if err != nil {
		return op.BadInput("%s: meta.xml names a file that can't be read: %w", t.archive, err)
	}
	defer in.Close()
	text, err := decodeCharset(t.Encoding, in)
	if err != nil {
		return op.BadInput("%s: %w", name, err)
	}
	split := newSplitter(decodeBOM(bufio.NewReader(text)), name, t.dialect())
	width := t.width()
	uncounted := t.HeaderLines // the rows that may still be headings, if empty lines were not counted
	for left := int64(t.HeaderLines); left > 0; uncounted-- {
		before := split.at.n
		headings, at, err := split.next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		// Empty lines count, but not every publisher has counted them.
		if left -= at.n - before; left < 0 && !t.areHeadings(headings) {
			return op.BadInput("%v: this may be a record or the headings, as meta.xml may count the empty lines before it; remove those, and correct ignoreHeaderLines", at)
		}
		width = max(width, len(headings))
	}
	cols, err := t.rename.columns(name, t.names(), sum)
	if err != nil {
		return err
	}
	link := cmp.Or(t.ID, t.CoreID, &metaField{})
	var r row
	return eachRow(split, width, t.HeaderLines > 0, nil, sum, func(cells []string, at place) error {
		if uncounted--; uncounted >= 0 && t.areHeadings(cells) {
			return nil
		}
		r = row{at: at, link: toUTF8(link.of(cells)), fields: r.fields[:0]}
		for i, col := range cols {
			if err := col.add(&r, t.Fields[i].of(cells), split.delimiter == ";", sum); err != nil {
				return err
			}
		}
		return f(r)
	})
}

// areHeadings reports whether a cell has the name of its own column. That of another is no sign: a rank may be "genus".
func (t archiveTable) areHeadings(cells []string) bool {
	for i, name := range t.names() {
		if cell := (metaField{Index: t.Fields[i].Index}).of(cells); cell != "" && standardName(cell) == name {
			return true
		}
	}
	return false
}

func (t archiveTable) dialect() dialect {
	d := dialect{delimiter: strings.ReplaceAll(cmp.Or(t.Delimiter, ","), `\t`, "\t"), quote: `"`}
	if t.Quote != nil {
		d.quote = *t.Quote
	} else {
		d.lax = d.delimiter == "\t"
	}
	return d
}

// width is the number of cells that meta.xml expects in a row.
func (t archiveTable) width() int {
	width := 0
	for _, f := range append([]metaField{*cmp.Or(t.ID, t.CoreID, &metaField{})}, t.Fields...) {
		if f.Index != nil {
			width = max(width, int(*f.Index)+1)
		}
	}
	return width
}

func (t archiveTable) names() []string {
	names := make([]string, len(t.Fields))
	for i, f := range t.Fields {
		names[i] = localName(f.Term)
		if f.Term == iriSpace+names[i] && slices.ContainsFunc(t.Fields[i:], func(later metaField) bool { return later.Term == dwcSpace+names[i] }) {
			names[i] = "dwciri:" + names[i] // so as not to pass for that
		}
		if escaped, ok := strings.CutPrefix(f.Term, ownSpace); ok {
			if name, err := url.QueryUnescape(escaped); err == nil {
				names[i] = name
			}
		}
	}
	return names
}

// of returns the field's cell in a row, or its default.
func (f metaField) of(cells []string) string {
	if f.Index == nil || int(*f.Index) >= len(cells) {
		return f.Default
	}
	return cmp.Or(strings.TrimSpace(cells[*f.Index]), f.Default)
}
