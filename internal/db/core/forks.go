package core

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Only a settled root can hold both branches of a writer that has forked. In a
// head, each writer's pending commits follow on from the base in one line. Any
// other branch is carried, and no commit is let go of on the strength of its number.

// ErrForked matches an Advance to a root with another branch of a writer that has
// pending commits here. Once they are handed over, a root will hold both.
var ErrForked = errors.New("holds another branch")

// Ancestry returns what this peer knows of which commits descend from which.
func (db *Core) Ancestry() history.Ancestry { return db.ancestry }

// Library is the history.Library of a DB. It never seals, so it may be used under WriteMu.
type Library struct{ *Core }

// Describe fetches and checks any run that fewer than two stations vouch for. A false description could pass for proof
// of a commit that was never made.
func (l Library) Describe(ctx context.Context, want []history.Stretch) ([]history.Info, error) {
	held, err := l.shelved(want)
	if err != nil || len(history.Uncovered(want, held)) == 0 {
		return held, err
	}
	runs, err := l.WithRemoteRuns(ctx, want, slices.Clone(held))
	if err != nil {
		return nil, err
	}
	claimed := slices.DeleteFunc(runs, l.RunIndex.Has)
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

func (l Library) shelved(want []history.Stretch) (held []history.Info, err error) {
	for _, stretch := range want {
		runs, err := l.RunIndex.Runs(stretch)
		if err != nil {
			return nil, err
		}
		held = append(held, runs...)
	}
	return held, nil
}

func (l Library) Hashes(ctx context.Context, run history.Info) ([]chunk.Hash, error) {
	_, hashes, err := l.merger.Commits(ctx, run)
	return hashes, err
}

// Gather returns the commits up to tips, of any branches, that base lacks. It
// fetches and shelves any run that this peer doesn't hold.
func (db *Core) Gather(ctx context.Context, base history.Root, tips []history.Tip) ([]history.Part, error) {
	if err := db.journal.SealInTurn(ctx); err != nil {
		return nil, err
	}
	return db.gatherSealed(ctx, base, tips)
}

// gatherSealed is Gather for tips that are not in the journal. It may be used under WriteMu.
func (db *Core) gatherSealed(ctx context.Context, base history.Root, tips []history.Tip) (parts []history.Part, err error) {
	if tips, err = db.ancestry.Lacks(ctx, base, tips); err != nil {
		return nil, err
	}
	// This fetches all at once whatever follows on from the base.
	if _, err := db.Cover(ctx, base, tips, nil); err != nil {
		return nil, err
	}
	ledger := history.NewLedger(ctx, db.reader, base)
	for _, tip := range tips {
		own, ok, err := db.Line(ctx, ledger, tip, nil)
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

// Line returns the parts that lead from a base's last commit of a writer to tip, and reports whether this peer has such.
func (db *Core) Line(ctx context.Context, base *history.Ledger, tip history.Tip, open *OpenRun) ([]history.Part, bool, error) {
	chain, err := base.Chain(tip.Writer)
	if err != nil || chain.Forked() || tip.Seq <= chain.Trunk.Seq {
		return nil, false, err
	}
	runs, err := db.RunsWith(tip.Writer, chain.Trunk.Seq+1, open)
	parts, ok := history.Cover(runs, chain.Trunk.Seq, tip)
	return parts, ok && parts[0].Agrees(chain.Trunk), err
}

// LeadsToWith is LeadsTo with a given journal, or none.
func (db *Core) LeadsToWith(earlier, later history.Tip, open *OpenRun) (leads, known bool) {
	if earlier.Writer != later.Writer || earlier.Seq >= later.Seq {
		return earlier == later, true
	}
	runs, _ := db.RunsWith(later.Writer, earlier.Seq+1, open) // what can't be read is not known
	parts, known := history.Cover(runs, earlier.Seq, later)
	return known && parts[0].Agrees(earlier), known
}

// PartWays reports whether two commits of one writer are known to be on different branches.
func (db *Core) PartWays(a, b history.Tip, open *OpenRun) bool {
	if a.Seq > b.Seq {
		a, b = b, a
	}
	leads, known := db.LeadsToWith(a, b, open)
	return known && !leads
}

// PlanTips returns how base comes to hold the commits up to tips.
func (db *Core) PlanTips(ctx context.Context, base history.Root, tips []history.Tip) (history.Plan, error) {
	offered, err := db.Gather(ctx, base, tips)
	if err != nil {
		return history.Plan{}, err
	}
	return db.planAll(ctx, base, offered)
}

// planAll fails unless every part can be applied.
func (db *Core) planAll(ctx context.Context, base history.Root, offered []history.Part) (history.Plan, error) {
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

// Between returns how since comes to hold all the commits of root.
func (db *Core) Between(ctx context.Context, since, root history.Root) (history.Plan, error) {
	tips, err := db.ancestry.Beyond(ctx, since, root)
	if err != nil {
		return history.Plan{}, err
	}
	return db.PlanTips(ctx, since, tips)
}

// MergeRoots returns the root of all that a and b hold. If a fork or a recompute request lies
// between them, one takes the other's commits: the recomputed one, as the other's trees may be wrong.
func (db *Core) MergeRoots(ctx context.Context, a, b history.Root) (history.Root, error) {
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
	plan, err := db.Between(ctx, a, b)
	if err != nil {
		return a, err
	}
	return db.Apply(ctx, a, plan)
}

// Astray returns those of the tips that root neither holds, nor is followed by in a line.
func (db *Core) Astray(ctx context.Context, root history.Root, tips []history.Tip, open *OpenRun) ([]history.Tip, error) {
	var others []history.Tip
	ledger := history.NewLedger(ctx, db.reader, root)
	for _, tip := range tips {
		chain, err := ledger.Chain(tip.Writer)
		if err != nil {
			return nil, err
		}
		if chain.Forked() || tip.Seq <= chain.Trunk.Seq || db.PartWays(chain.Trunk, tip, open) {
			others = append(others, tip)
		}
	}
	return db.ancestry.Lacks(ctx, root, others)
}
