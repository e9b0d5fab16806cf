package atlas

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// The import log is a plain tree from each id that this folder has imported to a
// digest of the row. It is saved with the import's commits, and never leaves the
// folder. To lose it is safe: rows then count as imported for the first time.

// importLogKey holds the hash of its root.
const importLogKey = "imported"

// logStartKey holds the settled root under the first import, unless an older build made that.
const logStartKey = "imported-since"

// decidedOnKey holds the head against which the log's newest entries were decided. An import that wrote nothing leaves no other trace.
const decidedOnKey = "imported-on"

// spareCopiesKey is set while the log may hold entries with entrySpare.
const spareCopiesKey = "spare-copies"

// uncheckedRowsKey is set while it may have entries with entryUnchecked.
const uncheckedRowsKey = "unchecked-rows"

// shoreRootKey then holds the root that a station had before it was handed those imports.
const shoreRootKey = "unchecked-rows-root"

// An importEntry is what the log holds for one id. The zero value is no entry.
type importEntry struct {
	flags  byte
	digest uint64        // of the row's fields
	writer record.Writer // of the last import that wrote the record; zero if none had to
	// undoer is the writer of a revert of that import, or of the removal of a spare copy. Like an import, it is replaced by the next.
	undoer record.Writer
	// since is the first commit of the import that set entrySpare or entryUnchecked. If that wrote nothing, it is the next commit's, without a time.
	since record.Dot
	// earlier is the digest of the row that stood before this one was imported, or 0. It stands again while that import is undone.
	earlier uint64
	// restores is set if the undoer has brought back values that no import may replace.
	restores bool
	// borrowed is set if the row was not written, as a head with pending commits showed it already. Those may yet be given up.
	borrowed bool
	// lenders lists the commits that had values in the record then, each as a writer and a number. It is empty if they aren't known.
	lenders string
	// variant is a hash of the FileName that the row came from, or shortVariant, or 0 if there was none or it isn't known.
	// earlierVariant is that of the row before it, or the same if there was no record.
	variant, earlierVariant uint32
}

// Variants that are hashes are odd. No row has noFilesVariant, which stands for one that is in doubt.
const shortVariant, noFilesVariant, maxVariant = 2, 4, 1<<24 - 1

// unknownRow stands in earlier for a row that was let go of. No row is left out as it, but the record is treated as one that was imported before.
const unknownRow = 1

// The last byte of an entry that has earlier has these flags.
const entryRestores, entryBorrowed = 1, 2

const (
	entryHeld      = 1 << iota // the row has not been removed as a copy
	entryRepeat                // the id was numbered
	entryWritten               // never stored: the writer is that of the import under way
	entryUndone                // never stored: so is the undoer
	entryApart                 // the writer makes only imports. Those of folder version 1 made edits too
	entrySpare                 // the row is a copy that is gone from its file, and its record was out of reach. Unless held, it has since been removed
	entryUnchecked             // the row was corrected while its record was out of reach
	entryDeferred              // never stored: since is that of the import under way

	importEntrySize = 1 + 8 + len(record.Writer{})           // without an undoer
	undoneEntrySize = importEntrySize + len(record.Writer{}) // without since
	fullEntrySize   = undoneEntrySize + len(record.Writer{}) + 8 + 8
	earlierSize     = 8 + 1                    // what earlier, restores and borrowed add to any of those
	variantSize     = 3 + 3                    // what the variants add after that
	lenderSize      = len(record.Writer{}) + 8 // lenders follow the longest
)

func (e importEntry) exists() bool { return e != importEntry{} }

// takenBack reports whether the folder has gone back to a root in which no import of the id has been found since.
func (e importEntry) takenBack() bool {
	return e.flags&entryHeld == 0 && e.digest == unknownRow && e.undoer == record.Writer{}
}

func (e importEntry) holds(digest uint64) bool { return e.flags&entryHeld != 0 && e.digest == digest }

// standing returns the digest of the last row whose import has not been undone, or 0 if none is known.
func (e importEntry) standing() uint64 {
	if e.flags&entryHeld != 0 {
		return e.digest
	}
	return e.earlier
}

// standingVariant returns the variant of that row.
func (e importEntry) standingVariant() uint32 {
	if e.flags&entryHeld != 0 {
		return e.variant
	}
	return e.earlierVariant
}

