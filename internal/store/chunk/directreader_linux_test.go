package chunk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// coldStore returns a store on the real disk, of which nothing is in the page cache. spoil may change its one pack.
func coldStore(t testing.TB, frames []Frame, small bool, spoil func([]byte)) *Store {
	dir, o := t.TempDir(), Options{Small: small, Log: slog.New(slog.DiscardHandler)}
	s, err := Open(dir, o)
	check(t, err)
	putAll(t, s, frames)
	check(t, s.Close())
	s, err = Open(dir, o)
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	packs, _ := filepath.Glob(filepath.Join(dir, "*.pack"))
	lists, _ := filepath.Glob(filepath.Join(dir, "index", "*.list"))
	data, err := os.ReadFile(packs[0])
	spoil(data)
	check(t, errors.Join(err, os.WriteFile(packs[0], data, 0o600)))
	for _, path := range append(packs, lists...) {
		f, err := os.Open(path)
		check(t, err)
		check(t, errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	}
	return s
}

func TestReadAhead_fromTheDisk(t *testing.T) {
	const n, spoilt = 2400, 6 // every other leaf is more than a direct reader has room for
	leaves, frames := agedLeaves(n)
	var hashes []Hash
	for i := 0; i < n; i += 2 {
		hashes = append(hashes, leaves[i].Hash)
	}
	for _, small := range []bool{false, true} {
		t.Run(fmt.Sprint("small_", small), func(t *testing.T) {
			s := coldStore(t, frames, small, func(pack []byte) { pack[bytes.Index(pack, frames[spoilt].Body)+9] ^= 0xff })
			ahead, w, room := s.NewReadAhead(), NewRewriter(s), NewRoom()
			defer ahead.Close()
			defer w.Close()
			w.Use(ahead)
			read := func(from, to int) (missing []int) {
				for i := from; i < to; i += 2 {
					c, err := w.Read(t.Context(), s, leaves[i].Hash, room, false)
					if lacksBase(err) {
						missing = append(missing, i)
					} else if err != nil || !bytes.Equal(c.Data, leaves[i].Data) {
						t.Fatalf("leaf %d came back changed: %v", i, err)
					}
				}
				return missing
			}
			ahead.Expect(hashes[n/4:]) // whose reads are given up while they are under way
			ahead.Expect(hashes[10:])
			if read(20, n) != nil {
				t.Error("sound leaves are missing")
			}
			if d := ahead.records.disk; d != nil && (small || len(d.reads) > 0 && !d.reads[len(d.reads)-1].whole) {
				t.Error("direct reads have failed, or were made for a small store")
			}
			ahead.Expect(hashes[:10])
			if missing := read(0, 20); !slices.Equal(missing, []int{spoilt}) || s.Has(leaves[spoilt].Hash) {
				t.Errorf("these are missing: %v", missing)
			}
		})
	}
}

// shortcutsTo returns a next version of every so-manieth leaf, and a shortcut to each.
func shortcutsTo(leaves []Chunk, every int) (next []Chunk, shortcuts []Frame) {
	for i, r := 0, seeded(3); i < len(leaves); i += every {
		c := edited(r, leaves[i])
		body, _ := appendDelta(nil, leaves[i].Data, c.Data, len(c.Data))
		next, shortcuts = append(next, c), append(shortcuts, Frame{Hash: c.Hash, Base: leaves[i].Hash.Stub(), Body: body, shortcut: true})
	}
	return next, shortcuts
}

func TestPutFrames_ShortcutsFromTheDisk(t *testing.T) {
	const spoilt = 6
	leaves, frames := agedLeaves(600)
	s := coldStore(t, frames, false, func(pack []byte) { pack[bytes.Index(pack, frames[spoilt].Body)+9] ^= 0xff })
	next, shortcuts := shortcutsTo(leaves, 2)
	later, chained := shortcutsTo(next[10:], 50) // whose bases come with them
	orphans, err := s.PutFrames(slices.Concat(shortcuts, shortcuts[20:30], chained))
	if err != nil || len(orphans) != 1 || orphans[0].Hash != next[spoilt/2].Hash {
		t.Fatalf("%d frames lack their bases: %v", len(orphans), err)
	}
	for _, c := range append(slices.Delete(next, spoilt/2, spoilt/2+1), later...) {
		if stored, err := s.Stored(mustGet(t, s, c).Hash); err != nil || len(stored) != 1 {
			t.Fatalf("a leaf is stored in %d frames: %v", len(stored), err)
		}
	}
}

func TestCanRead_MarksEveryWrongChunk(t *testing.T) {
	leaves, frames := agedLeaves(300)
	wrong := []Frame{{Hash: Sum([]byte("a")), Body: frames[0].Body}, {Hash: Sum([]byte("b")), Body: frames[1].Body}}
	s := coldStore(t, slices.Concat(wrong, frames), false, func([]byte) {})
	var sound []Hash
	for _, c := range leaves {
		sound = append(sound, c.Hash)
	}
	mixed := slices.Concat(sound[:100], []Hash{wrong[0].Hash}, sound[100:], []Hash{wrong[1].Hash})
	if !s.CanRead(sound) || !s.HasAll(mixed) || s.HasAll(append(mixed, Sum(nil))) || s.CanRead([]Hash{Sum(nil)}) {
		t.Fatal("it mistakes which chunks it holds")
	}
	if s.CanRead(mixed) || s.Has(wrong[0].Hash) || s.Has(wrong[1].Hash) || s.HasAll(mixed) || !s.HasAll(sound) {
		t.Error("it has not marked just the wrong chunks")
	}
}

// BenchmarkCold gives the CPU time that a copy takes for each leaf, kernel included, where one in eight has changed.
func BenchmarkCold(b *testing.B) {
	leaves, frames := agedLeaves(16_000)
	_, shortcuts := shortcutsTo(leaves, 8)
	var bases []Hash
	for i := range shortcuts {
		bases = append(bases, leaves[8*i].Hash)
	}
	cpu := func() int64 {
		var usage unix.Rusage
		check(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	const together = 125
	for name, step := range map[string]func(s *Store, at int) bool{
		"shortcuts": func(s *Store, at int) bool {
			orphans, err := s.PutFrames(shortcuts[at:][:together])
			return err == nil && orphans == nil
		},
		"shortcuts-singly": func(s *Store, at int) bool {
			return !slices.ContainsFunc(shortcuts[at:][:together], func(f Frame) bool { return s.PutFrame(f) != nil })
		},
		"checks": func(s *Store, at int) bool { return s.CanRead(bases[at:][:together]) },
		"checks-singly": func(s *Store, at int) bool {
			room := NewRoom()
			defer room.Release()
			return !slices.ContainsFunc(bases[at:][:together], func(h Hash) bool { _, err := s.lend(h, room); return err != nil })
		},
	} {
		b.Run(name, func(b *testing.B) {
			var spent int64
			for b.Loop() {
				s := coldStore(b, frames, false, func([]byte) {})
				began := cpu()
				for at := 0; at < len(bases); at += together {
					if !step(s, at) {
						b.Fatal("a leaf is missing")
					}
				}
				spent += cpu() - began
			}
			b.ReportMetric(float64(spent)/float64(b.N*len(bases)), "cpu-ns/leaf")
		})
	}
}
