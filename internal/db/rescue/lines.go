package rescue

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

const (
	// keyPrefix starts each line that is more than an edit.
	keyPrefix = `{"rescue":`
	// maxLineBytes is more than any edit takes, with room for whitespace.
	maxLineBytes = 2 * record.MaxShown
	bufferBytes  = 16 << 10
	whitespace   = " \t\r\n"
)

// withKey returns the line of an edit with the key "rescue" first.
func withKey(value, edit []byte) []byte {
	return slices.Concat([]byte(keyPrefix), value, []byte(","), edit[1:])
}

// A lineReader reads text as Windows may have saved it: with carriage returns, a byte order mark, or in UTF-16.
type lineReader struct {
	*bufio.Reader
	number uint64 // of the last line that was begun
	long   []byte
}

func newLineReader(r io.Reader) (*lineReader, error) {
	in := bufio.NewReaderSize(r, bufferBytes)
	start, err := in.Peek(3)
	switch {
	case err != nil && err != io.EOF:
		return nil, err
	case bytes.HasPrefix(start, []byte("\ufeff")):
		_, _ = in.Discard(len(start))
	case bytes.HasPrefix(start, []byte{0xff, 0xfe}), bytes.HasPrefix(start, []byte{0xfe, 0xff}):
		decoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewDecoder()
		in = bufio.NewReaderSize(transform.NewReader(in, decoder), bufferBytes)
	}
	return &lineReader{Reader: in}, nil
}

// startsFile reports whether the first line that isn't blank is the first of a file of [Write].
func (r *lineReader) startsFile() (bool, error) {
	start, err := r.Peek(256)
	if err != nil && err != io.EOF {
		return false, err
	}
	line, _, _ := bytes.Cut(bytes.TrimLeft(start, whitespace), []byte("\n"))
	isLong := bytes.HasPrefix(bytes.ReplaceAll(line, []byte(" "), nil), []byte(keyPrefix+`"`+beginLine+`"`))
	return isLong || kindOf(line) == beginLine, nil
}

// kindOf returns what a line's key "rescue" says, if that is text.
func kindOf(line []byte) string {
	var l struct {
		Rescue string `json:"rescue"`
	}
	if !bytes.HasPrefix(line, []byte(`{"op":`)) {
		_ = json.Unmarshal(line, &l) // any other line is left to the parser of edits
	}
	return l.Rescue
}

// next returns the next line that isn't blank, trimmed, or io.EOF. It is valid until the next call.
func (r *lineReader) next() ([]byte, error) {
	for {
		line, err := r.ReadSlice('\n')
		if r.number++; err == bufio.ErrBufferFull {
			line, err = r.finish(line)
		}
		if line = bytes.Trim(line, whitespace); err != nil && err != io.EOF {
			return nil, err
		} else if len(line) > 0 {
			return line, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// finish returns the whole of a line whose start has filled the buffer.
func (r *lineReader) finish(start []byte) (_ []byte, err error) {
	for r.long, err = append(r.long[:0], start...), bufio.ErrBufferFull; err == bufio.ErrBufferFull; {
		if len(r.long) > maxLineBytes {
			return nil, r.bad(op.BadInput("longer than a record may be (%d MiB)", record.MaxSize>>20))
		}
		start, err = r.ReadSlice('\n')
		r.long = append(r.long, start...)
	}
	return r.long, err
}

func (r *lineReader) bad(err error) error { return op.BadInput("line %d: %w", r.number, err) }

// A sifter passes on the lines of a commit, but has take read those that start with keyPrefix, and passes on blank ones
// in their place. It parses nothing else, so an ordinary commit hardly pays for it.
type sifter struct {
	in     *lineReader
	take   func(line []byte) error
	rest   []byte // read, and not yet passed on
	inLine bool
	err    error
}

func (s *sifter) Read(p []byte) (n int, err error) {
	for n < len(p) && (len(s.rest) > 0 || s.err == nil) {
		if len(s.rest) == 0 {
			s.rest, s.err = s.next()
		}
		copied := copy(p[n:], s.rest)
		n, s.rest = n+copied, s.rest[copied:]
	}
	if n > 0 {
		return n, nil
	}
	return 0, s.err
}

// next returns the next line, or as much of it as the buffer holds.
func (s *sifter) next() ([]byte, error) {
	piece, err := s.in.ReadSlice('\n')
	starts := !s.inLine
	if s.inLine = err == bufio.ErrBufferFull; starts {
		s.in.number++
	}
	if !starts || !bytes.HasPrefix(bytes.TrimLeft(piece, whitespace), []byte(keyPrefix)) {
		if s.inLine {
			err = nil
		}
		return piece, err
	}
	if s.inLine {
		s.inLine = false
		piece, err = s.in.finish(piece)
	}
	if err != nil && err != io.EOF {
		return nil, err
	}
	if bad := s.take(bytes.Trim(piece, whitespace)); bad != nil {
		return nil, bad
	}
	return []byte("\n"), err
}
