package atlas

// This file has what it takes to give commits up, and to write copies of others. Package recovery decides when.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// RunsOf returns this peer's runs of w that hold commit from or a later one. The journal's has a zero hash.
func (db *DB) RunsOf(w record.Writer, from uint64) ([]history.Info, error) {
	_, open := db.snapshot()
	if open != nil && open.info.Writer != w {
		open = nil
	}
	return db.runsWith(w, from, open)
}

// CarriedParts returns the commits aboard that lead to a carried tip.
func (db *DB) CarriedParts(ctx context.Context, base history.Root, tip history.Tip) ([]history.Part, error) {
	_, open := db.snapshot()
	return db.carriedParts(ctx, history.NewLedger(ctx, db.reader, base), tip, open)
}

// PartsOf returns the pending and carried commits of sealed holdings, with each run once.
func (db *DB) PartsOf(ctx context.Context, h Holdings) ([]history.Part, error) {
	_, parts, err := db.aboard(ctx, h, nil)
	return parts, err
}

// ChainOf starts the chain of a new writer, whose nonce the caller has drawn.
func (tx *Tx) ChainOf(nonce history.Nonce) *Chain {
	first := history.Tip{Writer: nonce.Writer(tx.db.cfg.Signer.PublicKey())}
	return &Chain{tx: tx, choice: NewWriter, last: own{Nonce: nonce, Tip: first}}
}

// Unlist forgets runs that the transaction gives up. Their spares go at once, or they would bring them back.
func (tx *Tx) Unlist(runs []history.Info) error {
	names := make([]string, len(runs))
	for i, run := range runs {
		tx.db.runIndex.Remove(tx.Batch, run)
		tx.Batch.Delete(unsentKey(run.Writer, run.First))
		names[i] = spareName(run)
	}
	return tx.db.store.DropSpares(names)
}

// Reset makes a settled root the head, and deletes the metadata that relies on the head never losing a commit.
func (tx *Tx) Reset(root history.Root) error {
	tx.next = state{Head: history.Settled(root.Hash), Aside: tx.next.Aside}
	tx.db.headListed = true // or the old head would get its name back
	tx.Batch.Delete(pinsKey)
	return tx.db.store.ScanMeta(outgrownPrefix, func(key string, _ []byte) error { tx.Batch.Delete(key); return nil })
}

// PrepareParent moves the head to those bases of a parent that are newer than its own.
func (db *DB) PrepareParent(ctx context.Context, parent history.Version) error {
	return db.prepareParent(ctx, parent, func() error { return nil })
}

// viewWithStaged opens a version, some of whose runs a transaction has written, and not saved.
func (db *DB) viewWithStaged(ctx context.Context, version history.Version, runs []history.Info) (*view, error) {
	db.mu.Lock()
	if db.staged == nil {
		db.staged = map[chunk.Hash]history.Info{}
	}
	for _, run := range runs {
		db.staged[run.Hash] = run
	}
	db.mu.Unlock()
	defer func() {
		db.mu.Lock()
		defer db.mu.Unlock()
		for _, run := range runs {
			delete(db.staged, run.Hash)
		}
	}()
	return db.view(ctx, version)
}

// HoldRecords fetches all that a boat needs to read its next head at sea. staged has the runs of that which are not saved yet.
func (db *DB) HoldRecords(ctx context.Context, next history.Version, staged []history.Info) error {
	if db.cfg.Ashore {
		return nil
	}
	v, err := db.viewWithStaged(ctx, next, staged)
	if err != nil {
		return err
	}
	defer v.close()
	if !slices.Equal(next.Bases, db.Head().Bases) {
		if err := v.holdKept(ctx); err != nil {
			return err
		}
	}
	return v.eachPrior(ctx, func(prolly.Keys) error { return nil })
}

// holdKept fetches the kept areas of a view whose bases are not the head's.
func (v *view) holdKept(ctx context.Context) error {
	kept, err := v.db.Kept()
	if err != nil {
		return err
	}
	return v.db.holdAllKept(ctx, v.base, kept)
}

// LackedRecords counts the records for which HoldRecords would have to fetch, and returns the first few. It does what it can.
func (db *DB) LackedRecords(ctx context.Context, next history.Version, staged []history.Info) (ids []string, count int) {
	const few = 20
	if db.cfg.Ashore {
		return nil, 0
	}
	ctx = Offline(ctx)
	v, err := db.viewWithStaged(ctx, next, staged)
	if err != nil {
		return nil, 0
	}
	defer v.close()
	_ = v.eachEdited(nil, func(batch []edited) error {
		keys := keysNeedingBase(batch)
		readable, _, err := db.heldKeys(ctx, v.base, keys)
		readable = settle.SortKeys(readable)
		for _, key := range keys {
			if _, held := slices.BinarySearchFunc(readable, key, bytes.Compare); !held && err == nil {
				if count++; count <= few {
					ids = append(ids, string(index.ID(key)))
				}
			}
		}
		return err
	})
	return ids, count
}

// A DamagedJournal is the intact commits of a journal that come after a lost one. Their hashes can't be known, and only
// tell them apart. One that an earlier build wrote has no writer in its dot.
type DamagedJournal struct {
	Lost    int
	Sound   int // how many commits of the run come before the first lost one
	Gap     int // how many are lost before the first of Commits
	Commits []Logged
	Edits   [][]record.Edit // of each
}

// replayDamagedJournal has the entries committed again that follow the open run, of which the first is lost.
func (db *DB) replayDamagedJournal(ctx context.Context, entries [][]byte) error {
	if db.cfg.ReplayJournal == nil {
		return errors.New("the journal of small commits is damaged")
	}
	var j DamagedJournal
	parent := db.state.Head
	if db.open != nil {
		parent, j.Sound = db.open.version(), len(db.open.hashes)
	}
	for i, data := range entries {
		c, edits, err := readStrandedEntry(data)
		if err != nil {
			j.Lost++
			continue
		}
		if len(j.Commits) == 0 {
			j.Gap = j.Lost
		}
		if c.Dot.Seq == 0 {
			c.Dot.Seq = uint64(i + 1)
		}
		c.Hash, c.Parent, c.Author = chunk.Sum(binary.AppendUvarint(data, c.Dot.Seq)), parent, db.cfg.Signer.PublicKey()
		j.Commits, j.Edits, parent = append(j.Commits, c), append(j.Edits, edits), c.Version()
	}
	db.replayingJournal = true
	db.claimUnsentNotes() // first, as the copies are this folder's own even if the journal is not
	err := db.cfg.ReplayJournal(ctx, db, j)
	if db.replayingJournal = false; err != nil {
		return err
	}
	return db.journal.Reset()
}

func readStrandedEntry(data []byte) (c Logged, edits []record.Edit, err error) {
	entry, err := decodeJournalEntry(data)
	if err == nil {
		c.Commit, err = entry.commit()
	}
	c.Dot, edits = record.Dot{Time: entry.Time, Writer: entry.Writer, Seq: entry.Seq}, make([]record.Edit, len(entry.Edits))
	for i := 0; i < len(edits) && err == nil; i++ {
		edits[i], err = record.DecodeEdit(entry.Edits[i])
	}
	return c, edits, err
}
