package atlas

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
)

// A revert may replace a later value of its own member's that equals the one to undo. Undoing a later commit leaves such values:
// those that it brings back, and those of that commit which it had no need to change. Any other has been written since.

// rewritten returns, for each record, the fields that a later commit of this member's found as the commits to undo had left them, and wrote again.
func (r *reverter) rewritten(ctx context.Context, keys prolly.Keys, before, after, now []record.State) ([][]string, error) {
	suspects := map[record.Dot]map[int][]record.Name{}
	for i := range keys {
		for d, names := range (undoing{reverter: r, before: before[i], after: after[i], now: now[i]}).equalSince(ctx) {
			if suspects[d] == nil {
				suspects[d] = map[int][]record.Name{}
			}
			suspects[d][i] = names
		}
	}
	fields := make([][]string, len(keys))
	for d, byRecord := range suspects {
		records := slices.Sorted(maps.Keys(byRecord))
		var some prolly.Keys
		for _, i := range records {
			some = append(some, keys[i])
		}
		found, isRevert, err := r.foundBy(ctx, d, some)
		if errors.Is(err, op.ErrUnreachable) { // in doubt, they are left alone
			ctx = Offline(ctx)
		} else if err != nil {
			return nil, err
		} else if isRevert {
			continue
		}
		for n, i := range records {
			for _, name := range byRecord[i] {
				if err != nil || found[n].Live() && found[n].Lookup(name).Equal(after[i].Lookup(name)) {
					fields[i] = append(fields[i], name.String())
				}
			}
		}
	}
	return fields, nil
}

// foundBy returns some records as a dot's commit found them, unless its message says that it is a revert.
func (r *reverter) foundBy(ctx context.Context, d record.Dot, keys prolly.Keys) (found []record.State, isRevert bool, err error) {
	run, _, err := runOf(ctx, r.db, d)
	if err != nil || strings.Contains(run.Commits[d.Seq-run.First].Message, "Revert ") {
		return nil, true, err
	}
	var parent history.Version
	if parent, _, err = (&fieldTracer{db: r.db}).parent(ctx, d); errors.Is(err, errOtherBranch) {
		return nil, false, op.ErrUnreachable
	} else if err == nil {
		parent, err = r.db.Trusted(ctx, parent)
	}
	if err == nil {
		found, err = r.db.wholeStates(ctx, parent, keys)
	}
	return found, false, err
}

// equalSince returns, by commit, the fields to undo that have an equal value of this member's from a later one. It leaves out
// a commit that may have been undone: one that makes no difference to the record any more, while another has written a value back.
func (u undoing) equalSince(ctx context.Context) map[record.Dot][]record.Name {
	if !u.after.Live() || !u.now.Live() || u.now.Crowded() || slices.Equal(u.after, u.now) {
		return nil
	}
	now, differing := valuesOf(u.now), map[string]bool{}
	later, writesBack := map[record.Dot]bool{}, map[record.Dot]bool{} // the first says whether a commit makes a difference
	for _, name := range changedFields(u.after, u.now) {
		differing[name.String()] = true
	}
	for field, values := range now {
		for _, v := range values {
			if field == record.DeletedField || u.past.Has(v.Dot) {
				continue
			}
			if later[v.Dot] = later[v.Dot] || differing[field]; !differing[field] {
				writesBack[v.Dot] = true
			}
		}
	}
	equal := map[record.Dot][]record.Name{}
	for _, name := range changedFields(u.before, u.after) {
		for _, v := range now[name.String()] {
			if writesBack[v.Dot] && (later[v.Dot] || len(writesBack) == 1) && !differing[name.String()] && u.authors.IsOwn(ctx, v.Dot) {
				equal[v.Dot] = append(equal[v.Dot], name)
			}
		}
	}
	return equal
}
