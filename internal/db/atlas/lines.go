package atlas

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

const (
	pieceBytes   = 512 << 10
	maxLineBytes = 2 * record.MaxShown // a merged record, with room for whitespace
	longPiece    = 4 * record.MaxSize  // one that is parsed alone
)

// A parseFunc returns the edit of a line, and leaves in p the key and row under which to sort it.
type parseFunc func(p *lineParser, line uint64, text []byte) (record.Edit, error)

type lineParser struct {
	record.Parser
	key, row []byte
}

// parseEdit is the parseFunc of a commit.
func parseEdit(p *lineParser, line uint64, text []byte) (record.Edit, error) {
	e, err := p.Edit(text)
	p.key, p.row = index.DocKey(p.key[:0], e.ID), lineEdit{line, e.Size(), e}.appendRow(p.row[:0])
	return e, err
}

// A lineEdit is an edit, and the line that it came from.
type lineEdit struct {
	line uint64
	size int // of the edit with its fields
	record.Edit
}

// Rows of these sort by line.
func (e lineEdit) appendRow(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, e.line), uint32(e.size))
	return append(append(dst, byte(e.Op)), e.Fields...)
}

func readLineEdit(id, row []byte) lineEdit {
	e := record.Edit{Op: record.Op(row[12]), ID: id, Fields: row[13:]}
	return lineEdit{binary.BigEndian.Uint64(row), int(binary.BigEndian.Uint32(row[8:])), e}
}

// firstBadLine keeps the error of the earliest line, whichever is found first.
type firstBadLine struct {
	mu   sync.Mutex
	line uint64
	err  error
}

func (f *firstBadLine) note(line uint64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.err == nil || line < f.line {
		f.line, f.err = line, op.BadInput("line %d: %w", line, err)
	}
}

func (f *firstBadLine) get() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err
}

// An input is the lines of one write. Edits are stored in the order of their
// lines, which compresses best, but checked in the order of their ids. So they
// are held twice, and checking only notes which lines to amend.
type input struct {
	pieces *extsort.Set // line number → the edits that follow it, each after its own line number
	byID   *extsort.Set // document key → the row that its parseFunc made
	// amends maps a line number to the edit in its place, or to nothing. An Import
	// there gives the line's own edit an id and the writers to replace.
	amends *extsort.Set
	// dropped has a bit for each early line that is left out. Most of a file that is imported again is, and this saves sorting those.
	dropped []uint64

	edits, bytes int64 // once amended
}

func newInput(space *extsort.Space) *input {
	return &input{pieces: space.NewSet(), byID: space.NewSet(), amends: space.NewSet()}
}

func (in *input) close() {
	in.pieces.Close()
	in.byID.Close()
	in.amends.Close()
}

func lineKey(line uint64) []byte { return binary.BigEndian.AppendUint64(nil, line) }

// A piece is whole lines of text.
type piece struct {
	before uint64 // lines
	text   []byte
}

// A pieceParser adds pieces to an input from one goroutine.
type pieceParser struct {
	lineParser
	parse        parseFunc
	pieces, byID *extsort.Writer
	edits        []byte
}

// add returns the number of lines, and notes the first bad one.
func (p *pieceParser) add(from piece, bad *firstBadLine) (lines int64, err error) {
	line := from.before
	p.edits = p.edits[:0]
	for text := range bytes.Lines(from.text) {
		line++
		if text = bytes.Trim(text, " \t\r\n"); len(text) == 0 {
			continue
		}
		e, err := p.parse(&p.lineParser, line, text)
		if err == ErrNoEdit {
			continue
		} else if err != nil {
			bad.note(line, err)
			return 0, nil
		}
		p.edits = e.Append(binary.AppendUvarint(p.edits, line))
		if err := p.byID.Add(p.key, p.row); err != nil {
			return 0, err
		}
	}
	return int64(line - from.before), p.pieces.Add(lineKey(from.before), p.edits)
}

