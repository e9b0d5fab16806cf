// Package atlas is the database on one peer: its head, the commits that it
// writes, and queries at any root. It knows of other peers only as a [Network]
// that can supply what its own store lacks.
//
// The head is a [history.Version]: a settled base, and pending commits over it.
// Writing never touches a tree. Reading lays the pending edits over the base.
//
// Where to look:
//   - The head: atlas.go, join.go (adding commits to it), keep.go (moving its base), carry.go and unpack.go
//     (swaps at sea), aside.go (revoked members' commits).
//   - Commits: commit.go and fold.go for a user's lines, journal.go for small ones, and runs.go and commits.go to read.
//   - Views and queries: view.go, overlay.go, lookup.go, query.go, diff.go.
//   - Roots: names.go, tags.go, trust.go, collected.go.
//
// Import, revert, repair, rescue, blame and collection are packages over this one, which never imports them. They read
// through a [Snapshot] and write with [DB.Write] or [DB.Update], and a few hooks in [Config] call them back.
package atlas

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/merge/recipe"
	"tidewater/internal/merge/settle"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/extsort"
)

// A Network is the other peers.
type Network interface {
	fetch.Remote
	// Weigh is Estimate, with the stored bytes too.
	Weigh(ctx context.Context, top chunk.Hash, sels []index.Selection) ([]fetch.Extent, error)
	// Runs describes runs that cover the stretches. Nothing in the answer has been checked.
	Runs(ctx context.Context, want []history.Stretch) ([]history.Info, error)
	// Vouched returns those of the descriptions that two stations say are true, or the atlas's only one.
	Vouched(ctx context.Context, runs []history.Info) []history.Info
	// Locate returns the roots that other peers know by a prefix of hex digits, unchecked.
	// If too few stations answer to tell whether a root is gone, it charges the command for its wait since the last news.
	Locate(ctx context.Context, prefix string) ([]history.Named, error)
	// AnyHasCollected reports whether some other station has collected a root, so that a read of it may well be in vain.
	AnyHasCollected(ctx context.Context, root chunk.Hash) bool
	// Rebuild makes as many of an order's segments as it can get recipes for. own
	// has the entries of the records that the order's pending commits edit.
	Rebuild(ctx context.Context, order recipe.Order, own *extsort.Set) error
}

