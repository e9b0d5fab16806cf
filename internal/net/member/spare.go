package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/internal/store/chunk"
)

// Stations that are restored to a time when they were the whole fleet have the same bytes as ones that still are, and would wait
// for nobody else. So once a station has company, it keeps a spare roster outside its folder, in a place that outlasts a reboot.
// Without the spare it only knows less, so failures to read or write it are not reported.
type spare struct {
	path    string
	home    Home
	self    ID
	awaited []Entry // the other stations of the folder that this one is a copy of; never changed
	text    []byte  // that the file has, if it is this folder's
}

var (
	serviceCache = "/var/cache/tidewater" // the CACHE_DIRECTORY of packaging/tidewater.service
	userCache    = fmt.Sprint("/var/tmp/tidewater-", os.Getuid())
)

// SparePath returns the file of a station's spare roster, or "" if the system has no place for it.
func SparePath(station ID) string {
	name := "roster-" + station.Hex()
	if dir := os.Getenv("CACHE_DIRECTORY"); filepath.IsAbs(dir) { // from systemd, under which /var/tmp may not last
		return filepath.Join(dir, name)
	}
	var users string
	if makePrivate(userCache) {
		users = filepath.Join(userCache, name)
	}
	// A command of the service's user lacks the variable. It goes by the service's spare, unless there is only one from before the service.
	if services := filepath.Join(serviceCache, name); isOwn(serviceCache) && (exists(services) || !exists(users)) {
		return services
	}
	return users
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// A Home is the folder in which a station is open.
type Home struct {
	Path   string // without links
	Made   int64  // when its store was made, in Unix ns, or 0 if that is not known
	Copied bool   // its store was last open somewhere else
}

// KeepSpare gives a station what its spare roster knows, and keeps
// that up to date from now on. Call it before the book is shared.
func (b *RosterStore) KeepSpare(self ID, home Home) error {
	s := &spare{path: SparePath(self), home: home, self: self}
	if s.path == "" {
		return nil
	}
	if err := s.read(b); err != nil {
		return err
	}
	b.spare = s
	b.RenewSpare()
	return nil
}

func (s *spare) hasCompany(r *Roster) bool {
	return slices.ContainsFunc(r.Stations(), func(e Entry) bool { return e.ID != s.self })
}

// awaits reports whether r has yet to hear of a station that the spare of another folder lists.
func (s *spare) awaits(r *Roster) bool {
	return slices.ContainsFunc(s.awaited, func(e Entry) bool {
		return !r.has(kindEntry, e.Invite) && !r.Revoked(Member{ID: e.ID, Invite: e.Invite})
	})
}

// read takes the spare over, unless it is another folder's. A copy of a folder may be an experiment, so
// it is not drawn into the original's fleet, nor the original into the copy's.
// But it may also be a backup that was restored, so it waits until it hears of the original's stations.
func (s *spare) read(b *RosterStore) error {
	wasAlone := !s.hasCompany(b.Roster())
	aside, _ := readFile(s.asidePath(s.home.Path))
	if _, _, roster := parseSpare(aside); roster != nil {
		if err := b.mergeStations(roster); err != nil {
			return err
		}
	}
	text, _ := readFile(s.path)
	path, made, roster := parseSpare(text)
	here := path == s.home.Path
	if roster == nil {
		return nil
	}
	// Only its first opening finds that a store has been copied, so that is noted beside the spare.
	markPath, mark := s.asidePath(s.home.Path)+"-copy", binary.AppendVarint(nil, s.home.Made)
	marked, _ := readFile(markPath)
	isOriginal := !s.home.Copied && !bytes.Equal(marked, mark) && (s.home.Made < made || s.home.Made == 0)
	if !here && holdsPeer(path) {
		if known, err := b.Roster().MergeEncoded(roster); err == nil && !isOriginal {
			s.awaited = slices.DeleteFunc(slices.Clone(known.Stations()), func(e Entry) bool { return e.ID == s.self })
			if s.awaits(b.Roster()) && s.home.Copied {
				_ = writeFile(markPath, mark)
			}
		}
		return nil
	}
	if !here && isOriginal { // it is that of a copy, which is gone
		if wasAlone {
			_ = os.Remove(s.path)
		}
		return nil
	}
	s.text = text
	known, err := b.Roster().MergeEncoded(roster)
	if err != nil {
		return nil
	}
	if here && wasAlone { // the others of a full backup may alone have its data, even if they have left since
		_, err = b.Merge(known)
		return err
	}
	return b.mergeStations(roster)
}

// mergeStations takes only new stations from a spare that may be that of an experiment, as revoking is for good, and
// its addresses could part the stations. If it is not, they will tell the rest.
func (b *RosterStore) mergeStations(roster []byte) error {
	r := b.Roster()
	known, err := r.MergeEncoded(roster)
	if err != nil {
		return nil
	}
	return b.mergeEntries(known, func(m Member) bool {
		return !r.has(kindEntry, m.Invite) && slices.ContainsFunc(known.Stations(), func(e Entry) bool { return e.ID == m.ID })
	})
}

// parseSpare returns a nil roster if text is no spare.
func parseSpare(text []byte) (path string, made int64, roster []byte) {
	home, rest, _ := bytes.Cut(text, []byte{0})
	if made, n := binary.Varint(rest); n > 0 {
		return string(home), made, rest[n:]
	}
	return "", 0, nil
}

func holdsPeer(dir string) bool { return exists(filepath.Join(dir, identityFile)) }

// asidePath is where a folder's spare is put when a copy of that folder writes its own.
func (s *spare) asidePath(home string) string { return s.path + "-" + chunk.Sum([]byte(home)).Short() }

// write replaces the spare. If that is another folder's, it is set aside, as only to look at a backup would otherwise destroy it.
// That folder may be lost, and yet to be restored.
func (s *spare) write(text []byte) error {
	old, _ := readFile(s.path)
	if path, _, roster := parseSpare(old); roster != nil && path != s.home.Path {
		if err := writeFile(s.asidePath(path), old); err != nil {
			return err
		}
	}
	return writeFile(s.path, text)
}

// RenewSpare keeps the spare roster from being tidied away as an old file, if it is called every few days.
func (b *RosterStore) RenewSpare() {
	b.writing.Lock()
	defer b.writing.Unlock()
	if s := b.spare; s != nil {
		s.update(b.Roster())
		if held, _ := readFile(s.path); s.text != nil && (!bytes.Equal(held, s.text) || os.Chtimes(s.path, time.Now(), time.Now()) != nil) {
			_ = s.write(s.text)
		}
	}
}

// update writes the spare once the station has had company. A copy that waits leaves the original's, by which it knows to wait.
func (s *spare) update(r *Roster) {
	if s.text == nil && !s.hasCompany(r) || s.awaits(r) {
		return
	}
	if text := slices.Concat([]byte(s.home.Path), binary.AppendVarint([]byte{0}, s.home.Made), r.Encode()); !bytes.Equal(text, s.text) && s.write(text) == nil {
		s.text = text
	}
}
