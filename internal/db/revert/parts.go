package revert

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A large command is several commits in a row, each a run of its own. Their headers count them. Old commits have no
// header, so the parts of an old import are known by their shape.

// oldPartBlocks is how many blocks an old import put in each commit.
const oldPartBlocks = 16

// previousPart returns the commit before c of the same command, if there is one.
func previousPart(ctx context.Context, db *atlas.DB, c core.Logged) (tip history.Tip, found bool, err error) {
	if c.Before == 0 && (c.Kind != history.Old || c.Run.First != c.Run.Last) {
		return tip, false, nil
	}
	// If a repair has copied only the later parts, they follow the original of an earlier one.
	for _, writer := range []record.Writer{c.Dot.Writer, c.Origin().Writer} {
		if tip = c.Parent.Tip(writer); tip.Seq == 0 {
			continue
		}
		run, info, err := db.Commits.RunOf(ctx, record.Dot{Writer: writer, Seq: tip.Seq})
		if err == nil && c.Kind == history.Old {
			found, err = sameOldImport(ctx, db, info, *c.Run)
		} else if err == nil {
			found = precedes(run.Commits[tip.Seq-run.First], tip, c)
		}
		if found || err != nil {
			return tip, found, err
		}
	}
	return tip, false, nil
}

// precedes reports whether the commit at tip is an earlier part of c's command.
func precedes(earlier history.Commit, tip history.Tip, c core.Logged) bool {
	if tip.Writer == c.Dot.Writer && earlier.Before+1 == c.Before && earlier.After == c.After+1 {
		return true // copies are counted anew, so their origins may have gaps
	}
	start := func(origin record.Dot, before uint32) record.Dot { origin.Seq -= uint64(before); return origin }
	origin := earlier.Origin(record.Dot{Time: earlier.Time, Writer: tip.Writer, Seq: tip.Seq})
	return earlier.Kind == c.Kind && earlier.Before < c.Before && start(origin, earlier.Before) == start(c.Origin(), c.Before)
}

// checkIsLast refuses a commit that is only a part of its command, and names the last one if that is in reach.
func checkIsLast(ctx context.Context, db *atlas.DB, c core.Logged) error {
	last := *c.Run
	if c.Kind == history.Old {
		var err error
		if last, err = lastOldPart(ctx, db, last); err != nil || last.Hash == c.Run.Hash {
			return err
		}
	} else if c.After == 0 {
		return nil
	} else if seq := c.Dot.Seq + uint64(c.After); heldOf(ctx, db, c.Dot.Writer) >= seq {
		_, last, _ = db.Commits.RunOf(ctx, record.Dot{Writer: c.Dot.Writer, Seq: seq}) // the refusal can do without
	}
	const refusal = "commit %s is only a part of an import or revert, so nothing was undone; to undo all of that, "
	if last.Last <= c.Dot.Seq {
		return op.BadInput(refusal+"sync, and revert the last of its commits that log lists", c.Hash.Short())
	}
	return op.BadInput(refusal+"revert %s", c.Hash.Short(), last.Tip)
}

// heldOf returns the number of a writer's last commit in the head, or 0 if that can't be read.
func heldOf(ctx context.Context, db *atlas.DB, w record.Writer) uint64 {
	return history.NewPast(ctx, db.Reader(), db.Head()).Seq(w)
}

// lastOldPart returns the last run in the head of the old command that a run belongs to.
func lastOldPart(ctx context.Context, db *atlas.DB, info history.Info) (history.Info, error) {
	for held := heldOf(ctx, db, info.Writer); info.First == info.Last && info.Last < held; {
		_, next, err := db.Commits.RunOf(ctx, record.Dot{Writer: info.Writer, Seq: info.Last + 1})
		if core.IsOffline(ctx) && errors.Is(err, op.ErrUnreachable) {
			if run, _ := db.LoadRun(ctx, info); run != nil && len(run.Blocks) < oldPartBlocks {
				break // the runs of an import come aboard together
			}
		}
		if err != nil {
			return info, err
		}
		if same, err := sameOldImport(ctx, db, info, next); !same {
			return info, err
		}
		info = next
	}
	return info, nil
}

// sameOldImport reports whether two runs, one after the other, are of one old import. Its commits have one time and
// message. Each but the last is full, or ends amid a record that is too large for one edit, which the next patches first.
func sameOldImport(ctx context.Context, db *atlas.DB, earlier, later history.Info) (bool, error) {
	if earlier.First != earlier.Last || later.First != later.Last || earlier.Time != later.Time ||
		earlier.Tip != later.Prev || !earlier.IsOld() || !later.IsOld() {
		return false, nil
	}
	a, errA := db.LoadRun(ctx, earlier)
	b, errB := db.LoadRun(ctx, later)
	if err := cmp.Or(errA, errB); err != nil || a.Commits[0].Message != b.Commits[0].Message {
		return false, err
	} else if len(a.Blocks) == oldPartBlocks {
		return true, nil
	}
	var endsWith []byte
	var startsWith record.Edit
	_, errA = db.ReadRun(ctx, earlier, func(_ record.Dot, e record.Edit) error { endsWith = append(endsWith[:0], e.ID...); return nil })
	_, errB = db.ReadRun(ctx, later, func(_ record.Dot, e record.Edit) error {
		if startsWith.Op == 0 {
			startsWith = e.Clone()
		}
		return nil
	})
	err := cmp.Or(errA, errB)
	return err == nil && startsWith.Op == record.Patch && bytes.Equal(startsWith.ID, endsWith), err
}