// Config is what a DB is made of. The caller owns the store and the space.
type Config struct {
	Store   *chunk.Store
	Space   *extsort.Space
	Bits    int            // one key in 2^Bits is an anchor
	Signer  history.Signer // nil if this peer may not write
	Network Network        // nil if there are no other peers
	Shore   Shore          // nil if queries are to read all that their keys select
	// Ashore is set for a peer that is always in touch, and so need not hold what its pending edits depend on.
	Ashore bool
	// Authorize refuses a run whose author was never allowed to write.
	Authorize func(*history.Run) error
	// Revoked, unless it is nil, reports whether this peer knows a member to be revoked; see aside.go.
	Revoked func(member.Member) bool
	// Retired, unless it is nil, reports whether this peer is a station that has left the roster; see retired.go.
	Retired func() bool
	// NoteDir is a folder that does not survive a reboot and is not part of any
	// backup; see continuity. If it is empty, each process starts a new writer.
	NoteDir string
	// HadHead says that the folder is not new, so that a store without a head has lost it.
	HadHead bool
	// Salvage opens a store only to get its commits out, with neither Bits nor a Signer. It must have a head.
	Salvage bool
	// Place differs between a folder and a copy of it, as far as that can be told.
	Place string
	// Restored says that a backup has been copied over the folder, which leaves its Place as it is.
	Restored bool
	// BeforeLeaving, unless it is nil, is called before commits that no other peer has had go to one.
	BeforeLeaving func()
	// HasSeal, unless it is nil, reports whether this peer holds the seal of a settled root.
	HasSeal func(chunk.Hash) bool
	// Online reports whether this peer is in touch with a station. It may be nil if HasSeal is.
	Online func() bool
	// OthersWrite, unless it is nil, reports whether another member may have made roots. Only a peer that is alone asks.
	OthersWrite func() bool
	// MetAuthor, unless it is nil, is told of each member that is found to be some writer's.
	MetAuthor func(member.Member)
	// Shared has the tags that all members know, or is nil.
	Shared SharedTags
	// AwaitHead, unless it is nil, returns once the head may be read. It is called with no lock held.
	AwaitHead func(context.Context) error
	// BeforeHeadMoves, unless it is nil, is called before a sync or a swap adds a version's commits to the head, which
	// stays as it is if the call fails. It may read and fetch, and is called without the write lock.
	// A sync that adds nothing calls it too, so that it can make up for what it has missed.
	BeforeHeadMoves func(context.Context, history.Version) error
	// Trees, unless it is nil, returns more plain trees that a collection must keep whole.
	Trees func() ([]chunk.Hash, error)
	// ReplayJournal commits again what follows a lost entry of the journal. Without it, such a folder doesn't open.
	ReplayJournal func(context.Context, *DB, DamagedJournal) error
	// AbsentFrom returns those ids that had no live record in a version that has been collected. It searches about
	// atOnce edits at a time. A peer that commits on such a version needs it; package blame has it.
	AbsentFrom func(ctx context.Context, db *DB, v history.Version, ids map[string]bool, atOnce uint64) (map[string]bool, error)
	// FindEdits, unless it is nil, returns the numbers of all the commits of a settled root that edit a record. It may
	// return others too, also of commits that don't exist.
	FindEdits func(ctx context.Context, db *DB, root chunk.Hash, id string) ([]history.Stretch, error)
	// Now is the clock by which commits are dated; nil for the system's. It may be wrong.
	Now func() time.Time
}

// DB is safe for concurrent use.
type DB struct {
	// MostSearched is the most edits that a history reads in the place of roots that are gone. Tests lower it.
	MostSearched atomic.Uint64
	// Searching is held by such a search, which has the descriptions of all runs in memory.
	Searching op.Lock

	cfg      Config
	store    *chunk.Store
	reader   fetch.Reader
	merger   settle.Merger
	runIndex history.RunIndex
	names    history.Names
	ancestry history.Ancestry
	overlays cache[chunk.Hash] // each sealed pending run's edits, by id
	locators cache[chunk.Hash] // where kept records are, by id
	ownRows  cache[chunk.Hash] // what pending edits put in the kept ranges
	merged   sync.Map          // digest of several bases → their history.Root
	trusted  sync.Map          // hash of a parent's base that this peer doesn't list → the history.Version to read it as
	searched sync.Map          // hashes of such bases whose commits a whole search at sea has not brought
	proved   sync.Map          // roots that only boats have named, and that are what their commits make
	unlisted sync.Map          // root hash → the history.Named that a read gave out on a full disk

	holds     holds
	refreshes atomic.Int64 // of kept areas; a locator made before one may be incomplete

	findingsMu sync.Mutex   // held to change findings
	keeping    atomic.Int32 // calls of Keep, whose findings are needed before their queries are listed as kept

	tagMu sync.Mutex // held to change tags

	// shelfMu is shared by those that count on runs staying shelved. Nobody waits to hold it alone.
	shelfMu sync.RWMutex
	// keepMu orders changes to what is kept with moves of the base. Take it before writeMu.
	keepMu op.Lock
	// writeMu is held from choosing a commit's parent until the head holds the
	// commit, and by whatever else changes state or open.
	writeMu    op.Lock
	journal    *chunk.Journal
	continuity *continuity
	headListed bool // see keepNames
	// notesAreCopied is set, as the folder opens, if its notes of unsent runs are those of another folder.
	notesAreCopied bool
	// replayingJournal keeps the journal's entries while the folder opens, until their copies are saved.
	replayingJournal bool

	mu    sync.Mutex // guards what follows; a holder of writeMu may read state and open without it
	state state
	open  *openRun
	runs  map[history.Stretch][]history.Info // the shelf's answers, until it changes
	// staged has runs that are in the store, and about to be listed; see viewWithStaged.
	staged map[chunk.Hash]history.Info
}

