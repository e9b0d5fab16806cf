package atlas

import (
	"context"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Write saves a command's commits and adds them to the head, all or none. The last of them is the command's root.
func (db *DB) Write(ctx context.Context, c head.Command) (commits []core.Logged, err error) {
	if err := db.MayWrite(c.Message); err != nil {
		return nil, err
	}
	if len(c.Header.Table) > history.MaxTable {
		return nil, op.BadInput("the names of the file, its sheet and its data set are longer than %d bytes; shorten them", history.MaxTable)
	}
	if c.Edits == nil {
		c.Edits = func(func(record.Edit) error) error { return nil }
	}
	defer db.Work()()
	if len(c.Outline) > 0 {
		if c.Header.Outline, err = db.Commits.PutBlock(editblock.Annex(c.Outline)); err != nil {
			return nil, err
		}
	}
	drafts, stop := db.startDrafts(ctx, c)
	defer stop()
	if c.Beside == nil {
		if _, err := drafts(); err != nil { // the lock need not be held for this
			return nil, err
		}
	}
	err = db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) (err error) {
		if err = db.holdPriorsOf(ctx, tx.Next.Head, c); err == nil {
			commits, err = tx.Write(ctx, c, drafts)
		}
		return err
	}, func(ctx context.Context) error {
		h, err := db.Commits.SealedHoldings(ctx)
		if err != nil {
			return err
		}
		return db.holdPriorsOf(ctx, h.Head, c)
	})
	return commits, err
}

// startDrafts drafts a command's edits in the background, until stop returns.
func (db *DB) startDrafts(ctx context.Context, c head.Command) (drafts func() ([]head.Draft, error), stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	drafts = sync.OnceValues(func() ([]head.Draft, error) { return db.Commits.DraftCommand(ctx, c) })
	go drafts()
	return drafts, func() { cancel(); _, _ = drafts() }
}

// holdPriorsOf is HoldPriors for a command, whose records a boat may have collected since it read them.
func (db *DB) holdPriorsOf(ctx context.Context, head history.Version, c head.Command) error {
	if c.Parent.Equal(head) && c.Header.Kind != history.Import { // an import on the head needs no record
		return db.holdPriors(ctx, head, head, head, c.Edits)
	}
	return db.HoldPriors(ctx, head, c.Parent, c.Edits)
}

// HoldPriors fetches all that it takes to commit the edits on parent, and then to read them at sea. head is this
// peer's, and sealed. If that is the parent, the caller has fetched what the edits depend on by reading those records.
func (db *DB) HoldPriors(ctx context.Context, head, parent history.Version, edits head.Edits) error {
	if parent.Equal(head) {
		return nil
	}
	joined, err := db.Commits.Join(ctx, head, parent)
	if err != nil {
		return err
	}
	return db.holdPriors(ctx, head, joined, parent, edits)
}
