//go:build unix

package chunk

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// copyFiles copies or links all files of a store but its index, and removes none.
func copyFiles(t *testing.T, from, to string, how func(from, to string) error) {
	removeFiles(t, from, "index")
	removeFiles(t, to, "index")
	for _, path := range filesIn(t, vfs.Default, from, "") {
		check(t, how(path, filepath.Join(to, filepath.Base(path))))
	}
}

func plainCopy(from, to string) error { return vfs.Copy(vfs.Default, from, to) }

func TestBackup_ofHardLinksStaysApart(t *testing.T) {
	original, backup := t.TempDir(), t.TempDir()
	use := func(dir, name string, before ...[]byte) {
		s := openReal(t, vfs.Default, dir, roomy)
		if notes := allMeta(t, s); len(notes) != len(before) || len(s.Lost()) > 0 {
			t.Fatalf("after %q the notes are %q, and lost are %q", before, notes, s.Lost())
		}
		j := reopenJournal(t, s, before...)
		check(t, errors.Join(saveMeta(s, name, "set"), j.Append([]byte(name)), j.Close(), s.Close()))
	}
	use(original, "both")
	copyFiles(t, original, backup, os.Link)
	use(original, "later", []byte("both"))
	use(backup, "trial", []byte("both"))
	use(original, "last", []byte("both"), []byte("later"))
}

func TestBackup_ofHardLinksLeavesAFullDiskItsMemory(t *testing.T) {
	dir, c := t.TempDir(), New([]byte("a run"))
	s := openReal(t, vfs.Default, dir, roomy)
	check(t, errors.Join(saveMeta(s, "head", "saved"), s.Close()))
	copyFiles(t, dir, t.TempDir(), os.Link)
	s = openReal(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpFileWriteAt && o.Offset == 0 { // a new file gets no block
			return syscall.ENOSPC
		}
		return nil
	})), dir, roomy)
	check(t, s.InMemory(func() error { return s.PutInReserve(c) }))
	mustGet(t, s, c)
	_ = s.Close()
	if s = openReal(t, vfs.Default, dir, roomy); allMeta(t, s)["head"] != "saved" || len(s.Lost()) > 0 {
		t.Errorf("the notes are %q, and lost are %q", allMeta(t, s), s.Lost())
	}
}

func TestBackup_overLaterPacksIsReported(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	s := openReal(t, vfs.Default, dir, tiny)
	check(t, errors.Join(saveMeta(s, "head", "old"), s.Close()))
	copyFiles(t, dir, backup, plainCopy)
	s = openReal(t, vfs.Default, dir, tiny)
	fillPacks(t, s, 1)
	check(t, s.Close())
	copyFiles(t, backup, dir, plainCopy)
	for _, want := range []int{1, 0} {
		if s = openReal(t, vfs.Default, dir, tiny); len(s.Lost()) != want || s.Stats().MetaLost != int64(want) {
			t.Errorf("lost are %q, and not %d", s.Lost(), want)
		}
		check(t, s.Close())
		removeFiles(t, dir, lossFile)
	}
}

func TestBackup_withRemovedPacksRevivesNoNote(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	s := openReal(t, vfs.Default, dir, roomy)
	check(t, errors.Join(saveMeta(s, "kept", "set"), saveMeta(s, "deleted", "set"), s.Close()))
	copyFiles(t, dir, backup, plainCopy)
	s = openReal(t, vfs.Default, dir, roomy)
	var b Batch
	b.Delete("deleted")
	check(t, s.Save(&b))
	_, err := s.Collect(t.Context(), 0, keepOnly())
	check(t, errors.Join(err, s.Close()))
	copyFiles(t, dir, backup, plainCopy)
	s = openReal(t, vfs.Default, backup, roomy)
	if got := allMeta(t, s); len(s.packs.all()) != 2 || !maps.Equal(got, map[string]string{"kept": "set"}) {
		t.Errorf("%d packs give the notes %q", len(s.packs.all()), got)
	}
}
