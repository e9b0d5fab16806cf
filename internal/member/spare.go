package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewater/internal/chunk"
)

// A station that is restored to a time when it was the only one has the same bytes as one that still is, and would wait
// for nobody. So once it has company, it keeps a spare roster outside its folder, in a place that outlasts a reboot.
// Without the spare it only knows less, so failures to read or write it are not reported.
type spare struct {
	path     string
	home     Home
	self     ID
	wasAlone bool   // when the book was opened
	text     []byte // that the file has, if it is this folder's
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

// KeepSpare gives a station that takes itself for alone what its spare roster knows, and keeps
// that up to date from now on. Call it before the book is shared.
func (b *Book) KeepSpare(self ID, home Home) error {
	s := &spare{path: SparePath(self), home: home, self: self}
	if s.path == "" {
		return nil
	}
	s.wasAlone = !s.hasCompany(b.Roster())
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

// read takes the spare over, unless it is another folder's. A copy of a folder may be an experiment, so
// it is not drawn into the original's fleet, nor the original into the copy's.
// But it may also be a backup that was restored, so it doesn't take itself for alone if the original is not.
func (s *spare) read(b *Book) error {
	if text, _ := readFile(s.asidePath(s.home.Path)); s.wasAlone {
		_, _, roster := parseSpare(text)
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
		if known, err := b.Roster().MergeEncoded(roster); err == nil && !isOriginal && s.hasCompany(known) {
			b.ExpectOthers(s.self)
			if s.wasAlone && s.home.Copied {
				_ = writeFile(markPath, mark)
			}
		}
		return nil
	}
	if s.wasAlone && !here && isOriginal {
		_ = os.Remove(s.path) // it is that of a copy, which is gone
		return nil
	}
	s.text = text
	known, err := b.Roster().MergeEncoded(roster)
	if err != nil || !s.wasAlone {
		return nil
	}
	if here {
		_, err = b.Merge(known)
		return err
	}
	return b.mergeStations(roster)
}

// mergeStations takes only the stations from a spare that may be that of an experiment, as revoking is for good. If it is not, they will tell the rest.
func (b *Book) mergeStations(roster []byte) error {
	known, err := b.Roster().MergeEncoded(roster)
	if err != nil {
		return nil
	}
	return b.MergeEntries(roster, func(m Member) bool {
		return slices.ContainsFunc(known.Stations(), func(e Entry) bool { return e.ID == m.ID })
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
func (b *Book) RenewSpare() {
	b.writing.Lock()
	defer b.writing.Unlock()
	if s := b.spare; s != nil {
		s.update(b.Roster())
		if held, _ := readFile(s.path); s.text != nil && (!bytes.Equal(held, s.text) || os.Chtimes(s.path, time.Now(), time.Now()) != nil) {
			_ = s.write(s.text)
		}
	}
}

// update writes the spare if the station may once have been alone, as only the oldest can have been.
func (s *spare) update(r *Roster) {
	if stations := r.Stations(); s.text == nil && (len(stations) < 2 || !s.wasAlone && stations[0].ID != s.self) {
		return
	}
	if text := slices.Concat([]byte(s.home.Path), binary.AppendVarint([]byte{0}, s.home.Made), r.Encode()); !bytes.Equal(text, s.text) && s.write(text) == nil {
		s.text = text
	}
}
