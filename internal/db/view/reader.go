// Package view reads a version, by laying its pending edits over its settled base: records, queries, counts and diffs.
// It reads the list of kept queries to know what is aboard, and package keep changes that list.
package view

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/roots"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
)

// Reader is safe for concurrent use.
type Reader struct {
	*core.Core
	// Refreshes counts changes to what is held of the kept areas. A locator made before one may be incomplete.
	Refreshes atomic.Int64
	// Keeping counts calls of Keep, whose findings are needed before their queries are listed as kept.
	Keeping atomic.Int32

	cfg     *core.Config
	store   *chunk.Store
	reader  fetch.Reader
	commits *head.Commits
	roots   *roots.Registry

	overlays core.Cache[chunk.Hash] // each sealed pending run's edits, by id
	locators core.Cache[chunk.Hash] // where kept records are, by id

	findingsMu sync.Mutex // held to change findings
}

// New returns the reader of the peer that has c.
func New(c *head.Commits, r *roots.Registry) *Reader {
	return &Reader{Core: c.Core, cfg: c.Config(), store: c.Store(), reader: c.Reader(), commits: c, roots: r}
}

// Close frees scratch space.
func (db *Reader) Close() {
	db.overlays.Close()
	db.locators.Close()
}
