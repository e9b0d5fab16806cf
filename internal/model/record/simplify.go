package record

import "slices"

// Simplified returns the put, patch or delete that a person would take e for. It is for showing, and leaves out the values
// that a Restore brings back hidden. A Seen has no effect, and is returned as it is.
func (e Edit) Simplified() Edit {
	switch e.Op {
	case Import:
		return Edit{Op: Put, ID: e.ID, Fields: e.Plain()}
	case Patch:
		e.Fields = e.Plain()
	case Delete, Withdraw:
		return Edit{Op: Delete, ID: e.ID}
	case Restore:
		state, _ := Apply(nil, nil, e, Commit{Dot: Dot{Seq: 1}}, func(Dot) bool { return false })
		if !state.Live() {
			return Edit{Op: Delete, ID: e.ID}
		}
		var names []Name
		for it := Iterate(EffectOf(Commit{}, e).Fields); it.Next(); {
			names = append(names, it.Name)
		}
		return Edit{Op: Patch, ID: e.ID, Fields: overlay(nulls(names), state.AppendShown(nil))}
	}
	return e
}

// Undoes reports whether the edit is a revert's.
func (e Edit) Undoes() bool { return e.Op == Restore || e.Op == Withdraw }

// IsAsSimplified reports whether a record shows what Simplified says after the edit, whatever it had before. It doesn't if
// a revert takes back only some commits' values, or brings back some that another commit may hide.
func (e Edit) IsAsSimplified() bool {
	if e.Op != Restore {
		return e.Op != Withdraw
	}
	r, _ := e.Restoration()
	mayBeHidden := func(s Share) bool { return len(s.Hiders) > 0 || s.Behind != Dot{} || s.Undone || s.Yields() }
	return len(r.Scope.Origins) == 0 && len(r.Besides) == 0 && !slices.ContainsFunc(r.Shares, mayBeHidden)
}

// SimplifiedBetween is Simplified for a revert's edit whose record is known before and after it. The patch has the fields
// that the edit names, and any others that it makes differ.
func (e Edit) SimplifiedBetween(before, after State) Edit {
	if !after.Live() {
		return Edit{Op: Delete, ID: e.ID}
	}
	var names []Name
	for it := Iterate(EffectOf(Commit{}, e).Fields); it.Next(); {
		names = append(names, it.Name)
	}
	for it := Iterate(overlay(before.AppendShown(nil), after.AppendShown(nil))); it.Next(); {
		if !before.Lookup(it.Name).Equal(after.Lookup(it.Name)) {
			names = append(names, it.Name)
		}
	}
	named := nulls(names)
	return Edit{Op: Patch, ID: e.ID, Fields: overlay(named, appendNamed(nil, after.AppendShown(nil), named, true))}
}
