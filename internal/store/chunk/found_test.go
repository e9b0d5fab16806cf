package chunk

import (
	"bytes"
	"context"
	"testing"
)

// spoilt returns a frame with good checksums and one wrong byte.
func spoilt(f Frame) Frame {
	f.Body = bytes.Clone(f.Body)
	f.Body[len(f.Body)-1] ^= 0x55
	return f
}

func scrubFinds(t *testing.T, s *Store, want int) {
	t.Helper()
	n := 0
	if check(t, s.Scrub(context.Background(), func(Hash) { n++ })); n != want {
		t.Fatalf("the scrub found %d chunks damaged, not %d", n, want)
	}
}

func TestMendingABaseMendsOnlyItsSoundDeltas(t *testing.T) {
	s := mustOpen(t, newFaultFS(func(_, _ string) error { return nil }), roomy)
	data := noise(seeded(1), 4000)
	base := New(data)
	sound, wrong := New(append(bytes.Clone(data), "one end"...)), New(append(bytes.Clone(data), "another end"...))
	for _, f := range []Frame{spoilt(Raw(base)), Pack(sound, base), spoilt(Pack(wrong, base))} {
		check(t, s.PutFrame(f))
	}
	scrubFinds(t, s, 3)
	if s.Has(sound.Hash) || s.Has(wrong.Hash) {
		t.Fatal("a delta on a wrong base is held")
	}
	check(t, s.Put(base, Chunk{}))
	mustGet(t, s, sound)
	if s.Has(wrong.Hash) {
		t.Error("a wrong delta is held again, now that its base is mended")
	}
	check(t, s.Put(wrong, Chunk{}))
	mustGet(t, s, wrong)
}

func TestWhatAScrubHasFoundStaysFound(t *testing.T) {
	for name, then := range map[string]func(*testing.T, *faultFS, *Store) *Store{
		"a crash": func(t *testing.T, disk *faultFS, _ *Store) *Store { return mustOpen(t, disk.crash(0, 0), roomy) },
		"a lost index": func(t *testing.T, disk *faultFS, s *Store) *Store {
			check(t, s.Close())
			dropIndex(t, disk)
			return mustOpen(t, disk, roomy)
		},
		"a rebuild while open": func(t *testing.T, _ *faultFS, s *Store) *Store {
			check(t, s.rebuildAfter(s.rebuilds, errIndex))
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk, c := newFaultFS(func(_, _ string) error { return nil }), New(noise(seeded(1), 4000))
			s := mustOpen(t, disk, roomy)
			check(t, s.PutFrame(spoilt(Raw(c))))
			scrubFinds(t, s, 1)
			if s = then(t, disk, s); s.Has(c.Hash) {
				t.Error("the wrong chunk is held again")
			}
			check(t, s.Put(c, Chunk{}))
			mustGet(t, s, c)
			if scrubFinds(t, s, 0); len(filesIn(t, s.disk, testDir, "damaged")) > 0 {
				t.Error("the list outlives the damage")
			}
		})
	}
}
