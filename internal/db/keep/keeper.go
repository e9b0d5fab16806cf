// Package keep holds a boat's kept queries aboard. It also moves the head's base, since a peer never gives up a root
// that it can read for one that it can't.
package keep

import (
	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
)

// Keeper is safe for concurrent use.
type Keeper struct {
	*core.Core
	// KeepMu orders changes to what is kept with moves of the base. Take it before the head's WriteMu.
	KeepMu op.Lock

	cfg     *core.Config
	store   *chunk.Store
	reader  fetch.Reader
	commits *head.Commits
	views   *view.Reader

	ownRows core.Cache[chunk.Hash] // what pending edits put in the kept ranges
}

// New returns the keeper of the peer that has c.
func New(c *head.Commits, v *view.Reader) *Keeper {
	return &Keeper{Core: c.Core, cfg: c.Config(), store: c.Store(), reader: c.Reader(), commits: c, views: v}
}

// Close frees scratch space.
func (db *Keeper) Close() { db.ownRows.Close() }
