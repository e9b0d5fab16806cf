package atlas

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
	"tidewater/internal/record"
	"tidewater/internal/settle"
)

// The import log is a plain tree from each id that this folder has imported to a
// digest of the row. It is saved with the import's commits, and never leaves the
// folder. To lose it is safe: rows then count as imported for the first time.

// importLogKey holds the hash of its root.
const importLogKey = "imported"

// An importEntry is what the log holds for one id. The zero value is no entry.
type importEntry struct {
	flags  byte
	digest uint64        // of the row's fields
	writer record.Writer // of the last import that wrote the record; zero if none had to
}

const (
	entryHeld    = 1 << iota // the row has not been removed as a copy
	entryRepeat              // the id was numbered
	entryWritten             // never stored: the writer is that of the import under way

	importEntrySize = 1 + 8 + len(record.Writer{})
)

func (e importEntry) exists() bool { return e != importEntry{} }

func (e importEntry) holds(digest uint64) bool { return e.flags&entryHeld != 0 && e.digest == digest }

func (e importEntry) append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, e.flags), e.digest), e.writer[:]...)
}

func readImportEntry(b []byte) importEntry {
	if len(b) != importEntrySize {
		return importEntry{}
	}
	return importEntry{b[0], binary.BigEndian.Uint64(b[1:]), record.Writer(b[9:])}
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
	root, _, err := history.ReadNote[chunk.Hash](db.store, importLogKey)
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

func (l *importLog) descend(ctx context.Context, s prolly.Subtree) error {
	at := logNode{Subtree: s}
	c, err := chunk.GetOne(ctx, l.store, s.Hash)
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

// updateLog stores the log with the import's entries, and names it in b. w writes the import.
func (m *importer) updateLog(ctx context.Context, b *chunk.Batch, w record.Writer) error {
	edit := func(root chunk.Hash) (prolly.Ref, error) {
		it := m.entries.Read(nil, nil)
		defer it.Close()
		ref, err := prolly.Edit(ctx, m.db.store, m.db.store, root, &logEdits{Groups: settle.NewGroups(it), writer: w})
		return ref, cmp.Or(it.Err(), err)
	}
	ref, err := edit(m.log.root)
	if _, lost := errors.AsType[*chunk.MissingError](err); lost {
		ref, err = edit(chunk.Hash{})
	}
	b.Set(importLogKey, history.Marshal(ref.Hash))
	return err
}

type logEdits struct {
	*settle.Groups
	writer record.Writer
	buf    []byte
}

func (e *logEdits) Apply([]byte) ([]byte, error) {
	id, rows := e.Take()
	if len(rows) > 1 {
		return nil, op.BadInput("the id %q is used for a repeat and for another record; give the rows ids of their own", id)
	}
	entry := readImportEntry(rows[0])
	if entry.flags&entryWritten != 0 {
		entry.flags, entry.writer = entry.flags&^entryWritten, e.writer
	}
	e.buf = entry.append(e.buf[:0])
	return e.buf, nil
}
