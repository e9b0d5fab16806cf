package chunk

import "github.com/zeebo/xxh3"

// A fingerprint is a quick hash of a chunk's data, taken by the process that computed its SHA-256. It stays in that
// store's index, and is never sent. Zero stands for none.
//
// It is of the data, not of a frame, so it also shows a fault of a codec, and a base that was replaced by a wrong copy.
type fingerprint uint64

func fingerprintOf(data []byte) fingerprint { return fingerprint(xxh3.Hash(data)) }

// A reading is how a chunk is read. With the zero value, every chunk is hashed.
type reading struct {
	ahead *ReadAhead // may be nil
	quick bool       // a fingerprint that matches is check enough
	late  bool       // the reader will hash a chunk that has none
}

// passes checks a chunk that was decoded from the frames of e, or marks it as unchecked.
func (s *Store) passes(c *Chunk, e entry, how reading) bool {
	if how.quick && e.fingerprint != 0 && e.fingerprint == fingerprintOf(c.Data) {
		return true
	}
	c.unchecked = how.late && e.fingerprint == 0 && s.damaged.Load() == 0
	return c.unchecked || Sum(c.Data) == c.Hash
}

// A sighting says that a store held a chunk and all its bases. While the store's sighting stays the same, it still does.
type sighting struct {
	store  *Store
	losses int64 // counts the occasions on which it may have lost any chunk
}

// sighting needs the gate.
func (s *Store) sighting() sighting {
	return sighting{s, s.exclusions + int64(s.rebuilds) + s.damaged.Load()}
}
