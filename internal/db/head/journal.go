package head

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Small commits go to a journal, at one write and one fsync each, and are
// sealed into a signed run only when there are many or they must travel. A
// script of one-record commits thus costs as little to store and send as one
// large commit.
const (
	JournalName      = "commits"
	SmallCommitBytes = 128 << 10
	BlockBytes       = 4 << 20
)

// An oldJournalEntry is a journalEntry of folders 0 to 5.
type oldJournalEntry struct {
	_       struct{} `cbor:",toarray"`
	Start   *history.Run
	Time    int64
	Message string
	Edits   [][]byte
}

func decodeJournalEntry(data []byte) (entry core.JournalEntry, err error) {
	var old oldJournalEntry
	if err = history.Unmarshal(data, &entry); err != nil && history.Unmarshal(data, &old) == nil {
		return core.JournalEntry{Start: old.Start, Time: old.Time, Message: old.Message, Edits: old.Edits}, nil
	}
	return entry, err
}

// ReplayJournal opens the journal, and adds its commits to the head. replay commits again those after a lost one.
func (db *Commits) ReplayJournal(ctx context.Context, replay func(context.Context, DamagedJournal) error) error {
	journal, entries, err := db.store.Journal(JournalName)
	if err != nil {
		return err
	}
	db.journal = journal
	open, rest, failed := db.ReadOpenRun(entries)
	if open != nil {
		err = db.reopenRun(ctx, open)
	}
	if err == nil && len(rest) > 0 {
		err = db.replayDamagedJournal(ctx, rest, replay)
	}
	if err == nil && failed {
		_ = db.SealLocked() // or else the next commit does, as the failed one has ended its writer
	}
	return err
}

// ReadOpenRun returns a journal's commits up to the first that is lost, and the entries from that one on.
// It leaves out a last commit that is known to have failed.
func (db *Commits) ReadOpenRun(entries [][]byte) (open *core.OpenRun, rest [][]byte, failed bool) {
	for rest = ownEntries(entries); len(rest) > 0; rest = rest[1:] {
		entry, err := decodeJournalEntry(rest[0])
		if err != nil {
			break
		}
		next, err := open.With(entry)
		if err != nil {
			break
		}
		if failed = len(rest) == 1 && db.Continuity.hasFailed(next.Info.LastTip()); !failed {
			open = next
		}
	}
	return open, rest, failed
}

// ownEntries takes for lost each entry whose writer and number don't follow from the first's, and leaves those at the
// end out. A journal of folder 7 has no generation, so after a power cut it may show the entries of an earlier one.
func ownEntries(entries [][]byte) [][]byte {
	var first record.Dot
	own, end := 0, len(entries)
	for i, data := range entries {
		entry, err := decodeJournalEntry(data)
		if err != nil {
			continue
		}
		start := record.Dot{Writer: entry.Writer, Seq: entry.Seq - uint64(i)}
		if first.Seq == 0 && entry.Seq > 0 {
			first = start
		}
		if entry.Seq == 0 || start == first {
			own, end = i+1, len(entries)
		} else {
			entries[i], end = nil, own
		}
	}
	return entries[:end]
}

// reopenRun makes the journal's run the open one again.
func (db *Commits) reopenRun(ctx context.Context, open *core.OpenRun) error {
	tip := open.Info.LastTip()
	// Only the store is asked: a boat must open without a link.
	head, err := history.Join(ctx, db.store, db.state.Head, open.Version())
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		// A base is damaged, and only a peer that is open can fetch it again.
		head = history.Union(db.state.Head, open.Version())
	} else if err != nil {
		return fmt.Errorf("add the commit journal to the head: %w", err)
	}
	db.state.Head = head
	// The run may be sealed already, if the process ended before it cleared the
	// journal. Sealing it again gives the same chunks.
	db.open, db.state.Own = open, Own{Nonce: open.Run.Nonce, Tip: tip}
	return nil
}

// startRun returns an empty run on parent: of this folder's writer if that is
// safe, and otherwise of a new one. The caller holds WriteMu, and has sealed.
func (db *Commits) startRun(ctx context.Context, parent history.Version) (history.Run, error) {
	return db.startRunAfter(ctx, parent, db.state.Own)
}

