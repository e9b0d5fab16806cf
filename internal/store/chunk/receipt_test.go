package chunk

import (
	"maps"
	"testing"

	"tidewater/test/corpus"
)

func FuzzReceipt(f *testing.F) {
	corpus.Add(f, appendNumbers(nil, map[uint32]uint64{ceilingID: 2, 1: 7, 2: 1 << 30, floorID: 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		rows, size := decodeNumbers(data, 0)
		if again, _ := decodeNumbers(appendNumbers(nil, rows), 0); size > len(data) || !maps.Equal(again, rows) {
			t.Errorf("%d bytes give %v, which comes back as %v", size, rows, again)
		}
	})
}
