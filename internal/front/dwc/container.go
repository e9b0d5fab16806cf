package dwc

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/op"
)

// unpack returns the files of a folder, a zip or a tar.
func (s *source) unpack() (fs.FS, error) {
	switch {
	case s.in == nil:
		return os.DirFS(s.name), nil
	case s.isTar():
		return s.untar()
	}
	return s.unzip("was the download cut short?")
}

func (s *source) unzip(advice string) (*zip.Reader, error) {
	content, err := s.seekable()
	if err != nil {
		return nil, err
	}
	files, err := zip.NewReader(content, content.Size())
	if err != nil {
		return nil, op.BadInput("%s: %w; %s", s.name, err, advice)
	}
	for _, f := range files.File {
		if !namedAlike(content, f) {
			return nil, op.BadInput("%s is damaged: its list of files doesn't match %q; get another copy", s.name, clip(f.Name, 80))
		}
	}
	return files, nil
}

// namedAlike reports whether a file of a zip has the same name in its own header as in the zip's directory.
// No checksum covers names, and a file that may be missing, such as eml.xml, would seem so if its name were damaged.
func namedAlike(content io.ReaderAt, f *zip.File) bool {
	const fixed, lengthsAt = 30, 26 // a header is so many bytes, then the name, then extras
	end, err := f.DataOffset()
	for _, extras := range []int{256, math.MaxUint16} {
		before := make([]byte, max(0, min(end, int64(fixed+len(f.Name)+extras))))
		if err == nil {
			_, err = content.ReadAt(before, end-int64(len(before)))
		}
		for at := len(before) - fixed - len(f.Name); at >= 0 && err == nil; at-- {
			h := before[at:]
			name, rest := int(binary.LittleEndian.Uint16(h[lengthsAt:])), int(binary.LittleEndian.Uint16(h[lengthsAt+2:]))
			if string(h[:4]) == "PK\x03\x04" && fixed+name+rest == len(h) {
				return string(h[fixed:][:name]) == f.Name
			}
		}
	}
	return false
}

func (s *source) isTar() bool {
	const magicAt, magic = 257, "ustar"
	head, _ := s.in.Peek(magicAt + len(magic))
	return len(head) > magicAt && string(head[magicAt:]) == magic && bytes.IndexByte(head, 0) >= 0
}

// untar copies a tar's files into a zip, in which they can be read in any order.
func (s *source) untar() (fs.FS, error) {
	s.replay.stop()
	held := new(Spool)
	s.close = append(s.close, held.Close)
	if err := tarToZip(held, s.in); held.err != nil {
		return nil, held.err
	} else if err != nil {
		return nil, op.BadInput("%s: %w; was the download cut short?", s.name, err)
	}
	content, err := held.Reader()
	if err != nil {
		return nil, err
	}
	return zip.NewReader(content, content.Size())
}

func tarToZip(w io.Writer, r io.Reader) error {
	from, to := tar.NewReader(r), zip.NewWriter(w)
	for range maxEntries {
		h, err := from.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, r) // to gzip's checksum
			return cmp.Or(err, to.Close())
		} else if err != nil {
			return err
		} else if h.Typeflag != tar.TypeReg {
			continue
		}
		f, err := to.CreateHeader(&zip.FileHeader{Name: path.Clean("/" + h.Name)[1:], Method: zip.Store})
		if err == nil {
			_, err = io.Copy(f, from)
		}
		if err != nil {
			return err
		}
	}
	return errTooMany
}

// maxEntries bounds the files that are searched for tables.
const maxEntries = 100_000

var errTooMany = fmt.Errorf("it has more than %d files", maxEntries)

// shallowest returns the files whose paths match, of the first level of folders that has any. It passes over what macOS and
// other systems hide among people's files.
func shallowest(files fs.FS, match func(name string) bool) (found []string, err error) {
	const maxLevels = 8
	for level, dirs, seen := 0, []string{"."}, 0; level < maxLevels && len(found) == 0; level++ {
		var below []string
		for _, dir := range dirs {
			entries, err := fs.ReadDir(files, dir)
			if seen += len(entries); err != nil && level == 0 {
				return nil, err
			} else if seen > maxEntries {
				return nil, errTooMany
			}
			for _, e := range entries {
				switch name := e.Name(); {
				case strings.HasPrefix(name, ".") || strings.HasPrefix(name, "~$") || name == "__MACOSX":
				case e.IsDir():
					below = append(below, path.Join(dir, name))
				case match(path.Join(dir, name)):
					found = append(found, path.Join(dir, name))
				}
			}
		}
		dirs = below
	}
	return found, nil
}

