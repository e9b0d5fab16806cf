package scratch

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"

	"tidewater/internal/base/memory"
)

// An answer is read in blocks of whole lines, which several cores can work on. See journal/speed-of-files.md.
const (
	BlockBytes = 256 << 10
	MaxBlocks  = 8 // at work at once, which bounds their memory
)

const (
	// SpoolMemory is the most that a Spool holds in memory.
	SpoolMemory = 4 << 20
	// leastSpoolMemory is what it makes do with while the peer's budget is spent.
	leastSpoolMemory = 128 << 10
)

// A Spool holds bytes until all of them are known: in memory while they are
// few, and then in a temporary file. The zero value is ready for use.
type Spool struct {
	tail []byte // not yet in the file
	File *File
	Size int64
	Err  error // the first failure, which sticks

	firstFlush int // if not 0, how much is held before there is a file
}

func (s *Spool) Write(p []byte) (int, error) {
	before := len(s.tail)
	s.tail = append(s.tail, p...)
	s.Size += int64(len(p))
	if len(s.tail)/leastSpoolMemory > before/leastSpoolMemory && memory.Spent() {
		s.flush()
		s.tail = nil
	} else if len(s.tail) >= cmp.Or(s.firstFlush, SpoolMemory) {
		s.flush()
	}
	if s.Err != nil {
		return 0, s.Err
	}
	return len(p), nil
}

func (s *Spool) flush() {
	var err error
	if s.File == nil {
		s.File, err = NewFile("", "tidewater-spool-")
	}
	if err == nil {
		_, err = s.File.Write(s.tail)
	}
	if s.firstFlush > 0 {
		s.tail, s.firstFlush = nil, 0
	}
	if s.tail = s.tail[:0]; err != nil && s.Err == nil {
		s.Err = fmt.Errorf("holding data in %s (set TMPDIR to use another folder): %w", os.TempDir(), err)
	}
}

// Reader returns all that was written. It is valid until Close.
func (s *Spool) Reader() (*io.SectionReader, error) {
	if s.File == nil {
		return io.NewSectionReader(bytes.NewReader(s.tail), 0, s.Size), s.Err
	}
	s.flush()
	s.tail = nil // its reader may be slow
	return s.File.Reader(), s.Err
}

// Close frees the spool.
func (s *Spool) Close() error {
	if s.File == nil {
		return nil
	}
	return s.File.Close()
}