// state is what a peer must not forget. Commits in the journal come on top of it.
type state struct {
	Head    history.Version
	Carried []history.Tip // aboard, but not readable over the head's base; a forked writer may have several
	Aside   []history.Tip `cbor:",omitempty"` // aboard, but shut out
	Own     own
	Imports own             `cbor:",omitzero"`  // the same for imports, which have a writer to themselves
	Writers []record.Writer `cbor:",omitempty"` // the last few of both, oldest first
	Earlier []chunk.Hash    // top trees of the last few bases, whose leaves the cache may hold
	Saves   uint64          `cbor:",omitempty"` // tells the later of the note and its copy
}

// own is the last commit that this folder wrote.
type own struct {
	Nonce history.Nonce
	Tip   history.Tip
}

// Open returns the database in cfg.Store, which is empty if the store is new.
func Open(ctx context.Context, cfg Config) (*DB, error) {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.AwaitHead == nil {
		cfg.AwaitHead = func(context.Context) error { return nil }
	}
	if cfg.BeforeHeadMoves == nil {
		cfg.BeforeHeadMoves = func(context.Context, history.Version) error { return nil }
	}
	if cfg.Network != nil {
		cfg.Network = unlessOffline{cfg.Network}
	}
	db := &DB{cfg: cfg, store: cfg.Store, continuity: &continuity{dir: cfg.NoteDir}}
	if db.MostSearched.Store(MaxSearched); cfg.Ashore {
		db.MostSearched.Store(maxSearchedAshore)
	}
	db.continuity.tidy(time.Now()) // the system dates the notes, and most are other peers'
	db.reader = fetch.Reader{Store: cfg.Store}
	if cfg.Network != nil {
		db.reader.Remote = cfg.Network
	}
	db.merger = settle.Merger{Reader: db.reader, Space: cfg.Space, Bits: cfg.Bits}
	db.runIndex, db.names = history.RunIndex{Store: cfg.Store}, history.Names{Store: cfg.Store}
	db.ancestry = history.NewAncestry(db.reader, cfg.Store, library{db})

	if err := db.loadState(ctx); err != nil {
		return nil, err
	}
	if err := db.replayJournal(ctx); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	db.claimUnsentNotes()
	return db, nil
}

// CheckNotes fails if this build can't read a store's head or its list of runs. It writes nothing.
func CheckNotes(store *chunk.Store) error {
	_, _, err := history.ReadMeta[state](store, stateKey)
	return errors.Join(err, history.RunIndex{Store: store}.Each(func(history.Info) error { return nil }))
}

// Empty returns the root of no commits.
func (db *DB) Empty() history.Root { return history.NewRoot(db.cfg.Bits, chunk.Hash{}, chunk.Hash{}) }

// Config returns what the DB is made of.
func (db *DB) Config() Config { return db.cfg }

// Store returns the peer's chunks and metadata.
func (db *DB) Store() *chunk.Store { return db.store }

// Reader reads chunks from the store and, unless the context is [Offline], from other peers.
func (db *DB) Reader() fetch.Reader { return db.reader }

// Merger returns where this peer settles.
func (db *DB) Merger() settle.Merger { return db.merger }

// Close frees scratch space. Everything that was acknowledged is on disk already.
func (db *DB) Close() error {
	db.overlays.close()
	db.locators.close()
	db.ownRows.close()
	if db.journal == nil {
		return nil
	}
	return db.journal.Close()
}

