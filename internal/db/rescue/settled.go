package rescue

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A peer that is shut out can't ask which commits of its base the stations have. They may have been restored since, or
// the base may be from the wrong side of a split. So its file has all its own commits that are aboard, and tells how each
// of their bases follows from an earlier root. Whoever commits the file passes over what has settled, and puts the rest
// on the newest of those roots that is left.

// withSteps describes the bases of a file's commits in its first line, and adds the settled ones if it is for those.
func withSteps(ctx context.Context, db *atlas.DB, head history.Version, others []history.Part, use purpose, first *begin) (_ []history.Part, err error) {
	var settled []history.Part
	if use == forShutOut {
		if settled, err = ownSettled(ctx, db, head, others); err != nil {
			return nil, err
		}
	}
	parts := slices.Concat(settled, others)
	l, err := newLadder(ctx, db, history.BasesOf(history.RunsOf(parts), head.Bases...))
	if err != nil {
		return nil, err
	}
	l.sort(parts)
	first.Own, first.Steps = formatTips(history.Version{}.With(history.EndsOf(settled)...).Tips), l.steps(ctx)
	return parts, nil
}

// ownSettled returns this member's commits in the head's base, as far as they can be read here and are not among the
// given parts. Those that a boat has carried count as its own, as their boat may be gone.
// No damage to them may keep the pending ones aboard.
func ownSettled(ctx context.Context, db *atlas.DB, head history.Version, given []history.Part) (parts []history.Part, err error) {
	ctx = core.Offline(ctx)
	base, err := history.LoadRoot(ctx, db.Store(), head.Bases[0])
	if err != nil {
		return nil, nil
	}
	isOwn, isBoat := map[record.Writer]bool{}, !db.Config().Ashore && !db.Config().Salvage
	err = history.RunIndex{Store: db.Store()}.EachInParts(func(run history.Info) error {
		if _, known := isOwn[run.Writer]; known {
			return nil
		}
		if own := recovery.IsOwn(ctx, db, run) || db.Commits.HasWrittenAs(run.Writer); own || recovery.IsAnothers(ctx, db, run) {
			isOwn[run.Writer] = own || isBoat && !db.IsRevoked(ctx, run)
		}
		return context.Cause(ctx)
	})
	if err = history.SkipUnreadable(err); err != nil {
		return nil, err
	}
	before := map[record.Writer]uint64{}
	for _, p := range given {
		if from, ok := before[p.Writer]; !ok || p.From < from {
			before[p.Writer] = p.From
		}
	}
	var want []history.Stretch
	maps.DeleteFunc(isOwn, func(_ record.Writer, own bool) bool { return !own })
	for w := range isOwn {
		tip, _ := base.Tip(ctx, db.Store(), w)
		if from, ok := before[w]; ok {
			tip.Seq = min(tip.Seq, from-1)
		}
		if tip.Seq > 0 {
			want = append(want, history.Stretch{Writer: w, From: 1, To: tip.Seq})
		}
	}
	aboard, err := partsOf(db, want, func(history.Info) bool { return false })
	for _, p := range aboard {
		if commits, err := db.ReadRun(ctx, p.Info, func(record.Dot, record.Edit) error { return nil }); err == nil {
			p.End = commits[p.To-p.First].Hash
			parts = append(parts, p)
		}
	}
	return parts, cmp.Or(err, context.Cause(ctx))
}

// settledAlready returns those of a file's commits that the stations' newest root holds.
func (c *committer) settledAlready(ctx context.Context, commits []history.Tip) ([]history.Tip, error) {
	if err := c.db.Config().AwaitHead(ctx); err != nil {
		return nil, err
	}
	if c.newest = (history.Version{Bases: c.db.Head().Bases}); c.options.Newest != nil {
		root, err := c.options.Newest(ctx)
		if err != nil {
			return nil, explainNoStation(err)
		}
		c.newest = history.Settled(root)
	}
	lacking, err := c.db.Commits.Lacks(ctx, c.newest, commits)
	return history.WithoutTips(commits, lacking), err
}
