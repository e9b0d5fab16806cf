package chunk

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const testDir = "/peer/store"

// tiny makes a few dozen chunks exercise rolls and checkpoints.
var tiny = limits{packSize: 4 << 10, backlog: 40, replay: 1 << 10, cacheSize: 1 << 20, pages: 1}

// roomy keeps a test's records in one pack and, until Close, out of the table.
var roomy = limits{packSize: 64 << 20, backlog: 1 << 20, replay: 0, cacheSize: 1 << 20, pages: 1}

func tryOpen(disk vfs.FS, l limits) (*Store, error) {
	return open(testDir, Options{FS: disk, Log: slog.New(slog.DiscardHandler)}, l)
}

func mustOpen(t testing.TB, disk vfs.FS, l limits) *Store {
	t.Helper()
	s, err := tryOpen(disk, l)
	check(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func noise(r *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

// testRow resembles a record: mostly like its neighbours, with a few fields of its own.
func testRow(r *rand.Rand) []byte {
	return fmt.Appendf(nil, "%016x|HumanObservation|Gadus morhua %d|%.5f|%.5f|2024-03-%02dT%02d:%02d|Animalia;Chordata;Teleostei;Gadiformes|count=%d\n",
		r.Uint64(), r.IntN(9), 50+r.Float64(), r.Float64(), 1+r.IntN(28), r.IntN(24), r.IntN(60), r.IntN(500))
}

func testLeaf(r *rand.Rand, rows int) Chunk {
	var data []byte
	for range rows {
		data = append(data, testRow(r)...)
	}
	return New(data)
}

// edited returns c with a few bytes replaced.
func edited(r *rand.Rand, c Chunk) Chunk {
	at := r.IntN(len(c.Data) - 4)
	return New(slices.Concat(c.Data[:at], noise(r, 6), c.Data[at+4:]))
}

func mustGet(t testing.TB, s *Store, want Chunk) Chunk {
	t.Helper()
	got, err := GetOne(context.Background(), s, want.Hash)
	check(t, err)
	if !bytes.Equal(got.Data, want.Data) {
		t.Fatalf("chunk %s came back changed", want.Hash.Short())
	}
	return got
}

func setMeta(s *Store, name, value string) error {
	var b Batch
	b.Set(name, []byte(value))
	return s.Apply(&b)
}

func allMeta(t testing.TB, s *Store) map[string]string {
	t.Helper()
	all := map[string]string{}
	check(t, s.ScanMeta("", func(name string, value []byte) error {
		all[name] = string(value)
		return nil
	}))
	return all
}

func keepOnly(chunks ...Chunk) func(func(Hash) bool) error {
	return func(keep func(Hash) bool) error {
		for _, c := range chunks {
			keep(c.Hash)
		}
		return nil
	}
}

// filesIn returns the paths in dir that end in suffix, sorted.
func filesIn(t testing.TB, disk vfs.FS, dir, suffix string) (paths []string) {
	t.Helper()
	names, err := disk.List(dir)
	check(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, disk.PathJoin(dir, name))
		}
	}
	return paths
}

func dropIndex(t testing.TB, disk vfs.FS) {
	t.Helper()
	check(t, disk.RemoveAll(testDir+"/index"))
}
