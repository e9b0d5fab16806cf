package record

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
