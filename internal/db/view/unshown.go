package view

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A record shows one value of each conflict. Only a choice may take the others away, so a read must tell of them, and an
// edit whose author never chose must spare them.

// GetWhole is Get with the conflicts of a pending import. If what lies under that is out of reach, it returns the state
// that Get does, and whole is false.
func (db *Reader) GetWhole(ctx context.Context, version history.Version, id string) (_ record.State, whole bool, err error) {
	v, err := db.Open(ctx, version)
	if err != nil {
		return nil, false, err
	}
	defer v.Close()
	keys := prolly.Keys{index.DocKey(nil, []byte(id))}
	v.conflicts = true
	states, err := v.States(ctx, keys)
	if err == nil {
		return states[0], true, nil
	}
	if v.conflicts = false; errors.Is(err, op.ErrUnreachable) {
		if states, err := v.States(core.Offline(ctx), keys); err == nil {
			return states[0].WithoutUndoingsOfOthers(), false, nil
		}
	}
	return nil, false, err
}

// EachUnshown passes f the values that are in conflict with those of a record's state at a version. Each is valid
// during its call.
func (db *Reader) EachUnshown(ctx context.Context, version history.Version, id []byte, state record.State,
	f func(record.Name, record.Value)) error {
	return eachUnshown(state, func(with func(*settle.Crowd) error) error { return db.withCrowd(ctx, version, string(id), with) }, f)
}

func eachUnshown(state record.State, withCrowd func(func(*settle.Crowd) error) error, f func(record.Name, record.Value)) error {
	if !state.HasConflict() {
		return nil
	}
	var name record.Name
	var shown []byte
	pass := func(field string, v record.Value) error {
		if field == record.DeletedField {
			return nil
		} else if name == nil || name.String() != field {
			name = record.NameOf(field)
			shown = state.Lookup(name).AppendJSON(shown[:0])
		}
		if !bytes.Equal(v.JSON, shown) {
			f(name, v)
		}
		return nil
	}
	if state.Crowded() {
		return withCrowd(func(c *settle.Crowd) error { return c.EachConflict(pass) })
	}
	for _, c := range state.Conflicts() {
		for _, v := range c.Values {
			_ = pass(c.Field, v) // it never fails
		}
	}
	return nil
}

// Sparing returns a completed patch that leaves alone the unshown values of all fields but those that its author has
// chosen. A position is spared whole, and the events above one that loses a choice go with it.
func (v *View) Sparing(ctx context.Context, e record.Edit, chosen []byte, state record.State) (record.Edit, error) {
	if e.Op != record.Patch {
		return e, nil
	}
	unchosen := record.Without(e.Plain(), chosen)
	if len(unchosen) == 0 {
		return e, nil
	}
	var spared []record.Spare
	spare := func(origin record.Dot, name record.Name) {
		spared = append(spared, record.Spare{Origin: origin, Name: name})
		if other := record.OtherCoordinate(name.String()); other != "" {
			spared = append(spared, record.Spare{Origin: origin, Name: record.NameOf(other)})
		}
	}
	var omitted []record.Name
	key, moved := index.DocKey(nil, e.ID), map[record.Dot]bool{}
	withCrowd := func(f func(*settle.Crowd) error) error { return v.WithCrowd(ctx, key, f) }
	err := eachUnshown(state, withCrowd, func(name record.Name, value record.Value) {
		if IsEventField(name) && record.Names(chosen, name) {
			moved[value.Origin] = true
		} else if record.Contradicts(unchosen, name, value) {
			if spare(value.Origin, name); value.Displaced && record.TextOfJSON(value.JSON).IsNull() {
				omitted = append(omitted, name)
			}
		}
	})
	if err == nil && omitted != nil { // a conflict lists only the last of the puts that have left its field out
		err = v.EachShareOf(ctx, key, state)(func(s record.Share) error {
			for _, name := range omitted {
				if s.Omits && !record.Names(s.Fields, name) && !record.Names(s.Answered, name) {
					spare(s.Origin, name)
				}
			}
			return nil
		})
	}
	scope := e.Scope().Sparing(slices.DeleteFunc(spared, func(s record.Spare) bool { return moved[s.Origin] && IsEventField(s.Name) })...)
	if err == nil && !scope.Fits() {
		err = op.BadInput("record %q has too many values in conflict to leave them so; resolve its conflicts first", e.ID)
	}
	return e.Within(scope), err
}
