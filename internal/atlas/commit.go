package atlas

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/index"
	"tidewater/internal/op"
	"tidewater/internal/record"
	"tidewater/internal/settle"
	"tidewater/internal/sheet"
)

const (
	// importBlocks bounds each commit of an import.
	importBlocks = 32
	// importPatience is how long an import waits to learn which records it
	// would not change. Offline, it just writes them all.
	importPatience = 3 * time.Second
	// A lookup asks for so many records, or the records of so many bytes of edits, at once.
	lookupKeys  = 16 << 10
	lookupBytes = 8 << 20
)

// Written describes a saved commit, or chain of commits.
type Written struct {
	Root  chunk.Hash // of the last commit; zero if an import changed nothing
	Lines int64      // edits or records read
	Edits int64      // left after folding
}

// Commit makes one commit of NDJSON edits on parent, or on the head if that is
// nil. It is on disk, and in the head, when Commit returns.
func (db *DB) Commit(ctx context.Context, edits io.Reader, parent *history.Version, message string) (Written, error) {
	return db.write(ctx, edits, parent, message, false)
}

// Import puts NDJSON records on the head, apart from those that it shows already.
// It makes a chain of bounded commits, which joins the head only when whole.
func (db *DB) Import(ctx context.Context, records io.Reader, message string) (Written, error) {
	return db.write(ctx, records, nil, message, true)
}

func (db *DB) write(ctx context.Context, r io.Reader, on *history.Version, message string, importing bool) (Written, error) {
	if db.cfg.Signer == nil {
		return Written{}, op.BadInput("this peer is a reader, and can't write")
	}
	if len(message) > history.MaxMessage {
		return Written{}, op.BadInput("the message is longer than %d bytes", history.MaxMessage)
	}
	f := folder{db: db, importing: importing}
	parse := (*record.Parser).Edit
	if importing {
		parse = (*record.Parser).Doc
	}
	byID, byLine := db.cfg.Space.NewSet(), db.cfg.Space.NewSet()
	defer byID.Close()
	defer byLine.Close()
	if err := readLines(ctx, r, parse, byID); err != nil {
		return Written{}, err
	}
	if on != nil {
		if err := db.prepareParent(ctx, *on); err != nil {
			return Written{}, err
		}
	}

	db.writeMu.Lock()
	defer db.writeMu.Unlock()
	if f.parent = db.state.Head; on != nil {
		f.parent = *on
	}
	w := Written{Lines: byID.Rows()}
	err := f.fold(ctx, byID, byLine)
	byID.Close()
	switch w.Edits = byLine.Rows(); {
	case err != nil:
	case importing && w.Edits == 0:
	case f.bytes <= smallCommitBytes:
		var edits [][]byte
		if err = eachRow(byLine, func(_, e []byte) error { edits = append(edits, bytes.Clone(e)); return nil }); err == nil {
			w.Root, err = db.commitSmall(ctx, f.parent, message, edits)
		}
	default:
		w.Root, err = db.commitLarge(ctx, f.parent, message, byLine, importing)
	}
	return w, err
}

// prepareParent makes sure that the head will be readable once it holds a commit on parent.
func (db *DB) prepareParent(ctx context.Context, parent history.Version) error {
	for _, h := range parent.Bases {
		base, err := history.LoadRoot(ctx, db.reader, h)
		if err == nil {
			err = db.Advance(ctx, base)
		}
		if err != nil && !errors.Is(err, ErrDiverged) {
			return err
		}
	}
	return nil
}

func eachRow(s *sheet.Set, f func(key, value []byte) error) error {
	it := s.Read(nil, nil)
	defer it.Close()
	for it.Next() {
		if err := f(it.Key(), it.Value()); err != nil {
			return err
		}
	}
	return it.Err()
}

// A folder reduces a commit's lines to one edit for each id, and checks them against the parent.
type folder struct {
	db        *DB
	parent    history.Version
	importing bool
	blind     bool // an import that has nothing to compare with

	view    *view
	out     *sheet.Writer
	bytes   int // written to out
	buf     []byte
	bad     firstBadLine
	unsure  []unsureEdit
	pending int // bytes in unsure
}

