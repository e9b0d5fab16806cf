package extsort

import "testing"

// A pairUnpacker reads blocks of two-byte keys, and counts how many of its kind are open.
type pairUnpacker struct {
	rest []byte
	open *int
}

func (u *pairUnpacker) Start(block []byte) error { u.rest = block; return nil }
func (u *pairUnpacker) Close()                   { *u.open-- }

func (u *pairUnpacker) Next() (key, value []byte, err error) {
	if len(u.rest) > 0 {
		key, u.rest = u.rest[:2], u.rest[2:]
	}
	return key, nil, nil
}

func TestBlocksAreUnpackedOnlyInTheirTurn(t *testing.T) {
	set := NewSpace(t.TempDir(), 1<<20).NewSet()
	defer set.Close()
	open, most, sheets := 0, 0, 0
	for full := false; !full && sheets < 2*maxUnmerged; sheets++ {
		w := set.NewBlockWriter(func() Unpacker {
			open++
			most = max(most, open)
			return &pairUnpacker{open: &open}
		})
		key := []byte{'k', byte(sheets / 100)} // as the edits of a crowded record fill many sheets
		if err := w.Add(Block{Packed: append(key, key...), First: key, Last: key, Rows: 2, Bytes: 4}); err != nil || w.Close() != nil {
			t.Fatal(err, w.Close())
		}
		full = w.Full()
	}
	it, rows := set.Read(nil, nil), 0
	for ; it.Next(); rows++ {
	}
	if it.Close(); sheets != maxUnmerged || rows != 2*sheets || most > 2 || open != 0 {
		t.Errorf("%d sheets gave %d rows; %d unpackers were open at once, and %d still are", sheets, rows, most, open)
	}
}
