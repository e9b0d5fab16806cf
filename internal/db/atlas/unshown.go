package atlas

import (
	"bytes"
	"context"
	"errors"

	"tidewater/internal/base/op"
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
func (db *DB) GetWhole(ctx context.Context, version history.Version, id string) (_ record.State, whole bool, err error) {
	v, err := db.view(ctx, version)
	if err != nil {
		return nil, false, err
	}
	defer v.close()
	keys := prolly.Keys{index.DocKey(nil, []byte(id))}
	v.conflicts = true
	states, err := v.states(ctx, keys)
	if err == nil {
		return states[0], true, nil
	}
	if v.conflicts = false; errors.Is(err, op.ErrUnreachable) {
		if states, err := v.states(Offline(ctx), keys); err == nil {
			return states[0], false, nil
		}
	}
	return nil, false, err
}

// EachUnshown passes f the values that are in conflict with those of a record's state at a version. Each is valid
// during its call.
func (db *DB) EachUnshown(ctx context.Context, version history.Version, id []byte, state record.State,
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

// sparing returns a patch that leaves alone the unshown values of some of its fields. A scope is one of origins, so the
// patch's other fields conflict with what those origins wrote too.
func (v *view) sparing(ctx context.Context, e record.Edit, unchosen []byte, state record.State) (record.Edit, error) {
	if len(unchosen) == 0 {
		return e, nil
	}
	withCrowd := func(f func(*settle.Crowd) error) error { return v.withCrowd(ctx, index.DocKey(nil, e.ID), f) }
	spared := map[record.Dot]bool{}
	err := eachUnshown(state, withCrowd, func(name record.Name, value record.Value) {
		if record.Contradicts(unchosen, name, value) {
			spared[value.Origin] = true
		}
	})
	if err != nil || len(spared) == 0 {
		return e, err
	}
	var origins []record.Dot
	effect := record.EffectOf(record.Commit{}, e)
	add := func(s record.Share) error { // an idle one too, or its value could come back
		if effect.Has(s.Origin) && !spared[s.Origin] && s.Holds() && isPatched(s, effect) {
			origins = append(origins, s.Origin)
		}
		return nil
	}
	if state.Crowded() {
		err = withCrowd(func(c *settle.Crowd) error { return c.Each(add) })
	} else {
		var shares []record.Share
		shares, err = state.Shares()
		for _, s := range shares {
			_ = add(s) // it never fails
		}
	}
	return e.Within(record.ScopeOf(origins...)), err
}

// unchosen returns those fields of a completed patch whose conflicts the author of its line has not chosen to end.
func (f *editFolder) unchosen(line, completed record.Edit) []byte {
	if completed.Op != record.Patch {
		return nil
	} else if f.inBulk {
		return completed.Plain()
	}
	return record.Without(completed.Plain(), line.Plain())
}
