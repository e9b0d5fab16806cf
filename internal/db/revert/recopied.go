package revert

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/prolly"
)

// A copy that came before its past may have been made again after that. The second has replaced values which the first
// never saw, and loses whatever the first does. So undoing the first would leave neither, until the second is undone.

// recopies finds such second copies of a target's commits. It is safe for concurrent use, and must be closed.
type recopies struct {
	db     *atlas.DB
	target *target

	mu      sync.Mutex
	origins map[history.Tip]bool // of the target's copies, without hashes
	after   *history.Past
	parents map[record.Dot]*history.Version // of later copies; nil for those that have seen no more
	opened  history.Version
	under   *view.Snapshot // of that version, which is the last parent that was read
}

func numberOf(d record.Dot) history.Tip { return history.Tip{Writer: d.Writer, Seq: d.Seq} }

func (c *recopies) close() {
	if c.under != nil {
		c.under.Close()
		c.under = nil
	}
}

// isIn reports whether a record has one that has not been undone.
func (c *recopies) isIn(ctx context.Context, key []byte, u undoing) (found bool, err error) {
	u.now.stored.Sources(func(s record.Source) {
		if s.Copy && !found && err == nil {
			found, err = c.is(ctx, key, u, s)
		}
	})
	return found, err
}

func (c *recopies) is(ctx context.Context, key []byte, u undoing, s record.Source) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.origins == nil {
		c.origins, c.parents = map[history.Tip]bool{}, map[record.Dot]*history.Version{}
		c.after = history.NewPast(ctx, c.db.Reader(), c.target.last().Version())
		for _, commit := range c.target.commits {
			c.origins[numberOf(commit.Origin())] = commit.IsCopy()
		}
	}
	if !c.origins[numberOf(s.Kin().Commit)] || c.after.Has(s.Dot) {
		return false, c.after.Err()
	}
	parent, err := c.parentOfSecond(ctx, s.Dot)
	if parent == nil {
		return false, err
	}
	return c.lacksReplaced(ctx, key, u, *parent)
}

// lacksReplaced reports whether a second copy's parent has a value that the target's doesn't, and in whose place the
// record has the target's.
func (c *recopies) lacksReplaced(ctx context.Context, key []byte, u undoing, parent history.Version) (bool, error) {
	stored, err := c.stateAt(ctx, key, parent)
	if errors.Is(err, core.ErrCollected) || stored.Crowded() {
		return true, nil
	} else if err != nil {
		return false, err
	}
	under, err := readState(stored, nil)
	return slices.ContainsFunc(under.cells, func(v cell) bool {
		if v.isMark() {
			return under.live() && !u.now.live() && !u.before.live()
		}
		return (u.stands(v.field) || u.stands(stampField)) && !v.removal && !c.origins[numberOf(v.origin)] && !u.before.has(v) && !u.now.has(v)
	}), err
}

func (c *recopies) stateAt(ctx context.Context, key []byte, v history.Version) (_ record.State, err error) {
	if c.under == nil || !c.opened.Equal(v) {
		c.close()
		if c.under, err = c.db.Views.Snapshot(ctx, v, wholeStates); err != nil {
			return nil, err
		}
		c.opened = v
	}
	states, err := c.under.States(ctx, prolly.Keys{key})
	if err != nil {
		return nil, err
	}
	return states[0], nil
}

// parentOfSecond returns the parent of a later copy's run, or nil if that has seen no more than the target.
func (c *recopies) parentOfSecond(ctx context.Context, d record.Dot) (*history.Version, error) {
	if parent, known := c.parents[d]; known {
		return parent, nil
	}
	own, err := c.db.Commits.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	if err != nil || len(own) == 0 {
		return nil, err
	}
	more, err := c.hasMore(ctx, own[0].Parent)
	if err != nil {
		return nil, err
	} else if c.parents[d] = nil; more {
		c.parents[d] = &own[0].Parent
	}
	return c.parents[d], nil
}

// hasMore reports whether a copy's parent has a commit that the target has neither seen nor copied. That of one which another
// member made of the same file meanwhile doesn't.
func (c *recopies) hasMore(ctx context.Context, parent history.Version) (bool, error) {
	for _, t := range parent.Tips {
		seen := c.after.Seq(t.Writer)
		if seen >= t.Seq {
			continue
		}
		runs, err := c.db.Commits.FindRuns(ctx, []history.Stretch{history.StretchTo(seen, t)})
		if err = cmp.Or(err, c.after.Err()); err != nil {
			return false, err
		}
		for _, run := range runs {
			for seq := max(run.First, seen+1); seq <= min(run.Last, t.Seq); seq++ {
				if !c.origins[numberOf(run.Origin(record.Dot{Writer: run.Writer, Seq: seq}))] {
					return true, nil
				}
			}
		}
	}
	return false, nil
}
