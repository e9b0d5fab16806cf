package atlas

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A revert may replace a later value that equals the one to undo, so that commits can be undone newest first. Undoing a later commit
// leaves such values: those that it brings back, and those of that commit which it had no need to change. Either may hide a write that
// stands, and a put or import leaves no trace of a field that it removes. So the record is read as it was before those commits.

// maxTrail is how many commits are passed for one field, which is then left alone.
const maxTrail = 200

// trails has what later commits found of the records that a revert reads together.
type trails struct {
	*reverter
	keys  prolly.Keys
	found map[record.Dot]map[int]foundState // by place among keys
	size  int                               // of those states
}

// A foundState is a record as a later commit found it.
type foundState struct {
	record.State
	patched bool // by that commit
}

// A trail follows one of those records back from the head.
type trail struct {
	*trails
	at, steps int
	values    map[record.Dot]map[string][]record.Value // before each commit
	asked     map[lack]bool
}

// A lack is a field that a record is without, and a commit that may have removed it.
type lack struct {
	field string
	dot   record.Dot
}

// isWritten reports whether a later commit that stands may have written a field of s, which has these values. Reverts of later commits
// don't count, nor what has been undone. replaced says that a revert wrote over the field next, and so took its value for one that doesn't stand.
func (t *trail) isWritten(ctx context.Context, s record.State, all map[string][]record.Value, field string, replaced bool) (bool, error) {
	if t.steps++; s.Crowded() || t.steps > maxTrail {
		return true, nil
	} else if !s.Live() && field != record.DeletedField {
		if is, err := t.isWritten(ctx, s, all, record.DeletedField, false); is || err != nil {
			return is, err
		}
	}
	// An import that lacks the field stores nothing for it, and only displaces what is there.
	values := all[field]
	absent := !slices.ContainsFunc(values, func(v record.Value) bool { return !v.Displaced || !t.past.Has(v.Dot) })
	if absent {
		if values = t.mayHaveRemoved(all, field); len(values) > 0 {
			if only, err := t.onlyPatched(ctx, t.keys[t.at]); only || err != nil {
				return err != nil, err
			}
		}
	}
	for _, v := range values {
		if t.past.Has(v.Dot) {
			continue
		}
		revert, err := t.isRevert(ctx, v.Dot)
		passes := replaced && !absent
		if revert && !passes {
			var earlier bool
			earlier, err = t.undoesEarlier(ctx, v.Dot)
			passes = !earlier
		}
		if err == nil && !passes {
			passes, err = t.isUndone(ctx, v.Dot)
		}
		if err != nil || !passes && !absent {
			return true, err
		}
		before, known, err := t.before(ctx, v.Dot)
		if err != nil || !known || !passes && !before.patched {
			return true, err
		}
		if is, err := t.isWritten(ctx, before.State, t.values[v.Dot], field, revert && !replaced && !absent); is || err != nil {
			return is, err
		}
	}
	return false, nil
}

// mayHaveRemoved returns a value of each later commit in a record that has not been asked about a field yet. Any of them
// may be a put or import, or have written over one, as commits that were made apart don't have each other in their past.
func (t *trail) mayHaveRemoved(fields map[string][]record.Value, field string) (later []record.Value) {
	for _, values := range fields {
		for _, v := range values {
			if l := (lack{field, v.Dot}); !v.Displaced && !t.past.Has(v.Dot) && !t.asked[l] {
				later, t.asked[l] = append(later, v), true
			}
		}
	}
	slices.SortFunc(later, func(a, b record.Value) int { return a.Dot.Compare(b.Dot) })
	return later
}

// before returns the record as a later commit found it, unless that is collected or out of reach.
func (t *trail) before(ctx context.Context, d record.Dot) (s foundState, known bool, err error) {
	if _, asked := t.found[d]; !asked {
		if t.found[d], err = t.readBefore(t.inReach(ctx), d); errors.Is(err, ErrCollected) {
			err = nil
		}
	}
	if s, known = t.found[d][t.at]; known && t.values[d] == nil {
		t.values[d] = valuesOf(s.State)
	}
	return s, known, t.unlessOutOfReach(err)
}

// readBefore reads the records that a later commit edits, at its parent. It fails with a tooLarge once too much has been read.
func (t *trails) readBefore(ctx context.Context, d record.Dot) (map[int]foundState, error) {
	_, info, err := t.db.RunOf(ctx, d)
	if err != nil {
		return nil, err
	}
	found := map[int]foundState{}
	var key []byte
	commits, err := t.db.ReadRun(ctx, info, func(of record.Dot, e record.Edit) error {
		key = index.DocKey(key[:0], e.ID)
		if i, ok := slices.BinarySearchFunc(t.keys, key, bytes.Compare); ok && of.Seq == d.Seq {
			earlier, again := found[i]
			found[i] = foundState{patched: e.Op == record.Patch && (!again || earlier.patched)}
		}
		return nil
	})
	i := slices.IndexFunc(commits, func(c Logged) bool { return c.Dot == d })
	if err != nil || i < 0 {
		return nil, err
	}
	parent, err := t.db.Trusted(ctx, commits[i].Parent)
	if err != nil {
		return nil, err
	}
	views, closeViews, err := openViews(ctx, t.db, parent)
	if err != nil {
		return nil, err
	}
	defer closeViews()
	places := slices.Sorted(maps.Keys(found))
	var keys prolly.Keys
	for _, i := range places {
		keys = append(keys, t.keys[i])
	}
	states, err := t.statesAt(ctx, views[0], keys)
	if err != nil {
		return nil, err
	}
	for n, i := range places {
		found[i] = foundState{states[n], found[i].patched}
		t.size += len(states[n])
	}
	if t.size > maxHeldStates && len(t.keys) > 1 {
		return nil, tooLarge(t.size)
	}
	return found, nil
}
