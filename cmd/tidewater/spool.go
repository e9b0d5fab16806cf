package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
)

const (
	// spoolMemory holds the answer of a usual port call, even as 130 MB of NDJSON,
	// and leaves most of the memory limit to a peer in the same process.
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
	_, err := s.blocks().WriteTo(s.file)
	s.full, s.last, s.held = nil, s.last[:0], 0
	return err
}

func (s *spool) blocks() *net.Buffers { return new(net.Buffers(append(slices.Clip(s.full), s.last))) }

// Reader returns all that the spool holds.
func (s *spool) Reader() (io.Reader, error) {
	if s.file == nil {
		return s.blocks(), nil
	}
	_, err := s.file.Seek(0, io.SeekStart)
	return io.MultiReader(s.file, s.blocks()), err
}

// Close removes the file, if there is one.
func (s *spool) Close() {
	if s.file != nil {
		s.file.Close()
		os.Remove(s.file.Name())
	}
}
