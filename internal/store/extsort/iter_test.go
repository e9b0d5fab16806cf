package extsort

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestRenew(t *testing.T) {
	t.Run("sees_each_row_once_while_sheets_come_and_merge", func(t *testing.T) {
		r, s := rand.New(rand.NewPCG(1, 2)), newSpace(t, 64<<10).NewSet()
		defer s.Close()
		key := func(n int) []byte { return fmt.Appendf(nil, "%05d", n) }
		it := s.Read(nil, key(0))
		defer it.Close()
		var all []row
		for step := range 3 * fanIn {
			var rows []row
			for range 1 + r.IntN(200) {
				rows = append(rows, row{key(r.IntN(30 * fanIn)), fmt.Appendf(nil, "%0100d", step)})
			}
			write(t, s, rows)
			all = append(all, rows...)
			lo, hi := key(10*step), key(10*step+10)
			it.Renew(lo, hi)
			expect(t, it, within(all, lo, hi))
		}
	})
	t.Run("starts_no_block_again", func(t *testing.T) {
		s := newSpace(t, 1<<20).NewSet()
		defer s.Close()
		it := s.Read(nil, []byte{0})
		defer it.Close()
		const sheets = 20
		open, made, rows := 0, 0, 0
		for i := range byte(sheets) {
			w := s.NewBlockWriter(func() Unpacker {
				open, made = open+1, made+1
				return &pairUnpacker{open: &open}
			})
			block := Block{Packed: []byte{i, 0, sheets, 0}, First: []byte{i, 0}, Last: []byte{sheets, 0}, Rows: 2, Bytes: 4}
			if err := w.Add(block); err != nil || w.Close() != nil {
				t.Fatal(err, w.Close())
			}
			it.Renew([]byte{i}, []byte{i + 1})
			rows += len(read(it, -1))
		}
		it.Renew([]byte{sheets}, nil)
		if rows += len(read(it, -1)); rows != 2*sheets || made != sheets {
			t.Errorf("%d sheets gave %d rows, with %d unpackers", sheets, rows, made)
		}
	})
}
