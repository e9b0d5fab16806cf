package member

import (
	"bytes"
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
	path, folder string
	self         ID
	wasAlone     bool   // when the book was opened
	text         []byte // that the file has, if it is this folder's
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

// KeepSpare gives a station that takes itself for alone what its spare roster knows, and keeps
// that up to date from now on. folder is the book's, without links. Call it before the book is shared.
func (b *Book) KeepSpare(self ID, folder string) error {
	s := &spare{path: SparePath(self), folder: folder, self: self}
	if s.path == "" {
		return nil
	}
	s.wasAlone = !slices.ContainsFunc(b.Roster().Stations(), func(e Entry) bool { return e.ID != self })
	text, _ := readFile(s.path)
	from, encoded, found := bytes.Cut(text, []byte{0})
	// While the station is still in that other folder, this one may be an experiment, which must not be drawn into the fleet.
	if _, err := os.Stat(filepath.Join(string(from), identityFile)); found && (string(from) == folder || err != nil) {
		s.text = text
		if known, err := b.Roster().MergeEncoded(encoded); err == nil && s.wasAlone {
			if _, err := b.Merge(known); err != nil {
				return err
			}
		}
	}
	b.spare = s
	b.RenewSpare()
	return nil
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
	if text := slices.Concat([]byte(s.folder), []byte{0}, r.Encode()); !bytes.Equal(text, s.text) && writeFile(s.path, text) == nil {
		s.text = text
	}
}
