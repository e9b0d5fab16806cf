package head

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A Tx is one atomic change to the head and to metadata. It is valid during a call of [Commits.Update].
type Tx struct {
	// Batch is saved with the head, or not at all. It takes the caller's own metadata.
	Batch *chunk.Batch

	db   *Commits
	Next State
}

// Update runs step under the write lock, with the journal sealed, and saves all that step did or nothing.
// So that a put never waits for a link, step can read only the store. If it finds something out of reach, fetch is run
// without the lock to bring that, and then step again. fetch may be nil.
func (db *Commits) Update(ctx context.Context, step func(context.Context, *Tx) error, fetch func(context.Context) error) error {
	defer db.Work()()
	if fetch == nil {
		fetch = func(context.Context) error { return nil }
	}
	return db.InWriteTurn(ctx, func(ctx context.Context) error { return db.UpdateLocked(ctx, step) }, fetch)
}

// UpdateLocked is Update for a holder of WriteMu.
func (db *Commits) UpdateLocked(ctx context.Context, step func(context.Context, *Tx) error) error {
	if err := db.SealLocked(); err != nil {
		return err
	}
	was := db.state
	tx := &Tx{Batch: new(chunk.Batch), db: db, Next: was}
	if err := step(ctx, tx); err != nil {
		return err
	}
	if err := db.SaveLocked(tx.Batch, tx.Next); err != nil {
		return err
	}
	for _, choice := range []WriterChoice{EditWriter, ImportWriter} {
		if last := tx.Next.lastOf(choice); *last != *was.lastOf(choice) && last.Tip.Seq > 0 {
			db.Continuity.Note(last.Tip)
		}
	}
	return nil
}

// Holdings returns the head and the carried commits, as they will be saved.
func (tx *Tx) Holdings() Holdings { return Holdings{Head: tx.Next.Head, Carried: tx.Next.Carried} }

// SetHoldings replaces the head and the carried commits, unchecked. This folder's writers end, as their last
// commits may be given up.
func (tx *Tx) SetHoldings(h Holdings) {
	tx.Next.Head, tx.Next.Carried, tx.Next.Own, tx.Next.Imports = h.Head, h.Carried, Own{}, Own{}
}

// Join adds a version's commits to the head, or fails unless the head is then proved to hold their whole past.
// It can't read the commits that this transaction has written, so it comes before them.
func (tx *Tx) Join(ctx context.Context, v history.Version) (err error) {
	if v.Equal(tx.Next.Head) {
		return nil
	}
	if tx.Next.Head, err = tx.db.Join(ctx, tx.Next.Head, v); err != nil {
		return err
	}
	return tx.db.noteJoined(ctx, tx.Batch, tx.Next.Head)
}

// A Chain writes consecutive commits of one writer.
type Chain struct {
	tx     *Tx
	choice WriterChoice
	last   Own
}

// Last returns the writer's last commit. Its number is 0 if the writer is new.
func (c *Chain) Last() history.Tip { return c.last.Tip }

// Append signs a draft as one run, and adds it to the head, which must hold parent: see [Tx.Join].
// The run's parent is that and the chain's last commit. Append returns the new commits.
func (c *Chain) Append(parent history.Version, d Draft) ([]core.Logged, error) {
	db, last := c.tx.db, c.last.Tip
	if last.Seq > 0 && parent.Seq(last.Writer) < last.Seq && c.tx.Next.Head.Seq(last.Writer) > 0 {
		parent = parent.With(last)
	}
	run := history.Run{Author: db.cfg.Signer.PublicKey(), Nonce: c.last.Nonce, First: last.Seq + 1, Prev: last.Hash,
		Parent: parent, Commits: slices.Clone(d.Commits), Tip: last.Hash}
	for _, h := range d.blocks {
		run.Blocks = append(run.Blocks, *h)
	}
	hashes := make([]chunk.Hash, len(run.Commits))
	for i := range run.Commits {
		commit := &run.Commits[i]
		commit.Exact, commit.Stays = commit.Exact || commit.Kind != history.Old && !commit.IsCopy(), commit.IsCopy()
		commit.Hides = commit.Hides || commit.Exact && d.imports && !commit.IsCopy()
		if !commit.WellFormed(run.First+uint64(i)) || !commit.MayFollow(run.Commits[:i]) {
			return nil, fmt.Errorf("commit %d of a draft is malformed: %+v", i, commit.Header)
		}
		run.Tip = run.CommitHash(last.Writer, i, run.Tip, d.digests[i])
		hashes[i] = run.Tip
	}
	if _, err := db.putRun(c.tx.Batch, &run, hashes); err != nil {
		return nil, err
	}
	c.last.Tip = history.Tip{Writer: last.Writer, Seq: run.Last(), Hash: run.Tip}
	c.tx.Next.Head = c.tx.Next.Head.With(c.last.Tip)
	if noted := c.tx.Next.lastOf(c.choice); noted != nil {
		*noted = c.last
	}
	return core.LoggedOf(run.Chunk().Hash, &run, hashes), nil
}

// ChainOf starts the chain of a new writer, whose nonce the caller has drawn.
func (tx *Tx) ChainOf(nonce history.Nonce) *Chain {
	first := history.Tip{Writer: nonce.Writer(tx.db.cfg.Signer.PublicKey())}
	return &Chain{tx: tx, choice: NewWriter, last: Own{Nonce: nonce, Tip: first}}
}

// Unlist forgets runs that the transaction gives up. Their spares go at once, or they would bring them back.
func (tx *Tx) Unlist(runs []history.Info) error {
	names := make([]string, len(runs))
	for i, run := range runs {
		tx.db.RunIndex.Remove(tx.Batch, run)
		tx.Batch.Delete(unsentKey(run.Writer, run.First))
		names[i] = spareName(run)
	}
	return tx.db.store.DropSpares(names)
}

// Reset makes a settled root the head, and deletes the metadata that relies on the head never losing a commit.
func (tx *Tx) Reset(root history.Root) error {
	tx.Next = State{Head: history.Settled(root.Hash), Aside: tx.Next.Aside}
	tx.db.headListed = true // or the old head would get its name back
	tx.Batch.Delete(PinsKey)
	return tx.db.store.ScanMeta(outgrownPrefix, func(key string, _ []byte) error { tx.Batch.Delete(key); return nil })
}
