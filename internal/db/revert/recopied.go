package revert

import (
	"cmp"
	"context"
	"sync"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// A copy that came before its past may have been made again after that. The second has replaced values which the first
// never saw, and loses whatever the first does. So undoing the first would leave neither: only the second can be undone.

// recopies finds such second copies of a target's commits. It is safe for concurrent use.
type recopies struct {
	mu      sync.Mutex
	origins map[history.Tip]bool // of the target's copies, without hashes
	after   *history.Past
	judged  map[record.Dot]bool
}

func numberOf(d record.Dot) history.Tip { return history.Tip{Writer: d.Writer, Seq: d.Seq} }

// isIn reports whether a record has one.
func (c *recopies) isIn(ctx context.Context, db *atlas.DB, t *target, state record.State) (found bool, err error) {
	state.Sources(func(s record.Source) {
		if s.Copy && !found && err == nil {
			found, err = c.is(ctx, db, t, s)
		}
	})
	return found, err
}

func (c *recopies) is(ctx context.Context, db *atlas.DB, t *target, s record.Source) (bool, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.origins == nil {
		c.origins, c.judged = map[history.Tip]bool{}, map[record.Dot]bool{}
		c.after = history.NewPast(ctx, db.Reader(), t.last().Version())
		for _, commit := range t.commits {
			c.origins[numberOf(commit.Origin())] = commit.IsCopy()
		}
	}
	if is, known := c.judged[s.Dot]; known || !c.origins[numberOf(s.Kin().Commit)] || c.after.Has(s.Dot) {
		return is, c.after.Err()
	}
	is, err := c.hasSeenMore(ctx, db, s.Dot)
	if err == nil {
		c.judged[s.Dot] = is
	}
	return is, err
}

// hasSeenMore reports whether a copy builds on a commit that the target has neither seen nor copied. One that another
// member made of the same file meanwhile doesn't.
func (c *recopies) hasSeenMore(ctx context.Context, db *atlas.DB, d record.Dot) (bool, error) {
	own, err := db.FindRuns(ctx, []history.Stretch{{Writer: d.Writer, From: d.Seq, To: d.Seq}})
	if err != nil || len(own) == 0 {
		return false, err
	}
	for _, t := range own[0].Parent.Tips {
		seen := c.after.Seq(t.Writer)
		if seen >= t.Seq {
			continue
		}
		runs, err := db.FindRuns(ctx, []history.Stretch{history.StretchTo(seen, t)})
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
