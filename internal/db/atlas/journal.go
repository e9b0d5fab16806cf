package atlas

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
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
	journalName      = "commits"
	smallCommitBytes = 128 << 10
	blockBytes       = 4 << 20
)

// An openRun is the journal's commits. It is never changed: adding a commit
// makes a new one, which shares the old one's slices.
type openRun struct {
	run    history.Run
	info   history.Info
	hashes []chunk.Hash
	edits  []record.Edit
	dots   []record.Dot // of each edit
	bytes  int
}

// A journalEntry is one commit. The journal's first entry starts the run.
type journalEntry struct {
	_       struct{} `cbor:",toarray"`
	Start   *history.Run
	Time    int64
	Message string
	Edits   [][]byte
	Header  []byte // none for an old commit
	// Writer and Seq are the commit's, unless it is old. They give a copy its origin if the entries before are lost.
	Writer record.Writer
	Seq    uint64
}

// An oldJournalEntry is a journalEntry of folders 0 to 5.
type oldJournalEntry struct {
	_       struct{} `cbor:",toarray"`
	Start   *history.Run
	Time    int64
	Message string
	Edits   [][]byte
}

func decodeJournalEntry(data []byte) (entry journalEntry, err error) {
	var old oldJournalEntry
	if err = history.Unmarshal(data, &entry); err != nil && history.Unmarshal(data, &old) == nil {
		return journalEntry{Start: old.Start, Time: old.Time, Message: old.Message, Edits: old.Edits}, nil
	}
	return entry, err
}

// commit returns what a run says of the entry's commit.
func (e journalEntry) commit() (history.Commit, error) {
	c := history.Commit{Time: e.Time, Message: e.Message, Edits: uint64(len(e.Edits))}
	in := wire.NewReader(e.Header)
	if in.Len() > 0 {
		c.Header = history.ReadHeader(&in)
	}
	return c, in.Close()
}

func (o *openRun) version() history.Version { return o.run.Parent.With(o.info.LastTip()) }

// with returns o, or a new run if the entry starts one, with the entry's commit added.
func (o *openRun) with(entry journalEntry) (*openRun, error) {
	var next openRun
	if entry.Start != nil {
		r := *entry.Start
		next = openRun{run: r, info: history.Info{Writer: r.Writer(), First: r.First, Last: r.First - 1, Prev: r.Prev, Tip: r.Prev, Parent: r.Parent}}
	} else if o == nil {
		return nil, fmt.Errorf("a commit belongs to no run")
	} else {
		next = *o
	}
	commit, err := entry.commit()
	if err != nil || !commit.MayFollow(next.run.Commits) {
		return nil, fmt.Errorf("a commit doesn't fit its run: %w", cmp.Or(err, wire.ErrMalformed))
	}
	dot := record.Dot{Time: entry.Time, Writer: next.info.Writer, Seq: next.info.Last + 1}
	var digest history.EditDigest
	for _, b := range entry.Edits {
		e, err := record.DecodeEdit(b)
		if err != nil {
			return nil, err
		}
		digest.Add(e)
		next.edits, next.dots, next.bytes = append(next.edits, e), append(next.dots, dot), next.bytes+len(b)
	}
	next.run.Commits = append(next.run.Commits, commit)
	next.run.Tip = next.run.CommitHash(dot.Writer, len(next.hashes), next.info.Tip, digest.Sum())
	next.hashes = append(next.hashes, next.run.Tip)
	next.info.Append(commit, next.run.Tip)
	return &next, nil
}

// replayJournal opens the journal, and adds its commits to the head.
func (db *DB) replayJournal(ctx context.Context) error {
	journal, entries, err := db.store.Journal(journalName)
	if err != nil {
		return err
	}
	db.journal = journal
	open, rest, failed := db.readOpenRun(entries)
	if open != nil {
		err = db.reopenRun(ctx, open)
	}
	if err == nil && len(rest) > 0 {
		err = db.replayDamagedJournal(ctx, rest)
	}
	if err == nil && failed {
		_ = db.seal() // or else the next commit does, as the failed one has ended its writer
	}
	return err
}

