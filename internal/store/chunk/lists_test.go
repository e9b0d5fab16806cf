package chunk

import (
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
	"tidewater/test/corpus"
)

func newLists(t testing.TB, disk vfs.FS, pages int64) *lists {
	ls := &lists{table: &table{disk: disk, dir: "/index", cacheSize: 1 << 20, log: slog.New(slog.DiscardHandler)}}
	ls.spare.Store(pages)
	t.Cleanup(func() {
		ls.replace(nil, nil)
		ls.table.close()
	})
	return ls
}

// addRows saves changes, and returns what the table would record.
func addRows(t testing.TB, ls *lists, changes map[key]entry) (recorded []byte) {
	var rows []row
	for _, k := range slices.SortedFunc(maps.Keys(changes), key.compare) {
		rows = append(rows, row{k, changes[k]})
	}
	check(t, ls.add(rows, func(b []byte) error { recorded = b; return nil }))
	return recorded
}

func allRows(ls *lists) (all []row, err error) {
	for rows, err := ls.page(nil); ; rows, err = ls.page(rows) {
		if all = append(all, rows...); err != nil || len(rows) == 0 {
			return all, err
		}
	}
}

func TestListsMatchAModel(t *testing.T) {
	const pages = 10 // too few for all rows
	r, disk, model := seeded(1), vfs.NewMem(), map[key]entry{}
	ls, keys := newLists(t, disk, pages), make([]key, 3000)
	for i := range keys {
		if keys[i] = key(noise(r, len(key{}))); i%10 == 9 {
			copy(keys[i][:12], keys[i-1][:]) // the same bucket and tag
		}
	}
	for range 40 {
		changes := map[key]entry{}
		for range r.IntN(300) {
			k, e := keys[r.IntN(len(keys))], entry{location{r.Uint32N(4), r.Uint32(), r.Uint32N(MaxSize)}, r.IntN(9) == 0, r.Int64(), keys[r.IntN(len(keys))], fingerprint(r.Uint64())}
			if model[k] = e; e.pack == 0 {
				e = entry{}
				delete(model, k)
			}
			changes[k] = e
		}
		recorded := wire.NewReader(addRows(t, ls, changes))
		if r.IntN(3) == 0 {
			check(t, ls.load(&recorded))
		}
		for _, k := range keys {
			if e, err := ls.get(k); err != nil || e != model[k] {
				t.Fatalf("got %+v, %v; want %+v", e, err, model[k])
			}
		}
		if files := filesIn(t, disk, "/index", ".list"); len(files) != len(ls.all) || len(files) > 8 {
			t.Fatalf("%d lists are in %d files", len(ls.all), len(files))
		}
	}
	rows, err := allRows(ls)
	check(t, err)
	if !slices.EqualFunc(rows, slices.SortedFunc(maps.Keys(model), key.compare), func(r row, k key) bool { return r == row{k, model[k]} }) {
		t.Errorf("the %d rows are not the model's %d", len(rows), len(model))
	}
	if ls.replace(nil, nil); ls.spare.Load() != pages {
		t.Errorf("%d pages of %d were given back", ls.spare.Load(), pages)
	}
}

// A list with any byte changed gives right answers, or asks for a rebuild.
func FuzzList(f *testing.F) {
	r, model := seeded(1), map[key]entry{}
	for i := range uint32(14) {
		model[key(noise(r, len(key{})))] = entry{location: location{1, i, 1}}
	}
	for _, at := range []uint{0, 20, 35, 50, 55, 63, 14 * rowSize, 14*rowSize + 33, 14*rowSize + 43} {
		corpus.Add(f, at, byte(1))
	}
	f.Fuzz(func(t *testing.T, at uint, flip byte) {
		disk := vfs.NewMem()
		ls := newLists(t, disk, int64(at%2))
		addRows(t, ls, model)
		alter(t, disk, ls.all[0].path, func(data []byte) { data[at%uint(len(data))] ^= flip })
		for k, want := range model {
			if e, err := ls.get(k); !errors.Is(err, errIndex) && e != want {
				t.Fatalf("got %+v, %v; want %+v", e, err, want)
			}
		}
		if _, err := allRows(ls); errors.Is(err, errIndex) != (flip != 0) {
			t.Fatalf("reading all rows gives %v", err)
		}
	})
}

// This list, and what the table records of it, were written by a build whose rows had no fingerprints.
func TestListsOfOlderFoldersAreRead(t *testing.T) {
	const file = "" +
		"0100000000000000000000000000000000000000000000000000000000000000010000000200000006000000040000000000000077cb2b98" +
		"020000000000000000000000000000000100000000000000000000000000000005000000060000000e00000000000000000000006dc8a252" +
		"0001000200000000020000009108304f"
	const recorded = "\x01\x98\xa6\xd2\x3f\x02\x00"
	disk := vfs.NewMem()
	ls := newLists(t, disk, 1)
	addRows(t, ls, map[key]entry{{9}: {}}) // which makes the folder
	r := wire.NewReader([]byte(recorded))
	check(t, ls.load(&r))
	f, err := disk.Create(ls.all[0].path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = io.Copy(f, hex.NewDecoder(strings.NewReader(file)))
	check(t, errors.Join(err, f.Close()))
	want := []row{{key{1}, entry{location: location{1, 2, 3}, putAt: 4}}, {key{2}, entry{location: location{5, 6, 7}, base: key{1}}}}
	for range 2 { // as they are, and then merged into a new list
		rows, err := allRows(ls)
		e, getErr := ls.get(key{2})
		if err != nil || getErr != nil || !slices.Equal(rows[:2], want) || e != want[1].entry {
			t.Fatalf("got %v (%v) and %v (%v)", rows, err, e, getErr)
		}
		addRows(t, ls, map[key]entry{{3}: e, {4}: e, {5}: e, {6}: e})
	}
}
