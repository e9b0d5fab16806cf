//go:build unix

package chunk

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// deliveries are the ways in which another program gives a file new bytes.
var deliveries = map[string]func(path string, data []byte) error{
	"by_a_rename": func(path string, data []byte) error {
		return errors.Join(os.WriteFile(path+"~", data, 0o600), os.Rename(path+"~", path))
	},
	"in_place": func(path string, data []byte) error { return os.WriteFile(path, data, 0o600) },
}

// workElsewhere has work done on a copy of an open store, and delivers the files that it changes, but for the index.
func workElsewhere(t *testing.T, s *Store, deliver func(string, []byte) error, work func(*Store)) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(s.dir)))
	other := openReal(t, vfs.Default, dir, tiny)
	work(other)
	check(t, other.Close())
	for _, path := range filesIn(t, vfs.Default, dir, "") {
		to := filepath.Join(s.dir, filepath.Base(path))
		theirs, err := os.ReadFile(path)
		if ours, _ := os.ReadFile(to); err == nil && !bytes.Equal(ours, theirs) {
			check(t, deliver(to, theirs))
		}
	}
}

func readStrays(t *testing.T, s *Store) (all []StrayContents) {
	strays, err := s.Strays("commits")
	check(t, err)
	for _, stray := range strays {
		c, err := s.ReadStray(stray)
		check(t, err)
		all = append(all, c)
	}
	return all
}

func TestChangedJournal_becomesAStray(t *testing.T) {
	first, theirs, ours := []byte("first"), []byte("theirs"), []byte("ours")
	for how, deliver := range deliveries {
		for name, c := range map[string]struct {
			next func(*Journal) error
			want [][]byte
		}{
			"close":  {(*Journal).Close, [][]byte{first}},
			"check":  {(*Journal).CheckFiles, [][]byte{first}},
			"reset":  {(*Journal).Reset, nil},
			"append": {func(j *Journal) error { return j.Append(ours) }, [][]byte{first, ours}},
		} {
			t.Run(how+"/"+name, func(t *testing.T) {
				s := openReal(t, vfs.Default, t.TempDir(), roomy)
				j := reopenJournal(t, s)
				check(t, j.Append(first))
				workElsewhere(t, s, deliver, func(other *Store) {
					j := reopenJournal(t, other, first)
					check(t, errors.Join(j.Append(theirs), j.Close()))
				})
				check(t, errors.Join(c.next(j), j.Close()))
				check(t, reopenJournal(t, s, c.want...).Close())
				isTheirs := func(c StrayContents) bool { return slices.EqualFunc(c.Entries, [][]byte{first, theirs}, bytes.Equal) }
				if strays := readStrays(t, s); !slices.ContainsFunc(strays, isTheirs) {
					t.Errorf("the strays have %+v", strays)
				}
			})
		}
	}
}

func TestChangedPack_becomesAStray(t *testing.T) {
	for how, deliver := range deliveries {
		for name, next := range map[string]func(*Store) error{
			"save":  func(s *Store) error { return saveMeta(s, "tag", "ours") },
			"check": (*Store).CheckFiles,
			"close": (*Store).Close,
		} {
			for where, newPacks := range map[string]uint32{"in_the_same_pack": 0, "in_a_new_pack": 1} {
				t.Run(how+"/"+name+"/"+where, func(t *testing.T) {
					s := openReal(t, vfs.Default, t.TempDir(), roomy)
					check(t, saveMeta(s, "head", "ours"))
					workElsewhere(t, s, deliver, func(other *Store) {
						fillPacks(t, other, newPacks)
						check(t, saveMeta(other, "head", "theirs"))
					})
					check(t, errors.Join(next(s), s.Close()))
					s = openReal(t, vfs.Default, s.dir, roomy)
					if got := allMeta(t, s); got["head"] != "ours" || name == "save" && got["tag"] != "ours" || len(s.Lost()) > 0 {
						t.Errorf("the notes are %q, and lost are %q", got, s.Lost())
					}
					if !slices.ContainsFunc(readStrays(t, s), func(c StrayContents) bool { return string(c.Notes["head"]) == "theirs" }) {
						t.Error("no stray has the other copy's note")
					}
				})
			}
		}
	}
}

