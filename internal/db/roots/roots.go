// Package roots says what a root's hash or tag stands for, whether a peer believes it, and which roots it retains.
package roots

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
)

// Registry is safe for concurrent use.
type Registry struct {
	*core.Core
	// MostSearched is the most edits that a history reads in the place of roots that are gone. Tests lower it.
	MostSearched atomic.Uint64
	// Searching is held by such a search, which has the descriptions of all runs in memory.
	Searching op.Lock
	// Histories is the memory of the edits that they have found.
	Histories memory.Share

	cfg     *core.Config
	store   *chunk.Store
	reader  fetch.Reader
	commits *head.Commits

	trusted  sync.Map // hash of a parent's base that this peer doesn't list → the history.Version to read it as
	searched sync.Map // hashes of such bases whose commits a whole search at sea has not brought
	proved   sync.Map // roots that only boats have named, and that are what their commits make
	unlisted sync.Map // root hash → the history.Named that a read gave out on a full disk

	tagMu sync.Mutex // held to change tags
}

// New returns the roots of the peer that has c.
func New(c *head.Commits) *Registry {
	db := &Registry{Core: c.Core, cfg: c.Config(), store: c.Store(), reader: c.Reader(), commits: c}
	if db.MostSearched.Store(MaxSearched); db.cfg.Ashore {
		db.MostSearched.Store(maxSearchedAshore)
	}
	return db
}
