package dwc

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"io/fs"
	"math"
	"net/url"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

const packageFile = "datapackage.json"

// A descriptor is the datapackage.json of a Darwin Core Data Package: https://gbif.github.io/dwc-dp/.
type descriptor struct {
	ID, Name, Title string
	Licenses        []struct{ Name, Path string }
	Resources       []resource
}

type resource struct {
	Name, Encoding string
	Path           oneOrMore
	Dialect        struct {
		Delimiter, EscapeChar, CommentChar, NullSequence string
		QuoteChar                                        *string
		Header                                           *bool
	}
	Schema struct {
		Fields        []struct{ Name, GroupChar string }
		MissingValues []string
		ForeignKeys   []struct {
			Fields    oneOrMore
			Reference struct {
				Resource string
				Fields   oneOrMore
			}
		}
	}
}

// oneOrMore is a string, or a list of them.
type oneOrMore []string

func (l *oneOrMore) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return json.Unmarshal(text, (*[]string)(l))
}

// openPackage describes the tables of a Data Package. Any other zip or folder, even one with a descriptor of other
// tables or of just one, goes by its headings.
func (s *source) openPackage(files fs.FS, rename *renamer) (dataset, error) {
	found, _ := shallowest(files, func(name string) bool { return path.Base(name) == packageFile }) // its caller has listed them
	if len(found) != 1 {
		return s.openBareArchive(files, rename)
	}
	var desc descriptor
	err := readJSON(files, found[0], &desc)
	if len(desc.Resources) < 2 || !slices.ContainsFunc(desc.Resources, func(r resource) bool { return r.Name == "occurrence" }) {
		d, bareErr := s.openBareArchive(files, rename)
		if bareErr != nil && len(desc.Resources) > 1 {
			return d, op.BadInput("%s is a Data Package with no resource named occurrence; import the table of its records by itself",
				s.name)
		} else if err == nil || bareErr == nil {
			return d, bareErr
		}
	}
	if err != nil {
		return dataset{}, op.BadInput("%s: %s can't be read, or doesn't hold its schemas and dialects in place: %w",
			s.name, packageFile, err)
	}
	if err := s.checkBeside(files, found[0], rename); err != nil {
		return dataset{}, err
	}
	dir := path.Dir(found[0])
	d := readMetadata(files, path.Join(dir, "eml.xml"))
	d.described, d.credit.Title, d.credit.Licence = true, cmp.Or(d.credit.Title, desc.Title), cmp.Or(d.credit.Licence, desc.licence())
	scope := cmp.Or(s.datasetName, d.name, desc.ID, desc.Name)
	p := &dataPackage{scope: scope, keys: scratch.NewMap(scratch.DefaultMemory), tables: map[string]*packageTable{}}
	s.close = append(s.close, func() error { p.keys.Close(); return nil })
	for _, r := range desc.Resources {
		if p.tables[r.Name] != nil {
			return d, op.BadInput("%s: %s has two resources named %q; give one resource both paths",
				s.name, packageFile, object.Clip(r.Name, 80))
		}
		text := archiveTable{archive: s.name, descriptor: packageFile, files: files, dir: dir, rename: rename}
		p.tables[r.Name] = &packageTable{resource: r, pkg: p, text: text}
	}
	s.unread = append(s.unread, p.describe(&d)...)
	return d, nil
}

func readJSON(files fs.FS, name string, v any) error {
	const maxDescriptor = 16 << 20
	f, err := files.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	return json.NewDecoder(rawtable.DecodeBOM(bufio.NewReader(io.LimitReader(f, maxDescriptor)))).Decode(v)
}

func (d descriptor) licence() string {
	var names []string
	for _, l := range d.Licenses {
		names = append(names, cmp.Or(l.Name, l.Path))
	}
	return strings.Join(names, "; ")
}

// layOut returns t as the table that a meta.xml would make of the resource.
func (r resource) layOut(t archiveTable) (archiveTable, error) {
	if len(r.Path) == 0 || r.Dialect.EscapeChar != "" ||
		slices.ContainsFunc(r.Schema.Fields, func(f struct{ Name, GroupChar string }) bool { return f.GroupChar == "." }) {
		return t, op.BadInput("%s: the resource %q has no path, or has escapes, or points between thousands; "+
			"save it as plain CSV, and say so in %s", t.archive, r.Name, packageFile)
	}
	t.Encoding, t.Files, t.Quote = r.Encoding, r.Path, cmp.Or(r.Dialect.QuoteChar, new(`"`))
	t.missing, t.comment = append(slices.Clip(r.Schema.MissingValues), r.Dialect.NullSequence), r.Dialect.CommentChar
	text, closer, err := t.openText(r.Path[0])
	if err != nil {
		return t, err
	}
	defer closer.Close()
	head, _ := text.Peek(text.Size())
	if t.Delimiter = cmp.Or(r.Dialect.Delimiter, sniffDialect(head, "").Delimiter); t.Delimiter == "\t" {
		t.Quote = r.Dialect.QuoteChar // published packages have tabs, bare quotes and no dialect
	}
	names, err := r.columnNames(rawtable.NewSplitter(text, t.archive+": "+r.Path[0], t.dialect()))
	if r.hasHeadings() {
		t.HeaderLines = 1
	}
	for i, name := range names {
		t.Fields = append(t.Fields, terms.MetaField{Index: new(uint16(i)), Term: terms.OwnSpace + url.QueryEscape(name)})
	}
	return t, cmp.Or(err, r.checkColumns(t, names))
}

func (r resource) hasHeadings() bool { return r.Dialect.Header == nil || *r.Dialect.Header }

// columnNames spells headings as the schema does: published packages have such as event_id for its eventID.
func (r resource) columnNames(split *rawtable.Splitter) (names []string, err error) {
	fold := func(name string) string { return strings.ToLower(strings.NewReplacer("_", "", " ", "").Replace(name)) }
	declared := map[string]string{}
	for _, f := range r.Schema.Fields {
		names, declared[fold(f.Name)] = append(names, f.Name), f.Name
	}
	if !r.hasHeadings() {
		return names, nil
	} else if names, _, err = split.Next(); err == io.EOF {
		return nil, nil
	}
	for i, name := range names {
		names[i] = cmp.Or(declared[fold(name)], strings.TrimSpace(name))
	}
	return names, err
}

// checkColumns refuses a table of events, of occurrences or about either, whose rows could not be joined.
func (r resource) checkColumns(t archiveTable, names []string) error {
	stem, _, _ := strings.Cut(r.Name, "-")
	isKey := func(name string) bool {
		name = terms.StandardName(cmp.Or(t.rename.mapping[name], name))
		return slices.Contains([]string{stem + "ID", stem + "_pk", stem + "_fk", "scientificName"}, name)
	}
	if len(names) > math.MaxUint16 {
		return op.BadInput("%s: %s has too many columns", t.archive, r.Path[0])
	} else if (stem == "event" || stem == "occurrence") && !slices.ContainsFunc(names, isKey) {
		return op.BadInput("%s: %s has no column %sID, and no key in its place; its first line must name the columns",
			t.archive, r.Path[0], stem)
	}
	return nil
}
