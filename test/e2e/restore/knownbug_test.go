package restore_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

func TestKnownBugAnImportLeavesOutARowThatAnotherCopyHasPending(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the last import's value is gone", func(t *testing.T) {
		f := NewFleet(t, 1, 3)
		boat, twin := f.Join("boat"), f.Join("boat")
		bring := func(p *TestPeer, fields string) {
			Must(p.Import(Patient, strings.NewReader(DocA(fields)), ImportOptions{Corrects: true}))
		}
		bring(boat, `"n":1`)
		boat.MustSync()
		boat.Reopen(Options{}, func() { twin.Reopen(Options{}, func() { twin.Dir = copyOf(t, boat.Dir) }) })
		twin.MustSync()
		bring(twin, `"n":2`)
		bring(boat, `"n":1`)
		twin.MustSync()
		boat.MustSync()
		if r := Must(boat.Get(Patient, "a", "")); string(r.Doc) != DocA(`"n":1`) && !r.Conflicted {
			t.Errorf("the last import's value is gone: %s", r.Doc)
		}
	})
}

func TestKnownBugABackupOverABoatDestroysItsNewerCommits(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the later commit is gone", func(t *testing.T) {
		boat := NewFleet(t, 1, 3).Join("boat")
		var backup string
		boat.MustCommit(Put(1))
		boat.Reopen(Options{}, func() { backup = copyOf(t, boat.Dir) })
		boat.MustCommit(Put(2))
		boat.Reopen(Options{}, func() { unpackOver(t, boat.Dir, os.DirFS(backup)) })
		if boat.MustSync(); !boat.Has(IDOf(2)) {
			t.Error("the later commit is gone")
		}
	})
}

func TestKnownBugARowThatAgreesAtSeaRevivesADeletedRecord(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the record is back", func(t *testing.T) {
		f := NewFleet(t, 1, 3)
		f.Load(3)
		station, boat := f.Stations[0], f.Join("boat")
		boat.MustSync()
		boat.All("") // so that the records are aboard
		station.MustCommit(Remove(1))
		station.MustSync()
		w := Must(boat.Import(core.Offline(Patient), Sightings(1, 2), ImportOptions{}))
		if boat.MustSync(); w.Unchanged == 1 && boat.Has(IDOf(1)) {
			t.Error("its row was called unchanged, and the record is back")
		}
	})
}

func copyOf(t *testing.T, dir string) string {
	to := t.TempDir()
	Check(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

// unpackOver writes a backup's files over those of a folder, and leaves the others, as tar does.
func unpackOver(t *testing.T, dir string, backup fs.FS) {
	Check(t, fs.WalkDir(backup, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(dir, path), 0o700)
		}
		return os.WriteFile(filepath.Join(dir, path), Must(fs.ReadFile(backup, path)), 0o600)
	}))
}
