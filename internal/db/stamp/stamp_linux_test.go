package stamp

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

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

// A drive that is mounted again has its files' times, under other numbers.
func TestOnFAT_OnlyTimesCount(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	defer func() { statfs = unix.Statfs }()
	for name, system := range map[string]unix.Statfs_t{"fat": {Type: unix.MSDOS_SUPER_MAGIC}, "exfat": {Type: unix.EXFAT_SUPER_MAGIC}} {
		statfs = func(_ string, s *unix.Statfs_t) error { *s = system; return nil }
		folder := t.TempDir()
		dir := filepath.Join(folder, "store")
		store, err := chunk.Open(dir, chunk.Options{})
		check(err)
		s, err := Open(dir, store)
		check(err)
		check(s.Renew())
		if id, _ := s.identify(s.path); id.Inode != 0 || id.Modified == 0 {
			t.Errorf("%s: the stamp is known by %+v", name, id)
		}
		if s, err = Open(dir, store); err != nil || s.Foreign {
			t.Errorf("%s: its own stamp is foreign: %v", name, err)
		}
		check(os.Chtimes(s.path, time.Time{}, time.Now().Add(time.Minute)))
		if s, err = Open(dir, store); err != nil || !s.Foreign {
			t.Errorf("%s: a later stamp passes: %v", name, err)
		}
		check(store.Close())

		want, err := filepath.EvalSymlinks(folder)
		if check(err); BirthTime(folder) != 0 {
			want = fmt.Sprint([]int64{BirthTime(folder), BirthTime(dir)})
		}
		if place, err := PlaceOf(folder); err != nil || place != want {
			t.Errorf("%s: the place is %q, and not %q: %v", name, place, want, err)
		}
	}
}

func TestRefusesLinks(t *testing.T) {
	defer func() { link = os.Link }()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "a"), nil, 0o600); err != nil || refusesLinks(dir) {
		t.Errorf("an ordinary disk refuses links: %v", err)
	}
	for failure, want := range map[error]bool{unix.EPERM: true, unix.ENOSYS: true, unix.ENOSPC: false, unix.EROFS: false} {
		if link = func(_, _ string) error { return failure }; refusesLinks(dir) != want {
			t.Errorf("%v is a refusal: %v", failure, !want)
		}
	}
	if entries, _ := os.ReadDir(dir); len(entries) != 1 {
		t.Errorf("it leaves %v", entries)
	}
}
