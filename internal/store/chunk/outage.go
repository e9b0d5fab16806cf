package chunk

// A read that fails makes its chunk count as missing, so that another peer can supply it. That is
// no ground to drop or forget anything if the whole disk was away, and the chunk is intact.

import (
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errOutage = errors.New("the disk failed all reads for a moment, so nothing was changed; check it, and try again")

// Steadily runs f, and fails if the disk has meanwhile failed all reads, whatever f has made of that.
func (s *Store) Steadily(f func() error) error {
	before := s.outages.Load()
	err := f()
	if s.outages.Load() != before {
		return errOutage
	}
	return err
}

// readRecord blames a place for an I/O error only if it fails again after another has been read.
func (s *Store) readRecord(p *pack, rec []byte, offset int64) error {
	err := s.out.read(p, rec, offset)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	if s.answersElsewhere(p, span{offset, offset + int64(len(rec))}) {
		return s.out.read(p, rec, offset)
	}
	s.outages.Add(1)
	return err
}

// answersElsewhere tries the ends of a few packs, apart from the sectors of one part. It is true if there are none to try.
func (s *Store) answersElsewhere(in *pack, part span) bool {
	all, tried := s.packs.all(), false
	for _, p := range slices.Compact([]*pack{all[0], in, all[len(all)-1]}) {
		size := p.size.Load()
		for _, at := range []int64{0, size - 1} {
			if size == 0 || p == in && part.from/sectorSize <= at/sectorSize && at/sectorSize <= (part.to-1)/sectorSize {
				continue
			}
			if tried = true; s.answers(p, at) {
				return true
			}
		}
	}
	return !tried
}

// A cachingFS is a file system that can read past its cache, which a vfs.FS can't.
type cachingFS interface {
	ReadPastCache(path string, at int64) error
}

// answers reports whether the disk can read a place. The kernel's cache mostly has the ends of a pack, whether the disk is there or not.
func (s *Store) answers(p *pack, at int64) bool {
	var err error
	if c, ok := s.disk.(cachingFS); ok {
		err = c.ReadPastCache(p.path, at)
	} else if s.disk == vfs.Default {
		err = readPastCache(p.path, at)
	}
	return !errors.Is(err, syscall.EIO) && readFull(p, make([]byte, 1), at) == nil
}
