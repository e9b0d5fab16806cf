package revert

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A rescue that is committed again may copy an edit a second time, so that it replaces values which have come ashore since.
// The two copies are one value, so undoing the first takes both away, and only a revert of the second brings those back.

// replacedByLaterCopy returns the fields in which such a copy of the target has replaced values that the target's root lacks.
func (r *reverter) replacedByLaterCopy(ctx context.Context, id []byte, u undoing) (fields names, _ error) {
	for _, s := range u.now.shares {
		if !s.Copy || !hasValues(s) || !u.isLaterCopy(s.Source) {
			continue
		}
		replaced, err := r.arrivedUnder(ctx, id, u, s.Dot)
		if err != nil {
			return nil, err
		}
		held := unite(heldBy(s))
		for _, c := range replaced.cells {
			if isField(c.field) && !c.removal && !u.now.has(c) && !u.before.has(c) && (s.Stamp != 0 || held.has(c.field)) {
				fields = append(fields, c.field)
			}
		}
	}
	return unite(fields), nil
}

// isLaterCopy reports whether a source is not the target's, but is kin to one that is.
func (u undoing) isLaterCopy(s record.Source) bool {
	hasKin, hasIt := false, false
	u.after.stored.Sources(func(o record.Source) { hasKin, hasIt = hasKin || o.Kin() == s.Kin(), hasIt || o.Dot == s.Dot })
	u.before.stored.Sources(func(o record.Source) { hasKin = hasKin && o.Kin() != s.Kin() })
	return hasKin && !hasIt
}

// arrivedUnder returns the part of a record that a copy was made on, and that the target's root has not seen.
func (r *reverter) arrivedUnder(ctx context.Context, id []byte, u undoing, copied record.Dot) (state, error) {
	parent, err := r.rivals.parentOf(ctx, copied)
	if parent == nil {
		return state{}, err
	}
	known := history.NewPast(ctx, r.db.Reader(), r.target.last().Version())
	if all, err := known.HasVersion(*parent); all || err != nil {
		return state{}, err
	}
	stored, err := r.db.Get(ctx, *parent, string(id))
	if err != nil || stored.Crowded() {
		return state{}, err
	}
	under, err := readState(stored, nil)
	arrived := slices.DeleteFunc(under.shares, func(s record.Share) bool { return known.Has(s.Dot) || u.isLaterCopy(s.Source) })
	return alone(arrived...), cmp.Or(err, known.Err())
}
