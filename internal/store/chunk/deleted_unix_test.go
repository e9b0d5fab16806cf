//go:build unix

package chunk

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/folderlock"
)

// fillPacks puts chunks until the store has begun n more packs.
func fillPacks(t *testing.T, s *Store, n uint32) (chunks []Chunk) {
	for r, last := seeded(uint64(s.packs.newest.Load())), s.packs.newest.Load()+n; s.packs.newest.Load() < last; {
		chunks = append(chunks, New(noise(r, 1000)))
		check(t, s.Put(chunks[len(chunks)-1], Chunk{}))
	}
	check(t, s.Sync())
	return chunks
}

func removeFiles(t *testing.T, dir string, suffixes ...string) {
	for _, suffix := range suffixes {
		for _, path := range filesIn(t, vfs.Default, dir, suffix) {
			check(t, os.RemoveAll(path))
		}
	}
}

func TestDeletedPack_isWrittenBackWhileOpen(t *testing.T) {
	slips := map[string]func(path string) error{
		"deleted":  os.Remove,
		"moved":    func(path string) error { return os.Rename(path, path+".old") },
		"replaced": func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)) },
	}
	for slip, commit := range slips {
		for name, next := range map[string]func(*Store) error{
			"save":  func(s *Store) error { return saveMeta(s, "head", "later") },
			"scrub": func(s *Store) error { return s.Scrub(t.Context(), func(Hash) { t.Error("a chunk is damaged") }) },
			"check": (*Store).CheckFiles,
			"close": (*Store).Close,
		} {
			for _, when := range []string{"after_a_write", "before_any"} {
				t.Run(slip+"/"+name+"/"+when, func(t *testing.T) {
					dir, killed := t.TempDir(), t.TempDir()
					s := openReal(t, vfs.Default, dir, tiny)
					check(t, saveMeta(s, "head", "first"))
					chunks := fillPacks(t, s, 2)
					if when == "before_any" {
						check(t, s.Close())
						s = openReal(t, vfs.Default, dir, tiny)
						check(t, s.Scrub(t.Context(), func(Hash) {}))
					}
					for _, path := range filesIn(t, vfs.Default, dir, ".pack") {
						check(t, commit(path))
					}
					want := map[bool]string{false: "first", true: "later"}[name == "save"]
					check(t, next(s))
					for _, path := range filesIn(t, vfs.Default, dir, ".pack") {
						check(t, vfs.Copy(vfs.Default, path, filepath.Join(killed, filepath.Base(path))))
					}
					s = openReal(t, vfs.Default, killed, tiny)
					if got := allMeta(t, s)["head"]; got != want || len(s.Lost()) > 0 {
						t.Errorf("the head is %q, not %q, and lost are %q", got, want, s.Lost())
					}
					for _, c := range chunks {
						mustGet(t, s, c)
					}
				})
			}
		}
	}
}

// A scrub or a collection reads a pack without the gate.
func TestDeletedPack_isWrittenBackUnderARead(t *testing.T) {
	var meanwhile func()
	s := openReal(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(o errorfs.Op) error {
		if f := meanwhile; f != nil && o.Kind == errorfs.OpFileReadAt {
			meanwhile = nil
			f()
		}
		return nil
	})), t.TempDir(), roomy)
	check(t, saveMeta(s, "head", "saved"))
	meanwhile = func() { check(t, errors.Join(os.Remove(s.out.pack.path), s.CheckFiles())) }
	if weak, err := s.lacksCopies(s.out.pack); weak || err != nil || meanwhile != nil {
		t.Errorf("the pack lacks copies: %v, with the error %v", weak, err)
	}
}

func TestDeletedPack_isNoLossOnceRewritten(t *testing.T) {
	s := openReal(t, vfs.Default, t.TempDir(), roomy)
	check(t, saveMeta(s, "head", "saved"))
	p := s.out.pack
	_, err := s.rewritePack(t.Context(), p, nil, func() { check(t, os.RemoveAll(p.path)) })
	if err = errors.Join(err, s.CheckFiles()); err != nil || len(s.Lost()) > 0 {
		t.Errorf("lost are %q, with the error %v", s.Lost(), err)
	}
}

