package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// The ledger is an index of this member's imports, and of its reverts of those and of such reverts. It numbers their
// commits, each after its past, and has a plain tree from each id to the entries of the commits that edit it:
//
//	entry = uvarint number, op, bytes(fingerprint)
//
// Entries are only added, and count only while the head holds their commit. So a backup, a repair or a head that goes
// back needs no code here. The ledger never leaves the folder, and all of it can be read from the commits again.

// errDamaged matches a ledger of which a part can't be read.
var errDamaged = errors.New("the ledger of imports is damaged")

// ledgerState is the ledger, but for its notes of commits.
type ledgerState struct {
	Tree  chunk.Hash
	Until chunk.Hash // the log of a settled root, all of whose commits have been looked at
	Epoch uint64     // changes when the ledger is emptied
	Notes int        `cbor:",omitempty"` // how many are saved
	// Forked is set if two notes have the same number of one writer. Numbers then don't tell what a commit has seen.
	Forked bool `cbor:",omitempty"`
	// Apart then has, for each of the first Traced notes, the earlier ones beyond a fork that it had not seen.
	Apart  map[int][]int `cbor:",omitempty"`
	Traced int           `cbor:",omitempty"`
}

// A commitNote describes a commit, or all those of an import that this folder made.
type commitNote struct {
	_           struct{} `cbor:",toarray"`
	Writer      record.Writer
	First, Last uint64
	Hash        chunk.Hash // of the last
	Kind        history.Kind
	// Command is the origin of the last commit of its command. The parts of an old one share only a time, and it has no number.
	Command record.Dot
	Target  record.Dot
	Table   string
	// Behind lists the writers of which it had not seen all the commits with lower numbers in the ledger.
	Behind []writerSeq

	fields []record.Name // that its rows have; they are stored apart
}

type writerSeq struct {
	_      struct{} `cbor:",toarray"`
	Writer record.Writer
	Seq    uint64
}

func noteOf(c core.Logged) commitNote {
	command := c.Origin()
	if command.Seq += uint64(c.After); c.Kind == history.Old {
		command.Seq = 0
	}
	return commitNote{Writer: c.Dot.Writer, First: c.Dot.Seq, Last: c.Dot.Seq, Hash: c.Hash, Kind: c.Kind,
		Command: command, Target: c.Target, Table: c.Table}
}

// A ledger is what was stored at one moment, and the notes that have been added to it.
type ledger struct {
	ledgerState
	store *chunk.Store
	old   oldLog

	added      []commitNote
	addedLasts map[record.Writer]uint64
	all        noteSurvey // zero until it is needed
}

// openLedger fails with errDamaged if the state can't be read. The caller holds ledgerMu.
func openLedger(store *chunk.Store) (l *ledger, err error) {
	l = &ledger{store: store, addedLasts: map[record.Writer]uint64{}}
	var found bool
	if l.ledgerState, found, err = history.ReadMeta[ledgerState](store, ledgerKey); err == nil {
		l.old, _, err = history.ReadMeta[oldLog](store, oldLogKey)
	}
	if err == nil && l.Notes == 0 {
		err = l.adoptUncounted()
	}
	if err == nil && !found && l.count() > 0 {
		err = errDamaged
	}
	return l, asDamage(err)
}

// wasEmptied reports whether the saved notes have been numbered anew since l was opened.
func (l *ledger) wasEmptied() bool {
	state, _, err := history.ReadMeta[ledgerState](l.store, ledgerKey)
	return err == nil && state.Epoch != l.Epoch
}

