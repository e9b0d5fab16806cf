package roots

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A settled root's records are believed if it is sealed, or once its commits have been settled again here.

// ErrMadeUp marks a root whose records are not those of its commits.
var ErrMadeUp = errors.New("its records can't be used")

// Prove fails unless the records of a root that has just been looked up can be believed.
func (db *Registry) Prove(ctx context.Context, named history.Named) error {
	if !named.IsDoubted() || !named.Version.IsSettled() || db.believes(named.Hash) {
		return nil
	} else if _, listed, _ := db.Names.Get(named.Hash); listed && db.hasWordOn(ctx, named.Hash) { // nobody has been asked yet
		return nil
	}
	var report Report
	root, err := history.LoadRoot(ctx, db.reader, named.Hash)
	if err == nil {
		err = db.settleAgain(ctx, named, root, &report)
	}
	if err != nil {
		return fmt.Errorf("root %s has no seal, and it can't be checked against its commits: %w", named.Hash.Short(), err)
	} else if len(report.Problems) > 0 {
		return fmt.Errorf("%s, so %w; merge gives the root of those commits", report.Problems[0], ErrMadeUp)
	}
	db.proved.Store(named.Hash, true)
	return nil
}

// CheckOrigin returns the Check that a settled root is not made up. Unless this peer or a station knows it, that takes CheckCommits.
func (db *Registry) CheckOrigin(named history.Named) Check {
	return func(ctx context.Context, base history.Root, report *Report) error {
		if len(report.Problems) > 0 || db.hasWordOn(ctx, base.Hash) {
			return nil
		}
		return db.settleAgain(ctx, named, base, report)
	}
}

// settleAgain is CheckCommits from the roots that named was merged on, or else from the newest known one that it holds.
func (db *Registry) settleAgain(ctx context.Context, named history.Named, root history.Root, report *Report) error {
	defer db.Work()()
	var since history.Root
	var err error
	if named.MadeOf != nil && !slices.ContainsFunc(named.MadeOf.Bases, func(h chunk.Hash) bool { return !db.hasWordOn(ctx, h) }) {
		since, err = db.Base(ctx, *named.MadeOf)
	}
	if since.Hash.IsZero() && (err == nil || errors.Is(err, core.ErrCollected)) {
		since, err = db.newestUnder(ctx, root, nil)
	}
	if err != nil {
		return db.asProblem(report, "the log", err)
	}
	return db.CheckCommits(since.Hash)(ctx, root, report)
}

// believes reports whether this peer needs nobody's word on a settled root.
func (db *Registry) believes(h chunk.Hash) bool {
	_, proved := db.proved.Load(h)
	known, _ := db.knows(h)
	return proved || known || slices.Contains(db.Head().Bases, h) || db.hasSeal(h)
}

// hasWordOn is believes, but also asks for a seal.
func (db *Registry) hasWordOn(ctx context.Context, h chunk.Hash) bool {
	if believed := db.believes(h); believed || db.reader.Alone() {
		return believed
	}
	claims, _ := db.cfg.Network.Locate(op.Within(ctx, core.AskTimeout), h.String())
	return db.hasSeal(h) || slices.ContainsFunc(claims, func(c history.Named) bool { return c.Hash == h && !c.IsDoubted() })
}
