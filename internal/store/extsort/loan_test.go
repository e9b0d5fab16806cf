package extsort

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func TestAllow(t *testing.T) {
	rowsOf := func(prefix string) (rows []row) {
		for i := range maxBuffer >> 13 { // half a buffer
			rows = append(rows, row{fmt.Append(nil, prefix, i), fmt.Append(make([]byte, 1<<12), i)})
		}
		return rows
	}
	older, newer := rowsOf("a"), rowsOf("b")
	fill := func(t *testing.T) (sp *Space, sets []*Set) {
		sp = newSpace(t, maxBuffer/8)
		sp.Generous = true
		if err := sp.Allow(4 * maxBuffer); err != nil {
			t.Fatal(err)
		}
		for _, rows := range [][]row{older, newer} {
			s := sp.NewSet()
			t.Cleanup(s.Close)
			write(t, s, rows)
			sets = append(sets, s)
		}
		return sp, sets
	}
	expectAll := func(t *testing.T, sets []*Set) {
		it := Merge(sets, nil, nil)
		defer it.Close()
		expect(t, it, slices.Concat(older, newer))
	}

	t.Run("keeps_rows_off_the_disk", func(t *testing.T) {
		sp, sets := fill(t)
		if expectAll(t, sets); len(files(sp)) > 0 {
			t.Errorf("there are %d files", len(files(sp)))
		}
	})
	t.Run("takes_memory_back_from_the_oldest_set_under_its_reader", func(t *testing.T) {
		sp, sets := fill(t)
		it := sets[0].Read(nil, nil)
		defer it.Close()
		if err := sp.Allow(maxBuffer); err != nil {
			t.Fatal(err)
		}
		expect(t, it, older)
		if it.Close(); sp.Held() > maxBuffer || sets[0].sheets[0].file == nil || sets[1].sheets[0].file != nil {
			t.Errorf("%d bytes are held, and there are %d files", sp.Held(), len(files(sp)))
		}
		expectAll(t, sets)
	})
	t.Run("takes_back_even_the_spaces_own_memory", func(t *testing.T) {
		sp := newSpace(t, 2*maxBuffer)
		sp.Generous = true
		s := sp.NewSet()
		defer s.Close()
		write(t, s, older)
		if err := sp.Allow(0); err != nil || sp.Held() > maxBuffer/2 {
			t.Errorf("%d bytes are still held: %v", sp.Held(), err)
		}
	})
	t.Run("loses_no_row_to_a_disk_that_fails", func(t *testing.T) {
		sp, sets := fill(t)
		if err := os.WriteFile(sp.dir, nil, 0o600); err != nil {
			t.Fatal(err)
		} else if sp.Allow(0) == nil {
			t.Error("it spilled to a folder that is a file")
		}
		expectAll(t, sets)
		if err := os.Remove(sp.dir); err != nil {
			t.Fatal(err)
		} else if err := sp.Allow(0); err != nil || sp.Held() > 0 {
			t.Errorf("%d bytes are still held: %v", sp.Held(), err)
		}
		expectAll(t, sets)
	})
}
