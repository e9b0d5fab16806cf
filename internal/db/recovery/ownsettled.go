package recovery

import (
	"context"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Boats bring their commits again after the stations have gone back. Nobody brings a station's own.

// ownSettled is a station's own commits that have settled, but only in roots that it is to forget.
type ownSettled struct {
	lacks   []history.Stretch // all that the root lacks of the head's bases, whoever wrote it
	tips    []history.Tip
	parts   []history.Part
	partial bool // some of them are no longer in this folder
}

func (g goingBack) findOwn(ctx context.Context, db *atlas.DB, bases []chunk.Hash) (own ownSettled, err error) {
	var beyond history.Version
	for _, h := range bases {
		base, err := history.LoadRoot(ctx, g.store, h)
		if err != nil {
			return own, err
		}
		tips, err := history.Beyond(ctx, g.store, g.root, base)
		if beyond = beyond.With(tips...); err != nil {
			return own, err
		}
	}
	held := history.NewPast(ctx, g.store, history.Settled(g.root.Hash))
	for _, tip := range beyond.Tips {
		seq := held.Seq(tip.Writer)
		own.lacks = append(own.lacks, history.StretchTo(seq, tip))
		runs, err := db.Commits.RunsOf(tip.Writer, seq+1)
		if err != nil {
			return own, err
		}
		if db.Commits.HasWrittenAs(tip.Writer) || len(runs) > 0 && IsOwn(ctx, db, runs[0]) {
			parts, whole := history.Cover(runs, seq, tip)
			own.tips, own.parts, own.partial = append(own.tips, tip), append(own.parts, parts...), own.partial || !whole
		}
	}
	return own, held.Err()
}

// canKeep reports whether the commits build only on the root and on each other, so that they can be pending again.
func (g goingBack) canKeep(ctx context.Context, own ownSettled) bool {
	held := history.NewPast(ctx, g.store, history.Settled(g.root.Hash).With(own.tips...))
	return !own.partial && !slices.ContainsFunc(own.parts, func(p history.Part) bool {
		later, err := g.isLater(ctx, p.Parent)
		return later || err != nil || slices.ContainsFunc(p.Parent.Tips, func(t history.Tip) bool { return held.Seq(t.Writer) < t.Seq })
	})
}

func (own ownSettled) commits() (n int64) {
	for _, p := range own.parts {
		n += int64(p.To - p.From + 1)
	}
	return n
}
