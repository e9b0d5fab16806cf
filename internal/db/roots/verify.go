package roots

import (
	"context"
	"errors"
	"fmt"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/audit"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Report is what verifying found. Its counts are of the settled base.
type Report struct {
	audit.Report
	Commits int64 // settled again
}

// A Check examines the settled root under a version, and adds to a report.
type Check func(ctx context.Context, base history.Root, report *Report) error

// Verify checks that a version's pending commits are what their authors signed,
// and makes the given checks of its base. It fails only if a check can't be made.
func (db *Registry) Verify(ctx context.Context, version history.Version, checks ...Check) (report Report, err error) {
	if err := db.commits.SealInTurn(ctx); err != nil {
		return report, err
	}
	defer db.Hold(version.Bases...)()
	base, err := db.Base(ctx, version)
	if err != nil {
		err = db.asProblem(&report, "the root", err)
	} else {
		err = db.asProblem(&report, "pending commits", db.checkPending(ctx, base, version))
		for _, check := range checks {
			if !errors.Is(err, op.ErrUnreachable) { // or there can be no verdict, and the timeout is spent
				err = errors.Join(err, check(ctx, base, &report))
			}
		}
	}
	if ctx.Err() != nil {
		return Report{}, context.Cause(ctx)
	}
	return report, err
}

// isFinding tells an error that shows something to be wrong from one that only kept a check from being made.
func (db *Registry) isFinding(err error) bool {
	return err != nil && !errors.Is(err, context.Canceled) && !chunk.IsFault(err) &&
		!errors.Is(err, core.ErrCollected) && (!errors.Is(err, op.ErrUnreachable) || db.reader.Alone())
}

// asProblem adds err to the report if it is a finding, and returns it otherwise.
func (db *Registry) asProblem(report *Report, where string, err error) error {
	if !db.isFinding(err) {
		return err
	}
	report.Add(fmt.Sprintf("%s: %v", where, err))
	return nil
}

func (db *Registry) checkPending(ctx context.Context, base history.Root, version history.Version) error {
	parts, err := db.Parts(ctx, base, version.Tips, nil)
	if err != nil {
		return err
	}
	return settle.Each(ctx, len(parts), func(ctx context.Context, i int) error {
		_, _, err := db.Merger().ReadRun(ctx, parts[i].Info, func(_ record.Dot, e record.Edit) error { return e.Validate() })
		return err
	})
}

// CheckTrees is the Check of a root's hashes, shape and indexes on this peer, which fetches what it lacks.
func (db *Registry) CheckTrees(ctx context.Context, base history.Root, report *Report) error {
	return db.CheckTreesBy(ctx, base, report, func(ctx context.Context, o audit.Order, found func(audit.Finding)) error {
		reader := audit.NewReader(ctx, o, db.reader, db.reader)
		return settle.Each(ctx, len(o.Segments), func(ctx context.Context, i int) error {
			finding, err := reader.Read(ctx, i)
			if db.isFinding(err) {
				finding = audit.Finding{Segment: i, Problem: err.Error()}
			} else if err != nil {
				return err
			}
			found(finding)
			return nil
		})
	})
}

// CheckTreesBy is CheckTrees with another crew to read the segments.
func (db *Registry) CheckTreesBy(ctx context.Context, base history.Root, report *Report, crew audit.Crew) error {
	segments, err := audit.Segments(ctx, db.reader, base)
	if err != nil {
		return db.asProblem(report, "the top tree and log", err)
	}
	found, err := audit.Check(ctx, base, segments, crew)
	report.Include(found)
	return err
}

// CheckCommits returns the Check that a root is what its commits settle to. It
// starts from a trusted root, and its cost follows the commits beyond that.
func (db *Registry) CheckCommits(trusted chunk.Hash) Check {
	return func(ctx context.Context, base history.Root, report *Report) error {
		defer db.Work()()
		defer db.Hold(trusted)()
		since, err := db.Base(ctx, history.Settled(trusted))
		if err != nil {
			return err
		}
		if contains, err := db.Ancestry().Contains(ctx, base, since); err != nil {
			return db.asProblem(report, "the log", err)
		} else if !contains {
			return op.BadInput("root %s has commits that %s lacks; start from an older root", trusted.Short(), base.Hash.Short())
		}
		plan, err := db.Between(ctx, since, base)
		if err != nil {
			return db.asProblem(report, "the commits", err)
		}
		for _, p := range plan.Parts {
			report.Commits += int64(p.To - p.From + 1)
		}
		settled, err := db.Merger().Apply(ctx, since, plan)
		if err == nil && settled != base {
			report.Add(fmt.Sprintf("the commits in the log of root %s settle to %s instead: it is made up, or was merged wrongly", base.Hash, settled.Hash))
		}
		return db.asProblem(report, "the commits", err)
	}
}
