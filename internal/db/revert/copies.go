package revert

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// mostRedone bounds a chain of reverts, which a member could close into a ring.
const mostRedone = 64

// UndoneCopies traces reverts to the copies that they have undone, by way of any reverts of reverts.
type UndoneCopies struct {
	DB *atlas.DB
	// Find returns the commit that stands for an origin, if that is of interest.
	Find func(origin record.Dot) (c atlas.Logged, found bool, err error)
	// Visit gets the origin of each such copy.
	Visit func(origin record.Dot)
}

// Of traces one commit, which need not be a revert.
func (u UndoneCopies) Of(ctx context.Context, c atlas.Logged) error { return u.trace(ctx, c, 1) }

// trace follows a revert to its target, which is undone at an odd depth, and redone at an even one.
func (u UndoneCopies) trace(ctx context.Context, c atlas.Logged, depth int) error {
	if c.Kind != history.Revert || c.IsCopy() || depth > mostRedone {
		return nil
	}
	last, found, err := u.Find(c.Target)
	mayEndRescue := last.Kind == history.Edit && last.Before == 1 && last.Edits == 0
	if err != nil || !found || !last.IsCopy() && last.Kind != history.Revert && !mayEndRescue {
		return err
	}
	var t target
	if err := t.readCommits(ctx, u.DB, last.Tip(), func(_, _ []byte) error { return nil }, func() error { return nil }); err != nil {
		return err
	}
	for _, part := range t.commits {
		if part.IsCopy() && depth%2 == 1 {
			u.Visit(part.Origin())
		} else if part.After > 0 { // the last part stands for its command
			continue
		} else if err := u.trace(ctx, part, depth+1); err != nil {
			return err
		}
	}
	return nil
}