// readOpenRun returns a journal's commits up to the first that is lost, and the entries from that one on.
// It leaves out a last commit that is known to have failed.
func (db *DB) readOpenRun(entries [][]byte) (open *openRun, rest [][]byte, failed bool) {
	for rest = ownEntries(entries); len(rest) > 0; rest = rest[1:] {
		entry, err := decodeJournalEntry(rest[0])
		if err != nil {
			break
		}
		next, err := open.with(entry)
		if err != nil {
			break
		}
		if failed = len(rest) == 1 && db.continuity.hasFailed(next.info.LastTip()); !failed {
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
func (db *DB) reopenRun(ctx context.Context, open *openRun) error {
	tip := open.info.LastTip()
	// Only the store is asked: a boat must open without a link.
	head, err := history.Join(ctx, db.store, db.state.Head, open.version())
	if _, missing := errors.AsType[*chunk.MissingError](err); missing {
		// A base is damaged, and only a peer that is open can fetch it again.
		head = history.Union(db.state.Head, open.version())
	} else if err != nil {
		return fmt.Errorf("add the commit journal to the head: %w", err)
	}
	db.state.Head = head
	// The run may be sealed already, if the process ended before it cleared the
	// journal. Sealing it again gives the same chunks.
	db.open, db.state.Own = open, own{Nonce: open.run.Nonce, Tip: tip}
	return nil
}

// startRun returns an empty run on parent: of this folder's writer if that is
// safe, and otherwise of a new one. The caller holds writeMu, and has sealed.
func (db *DB) startRun(ctx context.Context, parent history.Version) (history.Run, error) {
	return db.startRunAfter(ctx, parent, db.state.Own)
}

// startRunAfter is startRun for the writer of any last commit. If there is none, the writer is new.
func (db *DB) startRunAfter(ctx context.Context, parent history.Version, last own) (history.Run, error) {
	run := history.Run{Author: db.cfg.Signer.PublicKey(), Parent: parent, First: 1}
	// The note is claimed even for a writer that ends here, so that notes don't pile up.
	continues := last.Tip.Seq > 0 && db.continuity.claim(last.Tip)
	if !db.cfg.Ashore {
		ctx = Briefly(ctx)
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
func (db *DB) endsIn(ctx context.Context, v history.Version, tip history.Tip) (bool, error) {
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

// commitSmall appends a commit to the journal. The caller holds writeMu.
func (db *DB) commitSmall(ctx context.Context, parent history.Version, h history.Header, message string, edits [][]byte) (chunk.Hash, error) {
	if err := db.keepNames(); err != nil {
		return chunk.Hash{}, err
	}
	entry := journalEntry{Time: db.cfg.Now().UnixMilli(), Message: message, Edits: edits, Header: h.Append(nil)}
	size := len(message) + len(entry.Header)
	for _, e := range edits {
		size += len(e)
	}
	if o := db.open; o == nil || db.journal.Room(size) != nil || !(history.Commit{Header: h}).MayFollow(o.run.Commits) || o.bytes >= blockBytes ||
		!o.version().Equal(parent) || db.state.Head.Tip(o.info.Writer) != o.info.LastTip() || !db.continuity.claim(o.info.LastTip()) {
		if err := db.seal(); err != nil {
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
	open, err := db.open.with(entry)
	if err != nil {
		return chunk.Hash{}, err
	}
	entry.Writer, entry.Seq = open.info.Writer, open.info.Last
	next, err := db.withCommit(ctx, parent, open.run.Nonce, open.info.LastTip())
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
		if db.seal() != nil && db.journal.MayComeBack() {
			db.continuity.noteFailed(open.info.LastTip())
			err = chunk.InDoubt(err)
		}
		return chunk.Hash{}, err
	}
	db.mu.Lock()
	db.state, db.open = next, open
	db.mu.Unlock()
	db.continuity.note(next.Own.Tip)
	if !db.cfg.Ashore {
		db.journal.HoldRoom()
	}
	return open.run.Tip, nil
}

// withCommit returns the state once this folder has written tip on parent.
func (db *DB) withCommit(ctx context.Context, parent history.Version, nonce history.Nonce, tip history.Tip) (state, error) {
	next := db.state
	next.Own = own{Nonce: nonce, Tip: tip}
	var err error
	// The head holds the journal's commits. Any other parent's are on the shelf, as the journal has been sealed.
	if !parent.Equal(next.Head) && db.open == nil {
		next.Head, err = db.join(ctx, next.Head, parent)
	}
	if err == nil && !slices.Equal(next.Head.Bases, db.state.Head.Bases) {
		var b chunk.Batch // true even if the commit fails
		if err = db.noteJoined(ctx, &b, next.Head); err == nil {
			err = db.persistFacts(&b)
		}
	}
	next.Head = next.Head.With(tip)
	return next, err
}

// Seal turns the journal's commits into a run, so that other peers can have them.
func (db *DB) Seal() error { return db.sealInTurn(context.Background()) }

func (db *DB) sealInTurn(ctx context.Context) error {
	if _, open := db.snapshot(); open == nil {
		return nil
	}
	if _, err := db.writeMu.Take(ctx); err != nil {
		return err
	}
	defer db.writeMu.Unlock()
	return db.seal()
}

// seal leaves the journal empty, even of an entry whose write had failed.
func (db *DB) seal() error {
	defer db.Work()()
	if db.open != nil {
		var b chunk.Batch
		if _, err := db.putOpen(&b, db.open); err != nil {
			return err
		}
		if err := db.save(&b, db.state); err != nil {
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

// sealToSend is sealedHoldings for commits that are to leave. A boat with no room to seal them shelves them in memory.
// They then stay in the journal, as when a process ends in the middle of a sealing.
func (db *DB) sealToSend(ctx context.Context) (Holdings, error) {
	if h, err := db.sealedHoldings(ctx); !errors.Is(err, chunk.ErrDiskFull) || db.cfg.Ashore {
		return h, err
	}
	if _, err := db.writeMu.Take(ctx); err != nil {
		return Holdings{}, err
	}
	defer db.writeMu.Unlock()
	if db.open == nil { // only the journal could not be cleared
		return db.Holdings(), nil
	}
	err := db.store.InMemory(func() error {
		var b chunk.Batch
		if _, err := db.putOpen(&b, db.open); err != nil {
			return err
		}
		return db.store.Apply(&b)
	})
	db.mu.Lock()
	db.runs = nil
	db.mu.Unlock()
	return db.Holdings(), err
}

// putOpen stores a journal's commits as a run, and shelves it as part of b.
func (db *DB) putOpen(b *chunk.Batch, open *openRun) (history.Info, error) {
	if db.cfg.Salvage {
		return history.Info{}, errors.New("commits can't be signed without the folder's identity")
	}
	run := open.run
	if len(open.edits) > 0 {
		block := chunk.New(editblock.Encode(open.edits))
		run.Blocks = []chunk.Hash{block.Hash}
		if err := db.store.PutInReserve(block); err != nil {
			return history.Info{}, err
		}
	}
	return db.putRun(b, &run, open.hashes)
}

func (db *DB) putBlock(encoded []byte) (chunk.Hash, error) {
	block := chunk.New(encoded)
	return block.Hash, db.store.PutFrame(chunk.Raw(block))
}

// putRun signs and stores a run whose blocks are stored, and shelves it as part of b.
func (db *DB) putRun(b *chunk.Batch, run *history.Run, commits []chunk.Hash) (history.Info, error) {
	c := run.Sign(db.cfg.Signer)
	info := history.NewInfo(c.Hash, run, commits)
	if !db.runIndex.Has(info) { // a journal can be sealed twice
		NoteUnsent(b, info)
	}
	db.runIndex.Add(b, info)
	return info, db.store.PutInReserve(c)
}
