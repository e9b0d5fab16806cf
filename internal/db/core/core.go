// Package core is what all parts of a peer's database share: its store and its [Config], the shelf of runs, the
// merging of settled roots, and the holds that keep a collection off work under way. It knows of other peers only as a
// [Network] that can supply what the store lacks.
package core

import (
	"context"

	"sync"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// Core is safe for concurrent use.
type Core struct {
	// Names lists the roots that this peer knows, and RunIndex the runs on its shelf.
	Names    history.Names
	RunIndex history.RunIndex

	cfg      *Config
	store    *chunk.Store
	reader   fetch.Reader
	merger   settle.Merger
	ancestry history.Ancestry
	journal  Journal
	holds    holds
	merged   sync.Map // digest of several bases → their history.Root

	// shelfMu is shared by those that count on runs staying shelved. Nobody waits to hold it alone.
	shelfMu sync.RWMutex

	mu     sync.Mutex                         // guards what follows
	runs   map[history.Stretch][]history.Info // the shelf's answers, until it changes
	staged map[chunk.Hash]history.Info        // see Stage
}

// A Journal has a peer's head, whose newest commits are not on the shelf until they are sealed.
type Journal interface {
	Head() history.Version
	SealInTurn(context.Context) error
}

// New returns the core of the database in cfg.Store. It only keeps journal, which need not be ready yet.
func New(cfg Config, journal Journal) *Core {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.AwaitHead == nil {
		cfg.AwaitHead = func(context.Context) error { return nil }
	}
	if cfg.BeforeHeadMoves == nil {
		cfg.BeforeHeadMoves = func(context.Context, history.Version) error { return nil }
	}
	db := &Core{cfg: &cfg, store: cfg.Store, reader: fetch.Reader{Store: cfg.Store}, journal: journal}
	if cfg.Network != nil {
		cfg.Network = unlessOffline{cfg.Network}
		db.reader.Remote = cfg.Network
	}
	db.merger = settle.Merger{Reader: db.reader, Space: cfg.Space, Bits: cfg.Bits}
	db.RunIndex, db.Names = history.RunIndex{Store: cfg.Store}, history.Names{Store: cfg.Store}
	db.ancestry = history.NewAncestry(db.reader, cfg.Store, Library{db})
	return db
}

// Config returns what the database is made of, which must not be changed.
func (db *Core) Config() *Config { return db.cfg }

// Head returns the version that this peer reads and writes on.
func (db *Core) Head() history.Version { return db.journal.Head() }

// Empty returns the root of no commits.
func (db *Core) Empty() history.Root { return history.NewRoot(db.cfg.Bits, chunk.Hash{}, chunk.Hash{}) }

// Store returns the peer's chunks and metadata.
func (db *Core) Store() *chunk.Store { return db.store }

// Reader reads chunks from the store and, unless the context is [Offline], from other peers.
func (db *Core) Reader() fetch.Reader { return db.reader }

// Merger returns where this peer settles.
func (db *Core) Merger() settle.Merger { return db.merger }

// Persist makes b durable, or changes nothing. The caller holds the lock that guards b's keys.
func (db *Core) Persist(b *chunk.Batch) error { return db.store.Save(b) }

// PersistFacts is for notes that only say what the store holds. They stay if the
// fsync fails: they are true all the same, and others may have seen them meanwhile.
func (db *Core) PersistFacts(b *chunk.Batch) error {
	if err := db.store.Apply(b); err != nil {
		return err
	}
	return db.store.Sync()
}
