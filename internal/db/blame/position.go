package blame

import (
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// OtherCoordinates returns, as JSON, the coordinate that each value of a conflict in latitude or longitude was
// reported with. That is nil for a value of which it can't be told. state is the record's.
func OtherCoordinates(ctx context.Context, db *atlas.DB, id string, state record.State, c record.Conflict) [][]byte {
	t := fieldTracer{db: db, key: index.DocKey(nil, []byte(id)), field: record.OtherCoordinate(c.Field)}
	var held []record.Value
	for _, field := range state.Values() {
		if field.Field == t.field {
			held = field.Values
		}
	}
	ctx, others := forTracing(ctx), make([][]byte, len(c.Values))
	for i, v := range c.Values {
		if at := slices.IndexFunc(held, func(o record.Value) bool { return o.Dot == v.Dot && o.Origin == v.Origin }); at >= 0 {
			others[i] = held[at].JSON
		} else if others[i] = t.shownBy(ctx, reportOf(v)); others[i] == nil && !state.Crowded() {
			others[i] = undisputed(held, c, v)
		}
	}
	return others
}

// reportOf returns the commit in which a value was reported. That is its origin if a revert has
// brought it back. A copy stands for its original, whose time it has, and which may be lost.
func reportOf(v record.Value) record.Dot {
	if v.Origin.Time != v.Dot.Time {
		return v.Origin
	}
	return v.Dot
}

// shownBy returns what the field showed at the root of a dot's commit, or nil if that is out of reach.
func (t *fieldTracer) shownBy(ctx context.Context, d record.Dot) []byte {
	if t.traced++; t.traced > maxTraced {
		return nil
	}
	parent, run, err := t.parent(ctx, d)
	if err == nil {
		parent, err = t.db.Roots.Trusted(ctx, parent)
	}
	if err != nil {
		return nil
	}
	tip, err := t.tip(ctx, run, d.Seq)
	if err != nil {
		return nil
	}
	state, err := t.state(ctx, parent.With(tip))
	if err != nil {
		return nil
	}
	if value := state.Field(t.field); value != nil {
		return value
	}
	return []byte("null")
}

// undisputed returns the one value that is held, unless it was written by a rival of v in c.
func undisputed(held []record.Value, c record.Conflict, v record.Value) []byte {
	if len(held) == 0 {
		return []byte("null")
	}
	wrote := func(side record.Value) bool {
		return side.Origin != v.Origin && side.Origin.Writer == held[0].Origin.Writer
	}
	if len(held) > 1 || slices.ContainsFunc(c.Values, wrote) {
		return nil
	}
	return held[0].JSON
}
