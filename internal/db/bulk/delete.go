package bulk

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Delete deletes each record that matches. If one would not match with another value of a conflict, to delete it would
// be to choose. It then stays, and the delete is one more conflict.
func Delete(ctx context.Context, db *atlas.DB, f index.Filter, o Options) (Result, error) {
	butTaxa := f
	butTaxa.Taxon = nil
	matcher, err := index.Compile(butTaxa)
	if err != nil {
		return Result{}, err
	}
	return eachMatch(ctx, db, f, o, func(c *correction, id []byte, state record.State) error {
		e := record.Edit{Op: record.Delete, ID: id}
		stays, err := c.count(e, state, func(name record.Name, v record.Value) bool {
			other := state.Showing(record.AppendField(nil, name, record.TextOfJSON(v.JSON)))
			return !matcher.Match(id, other) || len(f.Taxon) > 0 && !staysInTaxa(ctx, db, c.version, f.Taxon, id, state, other)
		})
		if err != nil {
			return err
		} else if stays {
			e = e.Within(record.ScopeOf())
		}
		return c.emit(e)
	})
}

// staysInTaxa reports whether another reading of a record that is in some taxa is known to be in them too.
func staysInTaxa(ctx context.Context, db *atlas.DB, v history.Version, taxa []string, id []byte, shown, other record.State) bool {
	scan := func(see func([]byte, record.State) bool) error {
		_ = see(id, shown) || see(id, other)
		return nil
	}
	m, err := index.Compile(index.Filter{Taxon: taxa})
	return err == nil && m.SettleTaxa(scan) == nil && db.Classify(ctx, v, m, scan) == nil && m.Match(id, other)
}
