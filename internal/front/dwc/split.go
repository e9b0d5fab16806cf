package dwc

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
	maxRow    = 2 * record.MaxShown // as CSV doubles quotes
	maxCell   = 4 << 20
	maxFields = 1 << 18
)

// A dialect says how a text file is cut into cells.
type dialect struct {
	delimiter string
	quote     string // empty if cells are never quoted
	// lax is for tab-separated files that don't say whether they quote: a cell
	// is quoted only if its quotes close properly on the same line.
	lax bool
	// lineEnd is empty if lines end in line breaks of any kind.
	lineEnd string
	// comment, unless it is empty, starts the lines that are to be passed over.
	comment string
}

// A splitter cuts text into rows of cells. encoding/csv won't do: it can't turn
// quoting off or change the quote, as archives ask, and it either refuses a
// stray quote (5" net) or lets one swallow the rows after it.
type splitter struct {
	dialect
	lines *bufio.Scanner
	at    place // of the last line read
	cells []string

	// Of the last row:
	quoted   []int // the cells that are
	ended    bool  // it has a line end
	unclosed bool  // in a lax dialect, a cell starts with a quote that doesn't close in it
}

func newSplitter(r io.Reader, file string, d dialect) *splitter {
	lines, size := bufio.NewScanner(r), 64<<10
	if _, inMemory := r.(*bytes.Reader); inMemory { // as for each line that is tried for the headings
		size = 256
	}
	lines.Buffer(make([]byte, size), maxRow)
	if lines.Split(scanLine); d.lineEnd != "" {
		lines.Split(d.scanToLineEnd)
	}
	return &splitter{dialect: d, lines: lines, at: place{file: file, unit: "line"}}
}

// scanLine splits after LF, CRLF or a lone CR, and keeps the ending.
func scanLine(data []byte, atEOF bool) (int, []byte, error) {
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
func (d dialect) scanToLineEnd(data []byte, atEOF bool) (int, []byte, error) {
	if end := bytes.Index(data, []byte(d.lineEnd)); end >= 0 {
		return end + len(d.lineEnd), append(data[:end:end], '\n'), nil
	} else if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

func (s *splitter) line() (string, error) {
	// After a failed read the scanner hands out what it has as if it were a line.
	if s.lines.Scan() && s.lines.Err() == nil {
		s.at.n++
		line := s.lines.Text()
		s.ended = strings.HasSuffix(line, "\n") || strings.HasSuffix(line, "\r")
		return line, nil
	}
	switch err := s.lines.Err(); {
	case err == nil:
		return "", io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return "", op.BadInput("%s, line %d: longer than %d MiB; is this a text file?", s.at.file, s.at.n+1, maxRow>>20)
	default:
		return "", op.BadInput("%s, after line %d: %w", s.at.file, s.at.n, err)
	}
}

// next returns the next row that isn't an empty line, and where it starts.
func (s *splitter) next() ([]string, place, error) {
	var rest string
	for strings.TrimRight(rest, "\r\n") == "" || s.comment != "" && strings.HasPrefix(rest, s.comment) {
		var err error
		if rest, err = s.line(); err != nil {
			return nil, s.at, err
		}
	}
	start := s.at
	s.cells, s.quoted, s.unclosed = s.cells[:0], s.quoted[:0], false
	if len(s.delimiter) == 1 && len(rest) < maxFields && (s.quote == "" || !strings.Contains(rest, s.quote)) {
		return s.plainCells(rest), start, nil
	}
	for more, size := true, 0; more; {
		var cell string
		if s.startsQuoted(rest) {
			var err error
			if cell, rest, err = s.quotedCell(rest[len(s.quote):]); err != nil {
				return nil, start, err
			}
			rest, more = strings.CutPrefix(rest, s.delimiter)
			s.quoted = append(s.quoted, len(s.cells))
		} else {
			if cell, rest, more = strings.Cut(rest, s.delimiter); !more {
				cell = strings.TrimRight(cell, "\r\n")
			}
			s.unclosed = s.unclosed || s.lax && strings.HasPrefix(cell, s.quote) && s.closingQuote(cell[len(s.quote):]) < 0
		}
		s.cells = append(s.cells, cell)
		if size += len(cell); size > maxRow || len(s.cells) > maxFields {
			return nil, start, tooLarge(start)
		}
	}
	return s.cells, start, nil
}

// plainCells cuts a line that has no quotes, and is too short to pass a limit.
func (s *splitter) plainCells(line string) []string {
	for delimiter := s.delimiter[0]; line != ""; {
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

func (s *splitter) startsQuoted(text string) bool {
	if s.quote == "" || text == "" || text[0] != s.quote[0] || !strings.HasPrefix(text, s.quote) {
		return false
	}
	if !s.lax {
		return true
	}
	cell, _, _ := strings.Cut(text[len(s.quote):], s.delimiter)
	end := s.closingQuote(cell)
	return end >= 0 && s.endsCell(cell[end+len(s.quote):])
}

// closingQuote finds the first quote that isn't doubled, or returns -1.
func (s *splitter) closingQuote(text string) int {
	for from := 0; ; from += 2 * len(s.quote) {
		i := strings.Index(text[from:], s.quote)
		if i < 0 {
			return -1
		}
		from += i
		if !strings.HasPrefix(text[from+len(s.quote):], s.quote) {
			return from
		}
	}
}

func (s *splitter) endsCell(rest string) bool {
	return strings.HasPrefix(rest, s.delimiter) || strings.TrimRight(rest, " \r\n") == ""
}

// quotedCell reads from after an opening quote, over as many lines as it takes.
func (s *splitter) quotedCell(text string) (cell, rest string, err error) {
	start := s.at
	var earlier strings.Builder
	end := s.closingQuote(text)
	for ; end < 0; end = s.closingQuote(text) {
		if s.lineEnd != "" {
			text = strings.TrimSuffix(text, "\n") + s.lineEnd
		}
		earlier.WriteString(text)
		if text, err = s.line(); err == io.EOF || earlier.Len() > maxCell {
			return "", "", op.BadInput("%v: a quote opens and never closes", start)
		} else if err != nil {
			return "", "", err
		}
	}
	if rest = text[end+len(s.quote):]; !s.endsCell(rest) {
		return "", "", op.BadInput("%v: text follows a closing quote; a quote inside a quoted cell must be doubled", start)
	}
	if earlier.Len() == 0 && strings.IndexByte(text[:end], s.quote[0]) < 0 {
		return text[:end], rest, nil
	}
	return strings.ReplaceAll(earlier.String()+text[:end], s.quote+s.quote, s.quote), rest, nil
}
