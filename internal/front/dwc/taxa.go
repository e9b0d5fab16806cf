package dwc

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
)

// taxonTerms are the columns that a classification is made of.
var taxonTerms = []string{"taxonID", "parentNameUsageID", "acceptedNameUsageID", "scientificName", "scientificNameAuthorship", "taxonRank",
	"genus", "family", "order", "class", "phylum", "kingdom"}

// ImportTaxa commits the classification in a Taxon table, or in an archive that has one. Of the options, it uses
// Stdin and Name.
func ImportTaxa(ctx context.Context, db tidewater.DB, path string, how tidewater.TaxaOptions, o Options) (res tidewater.TaxaResult, err error) {
	failure := new(ioWatch)
	defer func() { err = failure.or(err) }()
	src, err := openSource(ctx, path, o.Name, "", o.Stdin, failure)
	if err != nil {
		return res, err
	}
	defer src.Close()
	t, err := src.taxonTable()
	if err != nil {
		return res, err
	}
	var lines scratch.Spool
	defer lines.Close()
	if err := writeTaxa(ctx, t, &lines); err != nil {
		return res, err
	}
	r, err := lines.Reader()
	if err != nil {
		return res, err
	}
	if res, err = db.ImportTaxa(ctx, r, how); errors.Is(err, op.ErrBadInput) {
		err = fmt.Errorf("%s: %w", src.name, err)
	}
	return res, err
}

func writeTaxa(ctx context.Context, t table, w io.Writer) error {
	out := bufio.NewWriterSize(w, 256<<10)
	var taxon object.Object
	err := t.each(new(Summary), func(r row) error {
		taxon = taxon[:0]
		for _, f := range r.fields {
			if slices.Contains(taxonTerms, f.Name) {
				taxon = append(taxon, f)
			}
		}
		if !taxon.Has("taxonID") && r.link != "" {
			taxon = taxon.Set("taxonID", object.Quoted(r.link))
		}
		_, err := out.Write(append(taxon.AppendJSON(out.AvailableBuffer()), '\n'))
		return cmp.Or(err, ctx.Err())
	})
	return cmp.Or(err, out.Flush())
}

func checkTaxa(at rawtable.Place, cols []column) error {
	if !hasColumn(cols, "taxonID") || !hasColumn(cols, "scientificName") || !hasColumn(cols, "parentNameUsageID", "acceptedNameUsageID") {
		return op.BadInput("%v: a table of taxa needs the columns taxonID and scientificName, "+
			"and parentNameUsageID or acceptedNameUsageID", at)
	}
	return nil
}

var taxonFile = object.LazyRegexp(`(?i)(^|/)tax(on|a)\.(csv|tsv|txt)$`)

func (s *source) taxonTable() (table, error) {
	rename := newRenamer(nil)
	if s.format != formatArchive {
		return s.table(rename, checkTaxa, false)
	}
	files, err := s.unpack()
	if err != nil {
		return nil, err
	}
	for _, isWanted := range []func(string) bool{isMeta, taxonFile().MatchString, isTable} {
		switch found, err := shallowest(files, isWanted); {
		case err != nil:
			return nil, op.BadInput("%s: %w", s.name, err)
		case len(found) > 1:
			return nil, op.BadInput("%s has both %q and %q; unpack it, and import the taxa by themselves", s.name, object.Clip(found[0], 80), object.Clip(found[1], 80))
		case len(found) == 1 && isMeta(found[0]):
			return s.describedTaxa(files, found[0], rename)
		case len(found) == 1:
			m, err := s.openMember(files, found[0])
			if err != nil {
				return nil, err
			}
			s.close = append(s.close, m.Close)
			return m.table(rename, checkTaxa, false)
		}
	}
	return nil, op.BadInput("%s has no meta.xml, and no table of taxa", s.name)
}

// describedTaxa returns the Taxon table that a meta.xml names.
func (s *source) describedTaxa(files fs.FS, metaPath string, rename *renamer) (table, error) {
	var m terms.Meta
	if err := rawtable.ReadXML(files, metaPath, &m); err != nil {
		return nil, op.BadInput("%s: meta.xml: %w", s.name, err)
	}
	for _, t := range append([]terms.MetaTable{m.Core}, m.Extensions...) {
		if terms.LocalName(t.RowType) == "Taxon" {
			return archiveTable{MetaTable: t, archive: s.name, files: files, dir: path.Dir(metaPath), rename: rename}, nil
		}
	}
	return nil, op.BadInput("%s has no Taxon table: meta.xml gives its core as %q; records go in with `import`", s.name, m.Core.RowType)
}
