package revert

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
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
	stays := func(p history.Part) bool { return history.IsCarriedIn(first.Message, p.OriginWriter) }
	early, oldest := earlyParts(parts, stays)
	for i, p := range slices.Backward(parts) {
		carried := stays(p)
		commits, err := db.ReadRun(ctx, p.Info, func(d record.Dot, e record.Edit) error {
			switch {
			case d.Seq < p.From || d.Seq > p.To || e.Op == record.Seen:
				return nil
			case early[i]: // any edit that is undone counts before this one
				return add(0, record.NewSeen(e.ID, nil))
			case carried: // none does, as the record's states can't tell the two apart
				return add(oldest, record.NewSeen(e.ID, nil))
			}
			return add(len(t.commits)+int(p.To-d.Seq), e)
		})
		if err != nil {
			return err
		} else if early[i] {
			t.carried = append(t.carried, p.EndTip())
			continue
		}
		commits = commits[p.From-p.First : p.To-p.First+1]
		slices.Reverse(commits)
		t.commits = append(t.commits, commits...)
	}
	t.commits = append(t.commits, first)
	return t.checkOutsideLedger(db.Config().Signer.PublicKey())
}

// earlyParts says which of a rescue's parts stay, and build only on others that do, and so count as coming before it.
// It also returns the place that the rescue's first commit has after all the rest.
func earlyParts(parts []history.Part, stays func(history.Part) bool) (early []bool, oldest int) {
	early, from := make([]bool, len(parts)), map[record.Writer]uint64{}
	isLate := func(t history.Tip) bool { return from[t.Writer] > 0 && t.Seq >= from[t.Writer] }
	for i, p := range parts {
		if early[i] = stays(p) && !slices.ContainsFunc(p.Parent.Tips, isLate); !early[i] {
			from[p.Writer], oldest = cmp.Or(from[p.Writer], p.From), oldest+int(p.To-p.From+1)
		}
	}
	return early, oldest + 1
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
	runs, err := db.FindRuns(ctx, want)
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

// checkOutsideLedger refuses a rescue of this member's own imports. Its ledger must learn of each that is undone, or the
// same file would leave its rows out, and a revert names only one command.
func (t *target) checkOutsideLedger(self [32]byte) error {
	i := slices.IndexFunc(t.commits, func(c atlas.Logged) bool {
		return c.Kind != history.Edit && (c.Marked && c.Author == self || atlas.HasMark(c.Origin().Writer, self)) &&
			!history.IsCarriedIn(t.first().Message, c.Origin().Writer)
	})
	if i < 0 {
		return nil
	}
	return op.BadInput("rescue %s has imports that this member made, such as %s, and those are undone one by one, so nothing "+
		"was undone; revert its commits as log lists them, the newest first", t.last().Hash.Short(), t.commits[i].Hash.Short())
}