func asDamage(err error) error {
	if errors.Is(err, history.ErrUnreadableMeta) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// save has b store the state, and the added notes.
func (l *ledger) save(b *chunk.Batch) {
	next := l.ledgerState
	next.Notes = l.count()
	b.Set(ledgerKey, history.Marshal(next))
	for i, c := range l.added {
		b.Set(commitKey(l.Notes+i), history.Marshal(c))
		if c.fields != nil {
			b.Set(fieldsKey(l.Notes+i), history.Marshal(c.fields))
		}
	}
	for w, last := range l.addedLasts {
		b.Set(writerPrefix+w.String(), history.Marshal(last))
	}
}

// empty drops all entries, and the old log unless it is to be kept, so that catching up reads every commit.
func (l *ledger) empty(keepOld bool) error {
	var b chunk.Batch
	for _, prefix := range []string{commitPrefix, fieldsPrefix, extentPrefix, writerPrefix} {
		if err := l.store.ScanMeta(prefix, func(key string, _ []byte) error { b.Delete(key); return nil }); err != nil {
			return err
		}
	}
	if !keepOld || l.old.Tree.IsZero() {
		b.Delete(oldLogKey)
		l.old = oldLog{}
	}
	l.ledgerState, l.added, l.all = ledgerState{Epoch: l.Epoch + 1}, nil, noteSurvey{}
	clear(l.addedLasts)
	l.save(&b)
	return l.store.Apply(&b)
}

// Trees returns the roots of the ledger's trees, which a collection must keep.
func Trees(store *chunk.Store) ([]chunk.Hash, error) {
	state, _, err := history.ReadMeta[ledgerState](store, ledgerKey)
	old, _, oldErr := history.ReadMeta[oldLog](store, oldLogKey)
	place, _, _ := history.ReadMeta[placeNote](store, placeKey)
	return []chunk.Hash{state.Tree, old.Tree, place.LeftOut}, cmp.Or(history.SkipUnreadable(err), history.SkipUnreadable(oldErr))
}

// appendEntry appends an entry, or a row for treeWith if n is an index.
func appendEntry(dst []byte, n int, o record.Op, print fingerprint) []byte {
	return wire.AppendBytes(append(binary.AppendUvarint(dst, uint64(n)), byte(o)), print)
}

func readEntry(r *wire.Reader) (n int, o record.Op, print fingerprint) {
	return int(r.Uvarint()), record.Op(r.Byte()), r.Bytes()
}

// treeWith stores the tree with more entries, and returns its root. Each row is an id, and an entry that has an index
// into numbers in place of its commit's number. If that number is negative, the row is left out.
func (l *ledger) treeWith(ctx context.Context, rows *extsort.Set, numbers []int) (root chunk.Hash, err error) {
	if rows.Rows() == 0 {
		return l.Tree, nil
	}
	it := rows.Read(nil, nil)
	defer it.Close()
	err = l.store.Steadily(func() error {
		ref, err := prolly.Edit(ctx, l.store, l.store, l.Tree, &entryAdder{Groups: settle.NewGroups(it), numbers: numbers})
		root = ref.Hash
		return cmp.Or(it.Err(), err)
	})
	if _, lost := errors.AsType[*chunk.MissingError](err); lost {
		err = errDamaged
	}
	return root, err
}

type entryAdder struct {
	*settle.Groups
	numbers []int
	value   []byte
}

func (a *entryAdder) numberOf(row []byte) int {
	i, _ := binary.Uvarint(row)
	return a.numbers[i]
}

func (a *entryAdder) Apply(old []byte) ([]byte, error) {
	id, rows := a.Take()
	slices.SortFunc(rows, func(x, y []byte) int { return cmp.Compare(a.numberOf(x), a.numberOf(y)) })
	a.value = append(a.value[:0], old...)
	for i, row := range rows {
		r := wire.NewReader(row)
		_, o, print := readEntry(&r)
		switch n := a.numberOf(row); {
		case n < 0:
		case i > 0 && n == a.numberOf(rows[i-1]):
			return nil, errTwoRows(id)
		default:
			a.value = appendEntry(a.value, n, o, print)
		}
	}
	if len(a.value) == 0 {
		return nil, nil
	}
	return a.value, nil
}
