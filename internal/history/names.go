package history

import (
	"time"

	"tidewater/internal/chunk"
)

// Named is what a root hash stands for.
type Named struct {
	Hash    chunk.Hash
	Version Version
	// MadeOf is set for a settled root that this peer merged by itself. Stations
	// don't know such a root, so a commit on it names what it was made of.
	MadeOf    *Version `cbor:",omitempty"`
	Time      int64    // Unix seconds when this peer first knew it
	Collected bool     `cbor:",omitempty"` // a settled root whose trees were given up
}

// Names lists the settled roots and unions that a store knows. Commits are found on the [Shelf].
type Names struct{ Store *chunk.Store }

const namePrefix = "name/"

// Get returns what h names.
func (n Names) Get(h chunk.Hash) (Named, bool, error) {
	return ReadNote[Named](n.Store, namePrefix+h.String())
}

// Set lists named as part of b.
func (Names) Set(b *chunk.Batch, named Named) { b.Set(namePrefix+named.Hash.String(), Marshal(named)) }

// AddRoot lists, as part of b, a root that a station has settled.
func (n Names) AddRoot(b *chunk.Batch, root chunk.Hash) {
	n.Set(b, Named{Hash: root, Version: Settled(root), Time: time.Now().Unix()})
}

// Each calls f for every name whose hex digits start with prefix.
func (n Names) Each(prefix string, f func(Named) error) error {
	return ScanNotes(n.Store, namePrefix+prefix, func(_ string, named Named) error { return f(named) })
}
