package extsort

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

type row struct{ key, value []byte }

func compareRows(a, b row) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(valueTag(a.value), valueTag(b.value)), bytes.Compare(a.value, b.value))
}

// newSpace returns a space that must be unused again when the test ends.
func newSpace(t testing.TB, memory int64) *Space {
	sp := NewSpace(filepath.Join(t.TempDir(), "scratch"), memory)
	t.Cleanup(func() {
		if b, w, r, f := sp.buffered.Load(), sp.writers.Load(), sp.resident.Load(), files(sp); b != 0 || w != 0 || r != 0 || len(f) != 0 {
			t.Errorf("leaked %d buffered bytes, %d writers, %d resident bytes and %d files", b, w, r, len(f))
		}
	})
	return sp
}

func files(sp *Space) []string {
	names, _ := filepath.Glob(filepath.Join(sp.dir, "*"))
	return names
}

func write(t rapid.TB, s *Set, rows []row) {
	w := s.NewWriter()
	for _, r := range rows {
		if err := w.Add(r.key, r.value); err != nil {
			t.Error(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Error(err)
	}
}

// read returns up to limit rows; all of them if limit is negative.
func read(it *Iter, limit int) (rows []row) {
	for len(rows) != limit && it.Next() {
		rows = append(rows, row{bytes.Clone(it.Key()), bytes.Clone(it.Value())})
	}
	return rows
}

func within(rows []row, lo, hi []byte) []row {
	return slices.DeleteFunc(slices.Clone(rows), func(r row) bool {
		return bytes.Compare(r.key, lo) < 0 || hi != nil && bytes.Compare(r.key, hi) >= 0
	})
}

func expect(t rapid.TB, it *Iter, want []row) {
	t.Helper()
	got := read(it, -1)
	if err := it.Err(); err != nil {
		t.Fatal(err)
	}
	if !slices.IsSortedFunc(got, func(a, b row) int { return bytes.Compare(a.key, b.key) }) {
		t.Fatal("rows are out of order")
	}
	slices.SortFunc(got, compareRows)
	want = slices.SortedFunc(slices.Values(want), compareRows)
	if !slices.EqualFunc(got, want, func(a, b row) bool { return compareRows(a, b) == 0 }) {
		t.Fatalf("got %d rows that differ from the %d written", len(got), len(want))
	}
}

// awkwardKey makes keys that repeat, extend one another and end in zeros.
func awkwardKey(r *rand.Rand) []byte {
	key := bytes.Repeat([]byte{0}, r.IntN(20))
	for range r.IntN(12) {
		key = append(key, "\x00\x01\xff"[r.IntN(3)])
	}
	return key
}

func randomRows(r *rand.Rand, n, valueSize int) []row {
	rows := make([]row, n)
	for i := range rows {
		rows[i].key = awkwardKey(r)
		switch c := r.IntN(200); {
		case c < 10:
		case c < 20:
			rows[i].value = []byte{}
		case c > 150 && i > 1:
			rows[i].value = rows[i-1-c%2].value
		case c == 20:
			rows[i].value = bytes.Repeat([]byte{byte(i)}, blockSize-2+r.IntN(5))
		default:
			rows[i].value = fmt.Appendf(make([]byte, r.IntN(valueSize)), "%d", r.Uint64())
		}
	}
	return rows
}

func TestReadsMatchASortedList(t *testing.T) {
	spaces := []*Space{newSpace(t, 0), newSpace(t, 1<<20), newSpace(t, 1<<30)}
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sp := rapid.SampledFrom(spaces).Draw(t, "space")
		sets := []*Set{sp.NewSet(), sp.NewSet()}
		defer sets[0].Close()
		defer sets[1].Close()
		var all []row
		for range rapid.IntRange(0, 5).Draw(t, "writers") {
			rows := randomRows(r, r.IntN(400), 700)
			if r.IntN(4) == 0 {
				slices.SortFunc(rows, compareRows)
			}
			write(t, sets[r.IntN(2)], rows)
			all = append(all, rows...)
		}
		if n := sets[0].Rows() + sets[1].Rows(); n != int64(len(all)) {
			t.Fatalf("Rows is %d, want %d", n, len(all))
		}
		it := Merge(sets, nil, nil)
		defer it.Close()
		expect(t, it, all)
		bounds := [][]byte{}
		for range 12 {
			bounds = append(bounds, awkwardKey(r))
		}
		if r.IntN(3) > 0 {
			slices.SortFunc(bounds, bytes.Compare)
		}
		for i := 0; i+1 < len(bounds); i += 1 + r.IntN(2) {
			lo, hi := bounds[i], bounds[i+1]
			if r.IntN(4) == 0 {
				it.Seek(lo, nil)
				read(it, r.IntN(5))
				continue
			}
			it.Seek(lo, hi)
			expect(t, it, within(all, lo, hi))
		}
	})
}

