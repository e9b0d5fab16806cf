package atlas

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/index"
	"tidewater/internal/op"
	"tidewater/internal/record"
	"tidewater/internal/settle"
	"tidewater/internal/sheet"
)

const (
	pieceBytes   = 512 << 10
	maxLineBytes = 8 * record.MaxSize // a record, with room for whitespace
)

// A parseFunc is record.Parser's Edit or Doc.
type parseFunc func(*record.Parser, []byte) (record.Edit, error)

// A lineEdit is an edit, and the line that it came from.
type lineEdit struct {
	line uint64
	record.Edit
}

// Rows of these sort by line.
func (e lineEdit) appendRow(dst []byte) []byte {
	return append(append(binary.BigEndian.AppendUint64(dst, e.line), byte(e.Op)), e.Fields...)
}

func readLineEdit(id, row []byte) lineEdit {
	return lineEdit{binary.BigEndian.Uint64(row), record.Edit{Op: record.Op(row[8]), ID: id, Fields: row[9:]}}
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

// readLines parses NDJSON, in parallel, into byID: rows of lineEdit under document keys.
func readLines(ctx context.Context, r io.Reader, parse parseFunc, byID *sheet.Set) error {
	type piece struct {
		line uint64
		text []byte
	}
	var bad firstBadLine
	var parsed atomic.Int64
	pieces := make(chan piece)
	g, workCtx := errgroup.WithContext(ctx)
	worker := func() error {
		w := byID.NewWriter()
		var parser record.Parser
		var key, row []byte
		for p := range pieces {
			first := p.line
			for text := range bytes.Lines(p.text) {
				p.line++
				if text = bytes.Trim(text, " \t\r\n"); len(text) == 0 {
					continue
				}
				e, err := parse(&parser, text)
				if err != nil {
					bad.note(p.line, err)
					break
				}
				key, row = index.DocKey(key[:0], e.ID), lineEdit{p.line, e}.appendRow(row[:0])
				if err := w.Add(key, row); err != nil {
					return errors.Join(err, w.Close())
				}
			}
			op.Report(ctx, op.Progress{Stage: "reading", Unit: "records", Done: parsed.Add(int64(p.line - first))})
		}
		return w.Close()
	}
	workers := 0
	err := cutLines(r, func(line uint64, text []byte) error {
		if workers < settle.Workers()/2+1 {
			workers++
			g.Go(worker)
		}
		select {
		case pieces <- piece{line, text}:
			return bad.get()
		case <-workCtx.Done():
			return context.Cause(workCtx)
		}
	})
	close(pieces)
	if workErr := g.Wait(); workErr != nil {
		return workErr
	}
	if lineErr := bad.get(); lineErr != nil {
		return lineErr
	}
	return err
}

// cutLines passes f pieces of whole lines, each with the number of lines before it.
func cutLines(r io.Reader, f func(before uint64, text []byte) error) error {
	var before uint64
	var rest []byte
	for size := 2 << 10; ; size = min(8*size, pieceBytes) {
		buf := append(make([]byte, 0, len(rest)+size), rest...)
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
