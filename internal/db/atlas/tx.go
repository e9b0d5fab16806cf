package atlas

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A Tx is one atomic change to the head and to metadata. It is valid during a call of [DB.Update].
type Tx struct {
	// Batch is saved with the head, or not at all. It takes the caller's own metadata.
	Batch *chunk.Batch

	db   *DB
	next state
}

// Update runs step under the write lock, with the journal sealed, and saves all that step did or nothing.
// So that a put never waits for a link, step can read only the store. If it finds something out of reach, fetch is run
// without the lock to bring that, and then step again. fetch may be nil.
func (db *DB) Update(ctx context.Context, step func(context.Context, *Tx) error, fetch func(context.Context) error) error {
	defer db.Work()()
	if fetch == nil {
		fetch = func(context.Context) error { return nil }
	}
	return db.inWriteTurn(ctx, func(ctx context.Context) error { return db.update(ctx, step) }, fetch)
}

// update is Update for a holder of writeMu.
func (db *DB) update(ctx context.Context, step func(context.Context, *Tx) error) error {
	if err := db.seal(); err != nil {
		return err
	}
	was := db.state
	tx := &Tx{Batch: new(chunk.Batch), db: db, next: was}
	if err := step(ctx, tx); err != nil {
		return err
	}
	if err := db.save(tx.Batch, tx.next); err != nil {
		return err
	}
	for _, choice := range []WriterChoice{EditWriter, ImportWriter} {
		if last := tx.next.lastOf(choice); *last != *was.lastOf(choice) && last.Tip.Seq > 0 {
			db.continuity.note(last.Tip)
		}
	}
	return nil
}

// Holdings returns the head and the carried commits, as they will be saved.
func (tx *Tx) Holdings() Holdings { return Holdings{Head: tx.next.Head, Carried: tx.next.Carried} }

// SetHoldings replaces the head and the carried commits, unchecked. This folder's writers end, as their last
// commits may be given up.
func (tx *Tx) SetHoldings(h Holdings) {
	tx.next.Head, tx.next.Carried, tx.next.Own, tx.next.Imports = h.Head, h.Carried, own{}, own{}
}

// Join adds a version's commits to the head, or fails unless the head is then proved to hold their whole past.
// It can't read the commits that this transaction has written, so it comes before them.
func (tx *Tx) Join(ctx context.Context, v history.Version) (err error) {
	if v.Equal(tx.next.Head) {
		return nil
	}
	if tx.next.Head, err = tx.db.join(ctx, tx.next.Head, v); err != nil {
		return err
	}
	return tx.db.noteJoined(ctx, tx.Batch, tx.next.Head)
}

// A Chain writes consecutive commits of one writer.
type Chain struct {
	tx     *Tx
	choice WriterChoice
	last   own
}

// Last returns the writer's last commit. Its number is 0 if the writer is new.
func (c *Chain) Last() history.Tip { return c.last.Tip }

// Append signs a draft as one run, and adds it to the head, which must hold parent: see [Tx.Join].
// The run's parent is that and the chain's last commit. Append returns the new commits.
func (c *Chain) Append(parent history.Version, d Draft) ([]Logged, error) {
	db, last := c.tx.db, c.last.Tip
	if last.Seq > 0 && parent.Seq(last.Writer) < last.Seq && c.tx.next.Head.Seq(last.Writer) > 0 {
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
	c.tx.next.Head = c.tx.next.Head.With(c.last.Tip)
	if noted := c.tx.next.lastOf(c.choice); noted != nil {
		*noted = c.last
	}
	return loggedOf(run.Chunk().Hash, &run, hashes), nil
}
