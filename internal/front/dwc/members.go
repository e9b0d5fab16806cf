package dwc

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/op"
)

var (
	textName     = lazyRegexp(`(?i)\.(csv|tsv|txt)$`)
	tableName    = lazyRegexp(`(?i)\.(csv|tsv|txt|tab|xls[xmb]?|ods|parquet|geojson|json|ndjson|jsonl|zip)(\.gz)?$`)
	documentName = lazyRegexp(`(?i)^(read_?me|licen[cs]e|citations?|rights|copyright|notice|changelog|terms)\b.*\.txt$|` +
		`^(datapackage|metadata|manifest)\.json$|\.credits\.txt$`)
	// cutLine matches a line with a delimiter that is no sentence's punctuation.
	cutLine = lazyRegexp(`(?m)^.*(\t|\||[,;]\S).*$`)
)

func isTable(name string) bool {
	return tableName().MatchString(name) && !documentName().MatchString(path.Base(name))
}

func isText(name string) bool { return isTable(name) && textName().MatchString(name) }

func isMeta(name string) bool { return strings.EqualFold(path.Base(name), metaFile) }

// A role is what a table's headings show it to hold, or "".
type role string

const (
	ofOccurrences  role = "occurrences"
	ofEvents       role = "events"
	ofMeasurements role = "measurements"
	ofNotes        role = "notes" // a .txt of sentences
)

// A member is a table in a zip or a folder.
type member struct {
	*source
	role role
}

// members opens the tables of a zip or a folder that has no meta.xml. The summary lists those that it leaves.
func (s *source) members(files fs.FS, rename *renamer) (members []member, dir string, err error) {
	all, err := matching(files, isTable, false)
	switch {
	case err != nil:
		return nil, "", op.BadInput("%s: %w", s.name, err)
	case len(all) == 0:
		return nil, "", op.BadInput("%s has no meta.xml, and no file that is named like a table (.csv, .tsv, .txt, .xlsx, .parquet, .json)",
			s.name)
	case s.depth > 1:
		return nil, "", op.BadInput("%s is a zip in a zip in a zip; unpack it", s.name)
	}
	roles, err := s.roles(files, all, rename)
	if err != nil {
		return nil, "", err
	}
	names := chooseTables(all, roles)
	if len(names) > 3 { // occurrences, events and measurements
		return nil, "", s.refuseTables(len(names))
	}
	s.unread = slices.DeleteFunc(all, func(name string) bool { return slices.Contains(names, name) })
	for _, name := range names {
		m, err := s.openMember(files, name)
		if err != nil {
			return nil, "", err
		}
		s.close, members = append(s.close, m.Close), append(members, member{m, roles[name]})
	}
	return members, path.Dir(names[0]), nil
}

// roles refuses a second table of occurrences, wherever it lies, as its records would be left out.
func (s *source) roles(files fs.FS, names []string, rename *renamer) (map[string]role, error) {
	roles, first := map[string]role{}, ""
	for i := 0; i < len(names) && len(names) > 1; i++ {
		name := names[i]
		if roles[name] = s.roleOf(files, name, rename); s.quota.err != nil {
			return nil, s.quota.err
		} else if roles[name] != ofOccurrences {
			continue
		} else if first != "" {
			return nil, s.refuseSecond(first, name)
		}
		first = name
	}
	return roles, nil
}

func (s *source) refuseSecond(first, second string) error {
	return op.BadInput("%s has occurrences in both %q and %q; unpack it, and import each that you need by itself "+
		"(if it was imported like this before and got ids made, give their part before the colon as --dataset)",
		s.name, clip(first, 80), clip(second, 80))
}

// checkBeside refuses records that lie outside the folder of an archive. Inside it, meta.xml says what counts.
func (s *source) checkBeside(files fs.FS, meta string, rename *renamer) error {
	dir := path.Dir(meta)
	if dir == "." {
		return nil
	}
	others, err := matching(files, func(name string) bool {
		return (isTable(name) || isMeta(name)) && !strings.HasPrefix(name, dir+"/")
	}, false)
	if err != nil {
		return op.BadInput("%s: %w", s.name, err)
	}
	s.unread = others
	_, err = s.roles(files, append([]string{meta}, others...), rename)
	return err
}

// chooseTables returns the table of occurrences with the texts beside it. Without one, it goes by the first folder
// that has a likely table.
func chooseTables(all []string, roles map[string]role) []string {
	names := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return roles[name] == ofNotes })
	if len(names) == 0 {
		names = slices.Clone(all)
	}
	at := slices.IndexFunc(names, func(name string) bool { return roles[name] == ofOccurrences })
	if at < 0 {
		at = slices.IndexFunc(names, func(name string) bool { return roles[name] != "" })
	}
	if at < 0 {
		at = max(0, slices.IndexFunc(names, isText))
	}
	main := names[at]
	return slices.DeleteFunc(names, func(name string) bool {
		isPeer := roles[name] != "" && roles[name] == roles[main]
		return name != main && !isPeer && (path.Dir(name) != path.Dir(main) || !isText(name) || !isText(main) && roles[name] == "")
	})
}