// A drive may bring one copy's receipt to the other's pack, which then skips the batches that it has never had.
func TestStrayPack_isNotDamagedByAGapWithoutAHole(t *testing.T) {
	other := openReal(t, vfs.Default, t.TempDir(), roomy)
	check(t, errors.Join(saveMeta(other, "head", "first"), other.Close()))
	rc := loadReceipt(vfs.Default, other.dir)
	rc.ordinals[1] += 5
	check(t, errors.Join(rc.save(), rc.file.Close()))
	other = openReal(t, vfs.Default, other.dir, roomy)
	check(t, saveMeta(other, "head", "second"))

	s := openReal(t, vfs.Default, t.TempDir(), roomy)
	check(t, vfs.Copy(vfs.Default, other.out.pack.path, filepath.Join(s.dir, "theirs")))
	if strays := readStrays(t, s); len(strays) != 1 || strays[0].Damaged || string(strays[0].Notes["head"]) != "second" {
		t.Errorf("the strays have %+v", strays)
	}
}

func TestCutPack_isLost(t *testing.T) {
	for _, by := range []string{"opening", "check", "check_of_the_newest"} {
		t.Run(by, func(t *testing.T) {
			dir := t.TempDir()
			s := openReal(t, vfs.Default, dir, tiny)
			check(t, saveMeta(s, "deleted", "old"))
			kept, lost := New([]byte("before the cut")), New([]byte("after the cut"))
			check(t, errors.Join(s.Put(kept, Chunk{}), s.Sync()))
			path, size := s.out.pack.path, s.out.pack.size.Load() // at a mark, so that the pack looks whole
			var b Batch
			b.Set("tag", []byte("new"))
			b.Delete("deleted")
			check(t, errors.Join(s.Put(lost, Chunk{}), s.Apply(&b), s.Sync()))
			if by != "check_of_the_newest" {
				fillPacks(t, s, 2)
			}
			s.PassAudit(s.BeginAudit())
			if by == "opening" {
				check(t, errors.Join(s.Close(), os.Truncate(path, size)))
				s = openReal(t, vfs.Default, dir, tiny)
			} else {
				check(t, errors.Join(os.Truncate(path, size), s.CheckFiles()))
			}
			if mustGet(t, s, kept); s.Has(lost.Hash) || !s.Audited().IsZero() || len(s.Lost()) != 1 {
				t.Errorf("held: %v, audited at %v, and lost are %q", s.Has(lost.Hash), s.Audited(), s.Lost())
			}

			check(t, errors.Join(s.Put(lost, Chunk{}), s.Scrub(t.Context(), func(Hash) {}), s.Close()))
			removeFiles(t, dir, "index", lossFile)
			s = openReal(t, vfs.Default, dir, tiny)
			if got := allMeta(t, s); !maps.Equal(got, map[string]string{"tag": "new"}) || len(s.Lost()) > 0 {
				t.Errorf("after a rebuild the notes are %q, and lost are %q", got, s.Lost())
			}
			mustGet(t, s, lost)
		})
	}
}

// The receipt of a folder before version 12 has no sizes.
func TestCutPack_ofAnEarlierFolderIsMendedByAScrub(t *testing.T) {
	dir := t.TempDir()
	s := openReal(t, vfs.Default, dir, tiny)
	check(t, errors.Join(setMeta(s, "head", "saved"), s.Sync()))
	path, size, lost := s.out.pack.path, s.out.pack.size.Load(), New([]byte("after the cut"))
	check(t, errors.Join(s.Put(lost, Chunk{}), setMeta(s, "tag", "new"), s.Sync()))
	fillPacks(t, s, 2)
	check(t, s.Close())
	rc := loadReceipt(vfs.Default, dir)
	clear(rc.sizes)
	check(t, errors.Join(rc.save(), rc.file.Close(), os.Truncate(path, size)))

	if s = openReal(t, vfs.Default, dir, tiny); s.Has(lost.Hash) {
		t.Error("a chunk past the end is held")
	}
	check(t, errors.Join(s.Scrub(t.Context(), func(Hash) {}), s.Close()))
	removeFiles(t, dir, "index")
	if got := allMeta(t, openReal(t, vfs.Default, dir, tiny)); got["tag"] != "new" {
		t.Errorf("after a rebuild the notes are %q", got)
	}
}

func TestCheckpoint_needsNoHardLinks(t *testing.T) {
	s := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(o errorfs.Op) error {
		if o.Kind == errorfs.OpLink {
			return &os.LinkError{Op: "link", New: o.Path, Err: syscall.EPERM}
		}
		return nil
	})), tiny)
	chunks := fillPacks(t, s, 12)
	if st, err := s.Collect(t.Context(), 0, keepOnly(chunks[0])); err != nil || st.Dropped != int64(len(chunks)-1) {
		t.Errorf("the collection gives %+v, %v", st, err)
	}
	mustGet(t, s, chunks[0])
}