var (
	textName     = regexp.MustCompile(`(?i)\.(csv|tsv|txt)$`)
	tableName    = regexp.MustCompile(`(?i)\.(csv|tsv|txt|tab|xlsx|parquet|geojson|json|ndjson|jsonl|zip)(\.gz)?$`)
	documentName = regexp.MustCompile(`(?i)^(read_?me|licen[cs]e|citations?|rights|copyright|notice|changelog|terms)\b.*\.txt$|` +
		`^(datapackage|metadata|manifest)\.json$|\.credits\.txt$`)
)

func isTable(name string) bool {
	return tableName.MatchString(name) && !documentName.MatchString(path.Base(name))
}

func isText(name string) bool { return isTable(name) && textName.MatchString(name) }

// members opens the tables of a zip or a folder that has no meta.xml.
func (s *source) members(files fs.FS) (members []*source, dir string, err error) {
	names, err := shallowest(files, isTable)
	switch {
	case err != nil:
		return nil, "", op.BadInput("%s: %w", s.name, err)
	case len(names) == 0:
		return nil, "", op.BadInput("%s has no meta.xml, and no file that is named like a table (.csv, .tsv, .txt, .xlsx, .parquet, .json)",
			s.name)
	case s.depth > 1:
		return nil, "", op.BadInput("%s is a zip in a zip in a zip; unpack it", s.name)
	}
	// One text is the table, and any other files beside it are about it.
	if texts := slices.DeleteFunc(slices.Clone(names), func(n string) bool { return !isText(n) }); len(texts) == 1 {
		names = texts
	}
	if len(names) > 3 { // occurrences, events and measurements
		return nil, "", s.refuseTables(len(names))
	}
	// What can't be listed has been refused above, or isn't read anyway.
	s.unread, _ = shallowest(files, func(name string) bool { return isTable(name) && !slices.Contains(names, name) })
	for _, name := range names {
		m := &source{ctx: s.ctx, name: s.name + ": " + name, sheet: s.sheet, depth: s.depth + 1}
		m.raw = func() (io.ReadCloser, error) { return files.Open(name) }
		in, err := m.raw()
		if err != nil {
			return nil, "", op.BadInput("%s: %w", s.name, err)
		}
		s.close = append(s.close, in.Close, m.Close)
		format := ""
		if isText(name) {
			format = formatText
		}
		if err := m.start(in, name, format); err != nil {
			return nil, "", err
		}
		members = append(members, m)
	}
	return members, path.Dir(names[0]), nil
}

// hasTableOnTop reports whether a text lies in no folder. It then counts, and not an archive deep below it.
func hasTableOnTop(files fs.FS) bool {
	names, _ := shallowest(files, isText)
	return len(names) > 0 && path.Dir(names[0]) == "."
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
	members, _, err := s.members(files)
	if err != nil || len(members) > 1 {
		return nil, cmp.Or(err, op.BadInput("%s is an archive, where a single table is needed", s.name))
	}
	return members[0].table(rename, check, true)
}

// openBareArchive takes a zip without meta.xml if it holds one table, as GBIF's simple downloads do. It also takes one
// whose headings show a table of occurrences, with one of events or of measurements or both.
func (s *source) openBareArchive(files fs.FS, rename *renamer) (dataset, error) {
	members, dir, err := s.members(files)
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
		switch t, role := (textTable{m.name, m.open, rename, checkLinked}), roleOf(m, rename); {
		case role == measurementsField && d.extensions == nil:
			d.extensions = []extension{{measurementsField, t}}
		case role == "events" && d.events == nil:
			d.events = t
		case role == "occurrences" && d.occurrences == nil:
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

// roleOf says what a text's headings show it to hold, or returns "".
func roleOf(s *source, rename *renamer) (role string) {
	check := func(at place, cols []column) error {
		switch {
		case hasColumn(cols, "measurementType") && !hasColumn(cols, "scientificName") && checkLinked(at, cols) == nil:
			role = measurementsField
		case checkOccurrences(at, cols) == nil:
			role = "occurrences"
		case hasColumn(cols, "eventID"):
			role = "events"
		default:
			role = ""
			return errEnough
		}
		return nil
	}
	// Its faults are left to the reading that counts.
	_ = textTable{s.name, s.open, rename, check}.each(new(Summary), func(row) error { return errEnough })
	return role
}