// lendersIn says whether a record may rest on pending commits of a head, and lists those if it can.
func lendersIn(head history.Version, state record.State) (borrowed bool, lenders string) {
	if len(head.Tips) == 0 || state.Crowded() { // a summary lists only one of its dots
		return len(head.Tips) > 0, ""
	}
	var list []byte
	state.Dots(func(d record.Dot) {
		if head.Seq(d.Writer) > 0 {
			list = binary.BigEndian.AppendUint64(append(list, d.Writer[:]...), d.Seq)
		}
	})
	return len(list) > 0, string(list)
}

// lostLender reports whether the row may rest on a commit that a head lacks.
func (e importEntry) lostLender(inHead *history.Past) bool {
	for lender := range slices.Chunk([]byte(e.lenders), lenderSize) {
		if inHead.Seq(record.Writer(lender)) < binary.BigEndian.Uint64(lender[lenderSize-8:]) {
			return true
		}
	}
	return e.borrowed && e.lenders == ""
}

// lentAgain has a row that has lost a lender rest on a put that was committed again, if that has just the row's fields.
// A patch can't stand in like that, as what it leaves of the record may have been the lost commit's work.
func (e importEntry) lentAgain(inHead *history.Past, put record.Dot, digest uint64) importEntry {
	if e.holds(digest) && e.lostLender(inHead) {
		e.lenders = string(binary.BigEndian.AppendUint64(put.Writer[:], put.Seq))
	}
	return e
}

// withoutBorrowedRow returns an entry whose row counts again.
func (e importEntry) withoutBorrowedRow() importEntry {
	e.flags, e.earlier, e.undoer, e.borrowed, e.lenders = e.flags&^entryHeld, unknownRow, record.Writer{}, false, ""
	return e
}

// replaceableUndoer returns the undoer, unless it restores.
func (e importEntry) replaceableUndoer() record.Writer {
	if e.restores {
		return record.Writer{}
	}
	return e.undoer
}

func (e importEntry) append(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint64(append(dst, e.flags), e.digest), e.writer[:]...)
	full := e.flags&(entrySpare|entryUnchecked) != 0 || e.lenders != ""
	if full || e.undoer != (record.Writer{}) {
		dst = append(dst, e.undoer[:]...)
	}
	if full {
		dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(dst, e.since.Writer[:]...), e.since.Seq), uint64(e.since.Time))
	}
	var more byte
	if e.restores {
		more |= entryRestores
	}
	if e.borrowed {
		more |= entryBorrowed
	}
	if more != 0 || e.earlier != 0 {
		dst = append(binary.BigEndian.AppendUint64(dst, e.earlier), more)
	}
	if e.variant != 0 || e.earlierVariant != 0 || e.lenders != "" {
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(dst, e.variant<<8|e.earlierVariant>>16), uint16(e.earlierVariant))
	}
	return append(dst, e.lenders...)
}

// wasThere reports whether a dot is that of the entry's import, or of its undoing, from before the row became a spare copy.
// The log may be a backup's, and know nothing of the import or revert that has brought the copy back.
func (e importEntry) wasThere(d record.Dot) bool {
	return (d.Writer == e.writer || d.Writer == e.replaceableUndoer()) && (d.Writer != e.since.Writer || d.Seq < e.since.Seq)
}

// replaceable lists the writers that are known to have written nothing to the record but what the next import may replace.
func (e importEntry) replaceable() (writers []record.Writer) {
	if e.flags&entryApart != 0 {
		writers = append(writers, e.writer)
	}
	if e.replaceableUndoer() != (record.Writer{}) {
		writers = append(writers, e.undoer)
	}
	return writers
}

// remainsAmong reports whether a record with these dots is known to have a value of the entry's import, which a put would have removed.
func (e importEntry) remainsAmong(dots []record.Dot) bool {
	return slices.ContainsFunc(dots, func(d record.Dot) bool { return d.Writer == e.writer }) && (e.flags&entryApart != 0 || len(dots) > 1)
}