func TestDeletedPack_thatIsNotOpenIsLost(t *testing.T) {
	for _, by := range []string{"opening", "check", "read"} {
		t.Run(by, func(t *testing.T) {
			dir := t.TempDir()
			s := openReal(t, vfs.Default, dir, tiny)
			check(t, errors.Join(saveMeta(s, "moved", "old"), saveMeta(s, "deleted", "old")))
			chunks := fillPacks(t, s, 1)
			lost, path := chunks[len(chunks)-1], s.out.pack.path
			var b Batch
			b.Set("moved", []byte("new"))
			b.Set("tag", []byte("new"))
			b.Delete("deleted")
			check(t, s.Save(&b))
			fillPacks(t, s, 2)
			check(t, s.Close())

			if by == "opening" {
				check(t, os.Remove(path))
			}
			s = openReal(t, vfs.Default, dir, tiny)
			if check(t, os.RemoveAll(path)); by == "check" {
				check(t, s.CheckFiles())
			} else if _, err := GetOne(t.Context(), s, lost.Hash); !errors.As(err, new(*MissingError)) {
				t.Errorf("a read gave %v", err)
			}
			if s.Has(lost.Hash) || s.Losses() == 0 || len(s.Lost()) != 1 {
				t.Errorf("held: %v, with %d losses: %q", s.Has(lost.Hash), s.Losses(), s.Lost())
			}

			check(t, errors.Join(s.Scrub(t.Context(), func(Hash) {}), s.Close()))
			removeFiles(t, dir, "index", lossFile)
			s = openReal(t, vfs.Default, dir, tiny)
			if got := allMeta(t, s); !maps.Equal(got, map[string]string{"moved": "new", "tag": "new"}) || len(s.Lost()) > 0 {
				t.Errorf("after a rebuild the notes are %q, and lost are %q", got, s.Lost())
			}
		})
	}
}

func TestDeletedJournal_isWrittenBack(t *testing.T) {
	for name, later := range map[string][][]byte{"append": {[]byte("second")}, "close": nil} {
		t.Run(name, func(t *testing.T) {
			s := openReal(t, vfs.Default, t.TempDir(), roomy)
			j := reopenJournal(t, s)
			check(t, j.Append([]byte("first")))
			removeFiles(t, s.dir, ".journal", ".mirror")
			defer j.Close()
			if later == nil {
				check(t, j.Close())
			} else {
				check(t, j.Append(later[0]))
			}
			check(t, reopenJournal(t, s, append([][]byte{[]byte("first")}, later...)...).Close())
		})
	}
}

func TestDeletedFolder_takesNoWritesFromItsOldUser(t *testing.T) {
	dir := t.TempDir()
	old := openReal(t, vfs.Default, dir, roomy)
	oldJournal := reopenJournal(t, old)
	check(t, errors.Join(saveMeta(old, "head", "old"), oldJournal.Append([]byte("old")), os.RemoveAll(dir)))
	link := filepath.Join(t.TempDir(), "link") // as another process, which doesn't know the old one's paths
	check(t, errors.Join(os.Mkdir(dir, 0o700), os.Symlink(dir, link)))
	s := openReal(t, vfs.Default, link, roomy)
	j := reopenJournal(t, s)
	check(t, errors.Join(saveMeta(s, "head", "new"), j.Append([]byte("new"))))

	for _, err := range []error{saveMeta(old, "head", "later"), oldJournal.Append(nil), oldJournal.Reset(), old.CheckFiles()} {
		if !errors.Is(err, folderlock.ErrMoved) {
			t.Errorf("the old user got %v", err)
		}
	}
	oldJournal.Close()
	old.Close()
	check(t, errors.Join(j.Close(), s.Close()))
	s = openReal(t, vfs.Default, dir, roomy)
	if check(t, reopenJournal(t, s, []byte("new")).Close()); allMeta(t, s)["head"] != "new" {
		t.Errorf("the notes are %q", allMeta(t, s))
	}
}
