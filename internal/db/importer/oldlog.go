package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Folders of versions 1 to 5 have an import log: a plain tree from each id to its last row and the one before. Its
// commits don't say what they are, so it can't be made into a ledger. It is frozen, and counts as each id's oldest import.

// An oldLog is that log.
type oldLog struct {
	Tree chunk.Hash
	Head history.Version // when it was frozen
	// HeldBy is a recent root that holds the bases of Head. It keeps the check of a head short.
	HeldBy chunk.Hash
}

// Migrate starts the ledger of a folder that has none, and freezes its import log if it has one.
func Migrate(ctx context.Context, db *atlas.DB) error {
	store, head, b := db.Config().Store, db.Head(), new(chunk.Batch)
	if _, done, err := store.Meta(ledgerKey); done || err != nil {
		return err
	}
	tree, _, err := history.ReadMeta[chunk.Hash](store, formerLogKey)
	until, _, untilErr := history.ReadMeta[chunk.Hash](store, formerUntilKey)
	if err := cmp.Or(history.SkipUnreadable(err), history.SkipUnreadable(untilErr)); err != nil {
		return err
	}
	if until.IsZero() { // the upgrade may be at sea, where settled commits are out of reach
		base, _ := history.LoadRoot(ctx, store, head.Bases[0]) // without it, all writers are looked at
		until = base.Log
	}
	noteAtUpgrade(ctx, db, b, tree)
	if !tree.IsZero() {
		b.Set(oldLogKey, history.Marshal(oldLog{Tree: tree, Head: head, HeldBy: head.Bases[0]}))
	}
	b.Set(ledgerKey, history.Marshal(ledgerState{Until: until}))
	for _, key := range formerKeys {
		b.Delete(key)
	}
	return store.Apply(b)
}

// NoteFolder0 has b note that this folder's earlier imports were written as puts.
func NoteFolder0(b *chunk.Batch) { b.Set(folder0Key, history.Marshal(true)) }

// isHeld reports whether v has all the commits that the log may rest on. It doesn't say on which a row does.
// The caller holds ledgerMu.
func (l oldLog) isHeld(ctx context.Context, db *atlas.DB, v history.Version) (bool, error) {
	if l.Tree.IsZero() {
		return true, nil
	}
	past := history.NewPast(ctx, db.Reader(), v)
	if slices.ContainsFunc(l.Head.Tips, func(t history.Tip) bool { return past.Seq(t.Writer) < t.Seq }) {
		return false, past.Err()
	}
	holds := func(roots ...chunk.Hash) (bool, error) {
		return history.NewPast(core.Offline(ctx), db.Reader(), v).HasVersion(history.Version{Bases: roots})
	}
	held, err := holds(l.HeldBy)
	if !held {
		held, err = holds(l.Head.Bases...)
	}
	if _, missing := errors.AsType[*chunk.MissingError](err); missing || errors.Is(err, op.ErrUnreachable) {
		return true, nil // a root whose log has been collected is older than any that a head can go back to
	}
	if held && len(v.Bases) == 1 && v.Bases[0] != l.HeldBy {
		var b chunk.Batch
		l.HeldBy = v.Bases[0]
		b.Set(oldLogKey, history.Marshal(l))
		_ = db.Config().Store.Apply(&b) // else the next check is longer
	}
	return held, err
}

// lastKnown returns the number of the last commit of a writer that the log knows of, or 0.
func (l oldLog) lastKnown(store *chunk.Store, w record.Writer) uint64 {
	if l.Tree.IsZero() {
		return 0
	}
	seq, _, _ := history.ReadMeta[uint64](store, madePrefix+w.String())
	return seq
}

// An oldEntry is what the old log holds for one id. The zero value is no entry.
type oldEntry struct {
	digest  uint64        // of the last row
	earlier uint64        // of the row before it, which stands while that is undone; or unknownRow, or 0
	lastSeq uint64        // the writer's last commit, if known; it is not stored here
	writer  record.Writer // of the last import that wrote the record; zero if none had to
	undoer  record.Writer // of a revert of that import, or of such a revert, or of the removal of a spare copy
	since   writerSeq     // the first commit of the import that set oldUnchecked
	// table and earlierTable are those rows' oldTableHash, or 0 if there was no table or it isn't known.
	table, earlierTable uint32
	flags               byte
	restores            bool // the undoer has brought back values that no import may replace
}

// unknownRow stands for a row that was imported, and whose digest has been lost.
const unknownRow = 1