// startRunAfter is startRun for the writer of any last commit. If there is none, the writer is new.
func (db *Commits) startRunAfter(ctx context.Context, parent history.Version, last Own) (history.Run, error) {
	run := history.Run{Author: db.cfg.Signer.PublicKey(), Parent: parent, First: 1}
	// The note is claimed even for a writer that ends here, so that notes don't pile up.
	continues := last.Tip.Seq > 0 && db.Continuity.claim(last.Tip)
	if !db.cfg.Ashore {
		ctx = core.Briefly(ctx)
	}
	for _, v := range []history.Version{parent, db.state.Head} {
		if continues {
			var err error
			if continues, err = db.endsIn(ctx, v, last.Tip); err != nil && !errors.Is(err, op.ErrUnreachable) {
				return run, err // a log that is out of reach only ends the writer
			}
		}
	}
	if continues {
		run.Nonce, run.First, run.Prev = last.Nonce, last.Tip.Seq+1, last.Tip.Hash
	} else {
		run.Nonce = history.NewNonce(db.cfg.Now())
	}
	return run, nil
}

// endsIn reports whether tip is the one last commit of its writer in v.
func (db *Commits) endsIn(ctx context.Context, v history.Version, tip history.Tip) (bool, error) {
	last := v.Tip(tip.Writer)
	for _, h := range v.Bases {
		base, err := history.LoadRoot(ctx, db.reader, h)
		if err != nil {
			return false, err
		}
		chain, err := history.NewLedger(ctx, db.reader, base).Chain(tip.Writer)
		if err != nil || chain.Forked() {
			return false, err
		}
		if chain.Trunk.Seq >= last.Seq {
			last = chain.Trunk
		}
	}
	return last == tip, nil
}

// CommitSmall appends a commit to the journal. The caller holds WriteMu.
func (db *Commits) CommitSmall(ctx context.Context, parent history.Version, h history.Header, message string, edits [][]byte) (chunk.Hash, error) {
	if err := db.keepNames(); err != nil {
		return chunk.Hash{}, err
	}
	entry := core.JournalEntry{Time: db.cfg.Now().UnixMilli(), Message: message, Edits: edits, Header: h.Append(nil)}
	size := len(message) + len(entry.Header)
	for _, e := range edits {
		size += len(e)
	}
	if o := db.open; o == nil || db.journal.Room(size) != nil || !(history.Commit{Header: h}).MayFollow(o.Run.Commits) || o.Bytes >= BlockBytes ||
		!o.Version().Equal(parent) || db.state.Head.Tip(o.Info.Writer) != o.Info.LastTip() || !db.Continuity.claim(o.Info.LastTip()) {
		if err := db.SealLocked(); err != nil {
			return chunk.Hash{}, err
		}
		if err := db.journal.Room(size); err != nil { // although sealing has emptied it
			return chunk.Hash{}, err
		}
		run, err := db.startRun(ctx, parent)
		if err != nil {
			return chunk.Hash{}, err
		}
		entry.Start = &run
	}
	open, err := db.open.With(entry)
	if err != nil {
		return chunk.Hash{}, err
	}
	entry.Writer, entry.Seq = open.Info.Writer, open.Info.Last
	next, err := db.withCommit(ctx, parent, open.Run.Nonce, open.Info.LastTip())
	if err != nil {
		return chunk.Hash{}, err
	}
	// The parent's chunks may have been fetched, and so may the leaves of the edited
	// records, which a boat can't fetch again at sea. They must not be lost before the commit is.
	if entry.Start != nil || !db.cfg.Ashore {
		if err := db.store.Sync(); err != nil {
			return chunk.Hash{}, err
		}
	}
	if err := db.journal.Append(history.Marshal(entry)); err != nil {
		// If it can be helped, the entry must not come back after a restart.
		if db.SealLocked() != nil && db.journal.MayComeBack() {
			db.Continuity.noteFailed(open.Info.LastTip())
			err = chunk.InDoubt(err)
		}
		return chunk.Hash{}, err
	}
	db.mu.Lock()
	db.state, db.open = next, open
	db.mu.Unlock()
	db.Continuity.Note(next.Own.Tip)
	if !db.cfg.Ashore {
		db.journal.HoldRoom()
	}
	return open.Run.Tip, nil
}