func (s *source) openMember(files fs.FS, name string) (*source, error) {
	m := &source{ctx: s.ctx, name: s.name + ": " + name, sheet: s.sheet, depth: s.depth + 1, quota: s.quota}
	m.raw = func() (io.ReadCloser, error) { return files.Open(name) }
	in, err := m.raw()
	if err != nil {
		return nil, op.BadInput("%s: %w", s.name, err)
	}
	m.close = append(m.close, in.Close)
	if info, err := fs.Stat(files, name); err == nil && s.in == nil {
		s.quota.input.Total += info.Size() // a folder is as large as the files that are read of it
	}
	format := ""
	if isText(name) {
		format = formatText
	}
	if err := m.start(in, name, format); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// roleOf looks at the start of a file. Its faults are left to the reading that counts.
func (s *source) roleOf(files fs.FS, name string, rename *renamer) (found role) {
	if isMeta(name) || path.Base(name) == packageFile {
		return ofOccurrences
	}
	m, err := s.openMember(files, name)
	if err != nil {
		return ""
	}
	defer m.Close()
	if ext := strings.ToLower(path.Ext(name)); ext == ".xls" || ext == ".xlsb" || ext == ".ods" {
		return m.roleOfSpreadsheet(rename)
	} else if m.format == formatArchive {
		return m.roleOfZip()
	}
	head, _ := m.in.Peek(m.in.Size())
	isNotes := strings.EqualFold(path.Ext(name), ".txt") && 2*len(cutLine().FindAll(head, -1)) < max(1, bytes.Count(head, []byte("\n")))
	check := func(at place, cols []column) error {
		if found = roleOfColumns(cols); found == "" {
			return errEnough
		}
		return nil
	}
	if t, err := m.table(newRenamer(rename.mapping), check, false); err == nil {
		if book, ok := t.(workbookTable); ok {
			if names, _ := book.laterRecords(); names != nil {
				return ofOccurrences
			}
		}
		_ = t.each(new(Summary), func(r row) error {
			if r.header == nil { // JSON has no headings
				cols := make([]column, len(r.fields))
				for i, f := range r.fields {
					cols[i].name = f.name
				}
				found = roleOfColumns(cols)
			}
			return errEnough
		})
	}
	if found == "" && isNotes {
		return ofNotes
	}
	return found
}

// roleOfZip takes a zip for one of occurrences if it has any table, and not just pictures.
func (s *source) roleOfZip() role {
	files, err := s.unpack()
	if err != nil {
		return ""
	}
	if tables, _ := shallowest(files, func(name string) bool { return isTable(name) || isMeta(name) }); len(tables) == 0 {
		return ""
	}
	return ofOccurrences
}

// roleOfSpreadsheet searches a spreadsheet of a format that isn't read for a heading of occurrences. Those formats
// keep their texts near the start, as bytes or as UTF-16, either plain or in one file of a zip.
func (s *source) roleOfSpreadsheet(rename *renamer) role {
	const ahead = 16 << 20
	var texts io.Reader = s.in
	if magic, _ := s.in.Peek(2); string(magic) == "PK" {
		files, err := s.unzip("")
		if err != nil {
			return ""
		}
		for _, name := range []string{"content.xml", "xl/sharedStrings.bin", "xl/sharedStrings.xml"} {
			if f, err := files.Open(name); err == nil {
				s.close, texts = append(s.close, f.Close), f
			}
		}
	}
	start, _ := io.ReadAll(io.LimitReader(texts, ahead))
	start = bytes.ToLower(bytes.ReplaceAll(start, []byte{0}, nil))
	headings := []string{idField, "scientificName"}
	for from, to := range rename.mapping {
		if to == idField || to == "scientificName" {
			headings = append(headings, from)
		}
	}
	if slices.ContainsFunc(headings, func(h string) bool { return bytes.Contains(start, []byte(strings.ToLower(h))) }) {
		return ofOccurrences
	}
	return ""
}

func roleOfColumns(cols []column) role {
	switch {
	case hasColumn(cols, "measurementType") && !hasColumn(cols, "scientificName") && checkLinked(place{}, cols) == nil:
		return ofMeasurements
	case checkOccurrences(place{}, cols) == nil:
		return ofOccurrences
	case hasColumn(cols, "eventID"):
		return ofEvents
	}
	return ""
}

func (s *source) refuseTables(n int) error {
	return op.BadInput("%s has no meta.xml to say what its %d tables are; "+
		"import the file of occurrences from it, with --events and --measurements for the others", s.name, n)
}

// onlyTable returns the one table in a zip.
func (s *source) onlyTable(rename *renamer, check tableCheck) (table, error) {
	files, err := s.unpack()
	if err != nil {
		return nil, err
	}
	members, _, err := s.members(files, rename)
	if err != nil || len(members) > 1 {
		return nil, cmp.Or(err, op.BadInput("%s is an archive, where a single table is needed", s.name))
	}
	return members[0].table(rename, check, true)
}

// openBareArchive takes a zip without meta.xml if it holds one table, as GBIF's simple downloads do. It also takes one
// whose headings show a table of occurrences, with one of events or of measurements or both.
func (s *source) openBareArchive(files fs.FS, rename *renamer) (dataset, error) {
	members, dir, err := s.members(files, rename)
	if err != nil {
		return dataset{}, err
	}
	d := readMetadata(files, path.Join(dir, "eml.xml"))
	if len(members) == 1 {
		inner, err := members[0].dataset(rename, true)
		inner.name, inner.credit = cmp.Or(inner.name, d.name), cmp.Or(d.credit, inner.credit)
		inner.unreadable = cmp.Or(inner.unreadable, d.unreadable)
		return inner, err
	}
	for _, m := range members {
		if m.format != formatText {
			return d, s.refuseTables(len(members))
		}
		switch t := (textTable{m.name, m.open, rename, checkLinked}); {
		case m.role == ofMeasurements && d.extensions == nil:
			d.extensions = []extension{{measurementsField, t}}
		case m.role == ofEvents && d.events == nil:
			d.events = t
		case m.role == ofOccurrences && d.occurrences == nil:
			t.check = checkOccurrences
			d.occurrences = t
		default:
			return d, s.refuseTables(len(members))
		}
	}
	if d.occurrences == nil {
		return d, s.refuseTables(len(members))
	}
	return d, nil
}