// The flags of an entry.
const (
	oldHeld      = 1 << 0 // the last row has been neither undone nor removed
	oldNumbered  = 1 << 1 // the id only numbers like rows
	oldApart     = 1 << 4 // the writer makes only imports. Those of folder version 1 made edits too
	oldSpare     = 1 << 5 // the row is a copy that its table has dropped, and its record was out of reach
	oldUnchecked = 1 << 6 // the row was corrected while its record was out of reach, and no sync has looked at it since
)

// readOldEntry reads an entry, whose length says which of these parts it has:
//
//	flags, digest, writer, [undoer, [since, its time]], [earlier, more flags], [table, earlierTable], [writers and numbers]
//
// The last part comes only after all others, and has 20 bytes for each.
func readOldEntry(b []byte) (e oldEntry) {
	const short, undone, full, earlierSize, tablesSize, longest = 21, 33, 61, 9, 6, 76
	if len(b) > longest && (len(b)-longest)%20 == 0 {
		b = b[:longest]
	}
	isStart := func(size int) bool { return size == short || size == undone || size == full }
	if at := len(b) - tablesSize; isStart(at) || isStart(at-earlierSize) {
		e.table, e.earlierTable = binary.BigEndian.Uint32(b[at:])>>8, binary.BigEndian.Uint32(b[at+2:])&maxTableHash
		b = b[:at]
	}
	if at := len(b) - earlierSize; isStart(at) {
		e.earlier, e.restores = binary.BigEndian.Uint64(b[at:]), b[len(b)-1]&1 != 0
		b = b[:at]
	}
	if !isStart(len(b)) {
		return oldEntry{}
	}
	e.flags, e.digest, e.writer = b[0], binary.BigEndian.Uint64(b[1:]), record.Writer(b[9:])
	copy(e.undoer[:], b[short:])
	if len(b) == full {
		e.since = writerSeq{Writer: record.Writer(b[undone:]), Seq: binary.BigEndian.Uint64(b[undone+len(e.writer):])}
	}
	return e
}

const maxTableHash = 1<<24 - 1

// oldTableHash is what the old log kept of a table that had a version or a sheet.
func oldTableHash(t Table) uint32 {
	return uint32(xxh3.HashString(t.Version+"/"+t.Sheet))&maxTableHash | 1
}

func (e oldEntry) exists() bool   { return e != oldEntry{} }
func (e oldEntry) held() bool     { return e.flags&oldHeld != 0 }
func (e oldEntry) numbered() bool { return e.flags&oldNumbered != 0 }
func (e oldEntry) apart() bool    { return e.flags&oldApart != 0 }
func (e oldEntry) spare() bool    { return e.flags&oldSpare != 0 }

// takenBack reports whether the folder has gone back to a root that has no import of the id.
func (e oldEntry) takenBack() bool {
	return !e.held() && e.digest == unknownRow && e.undoer == record.Writer{}
}

// standing returns the digest of the last row whose import has not been undone, or 0 if there is none.
func (e oldEntry) standing() uint64 {
	if e.held() {
		return e.digest
	}
	return e.earlier
}

// standingTable returns the table of that row.
func (e oldEntry) standingTable() uint32 {
	if e.held() {
		return e.table
	}
	return e.earlierTable
}

// replaceable lists the writers that have written nothing to the record but what the next import may replace.
func (e oldEntry) replaceable() (writers []record.Writer) {
	if e.apart() {
		writers = append(writers, e.writer)
	}
	if e.undoer != (record.Writer{}) && !e.restores {
		writers = append(writers, e.undoer)
	}
	return writers
}

// after returns the entry once some old commands are undone for its id. It names only a writer for its import, so it
// is sure which row then stands only if that writer's last commit, or the undoer's one revert, is all that was undone.
func (e oldEntry) after(undone []record.Dot) oldEntry {
	isOwn := func(d record.Dot) bool { return d.Writer == e.writer || d.Writer == e.undoer }
	switch {
	case len(undone) == 0 || e.held() && !slices.ContainsFunc(undone, isOwn): // such as a patch
	case len(undone) == 1 && undone[0].Writer == e.undoer:
		e.flags ^= oldHeld
	case len(undone) == 1 && e.held() && (undone[0].Seq == e.lastSeq || e.earlier == 0):
		e.flags &^= oldHeld
	default:
		e.flags, e.earlier = e.flags&^oldHeld, min(e.earlier, unknownRow)
	}
	return e
}
