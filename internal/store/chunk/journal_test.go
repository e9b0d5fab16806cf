package chunk

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/test/corpus"
)

func reopenJournal(t *testing.T, s *Store, want ...[]byte) *Journal {
	t.Helper()
	j, got, err := s.Journal("notes")
	check(t, err)
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("the journal has %q, want %q", got, want)
	}
	return j
}

func TestJournalResetAndClose(t *testing.T) {
	s := mustOpen(t, vfs.NewMem(), roomy)
	j := reopenJournal(t, s)
	check(t, errors.Join(j.Append([]byte("old")), j.Reset(), j.Append(nil), j.Append([]byte("new")), j.Close()))
	if err := j.Append(nil); !errors.Is(err, ErrClosed) {
		t.Errorf("Append after Close: %v", err)
	}
	check(t, reopenJournal(t, s, nil, []byte("new")).Close())
}

func TestJournalSurvivesAnyFlippedBit(t *testing.T) {
	disk, entries := vfs.NewMem(), [][]byte{[]byte("first"), []byte("second")}
	s := mustOpen(t, disk, roomy)
	j := reopenJournal(t, s)
	check(t, errors.Join(j.Append(entries[0]), j.Append(entries[1]), j.Close()))
	// The flips would add up if opening did not repair them.
	for bit := range 8 * int(j.size) {
		alter(t, disk, j.path, func(data []byte) { data[bit/8] ^= 1 << (bit % 8) })
		check(t, reopenJournal(t, s, entries...).Close())
		if st := s.Stats(); st.Damaged != int64(bit+1) || st.MetaLost > 0 {
			t.Fatalf("after bit %d: %+v", bit, st)
		}
	}
	for _, path := range []string{j.path, j.mirrorPath} {
		alter(t, disk, path, func(data []byte) { clear(data[:len(j.generation.encode(entries[:1]))]) })
	}
	check(t, reopenJournal(t, s, nil, entries[1]).Close())
	if s.Stats().MetaLost != 1 {
		t.Errorf("the loss of an entry went unreported: %+v", s.Stats())
	}
}

// After a power cut, some file systems show a freed block in the place of one that was not yet written.
func TestJournal_ignoresBlocksOfAnEarlierOne(t *testing.T) {
	entries := func(fill byte, n int) (all [][]byte) {
		return slices.Repeat([][]byte{bytes.Repeat([]byte{fill}, 300)}, n)
	}
	for _, earlier := range []generation{0, newGeneration()} {
		for _, n := range []int{1, 7, 20} {
			for _, harmed := range []string{"mirror", "journal"} {
				disk, stale, want := vfs.NewMem(), earlier.encode(entries('o', 50)), entries('n', n)
				s := mustOpen(t, disk, roomy)
				j := reopenJournal(t, s)
				check(t, replaceFile(disk, j.path, stale))
				j = reopenJournal(t, s, entries('o', 50)...)
				check(t, j.Reset())
				for _, entry := range want {
					check(t, j.Append(entry))
				}
				check(t, j.Close())
				path, durable := j.path, j.size
				if harmed == "mirror" {
					path, durable = j.mirrorPath, min(j.size, sectorSize)
				}
				check(t, replaceFile(disk, path, append(readAll(t, disk, path)[:durable], stale[durable:]...)))
				if check(t, reopenJournal(t, s, want...).Close()); s.Losses() > 0 {
					t.Errorf("with %d entries and old blocks in the %s, the losses are %q", n, harmed, s.Lost())
				}
			}
		}
	}
}

func FuzzJournal(f *testing.F) {
	corpus.Add(f, []byte("entry"), []byte("junk"), uint16(7))
	f.Fuzz(func(t *testing.T, entry, junk []byte, cut uint16) {
		generationOf(junk, nil).decode(junk)
		g := generation(cut % 2)
		first := g.encode([][]byte{append([]byte{}, entry...)})
		both := g.appendEntry(first, 0, 2, junk)
		torn := both[:min(len(first)+int(cut), len(both))]
		if entries, _ := generationOf(torn, nil).decode(torn); len(entries) == 0 || !bytes.Equal(entries[0], entry) || countLost(entries) > 0 {
			t.Fatalf("a torn append left %q", entries)
		}
	})
}
