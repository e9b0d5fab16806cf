package harness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/stamp"
	"tidewater/internal/net/member"
)

// LoseStore leaves a stopped station with its identity and its roster.

func (p *TestPeer) OpenAtRest() { p.Adopt(tidewater.Open(p.Dir, p.Options())) }

// In these tests a station is out of reach by being stopped, so that nothing depends on timing.

func Stop(stations ...*TestPeer) {
	for _, s := range stations {
		Check(s.T, s.Close())
	}
}

func Start(stations ...*TestPeer) {
	for _, s := range stations {
		s.Reopen(s.Options())
	}
}

func (p *TestPeer) MarkerPath() string {
	if head.VolatileDir() == "" {
		p.T.Skip("this system has no volatile storage")
	}
	return filepath.Join(head.VolatileDir(), "witness-"+p.Core().Self.ID().Hex())
}

// NoteOfLastCommit returns the file that lets a peer go on with the writer of its only pending tip.
func (p *TestPeer) NoteOfLastCommit() string {
	note := head.NotePath(p.Core().DB.Head().Tips[0])
	Must(os.Stat(note))
	return note
}

// Reboot stops stations as a loss of power would, as far as their restart markers go.
func Reboot(stations ...*TestPeer) {
	for _, s := range stations {
		Stop(s)
		if err := os.Remove(s.MarkerPath()); !errors.Is(err, fs.ErrNotExist) {
			Check(s.T, err)
		}
	}
}

// BackUp copies a stopped station's folder, and returns a function that stops the station and puts the copy back.
func (p *TestPeer) BackUp() (restore func()) {
	backup := p.T.TempDir()
	Check(p.T, os.CopyFS(backup, os.DirFS(p.Dir)))
	return func() {
		Stop(p)
		Check(p.T, os.RemoveAll(p.Dir))
		Check(p.T, os.CopyFS(p.Dir, os.DirFS(backup)))
	}
}

// Image is BackUp for a disk that goes back block by block, so that the station can't tell: its store's directory stays the same,
// and its stamp is the very file that it was.
func (p *TestPeer) Image() (rollBack func()) {
	backup, store := p.T.TempDir(), filepath.Join(p.Dir, "store")
	file, kept := filepath.Join(store, stamp.File), filepath.Join(p.T.TempDir(), stamp.File)
	Check(p.T, errors.Join(os.CopyFS(backup, os.DirFS(p.Dir)), os.Link(file, kept)))
	return func() {
		Stop(p)
		for _, dir := range []string{store, p.Dir} {
			for _, entry := range Must(os.ReadDir(dir)) {
				if path := filepath.Join(dir, entry.Name()); path != store {
					Check(p.T, os.RemoveAll(path))
				}
			}
		}
		Check(p.T, errors.Join(os.CopyFS(p.Dir, os.DirFS(backup)), os.Rename(kept, file)))
	}
}

// Witnesses returns a fleet of n, all caught up, and its stations, oldest first.
func Witnesses(t *testing.T, n int) (*Fleet, []*TestPeer) {
	f := NewFleet(t, n, 6)
	f.AwaitAllCopies()
	return f, slices.Clone(f.Stations)
}

func removeIfThere(t testing.TB, path string) {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		Check(t, err)
	}
}

// LosePower is a reboot that also loses the roster beside the restart marker.
func (p *TestPeer) LosePower() {
	Reboot(p)
	removeIfThere(p.T, p.MarkerPath()+".roster")
}

func (p *TestPeer) LoseSpareRoster() { removeIfThere(p.T, member.SparePath(p.Core().Self.ID())) }

// ChangeMachine stops a station, and leaves it nothing but its folder.
func (p *TestPeer) ChangeMachine() {
	p.LosePower()
	p.LoseSpareRoster()
}

// FreezeMarker returns a function that puts back the very file of a stopped station's restart marker, as a snapshot of its machine's memory would.
func (p *TestPeer) FreezeMarker() (thaw func()) {
	path := p.MarkerPath()
	Check(p.T, os.Link(path, path+".frozen"))
	return func() { Check(p.T, os.Rename(path+".frozen", path)) }
}

// CopyMarker is FreezeMarker by a backup that takes in the volatile storage.
func (p *TestPeer) CopyMarker() (putBack func()) {
	text := Must(os.ReadFile(p.MarkerPath()))
	return func() { Check(p.T, os.WriteFile(p.MarkerPath(), text, 0o600)) }
}
