package rawtable

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// These bound one row, so that neither an unclosed quote nor a file that unpacks a thousandfold
// can fill memory. They are above the limits on a record, as columns may be left out.
const (
	MaxRow    = 2 * record.MaxShown // as CSV doubles quotes
	MaxCell   = 4 << 20
	MaxFields = 1 << 18
)

// A Dialect says how a text file is cut into cells.
type Dialect struct {
	Delimiter string
	Quote     string // empty if cells are never quoted
	// Lax is for tab-separated files that don't say whether they quote: a cell
	// is quoted only if its quotes close properly on the same line.
	Lax bool
	// LineEnd is empty if lines end in line breaks of any kind.
	LineEnd string
	// Comment, unless it is empty, starts the lines that are to be passed over.
	Comment string
}

// A Splitter cuts text into rows of cells. encoding/csv won't do: it can't turn
// quoting off or change the quote, as archives ask, and it either refuses a
// stray quote (5" net) or lets one swallow the rows after it.
type Splitter struct {
	Dialect
	lines *bufio.Scanner
	At    Place // of the last line read
	cells []string

	// Of the last row:
	Quoted   []int // the cells that are
	Ended    bool  // it has a line end
	Unclosed bool  // in a lax dialect, a cell starts with a quote that doesn't close in it
}

func NewSplitter(r io.Reader, file string, d Dialect) *Splitter {
	lines, size := bufio.NewScanner(r), 64<<10
	if _, inMemory := r.(*bytes.Reader); inMemory { // as for each line that is tried for the headings
		size = 256
	}
	lines.Buffer(make([]byte, size), MaxRow)
	if lines.Split(ScanLine); d.LineEnd != "" {
		lines.Split(d.scanToLineEnd)
	}
	return &Splitter{Dialect: d, lines: lines, At: Place{File: file, Unit: "line"}}
}

// ScanLine splits after LF, CRLF or a lone CR, and keeps the ending.
func ScanLine(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.IndexByte(data, '\n') + 1
	line := data
	if end > 0 {
		line = data[:end]
	}
	if cr := bytes.IndexByte(line, '\r'); cr >= 0 && cr+1 < len(line) && line[cr+1] != '\n' {
		end = cr + 1
	}
	if end == 0 && atEOF {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// scanToLineEnd is scanLine for a dialect with an ending of its own.
func (d Dialect) scanToLineEnd(data []byte, atEOF bool) (int, []byte, error) {
	if end := bytes.Index(data, []byte(d.LineEnd)); end >= 0 {
		return end + len(d.LineEnd), append(data[:end:end], '\n'), nil
	} else if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

func (s *Splitter) line() (string, error) {
	// After a failed read the scanner hands out what it has as if it were a line.
	if s.lines.Scan() && s.lines.Err() == nil {
		s.At.N++
		line := s.lines.Text()
		s.Ended = strings.HasSuffix(line, "\n") || strings.HasSuffix(line, "\r")
		return line, nil
	}
	switch err := s.lines.Err(); {
	case err == nil:
		return "", io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return "", op.BadInput("%s, line %d: longer than %d MiB; is this a text file?", s.At.File, s.At.N+1, MaxRow>>20)
	default:
		return "", op.BadInput("%s, after line %d: %w", s.At.File, s.At.N, err)
	}
}

// Next returns the next row that isn't an empty line, and where it starts.
func (s *Splitter) Next() ([]string, Place, error) {
	var rest string
	for strings.TrimRight(rest, "\r\n") == "" || s.Comment != "" && strings.HasPrefix(rest, s.Comment) {
		var err error
		if rest, err = s.line(); err != nil {
			return nil, s.At, err
		}
	}
	start := s.At
	s.cells, s.Quoted, s.Unclosed = s.cells[:0], s.Quoted[:0], false
	if len(s.Delimiter) == 1 && len(rest) < MaxFields && (s.Quote == "" || !strings.Contains(rest, s.Quote)) {
		return s.plainCells(rest), start, nil
	}
	for more, size := true, 0; more; {
		var cell string
		if s.startsQuoted(rest) {
			var err error
			if cell, rest, err = s.quotedCell(rest[len(s.Quote):]); err != nil {
				return nil, start, err
			}
			rest, more = strings.CutPrefix(rest, s.Delimiter)
			s.Quoted = append(s.Quoted, len(s.cells))
		} else {
			if cell, rest, more = strings.Cut(rest, s.Delimiter); !more {
				cell = strings.TrimRight(cell, "\r\n")
			}
			s.Unclosed = s.Unclosed || s.Lax && strings.HasPrefix(cell, s.Quote) && s.closingQuote(cell[len(s.Quote):]) < 0
		}
		s.cells = append(s.cells, cell)
		if size += len(cell); size > MaxRow || len(s.cells) > MaxFields {
			return nil, start, TooLarge(start)
		}
	}
	return s.cells, start, nil
}

// plainCells cuts a line that has no quotes, and is too short to pass a limit.
func (s *Splitter) plainCells(line string) []string {
	for delimiter := s.Delimiter[0]; line != ""; {
		end := 0
		if line[0] != delimiter { // most cells of a wide table are empty
			if end = strings.IndexByte(line, delimiter); end < 0 {
				break
			}
		}
		s.cells, line = append(s.cells, line[:end]), line[end+1:]
	}
	s.cells = append(s.cells, strings.TrimRight(line, "\r\n"))
	return s.cells
}

func (s *Splitter) startsQuoted(text string) bool {
	if s.Quote == "" || text == "" || text[0] != s.Quote[0] || !strings.HasPrefix(text, s.Quote) {
		return false
	}
	if !s.Lax {
		return true
	}
	cell, _, _ := strings.Cut(text[len(s.Quote):], s.Delimiter)
	end := s.closingQuote(cell)
	return end >= 0 && s.endsCell(cell[end+len(s.Quote):])
}

// closingQuote finds the first quote that isn't doubled, or returns -1.
func (s *Splitter) closingQuote(text string) int {
	for from := 0; ; from += 2 * len(s.Quote) {
		i := strings.Index(text[from:], s.Quote)
		if i < 0 {
			return -1
		}
		from += i
		if !strings.HasPrefix(text[from+len(s.Quote):], s.Quote) {
			return from
		}
	}
}

func (s *Splitter) endsCell(rest string) bool {
	return strings.HasPrefix(rest, s.Delimiter) || strings.TrimRight(rest, " \r\n") == ""
}

// quotedCell reads from after an opening quote, over as many lines as it takes.
func (s *Splitter) quotedCell(text string) (cell, rest string, err error) {
	start := s.At
	var earlier strings.Builder
	end := s.closingQuote(text)
	for ; end < 0; end = s.closingQuote(text) {
		if s.LineEnd != "" {
			text = strings.TrimSuffix(text, "\n") + s.LineEnd
		}
		earlier.WriteString(text)
		if text, err = s.line(); err == io.EOF || earlier.Len() > MaxCell {
			return "", "", op.BadInput("%v: a quote opens and never closes", start)
		} else if err != nil {
			return "", "", err
		}
	}
	if rest = text[end+len(s.Quote):]; !s.endsCell(rest) {
		return "", "", op.BadInput("%v: text follows a closing quote; a quote inside a quoted cell must be doubled", start)
	}
	if earlier.Len() == 0 && strings.IndexByte(text[:end], s.Quote[0]) < 0 {
		return text[:end], rest, nil
	}
	return strings.ReplaceAll(earlier.String()+text[:end], s.Quote+s.Quote, s.Quote), rest, nil
}
