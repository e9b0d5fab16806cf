package blame

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// maxTraced bounds the commits that are read to find the value before one conflict.
const maxTraced = 256

var errNoAncestor = errors.New("the values don't come from one value")

// ValueBefore returns, as JSON, the one value from which all of a conflict's values were made: null if the field had
// none. It returns nil if that can't be reached, or there is no such value, as when one side is an import over the other.
func ValueBefore(ctx context.Context, db *atlas.DB, id string, c record.Conflict) (before []byte) {
	if len(c.Values) > maxTraced || slices.ContainsFunc(c.Values, func(v record.Value) bool { return v.Displaced }) {
		return nil
	}
	ctx = forTracing(ctx)
	t := fieldTracer{db: db, key: index.DocKey(nil, []byte(id)), field: c.Field, standing: c.Values}
	sides := sidesOf(c)
	pasts := make([]*history.Past, len(sides))
	for i, d := range sides {
		parent, _, err := t.parent(ctx, d)
		if err != nil {
			return nil
		}
		pasts[i] = history.NewPast(ctx, db.Reader(), parent)
	}
	// Each side is followed back to the first values that another had seen. Those must all be the same.
	for side, d := range sides {
		others, seen := slices.Delete(slices.Clone(pasts), side, side+1), map[record.Dot]bool{}
		for todo := []record.Dot{d}; len(todo) > 0; todo = todo[1:] {
			replaced, err := t.replaced(ctx, todo[0])
			if err != nil {
				return nil
			}
			for _, old := range replaced {
				switch shared := slices.ContainsFunc(others, func(p *history.Past) bool { return p.Has(old.Dot) }); {
				case shared && before != nil && !bytes.Equal(before, old.JSON):
					return nil
				case shared:
					before = old.JSON
				case !seen[old.Dot]:
					seen[old.Dot], todo = true, append(todo, old.Dot)
				}
			}
		}
	}
	if slices.ContainsFunc(pasts, func(p *history.Past) bool { return p.Err() != nil }) {
		return nil
	}
	return before
}

// forTracing returns a context for reading earlier roots, which the caller can do without.
func forTracing(ctx context.Context) context.Context {
	ctx = fetch.AsBestEffort(ctx, nil) // that a parent is collected says nothing of the caller's root
	if spare := op.Spare(ctx, atlas.LookupTimeout); spare > 0 {
		return op.WithTimeout(ctx, spare)
	}
	return core.Offline(ctx)
}

// sidesOf returns the commits that made a conflict's values. Values that one restore has brought back together were not
// made from what it replaced, so the sides of such a conflict are their origins. If it has other values too, it has none.
func sidesOf(c record.Conflict) []record.Dot {
	var dots, origins []record.Dot
	for _, v := range c.Values {
		if origins = append(origins, v.Origin); !slices.Contains(dots, v.Dot) {
			dots = append(dots, v.Dot)
		}
	}
	switch len(dots) {
	case len(c.Values):
		return dots
	case 1:
		return origins
	}
	return nil
}

// A fieldTracer follows one field of one record back.
type fieldTracer struct {
	db     *atlas.DB
	key    []byte
	field  string
	traced int
	// standing has the conflict's own values, which no commit has replaced.
	standing []record.Value
}

// parent returns the parent of a dot's commit, and the run that has that commit.
func (t *fieldTracer) parent(ctx context.Context, d record.Dot) (history.Version, history.Info, error) {
	run, info, err := t.db.Commits.RunOf(ctx, d)
	switch {
	case err != nil:
		return history.Version{}, info, err
	case run.Commits[d.Seq-run.First].Time != d.Time:
		return history.Version{}, info, errOtherBranch
	case d.Seq == run.First:
		return run.Parent, info, nil
	}
	before, err := t.tip(ctx, info, d.Seq-1)
	return run.Parent.With(before), info, err
}

func (t *fieldTracer) tip(ctx context.Context, info history.Info, seq uint64) (history.Tip, error) {
	run, hashes, err := t.db.Merger().Commits(ctx, info)
	if err != nil {
		return history.Tip{}, err
	}
	return history.Tip{Writer: run.Writer(), Seq: seq, Hash: hashes[seq-run.First]}, nil
}

// replaced returns the values that a dot's commit wrote over. If there were none it returns a null, with the zero
// dot, which every past has.
func (t *fieldTracer) replaced(ctx context.Context, d record.Dot) ([]record.Value, error) {
	if t.traced++; t.traced > maxTraced {
		return nil, errNoAncestor
	}
	parent, run, err := t.parent(ctx, d)
	if err == nil {
		parent, err = t.db.Roots.Trusted(ctx, parent)
	}
	if err != nil {
		return nil, err
	}
	before, err := t.values(ctx, parent)
	if err != nil || len(before) == 0 {
		return []record.Value{{JSON: []byte("null")}}, err
	}
	// An import or a stale sheet leaves values standing, and was not made from those. To find all of them takes the commit's
	// edits, so only lists, which may be combined, pay for it.
	standing := t.standing
	if slices.ContainsFunc(before, func(v record.Value) bool { return v.JSON[0] == '[' }) {
		tip, err := t.tip(ctx, run, d.Seq)
		if err == nil {
			standing, err = t.values(ctx, parent.With(tip))
		}
		if err != nil || slices.ContainsFunc(standing, func(v record.Value) bool { return v.Displaced }) {
			return nil, cmp.Or(err, errNoAncestor)
		}
	}
	before = slices.DeleteFunc(before, func(was record.Value) bool {
		return slices.ContainsFunc(standing, func(is record.Value) bool { return is.Dot == was.Dot && is.Origin == was.Origin })
	})
	if len(before) == 0 {
		return nil, errNoAncestor
	}
	return before, nil
}

// state returns the record's state, with what pending imports displace.
func (t *fieldTracer) state(ctx context.Context, version history.Version) (record.State, error) {
	return stateAt(ctx, t.db, version, t.key, view.SnapshotOptions{Conflicts: true})
}

func (t *fieldTracer) values(ctx context.Context, version history.Version) ([]record.Value, error) {
	state, err := t.state(ctx, version)
	if err != nil {
		return nil, err
	} else if state.Crowded() {
		return nil, errNoAncestor
	}
	for _, field := range state.Values() {
		if field.Field == t.field && (state.Live() || t.field == record.DeletedField) {
			return field.Values, nil
		}
	}
	return nil, nil
}
