package head

import (
	"cmp"
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// UnseenBy returns those of some commits that another doesn't descend from. Unlike a history.Past, it goes by hashes,
// and so tells the branches of a forked writer apart.
func (db *Commits) UnseenBy(ctx context.Context, commit history.Tip, tips []history.Tip) ([]history.Tip, error) {
	runs, err := db.FindRuns(ctx, []history.Stretch{history.StretchTo(commit.Seq-1, commit)})
	parts, found := history.Cover(runs, commit.Seq-1, commit)
	if !found {
		return nil, cmp.Or(err, op.Unreachable("no peer in reach has commit %s", commit.Hash.Short()))
	}
	// A base may hold other branches than the one that a tip is on.
	parent := parts[0].Parent
	if tips, err = db.Ancestry().VersionLacks(ctx, history.Version{Bases: parent.Bases}, tips); err != nil {
		return nil, err
	}
	return db.Ancestry().VersionLacks(ctx, parent.With(commit), tips)
}

// TwigOf returns the commit that an origin or a dot names, if a settled root has it beyond a fork of its writer.
// An origin has no twin, so the time tells. Otherwise the tip is zero.
func (db *Commits) TwigOf(ctx context.Context, root chunk.Hash, d record.Dot) (history.Tip, error) {
	base, err := history.LoadRoot(ctx, db.reader, root)
	if err != nil {
		return history.Tip{}, err
	}
	chain, err := history.NewLedger(ctx, db.reader, base).Chain(d.Writer)
	for _, twig := range chain.Twigs {
		if twig.Seq != d.Seq {
			continue
		}
		if c, err := db.ReadCommit(ctx, twig.Tip, nil); err != nil || c.Dot.Time == d.Time {
			return twig.Tip, err
		}
	}
	return history.Tip{}, err
}
