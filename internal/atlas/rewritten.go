package atlas

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/record"
)

// A revert may replace a later value of its own member's that equals the one to undo. Undoing a later commit leaves such values:
// those that it brings back, and those of that commit which it had no need to change. Any other has been written since.

// revertMessage always says that its commit is a revert, as the edits are those that anyone might make by hand.
func revertMessage(target chunk.Hash, message string) string {
	if message != "" {
		message = ": " + message
	}
	return fmt.Sprintf("Revert %.12s%s", target, message)
}

var saysRevert = regexp.MustCompile(`^Revert ([0-9a-f]{12})`)

// isRevert reports whether a dot is known to be that of a revert.
func (r *reverter) isRevert(ctx context.Context, d record.Dot) (bool, error) {
	if is, known := r.reverts[d]; known {
		return is, nil
	}
	run, _, err := runOf(r.inReach(ctx), r.db, d)
	r.reverts[d] = err == nil && saysRevert.MatchString(run.Commits[d.Seq-run.First].Message)
	return r.reverts[d], r.unlessOutOfReach(err)
}

// rewritten returns the fields to undo that have an equal value of this member's from a later commit, which is no revert. It leaves
// out a commit that has been undone, if it makes no difference to the record any more, and a revert has written to that.
func (u undoing) rewritten(ctx context.Context) (fields []string, err error) {
	if !u.after.Live() || !u.now.Live() || u.now.Crowded() || slices.Equal(u.after, u.now) {
		return nil, nil
	}
	now, differing := valuesOf(u.now), map[string]bool{}
	for _, name := range changedFields(u.after, u.now) {
		differing[name.String()] = true
	}
	later := map[record.Dot]bool{} // says whether a commit makes a difference
	for field, values := range now {
		for _, v := range values {
			if !u.past.Has(v.Dot) {
				later[v.Dot] = later[v.Dot] || differing[field]
			}
		}
	}
	equal := map[record.Dot][]string{}
	for _, name := range changedFields(u.before, u.after) {
		for _, v := range now[name.String()] {
			if !differing[name.String()] && !u.past.Has(v.Dot) && u.authors.IsOwn(ctx, v.Dot) {
				equal[v.Dot] = append(equal[v.Dot], name.String())
			}
		}
	}
	if len(equal) == 0 {
		return nil, nil
	}
	reverted := false
	for d := range later {
		if is, err := u.isRevert(ctx, d); err != nil {
			return nil, err
		} else if is {
			reverted = true
			delete(equal, d)
		}
	}
	for d, names := range equal {
		undone := false
		if reverted && !later[d] {
			if undone, err = u.isUndone(ctx, d); err != nil {
				return nil, err
			}
		}
		if !undone {
			fields = append(fields, names...)
		}
	}
	return fields, nil
}