func readImportEntry(b []byte) importEntry {
	known := func(size int) bool {
		return size == importEntrySize || size == undoneEntrySize || size == fullEntrySize
	}
	if size := fullEntrySize + earlierSize + variantSize; len(b) > size && (len(b)-size)%lenderSize == 0 {
		e := readImportEntry(b[:size])
		e.lenders = string(b[size:])
		return e
	}
	if size := len(b) - variantSize; known(size) || known(size-earlierSize) {
		e := readImportEntry(b[:size])
		e.variant, e.earlierVariant = binary.BigEndian.Uint32(b[size:])>>8, binary.BigEndian.Uint32(b[size+2:])&maxVariant
		return e
	}
	if size := len(b) - earlierSize; known(size) {
		e := readImportEntry(b[:size])
		e.earlier, e.restores, e.borrowed = binary.BigEndian.Uint64(b[size:]), b[len(b)-1]&entryRestores != 0, b[len(b)-1]&entryBorrowed != 0
		return e
	} else if !known(len(b)) {
		return importEntry{}
	}
	e := importEntry{flags: b[0], digest: binary.BigEndian.Uint64(b[1:]), writer: record.Writer(b[9:])}
	if copy(e.undoer[:], b[importEntrySize:]); len(b) == fullEntrySize {
		numbers := b[fullEntrySize-16:]
		e.since = record.Dot{Writer: record.Writer(b[undoneEntrySize:]), Seq: binary.BigEndian.Uint64(numbers), Time: int64(binary.BigEndian.Uint64(numbers[8:]))}
	}
	return e
}

// An importLog reads the log, from one goroutine. It holds the path to the last
// leaf that it read, so that ids near each other cost a search of that leaf.
type importLog struct {
	store *chunk.Store
	root  chunk.Hash
	path  []logNode
}

type logNode struct {
	prolly.Subtree
	node     *prolly.Node // nil if it is lost
	children []prolly.Subtree
}

func (db *DB) importLog() (importLog, error) {
	root, _, err := history.ReadMeta[chunk.Hash](db.store, importLogKey)
	return importLog{store: db.store, root: root}, err
}

func (l *importLog) get(ctx context.Context, id []byte) (_ importEntry, err error) {
	if l.root.IsZero() {
		return importEntry{}, nil
	}
	for len(l.path) > 0 && !l.path[len(l.path)-1].Span.Contains(id) {
		l.path = l.path[:len(l.path)-1]
	}
	if len(l.path) == 0 {
		err = l.descend(ctx, prolly.Subtree{Hash: l.root})
	}
	for err == nil && l.path[len(l.path)-1].node != nil {
		at := &l.path[len(l.path)-1]
		i, found := at.node.Search(id)
		switch leaf := at.node.Kind() == prolly.Leaf; {
		case leaf && found:
			return readImportEntry(at.node.Value(i)), nil
		case leaf || !found && i == 0:
			return importEntry{}, nil
		case !found:
			i--
		}
		err = l.descend(ctx, at.children[i])
	}
	return importEntry{}, err
}

// anyEntry stands for a flag that all entries have.
const anyEntry = 0

// each passes f the entries that have a flag, but for those that are lost.
func (l *importLog) each(ctx context.Context, flag byte, f func(id []byte, e importEntry) error) error {
	err := l.store.Steadily(func() error {
		return prolly.Scan(ctx, l.store, history.Tree(l.root), prolly.Spans{{}}, func(id, value []byte) error {
			if e := readImportEntry(value); e.flags&flag != 0 || flag == anyEntry {
				return f(id, e)
			}
			return nil
		})
	})
	if _, lost := errors.AsType[*chunk.MissingError](err); lost {
		return nil
	}
	return err
}

func (l *importLog) descend(ctx context.Context, s prolly.Subtree) error {
	at := logNode{Subtree: s}
	var c chunk.Chunk
	err := l.store.Steadily(func() (err error) { c, err = chunk.GetOne(ctx, l.store, s.Hash); return err })
	if err == nil {
		if at.node, err = s.Open(c); err == nil {
			at.children = at.node.Children(s)
		}
	}
	if _, lost := errors.AsType[*chunk.MissingError](err); err != nil && !lost {
		return err
	}
	l.path = append(l.path, at)
	return nil
}

