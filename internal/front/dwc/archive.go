package dwc

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/spelling"
)

// openArchive describes the tables of a Darwin Core Archive, zipped or unpacked.
func (s *source) openArchive(files fs.FS, rename *renamer) (dataset, error) {
	found, err := shallowest(files, isMeta)
	switch {
	case err != nil:
		return dataset{}, op.BadInput("%s: %w", s.name, err)
	case len(found) == 0:
		return s.openPackage(files, rename)
	case len(found) > 1:
		return dataset{}, op.BadInput("%s holds %d archives; import each folder by itself (if the first, %q, was imported like this before "+
			"and got ids made, give their part before the colon as --dataset)", s.name, len(found), object.Clip(path.Dir(found[0]), 80))
	}
	if err := s.checkBeside(files, found[0], rename); err != nil {
		return dataset{}, err
	}
	dir := path.Dir(found[0])
	var m terms.Meta
	if err := rawtable.ReadXML(files, found[0], &m); err != nil {
		return dataset{}, op.BadInput("%s: meta.xml: %w", s.name, err)
	}
	d := datasetOf(m, files, dir)
	open := func(t terms.MetaTable) table {
		return archiveTable{
			MetaTable: t, archive: s.name, descriptor: terms.MetaFile, files: files, dir: dir, rename: rename,
			exported: d.exported, root: d.root,
		}
	}
	tables := append([]terms.MetaTable{m.Core}, m.Extensions...)
	at := occurrenceTable(tables)
	if at < 0 {
		return d, op.BadInput("%s has no occurrences: meta.xml gives its core as %q and no Occurrence extension",
			s.name, m.Core.RowType)
	}
	d.described, d.occurrences, d.occurrenceCore = true, open(tables[at]), at == 0
	d.eventsTouched = d.exported && rename.updates && eventsDiffer(m, files, dir)
	for i, t := range tables {
		switch {
		case i == at:
		case i == 0:
			d.events = open(t) // a checklist's taxa hand their fields down as events do
		case at == 0 && t.RowType == m.Core.RowType && slices.ContainsFunc(t.Fields, terms.MetaField.Identifies):
			return d, op.BadInput("%s: meta.xml has occurrences as its core and in the extension %q, which may be more records or more "+
				"of the same; take that extension out of meta.xml, and import its table by itself, with --update if it is of the same",
				s.name, object.Clip(strings.Join(t.Files, ", "), 80))
		case at > 0 && t.HasOccurrences():
			d.extensions = append(d.extensions, extension{terms.ExtensionField(terms.LocalName(t.RowType)), furtherOccurrences{open(t)}})
		default:
			d.extensions = append(d.extensions, extension{terms.ExtensionField(terms.LocalName(t.RowType)), open(t)})
		}
	}
	return d, nil
}

// occurrenceTable returns the index of the first table of occurrences, or -1.
func occurrenceTable(tables []terms.MetaTable) int {
	if at := slices.IndexFunc(tables, func(t terms.MetaTable) bool { return terms.LocalName(t.RowType) == "Occurrence" }); at >= 0 {
		return at
	}
	return slices.IndexFunc(tables, terms.MetaTable.HasOccurrences)
}

func datasetOf(m terms.Meta, files fs.FS, dir string) dataset {
	if usual := path.Join(dir, cmp.Or(m.Metadata, "eml.xml")); exists(files, usual) {
		return readMetadata(files, usual)
	}
	for _, name := range []string{cmp.Or(m.Metadata, "metadata.xml"), "eml.xml"} { // the first is the guide's default
		if found, ok := locate(files, dir, name); ok {
			return dataset{credit: readMetadata(files, found).credit} // to take its name would change made ids
		}
	}
	return dataset{}
}

