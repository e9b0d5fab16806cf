package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
	. "tidewater/test/harness"
)

// storeAfterAKill opens what a station's store would be if its process ended now.
func storeAfterAKill(t *testing.T, s *TestPeer) *chunk.Store {
	var dir string
	Eventually(t, "the store was copied", func() bool { // a file may go meanwhile
		dir = t.TempDir()
		return os.CopyFS(dir, os.DirFS(filepath.Join(s.Dir, "store"))) == nil
	})
	store := Must(chunk.Open(dir, chunk.Options{}))
	t.Cleanup(func() { Check(t, store.Close()) })
	return store
}

// Nothing syncs a top tree's node that comes without a segment. A chunk that is put here stands for one.
func TestAllCopies_LeavesNothingInABuffer(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 3)
	f.Load(20)
	f.AwaitAllCopies()
	node := func(n int) chunk.Chunk {
		return prolly.EncodeLeaf([][]byte{fmt.Append(nil, "x", n)}, [][]byte{{0}})
	}
	for i, s := range f.Stations {
		Check(t, s.Core().Store.Put(node(i), chunk.Chunk{}))
	}
	Eventually(t, "everything had all its copies", func() bool { return Must(f.Stations[0].Status(Patient)).AllCopies })
	for i, s := range f.Stations {
		if !storeAfterAKill(t, s).Has(node(i).Hash) {
			t.Errorf("station %d would lose a node in a kill", i)
		}
	}

	s, head := f.Stations[1], f.Stations[1].Core().WorkingStation().Head()
	Check(t, s.Core().Store.Put(node(-1), chunk.Chunk{}))
	if !s.Core().WorkingStation().Custody().AwaitSafe(Patient, head) || !storeAfterAKill(t, s).Has(node(-1).Hash) {
		t.Error("a station did not answer the roll call of a busy shore with all on its disk")
	}
}
