package dwc

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
)

// spoolMemory is the most that a Spool holds in memory.
const spoolMemory = 4 << 20

// A Spool holds bytes until all of them are known: in memory while they are
// few, and then in a temporary file. The zero value is ready for use.
type Spool struct {
	tail []byte // not yet in the file
	file *os.File
	size int64
	err  error // the first failure, which sticks

	firstFlush int // if not 0, how much is held before there is a file
}

func (s *Spool) Write(p []byte) (int, error) {
	s.tail = append(s.tail, p...)
	s.size += int64(len(p))
	if len(s.tail) >= cmp.Or(s.firstFlush, spoolMemory) {
		s.flush()
	}
	if s.err != nil {
		return 0, s.err
	}
	return len(p), nil
}

func (s *Spool) flush() {
	var err error
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "tidewater-spool-"); err == nil {
			// Where an open file can be unlinked, even a crash leaves nothing behind.
			_ = os.Remove(s.file.Name())
		}
	}
	if err == nil {
		_, err = s.file.Write(s.tail)
	}
	if s.firstFlush > 0 {
		s.tail, s.firstFlush = nil, 0
	}
	if s.tail = s.tail[:0]; err != nil && s.err == nil {
		s.err = fmt.Errorf("holding data in %s (set TMPDIR to use another folder): %w", os.TempDir(), err)
	}
}

// Reader returns all that was written. It is valid until Close.
func (s *Spool) Reader() (*io.SectionReader, error) {
	if s.file == nil {
		return io.NewSectionReader(bytes.NewReader(s.tail), 0, s.size), s.err
	}
	s.flush()
	return io.NewSectionReader(s.file, 0, s.size), s.err
}

// Close frees the spool.
func (s *Spool) Close() error {
	if s.file == nil {
		return nil
	}
	err := s.file.Close()
	_ = os.Remove(s.file.Name()) // gone already, except on Windows
	return err
}
