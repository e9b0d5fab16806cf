package builder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"tidewater/internal/store/extsort"
)

// takeIn adds n rows to a set, as a pull from one holder would. It returns each row's key of four digits and its value.
func takeIn(t *testing.T, set *extsort.Set, room, n int, r *rand.Rand) (rows []string) {
	for range n {
		rows = append(rows, fmt.Sprintf("%d%0300x", min(1000+r.IntN(10000), 7500), r.Uint64()))
	}
	slices.Sort(rows)
	in := newIntake(set, room)
	for rest := rows; len(rest) > 0; {
		d := newDraftBlock()
		for left := 1 + r.IntN(1<<r.IntN(14)); left > 0 && len(rest) > 0; left, rest = left-1, rest[1:] {
			d.add([]byte(rest[0][:4]), []byte(rest[0][4:]))
		}
		if added, err := in.add(d.seal(nil)); err != nil || string(added.Last) != string(d.last) {
			t.Fatalf("a block that ends in %q is said to end in %q: %v", d.last, added.Last, err)
		}
		d.release()
	}
	if err := in.close(); err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestIntake(t *testing.T) {
	for name, c := range map[string]struct {
		memory        int64
		room, holders int
		spills        bool
	}{
		"packed":         {8 << 20, readingMemory, 3, false},
		"unpacked":       {8 << 20, 0, 3, true},
		"mixed":          {64 << 20, 100 << 10, 3, false},
		"packed_on_disk": {64 << 10, readingMemory, 3, true},
		"many_holders":   {8 << 20, readingMemory, 150, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir, r := t.TempDir(), rand.New(rand.NewPCG(3, 4))
			set := extsort.NewSpace(dir, c.memory).NewSet()
			defer set.Close()
			var rows []string
			for range c.holders {
				rows = append(rows, takeIn(t, set, c.room, 45000/c.holders, r)...)
			}
			if files, _ := os.ReadDir(dir); len(files) > 0 != c.spills || set.Rows() != int64(len(rows)) {
				t.Errorf("the set has %d of %d rows, in %d files", set.Rows(), len(rows), len(files))
			}
			slices.Sort(rows)
			it := set.Read(nil, nil)
			defer it.Close()
			for _, span := range [][2]string{{"1", "12"}, {"12", "1201"}, {"5", "51"}, {"7500", "8"}, {"0", "9"}, {"8", "9"}} {
				var got []string
				for it.Seek([]byte(span[0]), []byte(span[1])); it.Next(); {
					if got = append(got, string(it.Key())+string(it.Value())); len(got) > 1 && got[len(got)-2][:4] > string(it.Key()) {
						t.Fatalf("key %q is out of order", it.Key())
					}
				}
				from, _ := slices.BinarySearch(rows, span[0])
				to, _ := slices.BinarySearch(rows, span[1])
				if slices.Sort(got); it.Err() != nil || !slices.Equal(got, rows[from:to]) {
					t.Fatalf("%q has %d rows, want %d: %v", span, len(got), to-from, it.Err())
				}
			}
		})
	}
}

// A block that stays packed is unpacked only after its pull has ended.
func TestASpoiledBlockGivesNoRows(t *testing.T) {
	for _, where := range []string{"on_the_way", "by_the_codec"} {
		t.Run(where, func(t *testing.T) {
			d := newDraftBlock()
			defer d.release()
			d.add([]byte("d1"), []byte("\x04h\x01\x081234"))
			block := d.seal(nil)
			end := len(block) - checksumSize
			if block[bytes.LastIndexByte(block[:end], 0x43)] ^= 1; where == "by_the_codec" { // the digits 3 and 4, in the noise
				binary.LittleEndian.PutUint64(block[end:], xxh3.Hash(block[:end]))
			}
			set := extsort.NewSpace(t.TempDir(), 1<<20).NewSet()
			defer set.Close()
			in := newIntake(set, readingMemory)
			_, refusal := in.add(block)
			if err := in.close(); err != nil || (refusal != nil) != (where == "on_the_way") {
				t.Fatalf("adding it gave %v, and closing %v", refusal, err)
			}
			it := set.Read(nil, nil)
			defer it.Close()
			if it.Next() || !errors.Is(errors.Join(refusal, it.Err()), errChecksum) {
				t.Fatalf("it was read: %v", it.Err())
			}
		})
	}
}

func TestPackedRowsOutOfOrderAreRefused(t *testing.T) {
	for _, blocks := range [][]string{{"acb"}, {"bc", "ad"}} {
		set := extsort.NewSpace(t.TempDir(), 1<<20).NewSet()
		in := newIntake(set, readingMemory)
		var refusal error
		for _, keys := range blocks {
			d := newDraftBlock()
			for _, key := range []byte(keys) {
				d.add([]byte{key}, nil)
			}
			_, refusal = in.add(d.seal(nil))
			d.release()
		}
		closing, it := in.close(), set.Read(nil, nil)
		for it.Next() {
		}
		if err := errors.Join(refusal, closing, it.Err()); !errors.Is(err, extsort.ErrUnordered) {
			t.Errorf("%q gave %v", blocks, err)
		}
		it.Close()
		set.Close()
	}
}
