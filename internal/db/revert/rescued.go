package revert

import (
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// isRescue reports whether the target's parts are the two empty commits that a rescue writes around its copies.
func (t *target) isRescue() bool {
	return len(t.commits) == 2 && t.last().Kind == history.Edit && t.first().Edits+t.last().Edits == 0
}

// readRescued puts between those two the commits that only the last has seen. It passes add their edits, and their places.
// The edits of copies that were only carried stay, and are passed as ones that change nothing.
func (t *target) readRescued(ctx context.Context, db *atlas.DB, add func(part int, e record.Edit) error) error {
	first := t.first()
	parts, err := partsBetween(ctx, db, first.Version(), t.last().Parent)
	if err != nil {
		return err
	}
	parts, t.commits, t.rescue = history.PastFirst(parts), t.commits[:1], true
	for _, p := range slices.Backward(parts) {
		carried := history.IsCarriedIn(first.Message, p.OriginWriter)
		commits, err := db.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
			switch {
			case d.Seq < p.From || d.Seq > p.To || e.Op == record.Seen:
				return nil
			case carried: // any edit that is undone counts before this one
				return add(0, record.NewSeen(e.ID, nil))
			}
			return add(len(t.commits)+int(p.To-d.Seq), e)
		})
		if err != nil {
			return err
		} else if carried {
			t.carried = append(t.carried, p.EndTip())
			continue
		}
		commits = commits[p.From-p.First : p.To-p.First+1]
		slices.Reverse(commits)
		t.commits = append(t.commits, commits...)
	}
	t.commits = append(t.commits, first)
	return nil
}

// undoneWriters returns the writers of a rescue's copies that are undone. None of them has any other commit.
func (t *target) undoneWriters() map[record.Writer]bool {
	writers := map[record.Writer]bool{}
	for _, c := range t.commits[1 : len(t.commits)-1] {
		writers[c.Dot.Writer] = true
	}
	return writers
}

// leavesOnlyPatches reports whether the target wrote the row on which the record's other edits stand.
func (u undoing) leavesOnlyPatches() bool {
	return u.before.live() && len(u.before.cellsOf(stampField)) == 0 && len(u.after.cellsOf(stampField)) > 0
}

// partsBetween returns the commits up to a later version's tips that an earlier one lacks.
func partsBetween(ctx context.Context, db *atlas.DB, earlier, later history.Version) (parts []history.Part, err error) {
	past := history.NewPast(ctx, db.Reader(), earlier)
	var want []history.Stretch
	for _, tip := range later.Tips {
		if held := past.Seq(tip.Writer); held < tip.Seq {
			want = append(want, history.StretchTo(held, tip))
		}
	}
	if past.Err() != nil {
		return nil, past.Err()
	}
	runs, err := db.Commits.FindRuns(ctx, want)
	if err != nil {
		return nil, err
	}
	byWriter := history.ByWriter(runs)
	for _, s := range want {
		own, whole := history.Cover(byWriter[s.Writer], s.From-1, later.Tip(s.Writer))
		if !whole {
			return nil, op.Unreachable("no peer in reach has the commits of writer %s", s.Writer)
		}
		parts = append(parts, own...)
	}
	return parts, nil
}

// checkWhoseCopies refuses a rescue that doesn't say which of its writers' commits were only carried.
func (t *target) checkWhoseCopies() error {
	copies := t.commits[1 : len(t.commits)-1]
	isOthers := func(c core.Logged) bool { return c.Origin().Writer != copies[0].Origin().Writer }
	if history.TellsOfCarried(t.first().Message) || !slices.ContainsFunc(copies, isOthers) {
		return nil
	}
	return op.BadInput("rescue %s or its file is from an earlier version, which didn't note the commits that a folder only carried for "+
		"current members, so nothing was undone; revert the unwanted commits as log lists them, the newest first, or give --anyway "+
		"to undo all %d", t.last().Hash.Short(), len(copies))
}

// checkOutsideLedger refuses a rescue of this member's own imports. Its ledger must learn of each that is undone, or the
// same file would leave its rows out, and a revert names only one command.
func (t *target) checkOutsideLedger(self [32]byte) error {
	i := slices.IndexFunc(t.commits, func(c core.Logged) bool {
		return c.Kind != history.Edit && (c.Marked && c.Author == self || core.HasMark(c.Origin().Writer, self))
	})
	if i < 0 {
		return nil
	}
	return op.BadInput("rescue %s has imports that this member made, such as %s, and those are undone one by one, so nothing "+
		"was undone; revert its commits as log lists them, the newest first", t.last().Hash.Short(), t.commits[i].Hash.Short())
}