func TestConcurrentWritersAreMergedInTiers(t *testing.T) {
	for name, c := range map[string]struct {
		memory        int64
		writers, rows int
	}{
		"spilling":          {256 << 10, 8, 3000},
		"tiny in memory":    {1 << 30, 1500, 2},
		"tiny with no room": {0, 1500, 2},
	} {
		t.Run(name, func(t *testing.T) {
			sp := newSpace(t, c.memory)
			s := sp.NewSet()
			defer s.Close()
			var all []row
			var wg sync.WaitGroup
			for i := range c.writers {
				rows := randomRows(rand.New(rand.NewPCG(uint64(i), 1)), c.rows, 600)
				all = append(all, rows...)
				wg.Go(func() {
					write(t, s, rows)
					if i%100 < 8 {
						it := s.Read(nil, nil)
						defer it.Close()
						if n := len(read(it, len(rows))); n < len(rows) {
							t.Errorf("a reader beside the writers saw %d rows: %v", n, it.Err())
						}
					}
				})
			}
			wg.Wait()
			if len(s.sheets) >= 2*fanIn || len(files(sp)) > len(s.sheets) {
				t.Errorf("%d sheets and %d files are left", len(s.sheets), len(files(sp)))
			}
			it := s.Read(nil, nil)
			defer it.Close()
			expect(t, it, all)
			for _, lo := range [][]byte{{0, 0, 1}, {1}, {0xff, 1}} {
				hi := append(lo, 1)
				it.Seek(lo, hi)
				expect(t, it, within(all, lo, hi))
			}
		})
	}
}

func TestSmallSetsMakeNoFile(t *testing.T) {
	sp := newSpace(t, 0)
	s := sp.NewSet()
	defer s.Close()
	write(t, s, []row{{[]byte("key"), []byte("value")}})
	if _, err := os.Stat(sp.dir); err == nil || s.Bytes() != 8 {
		t.Errorf("the folder exists (%v), or Bytes is wrong (%d)", err, s.Bytes())
	}
}

func TestOnlyAGenerousSpaceKeepsFullBuffersInMemory(t *testing.T) {
	// Each value comes three times. Held once, they fill more than one buffer, and less than half the budget.
	const values, size = 3 * maxBuffer / 2 >> 12, 1 << 12
	var rows []row
	for i := range values {
		value := fmt.Append(make([]byte, size), i)
		for _, prefix := range "cst" {
			rows = append(rows, row{fmt.Append(nil, prefix, i), value})
		}
	}
	for _, generous := range []bool{true, false} {
		sp := newSpace(t, 4*maxBuffer)
		sp.Generous = generous
		s := sp.NewSet()
		defer s.Close()
		if write(t, s, rows); (len(files(sp)) == 0) != generous {
			t.Errorf("a space with Generous %t made %d files", generous, len(files(sp)))
		}
		it := s.Read(nil, nil)
		defer it.Close()
		expect(t, it, rows)
	}
}

func TestReaderOutlivesItsSet(t *testing.T) {
	s := newSpace(t, 0).NewSet()
	rows := append(randomRows(rand.New(rand.NewPCG(1, 1)), 1000, 600), row{[]byte{1}, make([]byte, 3<<20)})
	write(t, s, rows)
	abandoned := s.NewWriter()
	if err := abandoned.Add([]byte("a"), nil); err != nil {
		t.Fatal(err)
	}
	it := s.Read(nil, nil)
	defer it.Close()
	s.Close()
	expect(t, it, rows)
	if late := s.Read(nil, nil); late.Next() || !errors.Is(late.Err(), ErrClosed) {
		t.Errorf("reading a closed set: %v", late.Err())
	}
	if err := abandoned.Close(); !errors.Is(err, ErrClosed) {
		t.Errorf("writing to a closed set: %v", err)
	}
}

func TestFlippedBitIsAnError(t *testing.T) {
	sp := newSpace(t, 0)
	s := sp.NewSet()
	defer s.Close()
	write(t, s, append(randomRows(rand.New(rand.NewPCG(2, 2)), 60, 1200), row{[]byte{1}, make([]byte, 2*blockSize)}))
	name := files(sp)[0]
	data, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	for i := len(data) - 1; i >= 0; i -= 7 {
		damaged := bytes.Clone(data)
		damaged[i] ^= 1 << (i % 8)
		if _, err := s.sheets[0].file.WriteAt(damaged, 0); err != nil {
			t.Fatal(err)
		}
		it := s.Read(nil, nil)
		for it.Next() {
		}
		if it.Close(); !errors.Is(it.Err(), ErrDamaged) {
			t.Fatalf("flipping a bit of byte %d gave %v", i, it.Err())
		}
	}
}

func TestUnusableFolderIsAnError(t *testing.T) {
	sp := newSpace(t, 0)
	if err := os.WriteFile(sp.dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	s := sp.NewSet()
	defer s.Close()
	w := s.NewWriter()
	for range 3 {
		_ = w.Add([]byte("key"), make([]byte, pageSize))
	}
	if w.Close() == nil {
		t.Error("rows were lost without an error")
	}
}
