package stamp

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/internal/store/chunk"
)

func TestForeign_afterABackupThatHasNoStamp(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, backup := t.TempDir(), t.TempDir()
	if errors.Is(unix.Setxattr(backup, "user.probe", nil, 0), unix.ENOTSUP) {
		t.Skip("the file system has no extended attributes")
	}
	store, err := chunk.Open(backup, chunk.Options{})
	check(err)
	check(store.Close())
	for _, restored := range []bool{false, true} {
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, path := range files {
			check(os.RemoveAll(path))
		}
		check(os.CopyFS(dir, os.DirFS(backup)))
		store, err := chunk.Open(dir, chunk.Options{})
		check(err)
		s, err := Open(dir, store)
		if check(err); s.Foreign != restored {
			t.Errorf("restored: %v, and noticed: %v", restored, s.Foreign)
		}
		check(errors.Join(s.Renew(), store.Close()))
	}
}
