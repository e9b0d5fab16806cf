package atlas

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// A Command is edits that are ready to be committed as they are: at most one for each id, and maybe none at all.
type Command struct {
	// Parent is what the edits were decided on. Whatever the head has gained since is concurrent with them.
	Parent  history.Version
	Writer  WriterChoice
	Header  history.Header // its parts are counted here
	Outline []byte         // of an import, for the header to name
	Time    int64          // in Unix milliseconds; 0 for the clock's
	// Messages returns the commits' messages, given the first one's writer and number. The edits get the last.
	// Each of the others goes before them, in a commit of no edits. If it is nil, all have Message.
	Messages func(w record.Writer, first uint64) []string
	Message  string
	Edits    Edits // nil for none
	DraftOptions
	// Beside and Also, unless they are nil, add to the batch that saves the commits. They run under the write lock:
	// Beside while the edits are still being encoded, with the dot of the first commit, and Also last of all.
	Beside func(ctx context.Context, b *chunk.Batch, first record.Dot) error
	Also   func(ctx context.Context, b *chunk.Batch, commits []Logged) error
}

// Write saves a command's commits and adds them to the head, all or none. The last of them is the command's root.
func (db *DB) Write(ctx context.Context, c Command) (commits []Logged, err error) {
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
		if c.Header.Outline, err = db.putBlock(editblock.Annex(c.Outline)); err != nil {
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
	err = db.Update(ctx, func(ctx context.Context, tx *Tx) (err error) {
		if err = db.holdPriorsOf(ctx, tx.next.Head, c); err == nil {
			commits, err = tx.write(ctx, c, drafts)
		}
		return err
	}, func(ctx context.Context) error {
		h, err := db.sealedHoldings(ctx)
		if err != nil {
			return err
		}
		return db.holdPriorsOf(ctx, h.Head, c)
	})
	return commits, err
}

// startDrafts drafts a command's edits in the background, until stop returns.
func (db *DB) startDrafts(ctx context.Context, c Command) (drafts func() ([]Draft, error), stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	drafts = sync.OnceValues(func() ([]Draft, error) { return db.Draft(ctx, c.Edits, c.DraftOptions) })
	go drafts()
	return drafts, func() { cancel(); _, _ = drafts() }
}

// holdPriorsOf is HoldPriors for a command, whose records a boat may have collected since it read them.
func (db *DB) holdPriorsOf(ctx context.Context, head history.Version, c Command) error {
	if c.Parent.Equal(head) && c.Header.Kind != history.Import { // an import on the head needs no record
		return db.holdPriors(ctx, head, head, head, c.Edits)
	}
	return db.HoldPriors(ctx, head, c.Parent, c.Edits)
}

// HoldPriors fetches all that it takes to commit the edits on parent, and then to read them at sea. head is this
// peer's, and sealed. If that is the parent, the caller has fetched what the edits depend on by reading those records.
func (db *DB) HoldPriors(ctx context.Context, head, parent history.Version, edits Edits) error {
	if parent.Equal(head) {
		return nil
	}
	joined, err := db.join(ctx, head, parent)
	if err != nil {
		return err
	}
	return db.holdPriors(ctx, head, joined, parent, edits)
}

// write appends a command's commits. Each draft is a run of its own.
func (tx *Tx) write(ctx context.Context, c Command, drafted func() ([]Draft, error)) (commits []Logged, err error) {
	if err := tx.Join(ctx, c.Parent); err != nil {
		return nil, err
	}
	chain, err := tx.NewChain(ctx, c.Writer, c.Parent)
	if err != nil {
		return nil, err
	}
	first := record.Dot{Time: tx.db.cfg.Now().UnixMilli(), Writer: chain.Last().Writer, Seq: chain.Last().Seq + 1}
	first.Time = cmp.Or(c.Time, first.Time)
	if c.Beside != nil {
		if err := c.Beside(ctx, tx.Batch, first); err != nil {
			return nil, err
		}
	}
	drafts, err := drafted()
	if err != nil {
		return nil, err
	}
	messages := []string{c.Message}
	if c.Messages != nil {
		messages = c.Messages(first.Writer, first.Seq)
	}
	for range messages[1:] {
		drafts = slices.Insert(slices.Clip(drafts), 0, emptyDraft())
	}
	for i, d := range drafts {
		commit := &d.Commits[0]
		commit.Header, commit.Time, commit.Message = c.Header, first.Time, messages[min(i, len(messages)-1)]
		commit.Before, commit.After = uint32(i), uint32(len(drafts)-1-i)
		if err := tx.db.MayWrite(commit.Message); err != nil {
			return nil, err
		}
		if len(c.Outline) > 0 {
			d.blocks = append(slices.Clip(d.blocks), &c.Header.Outline)
		}
		written, err := chain.Append(c.Parent, d)
		if err != nil {
			return nil, err
		}
		commits = append(commits, written...)
	}
	if c.Also != nil {
		err = c.Also(ctx, tx.Batch, commits)
	}
	return commits, err
}
