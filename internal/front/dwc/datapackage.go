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
			return d, op.BadInput("%s is a Data Package with no resource named occurrence; import the table of its records by itself", s.name)
		} else if err == nil || bareErr == nil {
			return d, bareErr
		}
	}
	if err != nil {
		return dataset{}, op.BadInput("%s: %s can't be read, or doesn't hold its schemas and dialects in place: %w", s.name, packageFile, err)
	}
	if err := s.checkBeside(files, found[0], rename); err != nil {
		return dataset{}, err
	}
	dir := path.Dir(found[0])
	d := readMetadata(files, path.Join(dir, "eml.xml"))
	d.described, d.credit.Title, d.credit.Licence = true, cmp.Or(d.credit.Title, desc.Title), cmp.Or(d.credit.Licence, desc.licence())
	p := &dataPackage{scope: cmp.Or(s.datasetName, d.name, desc.ID, desc.Name), keys: newScratch(defaultMemory), tables: map[string]*packageTable{}}
	s.close = append(s.close, func() error { p.keys.close(); return nil })
	for _, r := range desc.Resources {
		if p.tables[r.Name] != nil {
			return d, op.BadInput("%s: %s has two resources named %q; give one resource both paths", s.name, packageFile, clip(r.Name, 80))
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
	return json.NewDecoder(decodeBOM(bufio.NewReader(io.LimitReader(f, maxDescriptor)))).Decode(v)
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
	if t.Delimiter = cmp.Or(r.Dialect.Delimiter, sniffDialect(head, "").delimiter); t.Delimiter == "\t" {
		t.Quote = r.Dialect.QuoteChar // published packages have tabs, bare quotes and no dialect
	}
	var names []string
	if r.Dialect.Header == nil || *r.Dialect.Header {
		t.HeaderLines = 1
		if names, _, err = newSplitter(text, t.archive+": "+r.Path[0], t.dialect()).next(); err != nil && err != io.EOF {
			return t, err
		}
	} else {
		for _, f := range r.Schema.Fields {
			names = append(names, f.Name)
		}
	}
	if len(names) > math.MaxUint16 {
		return t, op.BadInput("%s: the resource %q has too many columns", t.archive, r.Name)
	}
	// Published packages have headings such as event_id for their schema's eventID.
	fold, declared := strings.NewReplacer("_", "", " ", ""), map[string]string{}
	for _, f := range r.Schema.Fields {
		declared[strings.ToLower(fold.Replace(f.Name))] = f.Name
	}
	for i, name := range names {
		name = cmp.Or(declared[strings.ToLower(fold.Replace(name))], name)
		t.Fields = append(t.Fields, metaField{Index: new(uint16(i)), Term: ownSpace + url.QueryEscape(name)})
	}
	return t, nil
}
