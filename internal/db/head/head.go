// Package head has a peer's own commits and those that it carries for others: the head, the journal of small commits,
// and the one lock under which both change.
//
// The head is a [history.Version]: a settled base, and pending commits over it. Writing never touches a tree.
package head

import (
	"context"
	"errors"

	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

// Commits is safe for concurrent use.
type Commits struct {
	*core.Core
	// WriteMu is held from choosing a commit's parent until the head holds the
	// commit, and by whatever else changes state or open.
	WriteMu    op.Lock
	Continuity *Continuity
	// Stranded has, in a store that is opened for salvage, the journal's commits that follow a lost one.
	Stranded DamagedJournal

	cfg        *core.Config
	store      *chunk.Store
	reader     fetch.Reader
	namer      Namer
	journal    *chunk.Journal
	headListed bool // see keepNames
	// notesAreCopied is set, as the folder opens, if its notes of unsent runs are those of another folder.
	notesAreCopied bool
	// replayingJournal keeps the journal's entries while the folder opens, until their copies are saved.
	replayingJournal bool

	mu    sync.Mutex // guards what follows; a holder of WriteMu may read it without
	state State
	open  *core.OpenRun
}

// A Namer lists pending roots under their hashes.
type Namer interface {
	Name(context.Context, history.Version) (history.Named, error)
	// ListGivenOut lists the names that reads gave out on a full disk.
	ListGivenOut() error
}

// New returns the commits in cfg.Store, and with them the core. Call Load and then ReplayJournal before all else.
func New(cfg core.Config) *Commits {
	db := &Commits{Continuity: &Continuity{dir: cfg.NoteDir}}
	db.Core = core.New(cfg, db)
	db.cfg, db.store, db.reader = db.Config(), db.Store(), db.Reader()
	db.Continuity.tidy(time.Now()) // the system dates the notes, and most are other peers'
	return db
}

// Close closes the journal. Everything that was acknowledged is on disk already.
func (db *Commits) Close() error {
	if db.journal == nil {
		return nil
	}
	return db.journal.Close()
}

// CheckJournal writes the journal again if another program has deleted or changed it.
func (db *Commits) CheckJournal() error { return db.journal.CheckFiles() }

// RoomForNote refuses a new tag or kept query on a full disk. Notes may use the reserve, and handing commits over needs some of it.
func (db *Commits) RoomForNote() error { return db.journal.Room(0) }

// Assume makes s the state without saving it, for reads on the way to a state that is saved.
func (db *Commits) Assume(s State) {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.state = s
}

// State is what a peer must not forget. Commits in the journal come on top of it.
type State struct {
	Head    history.Version
	Carried []history.Tip // aboard, but not readable over the head's base; a forked writer may have several
	Aside   []history.Tip `cbor:",omitempty"` // aboard, but shut out
	Own     Own
	Imports Own             `cbor:",omitzero"`  // the same for imports, which have a writer to themselves
	Writers []record.Writer `cbor:",omitempty"` // the last few of both, oldest first
	Earlier []chunk.Hash    // top trees of the last few bases, whose leaves the cache may hold
	Saves   uint64          `cbor:",omitempty"` // tells the later of the note and its copy
}

// Own is the last commit that this folder wrote.
type Own struct {
	Nonce history.Nonce
	Tip   history.Tip
}

// SaveLocked makes b and s durable, and s current. The caller holds WriteMu.
func (db *Commits) SaveLocked(b *chunk.Batch, s State) error {
	if !s.Head.Equal(db.state.Head) {
		if err := db.keepNames(); err != nil {
			return err
		}
	}
	s.Saves, s.Writers = db.state.Saves+1, s.OwnWriters()
	b.Set(StateKey, history.Marshal(s))
	err := db.Persist(b)
	if db.ShelfChanged(); err == nil {
		db.Assume(s)
		db.keepSpares()
		db.copyState()
	}
	return err
}

// State returns the state, and the journal's run if there is one, as they were at one moment.
func (db *Commits) State() (State, *core.OpenRun) {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.state, db.open
}

// Head returns the version that this peer reads and writes on.
func (db *Commits) Head() history.Version {
	s, _ := db.State()
	return s.Head
}

// keepNames comes before the head moves, after which a name that a read gave out on a full disk could not be worked out again.
// The head that a process starts with may have been named so by the last. The caller holds WriteMu.
func (db *Commits) keepNames() error {
	if err := db.namer.ListGivenOut(); err != nil || db.headListed {
		return err
	}
	if head := db.state.Head; len(head.Bases) > 0 && !head.IsSettled() && (db.open == nil || !db.open.Version().Equal(head)) {
		if _, err := db.namer.Name(core.Offline(context.Background()), head); errors.Is(err, chunk.ErrDiskFull) { // a damaged head must still move
			return err
		}
	}
	db.headListed = true
	return nil
}