// locate finds a file that meta.xml names, though that be in another case, with Windows' slashes, or by the address
// that it was downloaded from.
func locate(files fs.FS, dir, location string) (string, bool) {
	if exact := path.Join(dir, location); exists(files, exact) {
		return exact, true
	}
	location = strings.ReplaceAll(location, `\`, "/")
	if u, err := url.Parse(location); err == nil {
		if location = u.Path; u.Scheme != "" {
			location = path.Base(location)
		}
	}
	folder, name := path.Split(path.Join(dir, location))
	entries, _ := fs.ReadDir(files, path.Clean(folder)) // what can't be listed isn't found
	at := slices.IndexFunc(entries, func(e fs.DirEntry) bool {
		return strings.EqualFold(strings.TrimSuffix(e.Name(), ".gz"), strings.TrimSuffix(name, ".gz"))
	})
	if at < 0 {
		return path.Join(folder, name), false
	}
	return path.Join(folder, entries[at].Name()), true
}

// An archiveTable is a table whose columns meta.xml names. Its own headings
// only serve as a check, as publishers misspell them.
type archiveTable struct {
	terms.MetaTable
	archive    string
	descriptor string // the name of the file that describes it
	files      fs.FS
	dir        string
	rename     *renamer
	exported   bool
	root       string // that it was exported from

	// Of a Data Package:
	missing   []string // the texts that stand for no value
	comment   string
	continues bool // the file goes on from another, whose headings it may repeat
}

var yearDayMonth = object.LazyRegexp(`(?i)^Y+\W?D+\W?M`)

func (t archiveTable) each(sum *Summary, f func(row) error) error {
	if len(t.Files) == 0 {
		return op.BadInput("%s: meta.xml names no file for %s", t.archive, t.RowType)
	}
	if yearDayMonth().MatchString(t.DateFormat) { // whose dates would pass for ISO 8601
		return op.BadInput("%s: meta.xml has the dateFormat %q, which can't be read; write the dates as YYYY-MM-DD, and declare that",
			t.archive, object.Clip(t.DateFormat, 40))
	}
	for _, file := range t.Files {
		if err := t.eachOf(strings.TrimSpace(file), sum, f); err != nil {
			return err
		}
	}
	return nil
}

// openText returns one of the table's files as UTF-8.
func (t archiveTable) openText(file string) (*bufio.Reader, io.Closer, error) {
	found, _ := locate(t.files, t.dir, file)
	in, err := t.files.Open(found)
	if err != nil && strings.Contains(file, "://") {
		return nil, nil, op.BadInput("%s: %s names a file by its address; download %q, and put it beside %[2]s",
			t.archive, t.descriptor, object.Clip(file, 200))
	} else if err != nil {
		return nil, nil, op.BadInput("%s: %s names a file that can't be read: %w", t.archive, t.descriptor, err)
	}
	var text io.Reader
	if text, _, err = gunzip(in); err == nil {
		text, err = rawtable.DecodeCharset(t.Encoding, text)
	}
	if err != nil {
		return nil, nil, errors.Join(op.BadInput("%s: %s: %w", t.archive, file, err), in.Close())
	}
	return rawtable.DecodeBOM(bufio.NewReader(text)), in, nil
}

func (t archiveTable) eachOf(file string, sum *Summary, f func(row) error) error {
	name := t.archive + ": " + file
	text, closer, err := t.openText(file)
	if err != nil {
		return err
	}
	defer closer.Close()
	split := rawtable.NewSplitter(text, name, t.dialect())
	check := columnCheck{width: t.width(), vouched: t.descriptor != terms.MetaFile}
	width, uncounted, err := t.skipHeadings(split, &check)
	if err != nil {
		return err
	}
	h := &header{delimiter: split.Delimiter, exported: t.exported, root: t.root}
	h.dates, _ = spelling.ParseDateFormat(t.DateFormat) // it is only a hint, and dates that need one are refused without
	if h.cols, err = t.rename.columns(name, t.names(), sum); err != nil {
		return err
	}
	link := cmp.Or(t.ID, t.CoreID, &terms.MetaField{})
	var r row
	names := t.names()
	err = eachRow(split, width, t.HeaderLines > 0, nil, sum, func(cells []string, at rawtable.Place) error {
		if uncounted--; uncounted >= 0 && t.areHeadings(cells) {
			return nil
		}
		switch named, others := t.countOwnNames(cells, names, h.cols, check.cells == 0); {
		case named > 1 && named >= others:
			return check.strayHeadings(t, cells, at, sum)
		case named > 1 && check.cells == 0 && t.HeaderLines == 0:
			return op.BadInput("%v: this may be a record or the headings, as some of its cells are the names of their columns; "+
				"start the file with one line of headings, and set ignoreHeaderLines to 1", at)
		}
		check.row(len(cells), at)
		r.next(at, h)
		if r.link = object.ToUTF8(link.Of(cells)); t.CoreIDInGuide != nil {
			r.coreID = object.ToUTF8(t.CoreIDInGuide.Of(cells))
		}
		for i, col := range h.cols {
			if cell := t.Fields[i].Written(cells); slices.Contains(t.missing, t.Fields[i].Of(cells)) {
				continue
			} else if err := col.add(&r, cell, split.Delimiter == ";", sum); err != nil {
				return err
			}
		}
		return f(r)
	})
	return cmp.Or(err, check.verdict())
}

// skipHeadings returns the cells that a row should have, and how many rows may still be headings, if the publisher
// has not counted empty lines.
func (t archiveTable) skipHeadings(split *rawtable.Splitter, check *columnCheck) (width, uncounted int, err error) {
	if t.continues {
		return t.width(), 1, nil
	}
	width, uncounted = t.width(), t.HeaderLines
	for left := int64(t.HeaderLines); left > 0; uncounted-- {
		before := split.At.N
		headings, at, err := split.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return 0, 0, err
		}
		if left -= at.N - before; left < 0 && !t.areHeadings(headings) {
			return 0, 0, op.BadInput("%v: this may be a record or the headings, as meta.xml may count the empty lines before it; "+
				"remove those, and correct ignoreHeaderLines", at)
		}
		if err := check.headings(t, headings, at); err != nil && t.descriptor == terms.MetaFile {
			return 0, 0, err
		}
		width = max(width, len(headings))
	}
	return width, uncounted, nil
}

// areHeadings reports whether a cell has the name of its own column. That of another is no sign: a rank may be "genus".
func (t archiveTable) areHeadings(cells []string) bool {
	for i, name := range t.names() {
		if cell := (terms.MetaField{Index: t.Fields[i].Index}).Of(cells); cell != "" && terms.StandardName(cell) == name {
			return true
		}
	}
	return false
}

// countOwnNames counts the cells that are the names of their columns, and the others that are filled. It counts none in
// what is surely a record: a row of an export, or one with a number or a date where those belong.
// The first row is worth a closer look, for "dwc:eventDate" or "Event date".
func (t archiveTable) countOwnNames(cells, names []string, cols []column, isFirst bool) (named, others int) {
	for i, name := range names {
		switch cell := (terms.MetaField{Index: t.Fields[i].Index}).Of(cells); {
		case t.exported || cols[i].isTyped() && startsAsValue(cell):
			return 0, 0
		case strings.EqualFold(cell, name) || isFirst && strings.EqualFold(wordsJoined.Replace(terms.LocalName(cell)), name):
			named++
		case cell != "":
			others++
		}
	}
	return named, others
}

var wordsJoined = strings.NewReplacer(" ", "", "_", "")

func (t archiveTable) dialect() rawtable.Dialect {
	d := rawtable.Dialect{Delimiter: strings.ReplaceAll(cmp.Or(t.Delimiter, ","), `\t`, "\t"), Quote: `"`, Comment: t.comment}
	if strings.Trim(t.LineEnd, "\\rn\r\n ") != "" {
		d.LineEnd = strings.NewReplacer(`\r`, "\r", `\n`, "\n", `\t`, "\t").Replace(t.LineEnd)
	}
	if t.Quote != nil {
		d.Quote = *t.Quote
	} else {
		d.Lax = d.Delimiter == "\t"
	}
	return d
}

// width is the number of cells that meta.xml expects in a row.
func (t archiveTable) width() int {
	width := 0
	for _, f := range append([]terms.MetaField{*cmp.Or(t.ID, t.CoreID, t.CoreIDInGuide, &terms.MetaField{})}, t.Fields...) {
		if f.Index != nil {
			width = max(width, int(*f.Index)+1)
		}
	}
	return width
}

func (t archiveTable) names() []string {
	names := make([]string, len(t.Fields))
	for i, f := range t.Fields {
		names[i] = terms.LocalName(f.Term)
		if f.Term == terms.IRISpace+names[i] && slices.ContainsFunc(t.Fields[i:], func(later terms.MetaField) bool { return later.Term == terms.DwcSpace+names[i] }) {
			names[i] = "dwciri:" + names[i] // so as not to pass for that
		}
		if escaped, ok := strings.CutPrefix(f.Term, terms.OwnSpace); ok {
			if name, err := url.QueryUnescape(escaped); err == nil {
				names[i] = name
			}
		}
	}
	return names
}
