package atlas_test

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/db/atlas"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/store/chunk"
)

// A crampedDisk takes all but the last byte of the first write that would make one kind of file longer, and then no more.
type crampedDisk struct {
	vfs.FS
	suffix       string
	copyOnWrite  bool // so that not even an overwrite fits
	doomed, full atomic.Bool
}

type crampedFile struct {
	vfs.File
	disk *crampedDisk
	name string
}

func (d *crampedDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if d.full.Load() {
		return nil, syscall.ENOSPC
	}
	f, err := d.FS.Create(name, c)
	return crampedFile{f, d, name}, err
}

func (d *crampedDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, c, o...)
	return crampedFile{f, d, name}, err
}

func (f crampedFile) WriteAt(b []byte, at int64) (int, error) {
	fits := int(Must(f.Stat()).Size() - at)
	switch {
	case f.disk.full.Load() && f.disk.copyOnWrite:
		return 0, syscall.ENOSPC
	case len(b) <= fits:
		return f.File.WriteAt(b, at)
	case strings.HasSuffix(f.name, f.disk.suffix) && f.disk.doomed.CompareAndSwap(true, false):
		f.disk.full.Store(true)
		fits = len(b) - 1
	case !f.disk.full.Load():
		return f.File.WriteAt(b, at)
	}
	n, _ := f.File.WriteAt(b[:max(fits, 0)], at)
	return n, syscall.ENOSPC
}

func TestACommitThatAFullDiskRefusedIsGoneOrSaysSo(t *testing.T) {
	for suffix, fields := range map[string]string{".journal": "", ".pack": `"x":"` + strings.Repeat("x", atlas.SmallCommitBytes) + `"`} {
		for _, copyOnWrite := range []bool{false, true} {
			disk := &crampedDisk{FS: vfs.NewMem(), suffix: suffix, copyOnWrite: copyOnWrite}
			s := NewSea(t, 4)
			s.Add()
			boat := s.Unstarted(disk)
			Check(t, boat.Start())
			disk.doomed.Store(true)
			_, err := boat.Commit(ctx, Lines(Put("a", fields)), nil, "")
			if !errors.Is(err, chunk.ErrDiskFull) {
				t.Fatalf("the %s file gave %v", suffix, err)
			}
			boat.Stop()
			disk.full.Store(false)
			boat.Restart()
			if says := strings.Contains(err.Error(), "could not be taken back"); says != copyOnWrite || !says && len(boat.All(boat.Head())) > 0 {
				t.Errorf("the commit gave %q, and the head has %d records", err, len(boat.All(boat.Head())))
			}
		}
	}
}

func TestASmallCommitThatADeadDiskFailedIsGoneAfterARestart(t *testing.T) {
	for earlier := range 2 {
		var doomed, dead atomic.Bool
		s := NewSea(t, 4)
		s.Add()
		boat := s.Unstarted(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
			if doomed.Load() && o.Kind == errorfs.OpFileSyncData && strings.HasSuffix(o.Path, ".journal") {
				dead.Store(true)
			}
			if dead.Load() && o.Kind != errorfs.OpFileClose {
				return &fs.PathError{Op: "use", Path: o.Path, Err: syscall.EIO}
			}
			return nil
		})))
		boat.Cfg.NoteDir = t.TempDir()
		Check(t, boat.Start())
		for range earlier {
			boat.CommitLines(Put("saved", ""))
		}
		head := boat.Head()
		doomed.Store(true)
		if _, err := boat.Commit(ctx, Lines(Put("a", "")), nil, ""); err == nil {
			t.Fatal("the disk did not fail")
		}
		boat.Stop()
		doomed.Store(false)
		dead.Store(false)
		for _, notes := range []string{boat.Cfg.NoteDir, t.TempDir()} { // a restart, and then a reboot
			boat.Cfg.NoteDir = notes
			if boat.Restart(); !boat.Head().Equal(head) || len(boat.All(head)) != earlier || len(boat.Cfg.Store.Lost()) > 0 {
				t.Errorf("the head has %v, and the losses are %q", boat.All(boat.Head()), boat.Cfg.Store.Lost())
			}
		}
	}
}

func TestALargeCommitThatADeadDiskFailedIsGoneAfterARestart(t *testing.T) {
	for _, first := range []string{"its user", "another user"} { // to open the folder again
		var doomed, dead atomic.Bool
		s := NewSea(t, 4)
		s.Add()
		boat := s.Unstarted(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
			if doomed.Load() && o.Kind == errorfs.OpFileSyncData && strings.HasSuffix(o.Path, ".pack") {
				dead.Store(true)
			}
			if dead.Load() && o.Kind != errorfs.OpFileClose {
				return &fs.PathError{Op: "use", Path: o.Path, Err: syscall.EIO}
			}
			return nil
		})))
		notes, large := t.TempDir(), `"x":"`+strings.Repeat("x", atlas.SmallCommitBytes)+`"`
		boat.Cfg.NoteDir = notes
		Check(t, boat.Start())
		boat.CommitLines(Put("saved", large))
		doomed.Store(true)
		if _, err := boat.Commit(ctx, Lines(Put("failed", large)), nil, ""); err == nil {
			t.Fatal("the disk did not fail")
		}
		boat.Stop()
		doomed.Store(false)
		dead.Store(false)
		want := 1
		if first == "another user" { // who sees the commit, and builds on it
			boat.Cfg.NoteDir, want = t.TempDir(), 3
			boat.Restart()
			boat.CommitLines(Put("later", ""))
		}
		for i, notes := range []string{notes, t.TempDir()} { // a restart, and then a reboot
			boat.Cfg.NoteDir = notes
			if boat.Restart(); len(boat.All(boat.Head())) != want+i || len(boat.Cfg.Store.Lost()) > 0 {
				t.Errorf("opened by %s, the head has %d records, and the losses are %q", first, len(boat.All(boat.Head())), boat.Cfg.Store.Lost())
			}
			boat.CommitLines(Put("next", large))
		}
	}
}
