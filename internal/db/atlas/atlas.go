// Package atlas is the database on one peer. It puts together the parts under it, each of which imports only those
// before it: core, head, roots, view and keep. It has what takes them all: a user's commit (commit.go, fold.go), a
// command's (command.go), and taking in another boat's commits (swap.go, unpack.go).
//
// Import, revert, repair, rescue, blame and collection are packages over this one, which never imports them. They read
// through a [view.Snapshot] and write with [DB.Write] or [head.Commits.Update], and a few [Hooks] call them back.
package atlas

import (
	"context"
	"errors"
	"sync"

	"tidewater/internal/db/keep"
	"tidewater/internal/db/view"

	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/db/roots"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// DB is safe for concurrent use.
type DB struct {
	*core.Core
	Commits *head.Commits
	Roots   *roots.Registry
	Views   *view.Reader
	Keeper  *keep.Keeper
	Hooks   Hooks

	cfg    *core.Config
	store  *chunk.Store
	reader fetch.Reader
}

// Hooks are what packages over this one do for it.
type Hooks struct {
	// ReplayJournal commits again what follows a lost entry of the journal. Without it, such a folder doesn't open.
	ReplayJournal func(context.Context, *DB, head.DamagedJournal) error
	// AbsentFrom returns those ids that had no live record in a version that has been collected. It searches about
	// atOnce edits at a time. A peer that commits on such a version needs it; package blame has it.
	AbsentFrom func(ctx context.Context, db *DB, v history.Version, ids map[string]bool, atOnce uint64) (map[string]bool, error)
	// FindEdits, unless it is nil, returns the numbers of all the commits of a settled root that edit a record. It may
	// return others too, also of commits that don't exist.
	FindEdits func(ctx context.Context, db *DB, root chunk.Hash, id string) ([]history.Stretch, error)
}

// Open returns the database in cfg.Store, which is empty if the store is new.
func Open(ctx context.Context, cfg core.Config, hooks Hooks) (*DB, error) {
	c := head.New(cfg)
	db := &DB{Core: c.Core, Commits: c, Roots: roots.New(c), Hooks: hooks, cfg: c.Config(), store: c.Store(), reader: c.Reader()}
	db.Views = view.New(c, db.Roots)
	db.Keeper = keep.New(c, db.Views)
	if err := c.Load(ctx, db.Roots, db.rebuildHead); err != nil {
		return nil, err
	}
	var replay func(context.Context, head.DamagedJournal) error
	if hooks.ReplayJournal != nil {
		replay = func(ctx context.Context, j head.DamagedJournal) error { return hooks.ReplayJournal(ctx, db, j) }
	}
	if err := c.ReplayJournal(ctx, replay); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	c.ClaimUnsentNotes()
	return db, nil
}

// CheckNotes fails if this build can't read a store's head or its list of runs. It writes nothing.
func CheckNotes(store *chunk.Store) error {
	_, _, err := history.ReadMeta[head.State](store, head.StateKey)
	return errors.Join(err, history.RunIndex{Store: store}.Each(func(history.Info) error { return nil }))
}

// Close frees scratch space. Everything that was acknowledged is on disk already.
func (db *DB) Close() error {
	db.Views.Close()
	db.Keeper.Close()
	return db.Commits.Close()
}

// LockOut holds up whatever would change the head or what is kept, until unlock is called.
// unlock may be called more than once.
func (db *DB) LockOut(ctx context.Context) (_ context.Context, unlock func(), err error) {
	if ctx, err = db.Keeper.KeepMu.Take(ctx); err != nil {
		return ctx, nil, err
	}
	if ctx, err = db.Commits.WriteMu.Take(ctx); err != nil {
		db.Keeper.KeepMu.Unlock()
		return ctx, nil, err
	}
	return ctx, sync.OnceFunc(func() { db.Commits.WriteMu.Unlock(); db.Keeper.KeepMu.Unlock() }), nil
}

// HeldRuns and Known make a DB the library from which other peers are answered.
func (db *DB) HeldRuns(want []history.Stretch) ([]history.Info, error) {
	return db.Commits.HeldRuns(want)
}

// Known returns the roots that this peer knows by a prefix of hex digits.
func (db *DB) Known(ctx context.Context, prefix string) ([]history.Named, error) {
	return db.Roots.Known(ctx, prefix)
}
