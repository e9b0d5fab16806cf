package bulk

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Delete deletes each record that matches. If one would not match with another side of a conflict, to delete it would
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
		fails := func(fields []byte) bool {
			other := state.Showing(fields)
			return !matcher.Match(id, other) || len(f.Taxon) > 0 && !staysInTaxa(ctx, db, c.version, f.Taxon, id, state, other)
		}
		stays, err := c.count(e, state, &doubt{fails: fails})
		if err != nil {
			return err
		} else if stays {
			e = e.Within(record.ScopeOf())
		}
		return c.emit(e)
	})
}

// A doubt contests a delete if its record fails the filter with one unshown value, or with all those of one origin,
// of one writer, or of anyone. A position is tried only whole.
type doubt struct {
	fails        func(fields []byte) bool
	sides        map[record.Dot]record.Edit
	values, size int
	found        bool
}

func (d *doubt) add(name record.Name, v record.Value) {
	value := record.TextOfJSON(v.JSON)
	d.values, d.size = d.values+1, d.size+len(v.JSON)
	isWhole := record.OtherCoordinate(name.String()) == ""
	d.found = d.found || d.values > maxTried || d.size > maxHeld || isWhole && d.fails(record.AppendField(nil, name, value))
	if d.found {
		return
	} else if d.sides == nil {
		d.sides = map[record.Dot]record.Edit{}
	}
	d.sides[v.Origin] = d.sides[v.Origin].With(name, value)
	if isWhole {
		for _, by := range []record.Dot{{Writer: v.Origin.Writer}, {}} {
			d.sides[by] = d.sides[by].With(name, value)
		}
	}
}

func (d *doubt) contests() bool {
	for _, side := range d.sides {
		d.found = d.found || d.fails(side.Fields)
	}
	return d.found
}

// Unshown values that are too many to try, or too large to hold, leave a record in doubt.
const maxTried, maxHeld = 1024, 4 * record.MaxShown

// staysInTaxa reports whether another reading of a record that is in some taxa is known to be in them too.
func staysInTaxa(ctx context.Context, db *atlas.DB, v history.Version, taxa []string, id []byte, shown, other record.State) bool {
	scan := func(see func([]byte, record.State) bool) error {
		_ = see(id, shown) || see(id, other)
		return nil
	}
	m, err := index.Compile(index.Filter{Taxon: taxa})
	return err == nil && m.SettleTaxa(scan) == nil && db.Views.Classify(ctx, v, m, scan) == nil && m.Match(id, other)
}
