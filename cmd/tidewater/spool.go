package main

import (
	"fmt"
	"io"
	"net"
	"slices"

	"tidewater/internal/front/scratch"
	"tidewater/internal/store/chunk"
)

const (
	// spoolMemory holds the answer of a usual port call, even as 130 MB of NDJSON,
	// and leaves most of the memory limit to a peer in the same process.
	spoolMemory = 160 << 20

	minSpoolBlock = 64 << 10
	maxSpoolBlock = 4 << 20
)

// A spool holds an answer until it is known to be whole: in blocks of memory,
// which are never copied to grow, and beyond that in a file. If its disk is full, the rest goes in a second, among the temporary files.
type spool struct {
	dir    string // for the file
	memory int

	// The bytes held are those of files, then of full, then of last.
	files []*scratch.File
	full  [][]byte
	last  []byte
	held  int // in full
}

func (s *spool) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(s.last) == cap(s.last) {
			if err := s.makeRoom(); err != nil {
				return len(p) - len(rest), fmt.Errorf("hold the answer until it is whole: %w; free some disk, set TMPDIR to another, or ask for less", err)
			}
		}
		n := min(len(rest), cap(s.last)-len(s.last))
		s.last, rest = append(s.last, rest[:n]...), rest[n:]
	}
	return len(p), nil
}

// makeRoom replaces a full last block by an empty one.
func (s *spool) makeRoom() error {
	if s.files == nil && s.held+len(s.last) < s.memory {
		s.full = append(s.full, s.last)
		s.held += len(s.last)
		s.last = make([]byte, 0, min(max(s.held, minSpoolBlock), maxSpoolBlock))
		return nil
	}
	rest := s.blocks()
	err := s.spill(rest, s.files == nil)
	if chunk.IsNoSpace(err) && s.dir != "" {
		s.dir = ""
		err = s.spill(rest, true)
	}
	s.full, s.last, s.held = nil, s.last[:0], 0
	return err
}

// spill leaves in blocks what it could not write.
func (s *spool) spill(blocks *net.Buffers, newFile bool) error {
	if newFile {
		file, err := scratch.NewFile(s.dir, "answer-*.tmp")
		if err != nil {
			return err
		}
		s.files = append(s.files, file)
	}
	_, err := blocks.WriteTo(s.files[len(s.files)-1])
	return err
}

func (s *spool) blocks() *net.Buffers { return new(net.Buffers(append(slices.Clip(s.full), s.last))) }

// Reader returns all that the spool holds.
func (s *spool) Reader() (io.Reader, error) {
	var parts []io.Reader
	for _, file := range s.files {
		parts = append(parts, file.Reader())
	}
	return io.MultiReader(append(parts, s.blocks())...), nil
}

// Close removes the files, if there are any.
func (s *spool) Close() {
	for _, file := range s.files {
		file.Close()
	}
}
