package atlas

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Only a settled root can hold both branches of a writer that has forked. In a
// head, each writer's pending commits follow on from the base in one line. Any
// other branch is carried, and no commit is let go of on the strength of its number.

// ErrForked matches an Advance to a root with another branch of a writer that has
// pending commits here. Once they are handed over, a root will hold both.
var ErrForked = errors.New("holds another branch")

// Ancestry returns what this peer knows of which commits descend from which.
func (db *DB) Ancestry() history.Ancestry { return db.ancestry }

// library is the history.Library of a DB. It never seals, so it may be used under writeMu.
type library struct{ *DB }

// Describe fetches and checks any run that fewer than two stations vouch for. A false description could pass for proof
// of a commit that was never made.
func (l library) Describe(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	held, err := l.shelved(want)
	if err != nil || len(history.Uncovered(want, held)) == 0 {
		return held, err
	}
	runs, err := l.withRemoteRuns(ctx, want, slices.Clone(held))
	if err != nil {
		return nil, err
	}
	claimed := slices.DeleteFunc(runs, l.runIndex.Has)
	vouched := l.cfg.Network.Vouched(ctx, claimed)
	if proved := append(held, vouched...); len(history.Uncovered(want, proved)) == 0 {
		return proved, nil
	}
	if err := l.Shelve(ctx, history.WithoutRuns(claimed, vouched)); err != nil {
		return nil, err
	}
	held, err = l.shelved(want)
	return append(held, vouched...), err
}

func (l library) shelved(want []history.Stretch) (held []history.Info, err error) {
	for _, stretch := range want {
		runs, err := l.runIndex.Runs(stretch)
		if err != nil {
			return nil, err
		}
		held = append(held, runs...)
	}
	return held, nil
}

func (l library) Hashes(ctx context.Context, run history.Info) ([]chunk.Hash, error) {
	_, hashes, err := l.merger.Commits(ctx, run)
	return hashes, err
}

// Gather returns the commits up to tips, of any branches, that base lacks. It
// fetches and shelves any run that this peer doesn't hold.
func (db *DB) Gather(ctx context.Context, base history.Root, tips []history.Tip) (parts []history.Part, err error) {
	if err := db.sealInTurn(ctx); err != nil {
		return nil, err
	}
	if tips, err = db.ancestry.Lacks(ctx, base, tips); err != nil {
		return nil, err
	}
	// This fetches all at once whatever follows on from the base.
	if _, err := db.cover(ctx, base, tips, nil); err != nil {
		return nil, err
	}
	ledger := history.NewLedger(ctx, db.reader, base)
	for _, tip := range tips {
		own, ok, err := db.line(ctx, ledger, tip, nil)
		if err == nil && !ok {
			own, err = db.ancestry.Branch(ctx, base, tip)
		}
		if err != nil {
			return nil, err
		}
		parts = append(parts, own...)
	}
	return parts, nil
}

// line returns the parts that lead from a base's last commit of a writer to tip, and reports whether this peer has such.
func (db *DB) line(ctx context.Context, base *history.Ledger, tip history.Tip, open *openRun) ([]history.Part, bool, error) {
	chain, err := base.Chain(tip.Writer)
	if err != nil || chain.Forked() || tip.Seq <= chain.Trunk.Seq {
		return nil, false, err
	}
	runs, err := db.runsWith(tip.Writer, chain.Trunk.Seq+1, open)
	parts, ok := history.Cover(runs, chain.Trunk.Seq, tip)
	return parts, ok && parts[0].Agrees(chain.Trunk), err
}

// leadsTo is LeadsTo with a given journal, or none.
func (db *DB) leadsTo(earlier, later history.Tip, open *openRun) (leads, known bool) {
	if earlier.Writer != later.Writer || earlier.Seq >= later.Seq {
		return earlier == later, true
	}
	runs, _ := db.runsWith(later.Writer, earlier.Seq+1, open) // what can't be read is not known
	parts, known := history.Cover(runs, earlier.Seq, later)
	return known && parts[0].Agrees(earlier), known
}

// partWays reports whether two commits of one writer are known to be on different branches.
func (db *DB) partWays(a, b history.Tip, open *openRun) bool {
	if a.Seq > b.Seq {
		a, b = b, a
	}
	leads, known := db.leadsTo(a, b, open)
	return known && !leads
}