// read parses NDJSON, in parallel.
func (in *input) read(ctx context.Context, r io.Reader, parse parseFunc) error {
	var bad firstBadLine
	var parsed atomic.Int64
	pieces := make(chan piece)
	g, workCtx := errgroup.WithContext(ctx)
	worker := func(pieces <-chan piece) (err error) {
		p := pieceParser{parse: parse, pieces: in.pieces.NewWriter(), byID: in.byID.NewWriter()}
		defer func() { err = cmp.Or(err, p.pieces.Close(), p.byID.Close()) }()
		for next := range pieces {
			lines, err := p.add(next, &bad)
			if err != nil {
				return err
			}
			op.Report(ctx, op.Progress{Stage: "reading", Unit: "records", Done: parsed.Add(lines)})
		}
		return nil
	}
	workers := 0
	err := cutLines(r, func(before uint64, text []byte) error {
		if len(text) > longPiece { // or every worker would keep buffers of that size
			alone := make(chan piece, 1)
			alone <- piece{before, text}
			close(alone)
			return cmp.Or(worker(alone), bad.get())
		}
		if workers < op.Workers() {
			workers++
			g.Go(func() error { return worker(pieces) })
		}
		select {
		case pieces <- piece{before, text}:
			return bad.get()
		case <-workCtx.Done():
			return context.Cause(workCtx)
		}
	})
	close(pieces)
	return cmp.Or(g.Wait(), bad.get(), err)
}

// each passes f the amended edits in the order of their lines. They are valid during the call.
func (in *input) each(f func(record.Edit) error) error {
	pieces, amends := in.pieces.Read(nil, nil), in.amends.Read(nil, nil)
	defer pieces.Close()
	defer amends.Close()
	for more := amends.Next(); pieces.Next(); {
		for r := wire.NewReader(pieces.Value()); r.Len() > 0; {
			line, e := r.Uvarint(), record.ReadEdit(&r)
			err := cmp.Or(r.Err(), amends.Err())
			amended := more && binary.BigEndian.Uint64(amends.Key()) == line
			dropped := amended && len(amends.Value()) == 0 || line/64 < uint64(len(in.dropped)) && in.dropped[line/64]>>(line%64)&1 != 0
			if err == nil && amended && !dropped {
				e, err = amend(e, amends.Value())
			}
			if err == nil && !dropped {
				err = f(e)
			}
			if err != nil {
				return err
			}
			if amended {
				more = amends.Next()
			}
		}
	}
	return cmp.Or(pieces.Err(), amends.Err())
}

func amend(e record.Edit, amendment []byte) (record.Edit, error) {
	amendment, redirects := bytes.CutPrefix(amendment, []byte(keepsFields))
	with, err := record.DecodeEdit(amendment)
	if !redirects {
		return with, err
	}
	_, writers := record.CutReplaced(with.Fields)
	e.Op, e.ID = with.Op, with.ID
	return e.Replacing(writers...), err
}

// cutLines passes f pieces of whole lines, each with the number of lines before it.
func cutLines(r io.Reader, f func(before uint64, text []byte) error) error {
	var before uint64
	var rest []byte
	for size := 2 << 10; ; size = min(8*size, pieceBytes) {
		buf := append(make([]byte, 0, len(rest)+max(size, len(rest)/2)), rest...)
		var readErr error
		for len(buf) < cap(buf) && readErr == nil {
			var n int
			n, readErr = r.Read(buf[len(buf):cap(buf)])
			buf = buf[:len(buf)+n]
		}
		if readErr != nil && readErr != io.EOF {
			return readErr
		}
		if before == 0 {
			buf = bytes.TrimPrefix(buf, []byte("\ufeff"))
		}
		end := len(buf)
		if readErr == nil {
			end = bytes.LastIndexByte(buf, '\n') + 1
		}
		if end > 0 {
			if err := f(before, buf[:end]); err != nil {
				return err
			}
		}
		before, rest = before+uint64(bytes.Count(buf[:end], []byte("\n"))), buf[end:]
		if readErr != nil {
			return nil
		}
		if len(rest) > maxLineBytes {
			return op.BadInput("line %d: longer than a record may be (%d MiB)", before+1, record.MaxSize>>20)
		}
	}
}