// withCommit returns the state once this folder has written tip on parent.
func (db *Commits) withCommit(ctx context.Context, parent history.Version, nonce history.Nonce, tip history.Tip) (State, error) {
	next := db.state
	next.Own = Own{Nonce: nonce, Tip: tip}
	var err error
	// The head holds the journal's commits. Any other parent's are on the shelf, as the journal has been sealed.
	if !parent.Equal(next.Head) && db.open == nil {
		next.Head, err = db.Join(ctx, next.Head, parent)
	}
	if err == nil && !slices.Equal(next.Head.Bases, db.state.Head.Bases) {
		var b chunk.Batch // true even if the commit fails
		if err = db.noteJoined(ctx, &b, next.Head); err == nil {
			err = db.PersistFacts(&b)
		}
	}
	next.Head = next.Head.With(tip)
	return next, err
}

// Seal turns the journal's commits into a run, so that other peers can have them.
func (db *Commits) Seal() error {
	_, err := db.SealedHoldings(context.Background())
	return err
}

// SealInTurn is Seal for a caller that only reads the run. It needs no room on the disk.
func (db *Commits) SealInTurn(ctx context.Context) error {
	if _, open := db.State(); open == nil {
		return nil
	}
	_, err := db.sealToRead(ctx)
	return err
}

// SealLocked leaves the journal empty, even of an entry whose write had failed.
func (db *Commits) SealLocked() error {
	defer db.Work()()
	if db.open != nil {
		var b chunk.Batch
		if _, err := db.PutOpen(&b, db.open); err != nil {
			return err
		}
		if err := db.SaveLocked(&b, db.state); err != nil {
			return err
		}
		db.mu.Lock()
		db.open = nil
		db.mu.Unlock()
	}
	if db.replayingJournal {
		return nil
	}
	return db.journal.Reset()
}

// sealToRead is SealedHoldings for commits that are only read or sent. With no room to seal them, it shelves them in memory.
// They then stay in the journal, as when a process ends in the middle of a sealing.
func (db *Commits) sealToRead(ctx context.Context) (Holdings, error) {
	if h, err := db.SealedHoldings(ctx); !errors.Is(err, chunk.ErrDiskFull) {
		return h, err
	}
	if _, err := db.WriteMu.Take(ctx); err != nil {
		return Holdings{}, err
	}
	defer db.WriteMu.Unlock()
	if db.open == nil { // only the journal could not be cleared
		return db.Holdings(), nil
	}
	err := db.store.InMemory(func() error {
		var b chunk.Batch
		if _, err := db.PutOpen(&b, db.open); err != nil {
			return err
		}
		return db.store.Apply(&b)
	})
	db.ShelfChanged()
	return db.Holdings(), err
}

// PutOpen stores a journal's commits as a run, and shelves it as part of b.
func (db *Commits) PutOpen(b *chunk.Batch, open *core.OpenRun) (history.Info, error) {
	if db.cfg.Salvage {
		return history.Info{}, errors.New("commits can't be signed without the folder's identity")
	}
	run := open.Run
	if len(open.Edits) > 0 {
		block := chunk.New(editblock.Encode(open.Edits))
		run.Blocks = []chunk.Hash{block.Hash}
		if err := db.store.PutInReserve(block); err != nil {
			return history.Info{}, err
		}
	}
	return db.putRun(b, &run, open.Hashes)
}

func (db *Commits) PutBlock(encoded []byte) (chunk.Hash, error) {
	block := chunk.New(encoded)
	return block.Hash, db.store.PutFrame(chunk.Raw(block))
}

// putRun signs and stores a run whose blocks are stored, and shelves it as part of b.
func (db *Commits) putRun(b *chunk.Batch, run *history.Run, commits []chunk.Hash) (history.Info, error) {
	c := run.Sign(db.cfg.Signer)
	info := history.NewInfo(c.Hash, run, commits)
	if !db.RunIndex.Has(info) { // a journal can be sealed twice
		NoteUnsent(b, info)
	}
	db.RunIndex.Add(b, info)
	return info, db.store.PutInReserve(c)
}
