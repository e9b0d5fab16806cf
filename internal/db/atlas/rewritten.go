package atlas

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/credit"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// revertMessage always says that its commit is a revert, as the edits are those that anyone might make by hand.
// The member's text comes first, for scripts that look for it there.
func revertMessage(target chunk.Hash, text string) (string, error) {
	mark, gap := fmt.Sprintf("Revert %.12s", target), " "
	if text == "" {
		return mark, nil
	} else if strings.Contains(text, "\n") {
		gap = "\n" // or a last line that looks like a credit's would take the mark in
	}
	if mark = gap + "(" + mark + ")"; len(text+mark) > history.MaxMessage {
		return "", op.BadInput("the message is longer than %d bytes", history.MaxMessage-len(mark))
	}
	return text + mark, nil
}

var revertMark = regexp.MustCompile(`^Revert ([0-9a-f]{12})$|(?:^|\s)\(Revert ([0-9a-f]{12})\)$`)

// revertedBy returns the start of the root that a commit with this message undoes, or "" if it is no revert.
func revertedBy(message string) string {
	_, message = credit.Parse(message)
	if named := revertMark.FindStringSubmatch(message); named != nil {
		return named[1] + named[2]
	}
	return ""
}

// isRevert reports whether a dot is known to be that of a revert.
func (r *reverter) isRevert(ctx context.Context, d record.Dot) (bool, error) {
	if named, known := r.reverts[d]; known {
		return named != "", nil
	}
	run, _, err := r.db.RunOf(r.inReach(ctx), d)
	if r.reverts[d] = ""; err == nil {
		r.reverts[d] = revertedBy(run.Commits[d.Seq-run.First].Message)
	}
	return r.reverts[d] != "", r.unlessOutOfReach(err)
}

// rewritten returns the fields to undo that are as the commits left them, but only because a later commit that stands has made them so.
func (u undoing) rewritten(ctx context.Context, of *trails, at int) (fields []string, err error) {
	if u.after.Live() != u.now.Live() || u.now.Crowded() || slices.Equal(u.after, u.now) {
		return nil, nil
	}
	var asked []string
	if u.now.Live() {
		differing := changedFields(u.after, u.now)
		for _, name := range changedFields(u.before, u.after) {
			if _, differs := slices.BinarySearchFunc(differing, name, record.Name.Compare); !differs {
				asked = append(asked, name.String())
			}
		}
	} else if u.before.Live() {
		asked = []string{record.DeletedField}
	}
	now, t := valuesOf(u.now), trail{trails: of, at: at, values: map[record.Dot]map[string][]record.Value{}}
	for _, field := range asked {
		t.steps, t.asked = 0, map[lack]bool{}
		if is, err := t.isWritten(ctx, u.now, now, field, false); err != nil {
			return nil, err
		} else if is {
			fields = append(fields, field)
		}
	}
	if u.before.Live() || !u.now.Live() || len(fields) > 0 || len(u.writtenSince(ctx)) > 0 {
		return fields, nil
	}
	// To undo a creation deletes the record, and with it a later unset, or a put of only its id. Those have marked it as live.
	t.steps, t.asked = 0, map[lack]bool{}
	if is, err := t.isWritten(ctx, u.now, now, record.DeletedField, false); err != nil || !is {
		return nil, err
	}
	return []string{record.DeletedField}, nil
}
