package dwc

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"

	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
)

var (
	textName     = object.LazyRegexp(`(?i)\.(csv|tsv|txt)$`)
	tableName    = object.LazyRegexp(`(?i)\.(csv|tsv|txt|tab|xls[xmb]?|ods|parquet|geojson|json|ndjson|jsonl|zip|tar|tgz)(\.gz)?$`)
	documentName = object.LazyRegexp(`(?i)^(read_?me|licen[cs]e|citations?|rights|copyright|notice|changelog|terms)\b(.*\.txt)?$|` +
		`^(datapackage|metadata|manifest)\.json$|\.credits\.txt$`)
	// foreignName matches the formats of tables that can't be read, and outlineName those files of a map that have no records.
	foreignName = object.LazyRegexp(`(?i)\.(dbf|gpkg|sqlite|mdb|accdb|feather|rds|numbers|7z|rar|(csv|tsv|txt|tar)\.(bz2|xz|zst))$`)
	outlineName = object.LazyRegexp(`(?i)area|boundar|outline|coast|grid|strat(a|um)|polygon`)
	// untypedName matches one whose extension, if any, names no format. pandas calls the table in catch.2021.zip catch.2021.
	untypedName = object.LazyRegexp(`(?i)^[^.]*$|\.(dat|data|text|psv|v?\d+|[^.]*[-_ ][^.]*)$`)
	// cutLine matches a line with a delimiter that is no sentence's punctuation.
	cutLine = object.LazyRegexp(`(?m)^.*(\S\t|\||[,;]\S).*$`)
)

func isTable(name string) bool {
	return tableName().MatchString(name) && !documentName().MatchString(path.Base(name))
}

func isText(name string) bool { return isTable(name) && textName().MatchString(name) }

func isMeta(name string) bool { return strings.EqualFold(path.Base(name), terms.MetaFile) }

// mayBeTable reports whether a file is named like a table, or is a text whose name doesn't say what it is.
func mayBeTable(files fs.FS, name string) bool {
	if base := path.Base(name); !untypedName().MatchString(base) || documentName().MatchString(base) {
		return isTable(name) || foreignName().MatchString(name)
	}
	f, err := files.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	head, _ := bufio.NewReader(f).Peek(512)
	return len(head) > 0 && strings.HasPrefix(http.DetectContentType(head), "text/plain")
}

// roleOf judges a file by its start, which it also returns. One that can't be read may hold anything.
func (s *source) roleOf(files fs.FS, name string, mapping map[string]string, main preview) (role, preview) {
	p := preview{name: path.Base(name)}
	mapping = newRenamer(mapping).forTable(p.name).mapping
	if isMeta(name) || path.Base(name) == packageFile {
		return ofOccurrences, p
	} else if stem := foreignName().ReplaceAllString(p.name, ""); stem != p.name {
		if stem+path.Ext(main.name) == main.name || outlineName().MatchString(stem) { // the first is the same table again
			return ofNotes, p
		}
		return ofUnknown, p
	}
	m, err := s.openMember(files, name)
	if err != nil {
		return ofUnknown, p
	}
	defer m.Close()
	isProse := false
	switch ext := strings.ToLower(path.Ext(name)); {
	case ext == ".xls" || ext == ".xlsb":
		return m.roleOfBinaryWorkbook(path.Base(name), mapping), p
	case ext == ".ods":
		return m.roleOfOpenDocument(p, mapping, main)
	case m.format == formatArchive:
		return m.roleOfZip(), p
	case m.format == formatWorkbook:
		return m.roleOfWorkbook(p.name, mapping, main)
	case m.format == formatText:
		text := rawtable.DecodeBOM(bufio.NewReaderSize(m.in, textAhead))
		head, _ := text.Peek(text.Size())
		isProse = (ext == ".txt" || !isTable(name)) && 2*len(cutLine().FindAll(head, -1)) < max(1, bytes.Count(head, []byte("\n")))
		err = p.addText(text, mapping)
	default:
		err = p.addRecords(m)
		isProse = ext == ".json" && len(p.lines) <= 2 && m.format != formatJSON // one object, as of settings
	}
	p.findHeadings(mapping)
	r := p.role(main)
	if isProse && (r == ofUnknown || r == ofNotes) {
		return ofNotes, preview{}
	} else if rawtable.UnlessEnough(err) != nil && r == ofNotes {
		return ofUnknown, p
	}
	return r, p
}