// planTips returns how base comes to hold the commits up to tips.
func (db *DB) planTips(ctx context.Context, base history.Root, tips []history.Tip) (history.Plan, error) {
	offered, err := db.Gather(ctx, base, tips)
	if err != nil {
		return history.Plan{}, err
	}
	plan, _, err := db.ancestry.Plan(ctx, base, offered)
	if err != nil {
		return plan, err
	}
	planned := map[history.Tip]bool{}
	for _, p := range plan.Parts {
		planned[p.EndTip()] = true
	}
	for _, p := range offered {
		if !planned[p.EndTip()] && !slices.ContainsFunc(plan.Parts, func(q history.Part) bool {
			return q.Writer == p.Writer && q.From <= p.To && p.To <= q.To && q.Agrees(p.EndTip())
		}) {
			return plan, errLacksPast(p)
		}
	}
	return plan, nil
}

// ErrPastMissing matches a read of a version that lacks some of its own commits' past.
var ErrPastMissing = errors.New("builds on commits that this root does not hold")

func errLacksPast(p history.Part) error {
	return fmt.Errorf("commit %d of writer %s %w", p.From, p.Writer, ErrPastMissing)
}

// between returns how since comes to hold all the commits of root.
func (db *DB) between(ctx context.Context, since, root history.Root) (history.Plan, error) {
	tips, err := db.ancestry.Beyond(ctx, since, root)
	if err != nil {
		return history.Plan{}, err
	}
	return db.planTips(ctx, since, tips)
}

// mergeRoots returns the root of all that a and b hold. If a fork or a recompute request lies
// between them, one takes the other's commits: the recomputed one, as the other's trees may be wrong.
func (db *DB) mergeRoots(ctx context.Context, a, b history.Root) (history.Root, error) {
	onlyA, onlyB, err := history.RecomputedApart(ctx, db.reader, a, b)
	if err != nil {
		return a, err
	} else if onlyB {
		a, b = b, a
	}
	if diffable, err := db.ancestry.Diffable(ctx, a, b); err != nil {
		return a, err
	} else if diffable && !onlyA && !onlyB {
		return db.merger.Merge(ctx, a, b)
	}
	plan, err := db.between(ctx, a, b)
	if err != nil {
		return a, err
	}
	return db.apply(ctx, a, plan)
}

// astray returns those of the tips that root neither holds, nor is followed by in a line.
func (db *DB) astray(ctx context.Context, root history.Root, tips []history.Tip, open *openRun) ([]history.Tip, error) {
	var others []history.Tip
	ledger := history.NewLedger(ctx, db.reader, root)
	for _, tip := range tips {
		chain, err := ledger.Chain(tip.Writer)
		if err != nil {
			return nil, err
		}
		if chain.Forked() || tip.Seq <= chain.Trunk.Seq || db.partWays(chain.Trunk, tip, open) {
			others = append(others, tip)
		}
	}
	return db.ancestry.Lacks(ctx, root, others)
}

// checkBranches fails unless root can be the base of the head's pending commits. The caller holds writeMu.
func (db *DB) checkBranches(ctx context.Context, root history.Root, held []history.Tip) error {
	astray, err := db.astray(ctx, root, history.WithoutTips(db.state.Head.Tips, held), db.open)
	if err != nil || len(astray) == 0 {
		return err
	}
	// The next commit starts a new writer, or this one might add to its branch as fast as that is handed over.
	db.continuity.claim(db.state.Own.Tip)
	db.continuity.claim(db.state.Imports.Tip)
	return fmt.Errorf("root %s %w of writer %s than this peer does; sync again", root.Hash.Short(), ErrForked, astray[0].Writer)
}

// OwnLacking returns the ends of those of this member's own parts that root is not proved to hold, although it has
// their numbers. This peer may have the last copy of those, if its folder was cloned.
func (db *DB) OwnLacking(ctx context.Context, root history.Root, parts []history.Part) ([]history.Tip, error) {
	isOwn := map[record.Writer]bool{}
	own := slices.DeleteFunc(slices.Clone(parts), func(p history.Part) bool {
		if _, known := isOwn[p.Writer]; !known {
			isOwn[p.Writer] = db.isSelf(db.authorOf(ctx, p.Info))
		}
		return !isOwn[p.Writer]
	})
	return db.ancestry.Lacks(ctx, root, history.EndsOf(own))
}

// LeadsTo reports whether a commit is later or comes before it, and whether the runs on this peer can tell.
func (db *DB) LeadsTo(earlier, later history.Tip) (leads, known bool) {
	_, open := db.snapshot()
	return db.leadsTo(earlier, later, open)
}
