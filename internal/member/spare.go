package member

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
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

// SparePath returns the file of a station's spare roster, or "" if the system has no place for it.
func SparePath(station ID) string {
	dir := os.Getenv("CACHE_DIRECTORY") // from systemd, under which /var/tmp may not last
	if !filepath.IsAbs(dir) {
		if dir = fmt.Sprint("/var/tmp/tidewater-", os.Getuid()); !makePrivate(dir) {
			return ""
		}
	}
	return filepath.Join(dir, "roster-"+station.Hex())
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
	s.wasAlone = !slices.ContainsFunc(b.Roster().Stations(), func(e Entry) bool { return e.ID != self })
	if err := s.read(b); err != nil {
		return err
	}
	b.spare = s
	b.RenewSpare()
	return nil
}

// read takes the spare over, unless it is another folder's. A copy of a folder may be an experiment, so
// it is not drawn into the original's fleet, nor the original into the copy's.
func (s *spare) read(b *Book) error {
	text, _ := readFile(s.path)
	path, rest, _ := bytes.Cut(text, []byte{0})
	made, n := binary.Varint(rest)
	if n <= 0 {
		return nil
	}
	here := string(path) == s.home.Path
	if _, err := os.Stat(filepath.Join(string(path), identityFile)); !here && err == nil {
		return nil
	}
	if s.wasAlone && !here && !s.home.Copied && (s.home.Made < made || s.home.Made == 0) {
		_ = os.Remove(s.path) // it is that of a copy, which is gone
		return nil
	}
	s.text = text
	known, err := b.Roster().MergeEncoded(rest[n:])
	if err != nil || !s.wasAlone {
		return nil
	}
	if here {
		_, err = b.Merge(known)
		return err
	}
	// That folder may still have been an experiment, and revoking is for good. If it was not, these stations will tell the rest.
	return b.MergeEntries(rest[n:], func(m Member) bool {
		return slices.ContainsFunc(known.Stations(), func(e Entry) bool { return e.ID == m.ID })
	})
}

// RenewSpare keeps the spare roster from being tidied away as an old file, if it is called every few days.
func (b *Book) RenewSpare() {
	b.writing.Lock()
	defer b.writing.Unlock()
	if s := b.spare; s != nil {
		s.update(b.Roster())
		if now := time.Now(); s.text != nil && os.Chtimes(s.path, now, now) != nil {
			_ = writeFile(s.path, s.text)
		}
	}
}

// update writes the spare if the station may once have been alone, as only the oldest can have been.
func (s *spare) update(r *Roster) {
	if stations := r.Stations(); s.text == nil && (len(stations) < 2 || !s.wasAlone && stations[0].ID != s.self) {
		return
	}
	if text := slices.Concat([]byte(s.home.Path), binary.AppendVarint([]byte{0}, s.home.Made), r.Encode()); !bytes.Equal(text, s.text) && writeFile(s.path, text) == nil {
		s.text = text
	}
}
