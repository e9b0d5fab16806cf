package atlas

import (
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/roots"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A line says less than its edit must. The rest comes from its record, here, so that every interface writes the same.

// complete returns a patch or a delete as it is to be committed on a live record. collected is nil, unless
// the state is a later one than that of the commit's parent, whose past it then is.
func complete(e record.Edit, state record.State, collected *history.Past) (record.Edit, error) {
	if e.Op != record.Patch {
		return e, nil
	}
	if len(e.Fields) == 0 && collected == nil {
		if kept, ok := state.Keeping(e.ID); ok {
			return kept, nil
		}
	}
	if other := record.LackingCoordinate(e.Fields); other != nil && collected != nil && !wasAsItIs(state, other, collected) {
		return e, op.BadInput("the %s of record %q at that root is no longer known, as the root has been collected; give both coordinates",
			other, e.ID)
	}
	return e.WithWholePosition(state), nil
}

// wasAsItIs reports whether a field is known to have had the same values in an earlier version.
func wasAsItIs(state record.State, field record.Name, past *history.Past) bool {
	for _, f := range state.Values() {
		if f.Field == field.String() {
			return !slices.ContainsFunc(f.Values, func(v record.Value) bool { return v.Displaced || !past.Has(v.Dot) })
		}
	}
	return roots.IsUnchangedSince(state, past)
}

// withinRow returns a patch or a delete that acts only on the sources of a row, and on nothing that lies under it. Under a
// corrected row lies its own record, so there it also acts on what this folder wrote. kept says that the row may be in a kept area.
func (f *editFolder) withinRow(v *view.View, e record.Edit, row view.Coverage, kept bool,
	eachShare func(func(record.Share) error) error) (record.Edit, error) {
	if e.Op == record.Restore || len(e.Scope().Origins) > 0 {
		return e, nil
	}
	var origins []record.Dot
	effect := record.EffectOf(record.Commit{}, e)
	err := eachShare(func(s record.Share) error {
		if s.Holds() && (e.Op == record.Delete || isPatched(s, effect)) {
			origins = append(origins, s.Origin)
		}
		return nil
	})
	scope := record.ScopeOf(origins...).Sparing(e.Scope().Spared...)
	scope.Undoes = !row.Replaces                              // or another's patch of the row that it replaced would be left as a record by itself
	if row.Replaces && (e.Op == record.Delete || !f.inBulk) { // an update ends no conflict that it has not shown
		s, _ := f.db.Commits.State()
		scope.Writers, scope.Hides = slices.DeleteFunc(s.OwnWriters(), func(w record.Writer) bool { return !v.MayBeSettled(w) }), kept
	}
	return e.Within(scope), err
}

// isPatched reports whether a patch may change a share.
func isPatched(s record.Share, patch record.Effect) bool {
	return s.Mark.Stands() || s.Omits || len(patch.On(s).Fields) < len(s.Fields)
}