// An unsureEdit waits for the parent's state of its record.
type unsureEdit struct {
	key []byte
	lineEdit
	mustExist bool
}

// fold writes to byLine each id's edit, under the number of its first line.
func (f *folder) fold(ctx context.Context, byID, byLine *sheet.Set) (err error) {
	f.out = byLine.NewWriter()
	f.blind = f.parent.Equal(history.Settled(f.db.Empty().Hash))
	defer func() {
		err = errors.Join(err, f.out.Close())
		if f.view != nil {
			f.view.close()
		}
	}()
	it := byID.Read(nil, nil)
	defer it.Close()
	groups := settle.NewGroups(it)
	for done := int64(0); ; {
		if _, ok := groups.Peek(); !ok {
			break
		}
		key, rows := groups.Take()
		if err := f.group(ctx, key, rows); err != nil {
			return err
		}
		if done++; done%lookupKeys == 0 {
			op.Report(ctx, op.Progress{Stage: "checking", Unit: "records", Done: done, Total: byID.Rows()})
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
	}
	if err := it.Err(); err != nil {
		return err
	}
	err = f.check(ctx)
	if bad := f.bad.get(); bad != nil {
		return bad
	}
	return err
}

func (f *folder) group(ctx context.Context, key []byte, rows [][]byte) error {
	slices.SortFunc(rows, bytes.Compare)
	id := index.ID(key)
	e := readLineEdit(id, rows[0])
	mustExist := e.Op != record.Put
	for _, row := range rows[1:] {
		then := readLineEdit(id, row)
		if e.Op == record.Delete && then.Op != record.Put {
			f.bad.note(then.line, noSuchRecord(then.Edit))
			return nil
		}
		var err error
		if e.Edit, err = record.Fold(e.Edit, then.Edit); err != nil {
			f.bad.note(then.line, err)
			return nil
		}
	}
	if !mustExist && (!f.importing || f.blind) {
		return f.emit(e)
	}
	e.Edit = e.Clone()
	f.unsure, f.pending = append(f.unsure, unsureEdit{bytes.Clone(key), e, mustExist}), f.pending+len(e.Fields)
	if len(f.unsure) < lookupKeys && f.pending < lookupBytes {
		return nil
	}
	return f.check(ctx)
}

func noSuchRecord(e record.Edit) error {
	return op.BadInput("there is no record %q to patch or delete", e.ID)
}

func (f *folder) emit(e lineEdit) error {
	f.buf = e.Append(binary.BigEndian.AppendUint64(f.buf[:0], e.line))
	f.bytes += len(f.buf)
	return f.out.Add(f.buf[:8], f.buf[8:])
}

// check looks up the records of the unsure edits, and emits or refuses each.
func (f *folder) check(ctx context.Context) error {
	edits := f.unsure
	f.unsure, f.pending = nil, 0
	if len(edits) == 0 {
		return nil
	}
	states, err := f.states(ctx, edits)
	if err != nil {
		return err
	}
	for i, e := range edits {
		switch state := states[i]; {
		case f.importing && state.Shows(e.Edit):
		case e.mustExist && !state.Live():
			f.bad.note(e.line, noSuchRecord(e.Edit))
		case e.Op == record.Patch && outgrows(state, e.Edit):
			f.bad.note(e.line, op.BadInput("record %q would be larger than %d MiB", e.ID, record.MaxSize>>20))
		default:
			if err := f.emit(e.lineEdit); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *folder) states(ctx context.Context, edits []unsureEdit) (states []record.State, err error) {
	if f.importing && op.Timeout(ctx) == 0 {
		ctx = op.WithTimeout(ctx, importPatience)
	}
	if f.view == nil {
		f.view, err = f.db.view(ctx, f.parent)
	}
	if err == nil {
		keys := make([][]byte, len(edits))
		for i, e := range edits {
			keys[i] = e.key
		}
		states, err = f.view.states(ctx, keys)
	}
	if f.importing && errors.Is(err, op.ErrUnreachable) {
		f.blind = true
		return make([]record.State, len(edits)), nil
	}
	return states, err
}

// outgrows reports whether a patch would take a record past the size limit.
func outgrows(state record.State, patch record.Edit) bool {
	if len(state)+len(patch.Fields) < record.MaxSize/8 {
		return false
	}
	patched, err := record.Apply(nil, state, patch, record.Dot{Seq: 1}, func(record.Dot) bool { return true })
	return err == nil && len(patched.AppendJSON(nil, patch.ID)) > record.MaxSize
}

// commitLarge writes the edits straight into runs of one commit each: a single
// one, or for an import as many as it takes. The caller holds writeMu.
func (db *DB) commitLarge(ctx context.Context, parent history.Version, message string, edits *sheet.Set, importing bool) (chunk.Hash, error) {
	if err := db.seal(); err != nil {
		return chunk.Hash{}, err
	}
	run, err := db.startRun(ctx, parent)
	if err != nil {
		return chunk.Hash{}, err
	}
	drafts, err := db.putBlocks(ctx, edits, importing)
	if err != nil {
		return chunk.Hash{}, err
	}
	var b chunk.Batch
	var tip history.Tip
	for _, d := range drafts {
		run.Commits = []history.Commit{{Time: db.cfg.Now().UnixMilli(), Message: message, Edits: d.edits}}
		run.Blocks = nil
		for _, h := range d.blocks {
			run.Blocks = append(run.Blocks, *h)
		}
		run.Tip = run.CommitHash(run.Writer(), 0, run.Prev, d.digest.Sum())
		if err := db.putRun(&b, &run, []chunk.Hash{run.Tip}); err != nil {
			return chunk.Hash{}, err
		}
		tip = history.Tip{Writer: run.Writer(), Seq: run.First, Hash: run.Tip}
		run.First, run.Prev, run.Parent = tip.Seq+1, tip.Hash, parent.With(tip)
	}
	next, err := db.withCommit(ctx, parent, run.Nonce, tip)
	if err == nil {
		err = db.save(&b, next)
	}
	if err != nil {
		return chunk.Hash{}, err
	}
	db.continuity.note(tip)
	return tip.Hash, nil
}

// A draft is the stored edits of one commit.
type draft struct {
	blocks []*chunk.Hash // filled in as they are encoded
	edits  uint64
	digest history.EditDigest
}

// putBlocks encodes and stores the edits, as one draft unless split is set.
func (db *DB) putBlocks(ctx context.Context, edits *sheet.Set, split bool) ([]*draft, error) {
	g, workCtx := errgroup.WithContext(ctx)
	g.SetLimit(settle.Workers()/2 + 1)
	var drafts []*draft
	var block []record.Edit
	var arena []byte
	var done int64
	flush := func() {
		if len(drafts) == 0 || split && len(drafts[len(drafts)-1].blocks) == importBlocks {
			drafts = append(drafts, new(draft))
		}
		d, hash, full := drafts[len(drafts)-1], new(chunk.Hash), block
		d.blocks, d.edits = append(d.blocks, hash), d.edits+uint64(len(full))
		for _, e := range full {
			d.digest.Add(e)
		}
		g.Go(func() (err error) { *hash, err = db.putBlock(full); return err })
		block, arena, done = nil, nil, done+int64(len(full))
		op.Report(ctx, op.Progress{Stage: "saving", Unit: "records", Done: done, Total: edits.Rows()})
	}
	err := eachRow(edits, func(_, row []byte) error {
		if len(arena)+len(row) > blockBytes && len(block) > 0 {
			if flush(); workCtx.Err() != nil {
				return context.Cause(workCtx)
			}
		}
		if arena == nil {
			arena = make([]byte, 0, min(blockBytes, edits.Bytes()))
		}
		arena = append(arena, row...)
		e, err := record.DecodeEdit(arena[len(arena)-len(row):])
		block = append(block, e)
		return err
	})
	if err == nil {
		flush()
	}
	return drafts, errors.Join(err, g.Wait())
}
