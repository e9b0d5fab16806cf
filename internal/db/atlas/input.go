package atlas

import (
	"context"
	"errors"
	"io"

	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// An Input is the lines of a command that decides for itself what each is to write. It must be closed.
type Input struct{ in *input }

// NewInput returns an empty input.
func (db *DB) NewInput() Input { return Input{newInput(db.cfg.Space)} }

// Close frees the input's scratch space.
func (in Input) Close() { in.in.close() }

// A SortedRow is what a command keeps of a line to decide it by. Rows are read back in the order of their keys.
type SortedRow struct{ Key, Value []byte }

// A LineFunc returns the edit and the row of a line. It may change text, and reuse the buffers of the last row.
type LineFunc func(p *record.Parser, line uint64, text []byte, last SortedRow) (record.Edit, SortedRow, error)

// ErrNoEdit is what a LineFunc returns for a line that it has taken for itself.
var ErrNoEdit = errors.New("the line is no edit")

// Read parses NDJSON, in parallel. Its error names the first bad line.
func (in Input) Read(ctx context.Context, r io.Reader, parse LineFunc) error {
	return in.in.read(ctx, r, func(p *lineParser, line uint64, text []byte) (record.Edit, error) {
		e, row, err := parse(&p.Parser, line, text, SortedRow{p.key, p.row})
		p.key, p.row = row.Key, row.Value
		return e, err
	})
}

// Rows returns the rows of all lines. The caller may close them once it has decided.
func (in Input) Rows() *extsort.Set { return in.in.byID }

// Each passes f the amended edits in the order of their lines. It is an [Edits].
func (in Input) Each(f func(record.Edit) error) error { return in.in.each(f) }

// An Amender changes the edits of an input's lines, each at most once, from one goroutine at a time. It must be closed.
type Amender struct {
	in *input
	w  *extsort.Writer
}

// Amend starts afresh from the lines as they were read.
func (in Input) Amend(db *DB) Amender {
	in.in.amends.Close()
	in.in.amends, in.in.dropped = db.cfg.Space.NewSet(), nil
	return Amender{in.in, in.in.amends.NewWriter()}
}

// earlyLines bounds input.dropped to 16 MiB.
const earlyLines = 1 << 27

// Drop leaves a line out.
func (a Amender) Drop(line uint64) error {
	if line >= earlyLines {
		return a.w.Add(lineKey(line), nil)
	}
	if more := int(line/64) + 1 - len(a.in.dropped); more > 0 {
		a.in.dropped = append(a.in.dropped, make([]uint64, more)...)
	}
	a.in.dropped[line/64] |= 1 << (line % 64)
	return nil
}

// Replace puts another edit in the place of a line's.
func (a Amender) Replace(line uint64, e record.Edit) error {
	return a.w.Add(lineKey(line), e.Append(nil))
}

// keepsFields starts an amendment that leaves its line's fields as they are. No edit starts so.
const keepsFields = "\x00"

// Redirect gives a line's row an op and an id and, for an import, the writers whose values it replaces.
func (a Amender) Redirect(line uint64, op record.Op, id []byte, writers []record.Writer) error {
	return a.w.Add(lineKey(line), record.Edit{Op: op, ID: id}.Replacing(writers...).Append([]byte(keepsFields)))
}

// Close ends the amendments.
func (a Amender) Close() error { return a.w.Close() }
