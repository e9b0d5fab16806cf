package member

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"tidewater/internal/store/chunk"
)

const rosterFile = "roster"

// A RosterStore is a folder's current roster. It only ever learns more. It is safe
// for concurrent use, and reading never waits for the disk.
type RosterStore struct {
	path     string
	damage   error // of the file and its copy, as the folder opened
	writing  sync.Mutex
	saved    func(*Roster) // guarded by writing
	spare    *spare        // likewise, but for what it awaits
	unsaved  bool          // likewise: the roster is newer than its file
	mayLag   bool
	makeRoom func()
	page     atomic.Pointer[page]
	notOnly  ID // a station that is known not to be the only one that there has been
	own      atomic.Pointer[ownStation]
	believed sync.Map // of marks: see jury
}

type page struct {
	roster *Roster
	turned chan struct{}
}

// OpenRosterStore reads the roster in dir; it is empty if there is none, or none intact. Its
// signatures were checked when it was saved, so only its checksum is now.
func OpenRosterStore(dir string, atlas ID) (*RosterStore, error) {
	b := &RosterStore{path: filepath.Join(dir, rosterFile)}
	roster := NewRoster(atlas)
	roster.homes = newHomes()
	data, err := b.read()
	if err == nil {
		encoded, ours := bytes.CutPrefix(data, atlas[:])
		statements, err := parseStatements(encoded)
		if !ours || err != nil {
			return nil, fmt.Errorf("%s is not a roster of atlas %s: move it away", b.path, atlas)
		}
		roster = roster.with(statements)
	} else if errors.Is(err, ErrDamaged) {
		b.damage = err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	b.page.Store(&page{roster, make(chan struct{})})
	return b, nil
}

// Roster returns the current roster.
func (b *RosterStore) Roster() *Roster { return b.page.Load().roster }

// Homes returns the map by which the store's rosters place segments. It starts empty, as it is saved elsewhere.
func (b *RosterStore) Homes() *Homes { return b.Roster().homes }

// ExpectOthers says that the atlas has had other stations than self, whatever the roster lists. Call it before the book is shared.
func (b *RosterStore) ExpectOthers(self ID) { b.notOnly = self }

// Lacks reports whether one of the book's rosters is known to lack stations.
func (b *RosterStore) Lacks(r *Roster) bool {
	if b.spare != nil && b.spare.awaits(r) {
		return true
	}
	if b.notOnly.IsZero() || len(r.byID) > 1 {
		return false
	}
	return r.Listed() == 0 || r.Listed() == 1 && r.entry(b.notOnly) != nil
}

// IsOnly reports whether id is the atlas's only station.
func (b *RosterStore) IsOnly(id ID) bool {
	r := b.Roster()
	return len(r.active) == 1 && r.active[0].ID == id && !b.Lacks(r)
}

// Changed returns a channel that is closed at the next change. Call it before
// Roster, or a change in between is missed.
func (b *RosterStore) Changed() <-chan struct{} { return b.page.Load().turned }

// OnSave has f called with each new roster, when that is durable and before it is visible.
func (b *RosterStore) OnSave(f func(*Roster)) {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.saved = f
}

// Merge adds what o knows, but lets no rival take a listed station's place. A change is durable before it is visible.
func (b *RosterStore) Merge(o *Roster) (changed bool, err error) {
	return b.change(func(r *Roster) *Roster { return r.withoutRivals(o) })
}

// MayLag lets what others tell this peer be visible before it is durable, while the disk is full. A boat could not
// otherwise hand its commits over once the roster has changed. Nobody relies on its copy. Call it before the book is shared.
func (b *RosterStore) MayLag() { b.mayLag = true }

// OnFullDisk has makeRoom called if the roster can't be saved for want of it. Call it before the book is shared.
func (b *RosterStore) OnFullDisk(makeRoom func()) { b.makeRoom = makeRoom }

// Amend adds this peer's own statements, which never lag. No other change comes between.
func (b *RosterStore) Amend(state func(*Roster) (*Roster, error)) error {
	var refusal error
	_, err := b.changeOrLag(false, func(r *Roster) *Roster {
		var next *Roster
		if next, refusal = state(r); refusal != nil {
			return r
		}
		return r.withoutRivals(next)
	})
	return cmp.Or(refusal, err)
}

// Flush saves a roster that lags, if there is room by now.
func (b *RosterStore) Flush() {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.unsaved = b.unsaved && b.write(b.Roster()) != nil
}

func (b *RosterStore) change(amend func(*Roster) *Roster) (changed bool, err error) {
	return b.changeOrLag(b.mayLag, amend)
}

func (b *RosterStore) changeOrLag(mayLag bool, amend func(*Roster) *Roster) (changed bool, err error) {
	b.writing.Lock()
	defer b.writing.Unlock()
	old := b.page.Load()
	next := amend(old.roster)
	if next == old.roster {
		return false, nil
	}
	if err = b.write(next); err != nil && !(mayLag && chunk.IsNoSpace(err)) {
		return false, err
	}
	b.unsaved = err != nil
	if b.spare != nil {
		b.spare.update(next)
	}
	if b.saved != nil {
		b.saved(next)
	}
	b.page.Store(&page{next, make(chan struct{})})
	close(old.turned)
	return true, nil
}

// MergeEncoded is Merge for an encoded roster that is believed. It verifies only what is news.
func (b *RosterStore) MergeEncoded(encoded []byte) (changed bool, err error) {
	o, err := b.Roster().MergeEncoded(encoded)
	if err != nil {
		return false, err
	}
	return b.Merge(o)
}
