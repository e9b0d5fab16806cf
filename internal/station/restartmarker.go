package station

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/db/head"
	"tidewater/internal/db/stamp"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
	"tidewater/internal/store/chunk"
)

// acknowledged is the prefixes of the notes that others rely on a station to keep: its heads, claims,
// used tokens and inbox, the members' names and shared tags, and the list of roots.
var acknowledged = []string{"station/", "directory/", "name/"}

// A RestartMarker is the proof that a station's disk is not an old one. It is in volatile storage outside the folder, where no
// backup or restore reaches, and a reboot loses it. It has a quorum.RestartMarker, says how often the store's notes have changed, and
// has a copy of the roster beside it. Both are brought up to date before a change is acknowledged, also in a folder at rest.
//
// A missing restart marker only costs catching up, so failures are not reported.
type RestartMarker struct {
	// Overwritten is set before Open if the store's stamp is foreign.
	Overwritten bool

	path string // empty if the system has no volatile storage

	place    place       // of the store
	restored atomic.Bool // the store is known to be old or empty, and has not caught up

	mu     sync.Mutex
	text   markerText
	saved  bool // the file holds text
	roster bool // the copy of the roster is up to date
}

type markerText struct {
	quorum.RestartMarker
	Changes uint64 `cbor:",omitempty"`
	Folder  string `cbor:",omitempty"`
	// Inode is that of the file as it was written. Each write makes a new one, so a restart marker that a backup puts back has another.
	Inode uint64 `cbor:",omitempty"`
	// Booted is the machine's bootTime. A snapshot of its memory brings back the very file, but the clock then has to jump.
	Booted int64 `cbor:",omitempty"`
	// Jumped says that it has, and that the station has yet to catch up. The standing is then void.
	Jumped bool `cbor:",omitempty"`
	// Clocks has what the witnesses' clocks showed when the machine booted, as worked out before any such jump.
	Clocks map[member.ID]clocks `cbor:",omitempty"`
}

// Open finds the restart marker of the station in dir, and erases it unless the store bears it out. It gives
// an older roster back what that has lost. changes is what CountChanges returned.
func (m *RestartMarker) Open(dir string, self member.ID, store *chunk.Store, changes uint64, rosters *member.RosterStore) error {
	folder, err := filepath.Abs(dir)
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	if err != nil {
		return err
	}
	var behind bool
	if head.VolatileDir() != "" {
		if behind, err = m.read(folder, self, changes, rosters); err != nil {
			return err
		}
	}
	copied, err := m.checkPlace(store, folder, behind)
	if err != nil {
		return err
	}
	return rosters.KeepSpare(self, member.Home{Path: folder, Made: m.place.Born, Copied: copied})
}

// read reports whether the restart marker shows the store to have lost changes.
func (m *RestartMarker) read(folder string, self member.ID, changes uint64, rosters *member.RosterStore) (behind bool, err error) {
	path := filepath.Join(head.VolatileDir(), "witness-"+self.Hex())
	var text markerText
	b, err := os.ReadFile(path)
	held := err == nil && history.Unmarshal(b, &text) == nil
	if held {
		encoded, _ := os.ReadFile(path + rosterSuffix)
		known, err := rosters.Roster().MergeEncoded(encoded)
		// A copy in another place may be an experiment, which must not be drawn into the fleet.
		if err == nil && text.Folder == folder {
			if _, err := rosters.Merge(known); err != nil {
				return false, err
			}
		}
		behind = changes < text.Changes
		held = err == nil && rosters.Roster().Merge(known) == rosters.Roster() && !behind
		info, err := os.Stat(path)
		held = held && err == nil && stamp.Inode(info) == text.Inode
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.path, m.saved = path, held
	text.Changes, text.Folder = max(changes, m.text.Changes), folder
	if m.text = text; !held {
		m.eraseLocked()
	}
	m.checkClockLocked()
	m.copyRoster(rosters.Roster())
	rosters.OnSave(func(r *member.Roster) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.copyRoster(r)
	})
	return behind, nil
}

const rosterSuffix = ".roster"

// CountChanges ties the restart marker to a store that has just been opened, and returns how often its notes have changed so far.
func (m *RestartMarker) CountChanges(store *chunk.Store) (uint64, error) {
	return store.Count(acknowledged, func(changes uint64) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if changes > m.text.Changes {
			if m.text.Changes = changes; m.saved {
				m.writeLocked()
			}
		}
	})
}

// Found vouches for the disk of the station that has just created its atlas, and so can't have forgotten anything.
func (m *RestartMarker) Found(self member.ID) {
	m.write(quorum.RestartMarker{Standing: quorum.Standing{Served: []member.ID{self}, Lives: quorum.Lives{self: time.Now().UnixNano()}, Intact: true}})
}

// Changes returns how often the store's acknowledged notes have changed.
func (m *RestartMarker) Changes() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.text.Changes
}

func (m *RestartMarker) copyRoster(r *member.Roster) {
	if m.roster = replaceFile(m.path+rosterSuffix, func(uint64) []byte { return r.Encode() }); !m.roster {
		m.eraseLocked()
	}
}

func replaceFile(path string, content func(inode uint64) []byte) (ok bool) {
	_ = os.MkdirAll(filepath.Dir(path), 0o700) // or the file can't be made
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return false
	}
	info, err := draft.Stat()
	if err == nil {
		_, err = draft.Write(content(stamp.Inode(info)))
	}
	return atomicfile.Rename(vfs.Default, draft, draft.Name(), path, err) == nil
}

func (m *RestartMarker) write(content quorum.RestartMarker) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.text.RestartMarker, m.text.Jumped = content, false; m.roster {
		m.writeLocked()
		_ = os.Chtimes(m.path+rosterSuffix, time.Time{}, time.Now()) // or it would be tidied away
	}
}

func (m *RestartMarker) writeLocked() {
	m.saved = replaceFile(m.path, func(inode uint64) []byte {
		m.text.Inode = inode
		return history.Marshal(m.text)
	})
	if !m.saved {
		m.eraseLocked() // it would vouch for a folder that lacks what has changed
	}
}

// Erase gives up the proof.
func (m *RestartMarker) Erase() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.eraseLocked()
}

func (m *RestartMarker) eraseLocked() {
	if m.saved, m.text.Jumped = false, false; m.path != "" {
		_ = os.Remove(m.path)
	}
}

// recallMarker returns what the restart marker says, and whether the folder bears that out.
func (s *Station) recallMarker(ctx context.Context) (text quorum.RestartMarker, held bool) {
	s.marker.mu.Lock()
	s.marker.checkClockLocked()
	text, held = s.marker.text.RestartMarker, s.marker.saved
	s.marker.mu.Unlock()
	return text, held && s.store.Stats().MetaLost == 0 && s.headsHold(ctx, text.Heads)
}

// headsHold reports whether each root is in some head.
func (s *Station) headsHold(ctx context.Context, roots []history.Root) bool {
	for _, root := range roots {
		holds := func(head history.Root) bool {
			contained, err := s.supersedes(ctx, head, root)
			return contained && err == nil
		}
		// A folder that never saw the root would only wait for it.
		if heads := s.heads.list(); !slices.Contains(heads, root) && !(s.store.Has(root.Hash) && slices.ContainsFunc(heads, holds)) {
			return false
		}
	}
	return true
}
