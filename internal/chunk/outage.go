package chunk

// A read that fails makes its chunk count as missing, so that another peer can supply it. That is
// no ground to drop or forget anything if the whole disk was away, and the chunk is intact.

import (
	"errors"
	"slices"
	"syscall"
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
	all, tried := s.shelf.all(), false
	for _, p := range slices.Compact([]*pack{all[0], in, all[len(all)-1]}) {
		size := p.size.Load()
		for _, at := range []int64{0, size - 1} {
			if size == 0 || p == in && part.from/sectorSize <= at/sectorSize && at/sectorSize <= (part.to-1)/sectorSize {
				continue
			}
			if tried = true; readFull(p, make([]byte, 1), at) == nil {
				return true
			}
		}
	}
	return !tried
}
