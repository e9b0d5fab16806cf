package revert

import (
	"cmp"
	"context"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A rescue, and a revert of many commands, is a bracket: a command of empty commits, whose last has also seen what the
// command wrote. To undo it is to undo each of those commands in turn.

func (t *target) isBracket() bool {
	kind := t.last().Kind
	return len(t.commits) > 1 && t.edits == 0 && (kind == history.Revert || kind == history.Edit && len(t.commits) == 2)
}

// inner returns the commits in a bracket, the newest first, and apart from them the copies that a rescue only carried.
func (t *target) inner(ctx context.Context, db *atlas.DB) (commits, carried []core.Logged, err error) {
	parts, err := partsBetween(ctx, db, t.commits[1].Version(), t.last().Parent)
	if err != nil {
		return nil, nil, err
	}
	isStray := func(c core.Logged) bool { // the copy of a bracket may have seen more than its original
		return t.last().Kind == history.Revert && (c.Kind != history.Revert || c.Time != t.last().Time)
	}
	for _, p := range slices.Backward(history.PastFirst(parts)) {
		run, err := db.ReadRun(ctx, p.Info, nil)
		if err != nil {
			return nil, nil, err
		}
		run = slices.DeleteFunc(run[p.From-p.First:p.To-p.First+1], isStray)
		if slices.Reverse(run); t.last().Kind == history.Edit && history.IsCarriedIn(t.first().Message, p.OriginWriter) {
			carried = append(carried, run...)
		} else {
			commits = append(commits, run...)
		}
	}
	return commits, carried, nil
}

func planBracket(ctx context.Context, db *atlas.DB, t *target, anyway bool) (*plan, error) {
	commits, carried, err := t.inner(ctx, db)
	if err == nil && t.last().Kind == history.Edit && !anyway {
		err = t.checkWhoseCopies(commits)
	}
	if err != nil {
		return nil, err
	}
	ids := map[string]bool{}
	err = blame.EditsOf(ctx, db, carried, func(_ int, e record.Edit) error {
		if e.Op != record.Seen {
			ids[string(e.ID)] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var rescued *history.Version
	if t.last().Kind == history.Edit {
		rescued = new(t.last().Parent)
	}
	p, err := planTurns(ctx, db, commandsOf(commits), rescued)
	if err == nil {
		p.named, p.carried = t.last(), ids
	}
	return p, err
}

// A rescue's copies keep their own parents, but what they changed is the head that they were added to. So each is read on
// that, with the copies before it and all that were only carried. To undo them all then leads back to that head.

// open returns the records as they were before or after a target.
func (p *plan) open(ctx context.Context, db *atlas.DB, t *target, root int) (*view.Snapshot, error) {
	v, err := db.Roots.Trusted(ctx, *cmp.Or(p.rescued, &t.parent))
	if err != nil {
		return nil, err
	}
	for i := 0; p.rescued == nil && root == after && i < len(t.commits); i++ {
		v = v.With(t.commits[i].Tip())
	}
	s, err := db.Views.Snapshot(ctx, v, wholeStates)
	if err == nil && p.rescued != nil {
		from := map[record.Writer]uint64{}
		for _, later := range p.targets[:t.turn+after-root] {
			from[later.first().Dot.Writer] = later.first().Dot.Seq
		}
		s.Omit(from)
	}
	return s, err
}

// leavesOnlyPatches reports whether the target wrote the row on which the record's other edits stand.
func (u undoing) leavesOnlyPatches() bool {
	return u.before.live() && len(u.before.cellsOf(stampField)) == 0 && len(u.after.cellsOf(stampField)) > 0
}

// Undoes returns the commits that a revert of the command with this last commit undoes. Those in a bracket follow its own.
func Undoes(ctx context.Context, db *atlas.DB, last history.Tip) ([]core.Logged, error) {
	t, err := readCommand(ctx, db, last, func(int, int, record.Edit) error { return nil }, func(*target) error { return nil })
	if err != nil {
		return nil, err
	} else if !t.isBracket() {
		return t.commits, nil
	}
	inner, _, err := t.inner(ctx, db)
	return slices.Concat(t.commits, inner), err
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
func (t *target) checkWhoseCopies(copies []core.Logged) error {
	isOthers := func(c core.Logged) bool { return c.Origin().Writer != copies[0].Origin().Writer }
	if history.TellsOfCarried(t.first().Message) || !slices.ContainsFunc(copies, isOthers) {
		return nil
	}
	return op.BadInput("rescue %s or its file is from an earlier version, which didn't note the commits that a folder only carried for "+
		"current members, so nothing was undone; revert the unwanted commits as log lists them, the newest first, or give --anyway "+
		"to undo all %d", t.last().Hash.Short(), len(copies))
}
