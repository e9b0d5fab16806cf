package nodebatch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater/internal/model/index"
)

// The fuzzer's seeds are too short for a tally to have shares, or a habit to be sure.
func TestDamageToALongBatch_isRefusedOrStaysWithinTheLimit(t *testing.T) {
	packed, r := new(Encoder).Encode(trawls(t, 700)[index.Cell]), rand.New(rand.NewPCG(7, 8))
	for range 300 {
		damaged := bytes.Clone(packed)
		damaged[r.IntN(len(damaged))] ^= 1 << r.IntN(8)
		nodes, _ := new(Decoder).Decode(damaged)
		if size := len(bytes.Join(nodes, nil)); size > 2*maxRowBytes {
			t.Fatalf("%d bytes became %d", len(damaged), size)
		}
	}
}