func (p *preview) addText(text *bufio.Reader, mapping map[string]string) (err error) {
	split, above := textTable{rename: newRenamer(mapping), check: checkAnyRole}.atHeadings(text)
	for _, l := range above {
		_ = p.add(l) // the next will say if that was enough
	}
	for err == nil {
		var l line
		if l.cells, l.at, err = split.Next(); err == nil {
			err = p.add(l)
		} else if err == io.EOF {
			return nil
		}
	}
	return err
}

// addRecords makes lines of the rows of JSON or Parquet, under the names that the first has.
func (p *preview) addRecords(s *source) error {
	t, err := s.table(newRenamer(nil), func(rawtable.Place, []column) error { return nil }, false)
	if err != nil {
		return err
	}
	var names []string
	return t.each(new(Summary), func(r row) error {
		if names == nil {
			for _, f := range r.fields {
				names = append(names, strings.Clone(f.Name))
			}
			_ = p.add(line{cells: names}) // the next will say if that was enough
		}
		cells, values := make([]string, len(names)), r.fields.Values()
		for i, name := range names {
			cells[i] = strings.Clone(object.Plain(values(name)))
		}
		return p.add(line{r.at, cells})
	})
}

// roleOfWorkbook goes by the first sheet, unless a later one has more than notes.
func (s *source) roleOfWorkbook(name string, mapping map[string]string, main preview) (found role, first preview) {
	files, err := s.unzip("")
	if err != nil {
		return ofUnknown, first
	}
	sheets := 0
	err = workbookTable{files: files, rename: newRenamer(mapping)}.eachPreview(func(p preview, err error) {
		if notesName().MatchString(name) {
			p.name = name
		}
		r := p.role(main)
		switch sheets++; {
		case sheets == 1 && err == nil:
			found, first = r, p
		case found == ofOccurrences || r == ofOccurrences:
			found = ofOccurrences
		case err != nil || r != ofNotes && r != ofSpecies:
			found = ofUnknown
		}
	})
	if err != nil {
		return ofUnknown, first
	}
	return found, first
}

// roleOfZip takes a zip for one of occurrences if it has any table, and not just pictures.
func (s *source) roleOfZip() role {
	files, err := s.unpack()
	if err != nil {
		return ofUnknown
	}
	if tables, err := shallowest(files, func(name string) bool { return mayBeTable(files, name) || isMeta(name) }); err == nil && tables == nil {
		return ofNotes
	}
	return ofOccurrences
}

// roleOfOpenDocument judges the rows of all of an .ods's sheets together. That format is never imported.
func (s *source) roleOfOpenDocument(p preview, mapping map[string]string, main preview) (role, preview) {
	type tableRow struct {
		Cells []struct {
			Text string `xml:"p"`
		} `xml:"table-cell"`
	}
	files, err := s.unzip("")
	if err != nil {
		return ofUnknown, p
	}
	err = eachElement(workbookTable{files: files}, "content.xml", []string{"table-row"}, func(r tableRow) error {
		var l line
		for _, c := range r.Cells {
			l.cells = append(l.cells, c.Text)
		}
		return p.add(l)
	})
	p.findHeadings(mapping)
	if r := p.role(main); r == ofOccurrences || err == nil && !r.isJoined() {
		return r, p
	}
	return ofUnknown, p
}

// roleOfBinaryWorkbook judges an .xls or an .xlsb, whose rows can't be read. It passes for notes only if it is named so,
// and has no heading of occurrences. Those formats keep their texts near the start, as bytes or as UTF-16.
func (s *source) roleOfBinaryWorkbook(name string, mapping map[string]string) role {
	const ahead = 16 << 20
	var texts io.Reader = s.in
	if magic, _ := s.in.Peek(2); string(magic) == "PK" {
		files, err := s.unzip("")
		if err != nil {
			return ofUnknown
		}
		f, err := files.Open(cmp.Or(findPart(files, "xl/sharedStrings.bin"), stringsFile))
		if err != nil {
			return ofUnknown
		}
		s.close, texts = append(s.close, f.Close), f
	}
	start, _ := io.ReadAll(io.LimitReader(texts, ahead))
	start = bytes.ToLower(bytes.ReplaceAll(start, []byte{0}, nil))
	headings := []string{terms.IDField, "scientificName"}
	for from, to := range mapping {
		if to == terms.IDField || to == "scientificName" {
			headings = append(headings, from)
		}
	}
	if slices.ContainsFunc(headings, func(h string) bool { return bytes.Contains(start, []byte(strings.ToLower(h))) }) {
		return ofOccurrences
	} else if notesName().MatchString(name) {
		return ofNotes
	}
	return ofUnknown
}