// LockOut holds up whatever would change the head or what is kept, until unlock is called.
// unlock may be called more than once.
func (db *DB) LockOut(ctx context.Context) (_ context.Context, unlock func(), err error) {
	if ctx, err = db.keepMu.Take(ctx); err != nil {
		return ctx, nil, err
	}
	if ctx, err = db.writeMu.Take(ctx); err != nil {
		db.keepMu.Unlock()
		return ctx, nil, err
	}
	return ctx, sync.OnceFunc(func() { db.writeMu.Unlock(); db.keepMu.Unlock() }), nil
}

// save makes b and s durable, and s current. The caller holds writeMu.
func (db *DB) save(b *chunk.Batch, s state) error {
	if !s.Head.Equal(db.state.Head) {
		if err := db.keepNames(); err != nil {
			return err
		}
	}
	s.Saves, s.Writers = db.state.Saves+1, s.ownWriters()
	b.Set(stateKey, history.Marshal(s))
	err := db.persist(b)
	db.mu.Lock()
	if db.runs = nil; err == nil {
		db.state = s
	}
	if db.mu.Unlock(); err == nil {
		db.keepSpares()
		db.copyState()
	}
	return err
}

// persist makes b durable, or changes nothing. The caller holds the lock that guards b's keys.
func (db *DB) persist(b *chunk.Batch) error { return db.store.Save(b) }

// persistFacts is for notes that only say what the store holds. They stay if the
// fsync fails: they are true all the same, and others may have seen them meanwhile.
func (db *DB) persistFacts(b *chunk.Batch) error {
	if err := db.store.Apply(b); err != nil {
		return err
	}
	return db.store.Sync()
}

func (db *DB) snapshot() (state, *openRun) {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.state, db.open
}

// Head returns the version that this peer reads and writes on.
func (db *DB) Head() history.Version {
	s, _ := db.snapshot()
	return s.Head
}

// Merge computes the settled root of all that the versions hold. Settled roots
// are merged by diffing their trees; pending commits are then applied.
func (db *DB) Merge(ctx context.Context, versions ...history.Version) (history.Root, error) {
	defer db.Work()()
	if err := db.sealInTurn(ctx); err != nil {
		return history.Root{}, err
	}
	var tips []history.Tip
	for _, v := range versions {
		tips = append(tips, v.Tips...)
	}
	v := history.Union(versions...)
	bases, err := db.ancestry.MaximalRoots(ctx, v.Bases)
	if err != nil {
		return history.Root{}, err
	}
	v.Bases = nil
	for _, b := range bases {
		v.Bases = append(v.Bases, b.Hash)
	}
	defer db.Hold(v.Bases...)()
	base, err := db.Base(ctx, v)
	if err != nil {
		return history.Root{}, err
	}
	plan, err := db.planTips(ctx, base, tips)
	if err != nil {
		return history.Root{}, err
	}
	root, err := db.apply(ctx, base, plan)
	if err != nil {
		return history.Root{}, err
	}
	return root, db.nameMerge(ctx, root, v, tips...)
}

// Base returns the settled root under v, merging its bases if it has several.
func (db *DB) Base(ctx context.Context, v history.Version) (history.Root, error) {
	if err := db.uncollected(ctx, v); err != nil {
		return history.Root{}, err
	}
	if len(v.Bases) > 1 {
		defer db.Work()()
	}
	key := history.Version{Bases: v.Bases}.Digest()
	if root, ok := db.merged.Load(key); ok {
		return root.(history.Root), nil
	}
	var base history.Root
	for i, h := range v.Bases {
		next, err := history.LoadRoot(ctx, db.reader, h)
		if err == nil && i > 0 {
			other := next
			err = db.store.WithSomeReserve(func() (err error) { next, err = db.mergeRoots(ctx, base, other); return err })
		}
		if err != nil {
			return base, err
		}
		base = next
	}
	if len(v.Bases) > 1 {
		db.merged.Store(key, base)
	}
	return base, nil
}

// MergedBases returns the roots that Base has merged, and remembers.
func (db *DB) MergedBases() (roots []chunk.Hash) {
	for _, root := range db.merged.Range {
		roots = append(roots, root.(history.Root).Hash)
	}
	return roots
}
