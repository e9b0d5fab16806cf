package extsort

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
)

func TestDiscardSparesLaterRowsAndNeverSkipsEarlierOnes(t *testing.T) {
	const rows = 4000
	key := func(n int) []byte { return fmt.Appendf(nil, "%06d", n) }
	value := func(n int) []byte { return bytes.Repeat(key(n), []int{4000, 6000, 4000}[n%3]) } // some are kept apart
	set := NewSpace(t.TempDir(), 32<<20).NewSet()
	defer set.Close()
	w := set.NewWriter()
	for n := range rows {
		if err := w.Add(key(n), value(n)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	read := func(from, to int) error {
		it := set.Read(key(from), key(to))
		defer it.Close()
		for n := from; n < to; n++ {
			if !it.Next() && it.Err() != nil {
				return it.Err()
			} else if !bytes.Equal(it.Value(), value(n)) {
				t.Fatalf("row %d is wrong", n)
			}
		}
		return nil
	}
	for n := 0; n < rows; n += 10 {
		set.Discard(key(n))
		if err := read(n, n+10); err != nil {
			t.Fatalf("reading on from row %d: %v", n, err)
		}
	}
	if err := read(0, rows); err != nil && !errors.Is(err, ErrDamaged) {
		t.Errorf("reading discarded rows: %v", err)
	}
}
