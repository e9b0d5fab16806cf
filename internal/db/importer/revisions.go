package importer

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/index"
	"tidewater/internal/store/prolly"
)

// Made ids start with an archive's package id, and so may have its revision. To leave that out would change the ids that
// have been made. So the rows of another revision get those of the one that was imported. See journal/rows-under-new-ids.md.

// revised matches EML's scope.identifier.revision, and an early IPT's UUID/eml-1.xml.
var revised = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^([^/]+\.\d+\.)\d+$|^(.+/eml-)[\d.]+xml$`)
})

var versioned = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)^(.+[-_./ ](?:v|version|rev)[-_./ ]?)\d[\d.]*$`) })

// seriesOf returns a package id up to its revision, or "" if it has none.
func seriesOf(name string) string {
	if m := versioned().FindStringSubmatch(name); m != nil {
		return m[1]
	} else if m := revised().FindStringSubmatch(name); m != nil {
		return m[1] + m[2]
	}
	return ""
}

// revises reports whether two tables are revisions of one archive.
func (t Table) revises(other Table) bool {
	return t.Title != "" && strings.EqualFold(t.Title, other.Title) && seriesOf(t.Dataset) != "" && seriesOf(t.Dataset) == seriesOf(other.Dataset)
}

// A renaming replaces the start of some documents' keys. The zero one replaces none.
type renaming struct{ from, to []byte }

func (n renaming) of(key []byte) (_ []byte, renamed bool) {
	if rest, ok := bytes.CutPrefix(key, n.from); ok && n.from != nil {
		return slices.Concat(n.to, rest), true
	}
	return key, false
}

func errOtherRevision(is, was string) error {
	return op.BadInput("the atlas has records of %q, of which %q may be another revision, so nothing was imported; "+
		"if it is, give --dataset %[1]q; if it is another data set, give --dataset %[2]q", was, is)
}

// findRevision has the input's ids renamed to those of the last other revision that this member has imported.
func (p *plan) findRevision(ctx context.Context, s Scope) error {
	series := seriesOf(s.Name)
	if !s.Package || series == "" {
		return nil
	}
	var last entry
	var name string
	known := false
	err := p.reader.eachStanding(ctx, s.under(s.Name), p.idsToRead(), func([]byte, idHistory) { known = true })
	if err != nil || known {
		return err
	}
	err = p.reader.eachStanding(ctx, []byte(s.Prefix+series), p.idsToRead(), func(id []byte, h idHistory) {
		revision, _, _ := strings.Cut(string(id[len(s.Prefix+series):]), ":")
		if e := h.lastImport(); (name == "" || e.number > last.number) && seriesOf(series+revision) == series {
			last, name = e, series+revision
		}
	})
	if err != nil || name == "" {
		return err
	} else if !p.Table.revises(last.label.Table) {
		return errOtherRevision(s.Name, name)
	}
	p.renaming = renaming{index.DocKey(nil, s.under(s.Name)), index.DocKey(nil, s.under(name))}
	return nil
}

// checkOthersRevisions looks for a few new rows under the nearest revisions, which another member may have imported.
func (p *plan) checkOthersRevisions(ctx context.Context, s Scope, ids [][]byte) error {
	const before, after = 24, 8
	rest := strings.TrimSuffix(s.Name, ".xml")
	stem := strings.TrimRight(rest, "0123456789")
	own, err := strconv.Atoi(rest[len(stem):])
	if !s.Package || seriesOf(s.Name) == "" || err != nil {
		return nil
	}
	var keys prolly.Keys
	names := map[string]string{}
	for n := max(own-before, 0); n <= own+after; n++ {
		for i := 0; i < len(ids) && n != own; i++ {
			name := stem + strconv.Itoa(n) + s.Name[len(rest):]
			key := append(index.DocKey(nil, s.under(name)), ids[i][len(s.under(s.Name)):]...)
			keys, names[string(key)] = append(keys, key), name
		}
	}
	keys = slices.CompactFunc(settle.SortKeys(keys), bytes.Equal)
	states, _, err := p.records.states(ctx, keys)
	for i, state := range states {
		if state.Live() {
			return errOtherRevision(s.Name, names[string(keys[i])])
		}
	}
	return err
}