// updateLog stores the log with the import's entries, and names it in b. first is the dot of the import's first commit.
func (m *importer) updateLog(ctx context.Context, b *chunk.Batch, first record.Dot) error {
	edit := func(root chunk.Hash) (prolly.Ref, error) {
		it := m.entries.Read(nil, nil)
		defer it.Close()
		ref, err := prolly.Edit(ctx, m.db.store, m.db.store, root, &logEdits{Groups: settle.NewGroups(it), first: first})
		return ref, cmp.Or(it.Err(), err)
	}
	var ref prolly.Ref
	err := m.db.store.Steadily(func() (err error) { ref, err = edit(m.log.root); return err })
	if _, lost := errors.AsType[*chunk.MissingError](err); lost {
		ref, err = edit(chunk.Hash{})
	}
	b.Set(importLogKey, history.Marshal(ref.Hash))
	m.noteStart(ctx, b)
	if len(m.was.Head.Bases) > 0 {
		b.Set(decidedOnKey, history.Marshal(m.was.Head))
	}
	if last := m.was.Imports.Tip; last.Seq > 0 && last.Writer != first.Writer {
		noteMade(b, last.Writer, m.lastMade(last.Writer)) // an older build did not
	}
	if m.correctedUnchecked {
		b.Set(uncheckedRowsKey, history.Marshal(true))
	}
	if m.sum.NotRemoved > 0 {
		b.Set(spareCopiesKey, history.Marshal(true))
	}
	return err
}

// dropBorrowedRows lets go, as part of b, of the rows that were shown only by commits which the next head lacks.
// again, if not nil, has the commits that were made again. If it can't, it drops the whole log. The caller holds importMu and writeMu.
func (db *DB) dropBorrowedRows(ctx context.Context, b *chunk.Batch, next history.Version, again *openRun) {
	puts := map[string][]int{}
	for i := 0; again != nil && i < len(again.edits); i++ {
		if e := again.edits[i]; e.Op == record.Put {
			puts[string(e.ID)] = append(puts[string(e.ID)], i)
		}
	}
	m := db.newImporter(ImportOptions{})
	defer m.close()
	var err error
	if m.log, err = db.importLog(); err == nil && !m.log.root.IsZero() {
		entries, inHead := m.entries.NewWriter(), history.NewPast(Offline(ctx), db.reader, next)
		err = m.log.each(ctx, entryHeld, func(id []byte, e importEntry) error {
			if !e.lostLender(inHead) {
				return nil
			}
			for _, i := range puts[string(id)] {
				e = e.lentAgain(inHead, again.dots[i], xxh3.Hash(again.edits[i].Fields))
			}
			if e.lostLender(inHead) {
				e = e.withoutBorrowedRow()
			}
			return entries.Add(id, e.append(nil))
		})
		if err = cmp.Or(err, entries.Close()); err == nil && m.entries.Rows() > 0 {
			err = m.updateLog(ctx, b, record.Dot{})
		}
	}
	if err != nil {
		b.Delete(importLogKey)
	}
}

// noteStart notes the root on which a new log starts, so that nothing before it need be searched.
func (m *importer) noteStart(ctx context.Context, b *chunk.Batch) {
	if !m.log.root.IsZero() || len(m.was.Head.Bases) == 0 {
		return
	}
	if base, err := history.LoadRoot(Offline(ctx), m.db.reader, m.was.Head.Bases[0]); err == nil {
		b.Set(logStartKey, history.Marshal(base.Hash))
		b.Set(caughtUpKey, history.Marshal(base.Log))
	}
}

type logEdits struct {
	*settle.Groups
	first record.Dot
	buf   []byte
}

func (e *logEdits) Apply([]byte) ([]byte, error) {
	id, rows := e.Take()
	if len(rows) > 1 {
		return nil, op.BadInput("the id %q is used for a repeat and for another record; give the rows ids of their own", id)
	}
	entry := readImportEntry(rows[0])
	if entry.flags&entryWritten != 0 {
		entry.flags, entry.writer, entry.undoer = entry.flags&^entryWritten|entryApart, e.first.Writer, record.Writer{}
		entry.restores = false
	}
	if entry.flags&entryUndone != 0 {
		entry.flags, entry.undoer = entry.flags&^entryUndone, e.first.Writer
	}
	if entry.flags&entryDeferred != 0 {
		entry.flags, entry.since = entry.flags&^entryDeferred, e.first
	}
	e.buf = entry.append(e.buf[:0])
	return e.buf, nil
}
