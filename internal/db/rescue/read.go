package rescue

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
	"tidewater/internal/store/prolly"
)

// maxScriptBytes bounds the memory that a file's commits take, without their edits. It is some 250,000 commits.
const maxScriptBytes = 256 << 20

// A file is what Write printed, read back.
type file struct {
	script   *recovery.Script
	settled  []chunk.Hash // see begin
	baseLost bool
	steps    map[chunk.Hash]history.Version
	current  map[[32]byte]bool
	passed   int          // commits that have settled, and so are not in the script
	changed  bool         // its edits are not those that were printed
	byID     *extsort.Set // an id and its commit's index → the line's number, and the edit

	db     *atlas.DB
	in     *lineReader
	ashore func([]history.Tip) ([]history.Tip, error)
	held   history.Version // what that has said of begin.Own
	passes bool            // the last commit is among those
	sorter *extsort.Writer
	parser record.Parser
	sum    history.EditDigest
	named  map[chunk.Hash]bool // by parents, while not in the script
	room   uint64              // for more edits of the last commit
	old    bool                // it is an old commit
	row    []byte
}

func (f *file) close() {
	f.script.Close()
	f.byID.Close()
}

// readFile reads all of a file. The result must be closed. ashore returns those of some commits that have settled.
func readFile(ctx context.Context, db *atlas.DB, in *lineReader, ashore func([]history.Tip) ([]history.Tip, error)) (*file, error) {
	space := db.Config().Space
	f := &file{db: db, script: recovery.NewScript(space), byID: space.NewSet(), in: in, ashore: ashore, named: map[chunk.Hash]bool{}}
	f.sorter = f.byID.NewWriter()
	if err := cmp.Or(f.read(ctx), f.sorter.Close(), f.script.Seal()); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

var errCut = errors.New("the file is cut short, as it lacks its last line; copy it again, or print it again with pending --edits")

func (f *file) read(ctx context.Context) error {
	for seen, ended := int64(0), false; ; seen++ {
		line, err := f.in.next()
		switch {
		case err == io.EOF && ended:
			return nil
		case err == io.EOF:
			return op.BadInput("%w", errCut)
		case err != nil:
			return err
		case ended:
			return f.in.bad(errors.New("the rescue has ended before this line; commit each file by itself"))
		}
		kind := kindOf(line)
		if err := f.take(kind, line, seen == 0); err != nil {
			return f.explain(err)
		}
		if ended = kind == endLine; seen%4096 == 4095 {
			op.Report(ctx, op.Progress{Stage: "reading", Unit: "records", Done: seen})
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		}
	}
}

// A badLine is the fault of a line, and not of the disk.
type badLine struct{ error }

func (f *file) explain(err error) error {
	bad, ok := errors.AsType[badLine](err)
	if !ok {
		return err
	}
	if _, err := f.in.Peek(1); err == io.EOF && errors.Is(bad.error, errNotALine) {
		return f.in.bad(errCut)
	}
	return f.in.bad(bad.error)
}

var errNotALine = errors.New("it is not a whole line of JSON")

func (f *file) take(kind string, line []byte, first bool) error {
	switch {
	case kind == beginLine && first:
		return f.takeBegin(line)
	case kind == commitLine:
		return f.takeHeader(line)
	case kind == endLine:
		return f.takeEnd(line)
	case kind != "":
		return badLine{errBadHeader}
	}
	e, err := f.parser.ExactEdit(line)
	if err == nil {
		err = e.Validate()
	}
	switch {
	case err != nil && !json.Valid(line):
		return badLine{errNotALine}
	case err != nil:
		return badLine{err}
	case f.room == 0:
		return badLine{errors.New("there are more edits here than the commit had; " +
			"put back the header that is missing, or commit new edits by themselves")}
	case f.old && e.Op > record.Import:
		return badLine{fmt.Errorf("the commit that it is in can have no %s", e.Op)}
	}
	return f.takeEdit(e)
}

func decodeStrictly(line []byte, v any) error {
	d := json.NewDecoder(bytes.NewReader(line))
	if d.DisallowUnknownFields(); d.Decode(v) != nil {
		return badLine{errBadHeader}
	}
	return nil
}

func (f *file) takeBegin(line []byte) error {
	var b begin
	if json.Unmarshal(line, &b) == nil && b.Format > format {
		return badLine{errors.New("a later version of tidewater has printed this file; upgrade this peer")}
	}
	f.baseLost, f.settled = b.BaseLost, make([]chunk.Hash, len(b.Settled))
	for i, digits := range b.Settled {
		if !fillFromHex(f.settled[i][:], digits) {
			return badLine{errBadHeader}
		}
	}
	if b.Current != nil {
		f.current = map[[32]byte]bool{}
	}
	for _, digits := range b.Current {
		var author [32]byte
		if !fillFromHex(author[:], digits) {
			return badLine{errBadHeader}
		}
		f.current[author] = true
	}
	if err := decodeStrictly(line, &b); err != nil || len(b.Own)+len(b.Steps) == 0 {
		return err
	}
	own, ok := parseTips(b.Own)
	if ok {
		f.steps, ok = parseSteps(b.Steps)
	}
	if !ok {
		return badLine{errBadHeader}
	}
	held, err := f.ashore(own)
	f.held = f.held.With(held...)
	return err
}

func (f *file) takeHeader(line []byte) error {
	var h header
	if err := decodeStrictly(line, &h); err != nil {
		return err
	}
	o, err := h.original()
	switch {
	case err != nil:
		return badLine{err}
	case f.script.Has(o.Tip.Hash):
		return badLine{errors.New("this commit is in the file twice")}
	case f.named[o.Tip.Hash]:
		return badLine{errors.New("this commit comes after one that builds on it; put the lines back in their order")}
	case f.script.Size() > maxScriptBytes:
		return badLine{errors.New("the file has too many commits to be rescued at once; print it in parts, with filters such as --id-from")}
	}
	f.room, f.old = h.Edits, o.Kind == history.Old
	if f.passes = o.Tip.Seq <= f.held.Seq(o.Tip.Writer); f.passes {
		f.passed++
		return nil
	}
	for _, t := range o.Parent.Tips {
		if !f.script.Has(t.Hash) {
			f.named[t.Hash] = true
		}
	}
	f.script.Add(o)
	return storeAnnex(f.db, o, h.Annex)
}

func (f *file) takeEdit(e record.Edit) error {
	f.room--
	if f.sum.Add(e); f.passes {
		return nil
	}
	key := binary.BigEndian.AppendUint32(wire.AppendBytes(nil, e.ID), uint32(f.script.Len()))
	f.row = e.Append(binary.BigEndian.AppendUint64(f.row[:0], f.in.number))
	return cmp.Or(f.script.AddEdit(e), f.sorter.Add(key, f.row))
}

func (f *file) takeEnd(line []byte) error {
	var e end
	if err := decodeStrictly(line, &e); err != nil {
		return err
	}
	if f.changed = e.Sum != f.sum.Sum().String(); e.Letters != "" && e.Letters != testLetters {
		return badLine{errors.New("a program has changed the file's encoding, and with it all letters beyond ASCII; " +
			"copy the file as it is. In Windows PowerShell, > does that: use cmd, or PowerShell 7.4 or later")}
	}
	return nil
}

// A numbered is an edit, and its line.
type numbered struct {
	record.Edit
	line       uint64
	afterWhole bool // it, or an earlier edit, writes the whole record
}

// eachRecord passes f the first and the last edit of each record, leaving out those that only say what an import saw.
// It refuses a commit that has two edits of one.
func (f *file) eachRecord(visit func(first, last numbered) error) error {
	it := f.byID.Read(nil, nil)
	defer it.Close()
	var key []byte
	var first, last numbered
	var line uint64
	for it.Next() {
		e, err := record.DecodeEdit(bytes.Clone(it.Value()[8:]))
		if err != nil {
			return err
		}
		n := numbered{e, binary.BigEndian.Uint64(it.Value()), e.Op.Whole() || last.afterWhole && bytes.Equal(e.ID, last.ID)}
		if bytes.Equal(key, it.Key()) {
			return op.BadInput("line %d: its commit has another edit of record %q, on line %d", max(line, n.line), e.ID, min(line, n.line))
		}
		if key, line = append(key[:0], it.Key()...), n.line; e.Op == record.Seen {
			continue
		}
		if !bytes.Equal(e.ID, first.ID) {
			if first.ID != nil {
				err = visit(first, last)
			}
			first = n
		}
		if last = n; err != nil {
			return err
		}
	}
	if it.Err() != nil || first.ID == nil {
		return it.Err()
	}
	return visit(first, last)
}

// lastEdits returns the last edit of each record.
func (f *file) lastEdits(pass func(record.Edit) error) error {
	return f.eachRecord(func(_, last numbered) error { return pass(last.Edit) })
}

// check refuses a file in which a commit edits a record twice. If a person has changed it, or settled commits are lost,
// it also refuses a patch that has no record at a version, and would make one of just its fields. If waiting isn't nil,
// such records are added to that instead.
func (f *file) check(ctx context.Context, db *atlas.DB, at history.Version, lostSettled bool, waiting map[string]bool) error {
	if !f.changed && !lostSettled {
		return f.eachRecord(func(_, _ numbered) error { return nil }) // a sum is no proof
	}
	snapshot, err := db.Views.Snapshot(ctx, at, view.SnapshotOptions{})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	const batch = 16 << 10
	lines := map[string]uint64{}
	err = f.eachRecord(func(first, last numbered) error {
		if first.Op == record.Patch && (waiting == nil || !last.afterWhole) {
			lines[string(first.ID)] = first.line
		}
		if len(lines) < batch {
			return nil
		}
		return checkPatched(ctx, snapshot, lines, waiting)
	})
	return cmp.Or(err, checkPatched(ctx, snapshot, lines, waiting))
}

// checkPatched empties lines, or fails for a record that was never written.
func checkPatched(ctx context.Context, snapshot *view.Snapshot, lines map[string]uint64, waiting map[string]bool) error {
	var keys prolly.Keys
	for id := range lines {
		keys = append(keys, index.DocKey(nil, []byte(id)))
	}
	keys = settle.SortKeys(keys)
	err := snapshot.Visit(ctx, keys, func(i int, _ record.State) { delete(lines, string(index.ID(keys[i]))) })
	for _, key := range keys {
		if line, absent := lines[string(index.ID(key))]; absent && waiting != nil {
			waiting[string(index.ID(key))] = true
			delete(lines, string(index.ID(key)))
		} else if absent && err == nil {
			err = op.BadInput("line %d: there is no record %q to patch; if another member made it, commit that member's edits first, "+
				"and otherwise take this line out. If each file needs the other, commit one without such lines, and again whole at the end", line, index.ID(key))
		}
	}
	return err
}
