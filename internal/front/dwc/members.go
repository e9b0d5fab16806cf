package dwc

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
)

// A member is a table in a zip or a folder.
type member struct {
	name string
	role role
}

// members returns the tables of a zip or a folder that has no meta.xml, starting with the likeliest to be of
// occurrences. The summary lists those that it leaves, which hold no records.
func (s *source) members(files fs.FS, rename *renamer) ([]member, error) {
	names, err := matching(files, func(name string) bool { return mayBeTable(files, name) }, false)
	switch {
	case err != nil:
		return nil, op.BadInput("%s: %w", s.name, err)
	case len(names) == 0:
		return nil, op.BadInput("%s has no meta.xml, and no file that is named like a table (.csv, .tsv, .txt, .xlsx, .parquet, .json)",
			s.name)
	case s.depth > 1:
		return nil, op.BadInput("%s is a zip in a zip in a zip; unpack it", s.name)
	case len(names) == 1:
		return []member{{names[0], ofOccurrences}}, nil
	}
	return s.judge(files, names, rename)
}

// judge finds the table of occurrences, and then what the others are beside it. It refuses a second, wherever that lies.
func (s *source) judge(files fs.FS, names []string, rename *renamer) ([]member, error) {
	main, start := s.likeliest(files, names, rename)
	members := []member{main}
	for _, name := range names {
		if name == main.name || s.quota.err != nil {
			continue
		}
		switch r, _ := s.roleOf(files, name, rename.mapping, start); r {
		case ofOccurrences:
			return nil, s.refuseSecond(main.name, name)
		case ofNotes, ofSpecies:
			s.unread = append(s.unread, name)
		default:
			members = append(members, member{name, r})
		}
	}
	return members, s.quota.err
}

// likeliest returns the file that is most like a table of occurrences. A glossary may pass for one under a title.
func (s *source) likeliest(files fs.FS, names []string, rename *renamer) (main member, start preview) {
	likelihood := []role{ofNotes, ofEvents, ofMeasurements, ofUnknown, ofMedia, ofSequences, ofSpecies, ofOccurrences}
	for i, best := 0, []int(nil); i < len(names) && s.quota.err == nil; i++ {
		r, p := s.roleOf(files, names[i], rename.mapping, preview{})
		if r == ofOccurrences && len(p.lines) <= len(p.rows)+1 {
			return member{names[i], r}, p
		} else if score := []int{slices.Index(likelihood, r), len(p.cols), len(p.rows)}; slices.Compare(score, best) > 0 {
			main, start, best = member{names[i], r}, p, score
		}
	}
	return main, start
}

const keepingIDs = "(if it was imported like this before and got ids made, give their part before the colon as --dataset)"

func (s *source) refuseSecond(first, second string) error {
	return op.BadInput("%s has occurrences in both %q and %q; unpack it, and import each that you need by itself "+keepingIDs,
		s.name, object.Clip(first, 80), object.Clip(second, 80))
}

func (s *source) refuseTables(members []member, odd member) error {
	return op.BadInput("%s has no meta.xml to say what its %d tables are, and %q may hold records that would be left out; unpack it, "+
		"and import each file of occurrences by itself, with --events and --measurements for the others "+keepingIDs,
		s.name, len(members), object.Clip(odd.name, 80))
}

// checkBeside refuses records that lie outside the folder of an archive. Inside it, meta.xml says what counts.
func (s *source) checkBeside(files fs.FS, meta string, rename *renamer) error {
	dir := path.Dir(meta)
	if dir == "." {
		return nil
	}
	others, err := matching(files, func(name string) bool {
		return !strings.HasPrefix(name, dir+"/") && (mayBeTable(files, name) || isMeta(name))
	}, false)
	if err != nil {
		return op.BadInput("%s: %w", s.name, err)
	}
	members, err := s.judge(files, append([]string{meta}, others...), rename)
	if err == nil && len(members) > 1 {
		return op.BadInput("%s has an archive in %q, and beside it %q, which may hold records that would be left out; "+
			"unpack it, and import each that you need by itself "+keepingIDs, s.name, object.Clip(dir, 80), object.Clip(members[1].name, 80))
	}
	return err
}

func (s *source) openMember(files fs.FS, name string) (*source, error) {
	m := &source{ctx: s.ctx, name: s.name + ": " + name, sheet: s.sheet, depth: s.depth + 1, quota: s.quota, watch: s.watch}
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

// keepMember opens a file that is closed with s.
func (s *source) keepMember(files fs.FS, name string) (*source, error) {
	m, err := s.openMember(files, name)
	if err == nil {
		s.close = append(s.close, m.Close)
	}
	return m, err
}

// onlyTable returns the one table in a zip.
func (s *source) onlyTable(rename *renamer, check tableCheck) (table, error) {
	files, err := s.unpack()
	if err != nil {
		return nil, err
	} else if s.in != nil && mainPart(files) != "" {
		return s.workbook(files, rename, check), nil
	}
	members, err := s.members(files, rename)
	if err != nil || len(members) > 1 {
		return nil, cmp.Or(err, op.BadInput("%s is an archive, where a single table is needed", s.name))
	}
	m, err := s.keepMember(files, members[0].name)
	if err != nil {
		return nil, err
	}
	return m.table(rename, check, true)
}

// openBareArchive takes a zip without meta.xml if it holds one table, as GBIF's simple downloads do. It also takes one
// whose headings show a table of occurrences, with at most one of events, and one of each extension.
func (s *source) openBareArchive(files fs.FS, rename *renamer) (dataset, error) {
	members, err := s.members(files, rename)
	if err != nil {
		return dataset{}, err
	}
	main, dir := members[0].name, path.Dir(members[0].name)
	m, err := s.keepMember(files, main)
	if err != nil {
		return dataset{}, err
	}
	d, err := m.dataset(rename, true)
	outer := readMetadata(files, path.Join(dir, "eml.xml"))
	d.name, d.credit, d.unreadable = cmp.Or(d.name, outer.name), cmp.Or(outer.credit, d.credit), cmp.Or(d.unreadable, outer.unreadable)
	for _, other := range members[1:] {
		if err == nil {
			m, err = s.keepMember(files, other.name)
		}
		if err != nil {
			return d, err
		} else if d.described || !other.role.isJoined() || m.format != formatText && m.format != formatWorkbook {
			return d, s.refuseTables(members, other)
		}
		var t table
		m.sheet = ""
		if t, err = m.table(rename, checkLinked, true); !isText(main) || !isText(other.name) || path.Dir(other.name) != dir {
			t = addedTable{table: t}
		}
		if !d.join(other.role, t) {
			return d, s.refuseTables(members, other)
		}
	}
	return d, err
}
