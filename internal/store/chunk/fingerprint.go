package chunk

import "github.com/zeebo/xxh3"

// A fingerprint is a quick hash of a chunk's data, taken by the process that computed its SHA-256. It stays in that
// store's index, and is never sent. Zero stands for none.
//
// It is of the data, not of a frame, so it also shows a fault of a codec, and a base that was replaced by a wrong copy.
type fingerprint uint64

func fingerprintOf(data []byte) fingerprint { return fingerprint(xxh3.Hash(data)) }

// A checking says how a read into a Room makes sure of a chunk. Only a Rewriter asks for less than its hash.
type checking uint8

const (
	byHash              checking = iota
	byFingerprint                // if it has one that matches, and else by its hash
	byFingerprintOrLate          // or, if it has none, the reader will hash it
)

// passes checks a chunk that was decoded from the frames of e, or marks it as unchecked.
func (s *Store) passes(c *Chunk, e entry, room *Room) bool {
	switch {
	case room == nil || room.check == byHash:
	case e.fingerprint != 0 && e.fingerprint == fingerprintOf(c.Data):
		return true
	case e.fingerprint == 0 && room.check == byFingerprintOrLate && s.damaged.Load() == 0:
		c.unchecked = true
		return true
	}
	return Sum(c.Data) == c.Hash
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
