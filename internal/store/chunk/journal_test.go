package chunk

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		alter(t, disk, path, func(data []byte) { clear(data[:len(appendEntry(nil, 0, 1, entries[0]))]) })
	}
	check(t, reopenJournal(t, s, nil, entries[1]).Close())
	if s.Stats().MetaLost != 1 {
		t.Errorf("the loss of an entry went unreported: %+v", s.Stats())
	}
}

func FuzzJournal(f *testing.F) {
	f.Add([]byte("entry"), []byte("junk"), uint16(7))
	f.Fuzz(func(t *testing.T, entry, junk []byte, cut uint16) {
		decodeJournal(junk)
		first := appendEntry(nil, 0, 1, entry)
		both := appendEntry(first, 0, 2, junk)
		torn := both[:min(len(first)+int(cut), len(both))]
		if entries, _, lost := decodeJournal(torn); len(entries) == 0 || !bytes.Equal(entries[0], entry) || lost > 0 {
			t.Fatalf("a torn append left %q, with %d lost", entries, lost)
		}
	})
}
