package main

import (
	"fmt"
	"io"
	"os"
)

const (
	// spoolMemory holds the answer of a usual port call, about 130 MB, and
	// leaves most of the memory limit to a peer in the same process.
	spoolMemory = 160 << 20

	minSpoolBlock = 64 << 10
	maxSpoolBlock = 4 << 20
)

// A spool holds an answer until it is known to be whole: in blocks of memory,
// which are never copied to grow, and beyond that in a file.
type spool struct {
	dir    string // for the file
	memory int

	// The bytes held are those of file, then of full, then of last.
	file *os.File
	full [][]byte
	last []byte
	held int // in full
}

func (s *spool) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(s.last) == cap(s.last) {
			if err := s.makeRoom(); err != nil {
				return len(p) - len(rest), fmt.Errorf("hold the answer until it is whole: %w; free some disk, or ask for less", err)
			}
		}
		n := min(len(rest), cap(s.last)-len(s.last))
		s.last, rest = append(s.last, rest[:n]...), rest[n:]
	}
	return len(p), nil
}

// makeRoom replaces a full last block by an empty one.
func (s *spool) makeRoom() error {
	if s.file == nil && s.held+len(s.last) < s.memory {
		s.full = append(s.full, s.last)
		s.held += len(s.last)
		s.last = make([]byte, 0, min(max(s.held, minSpoolBlock), maxSpoolBlock))
		return nil
	}
	if s.file == nil {
		file, err := os.CreateTemp(s.dir, "answer-*.tmp")
		if err != nil {
			return err
		}
		s.file = file
		os.Remove(file.Name()) // where the system allows it, a kill then leaves nothing behind
	}
	_, err := s.writeBlocks(s.file)
	s.full, s.last, s.held = nil, s.last[:0], 0
	return err
}

func (s *spool) writeBlocks(w io.Writer) (total int64, err error) {
	for _, block := range append(s.full, s.last) {
		n, err := w.Write(block)
		total += int64(n)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// WriteTo writes all that the spool holds.
func (s *spool) WriteTo(w io.Writer) (total int64, err error) {
	if s.file != nil {
		if _, err := s.file.Seek(0, io.SeekStart); err != nil {
			return 0, err
		}
		if total, err = io.Copy(w, s.file); err != nil {
			return total, err
		}
	}
	n, err := s.writeBlocks(w)
	return total + n, err
}

// Close removes the file, if there is one.
func (s *spool) Close() {
	if s.file != nil {
		s.file.Close()
		os.Remove(s.file.Name())
	}
}
