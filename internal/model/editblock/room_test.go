package editblock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/model/record"
)

func TestBuffer(t *testing.T) {
	t.Run("shows_nothing_of_earlier_blocks", func(t *testing.T) {
		r, buf := rand.New(rand.NewPCG(1, 1)), new(Buffer)
		var kept, wanted [][]record.Edit
		for _, n := range []int{3000, 100, 2000, 5000, 5000, 400} {
			edits := make([]record.Edit, n)
			for i := range edits {
				value := record.Text{Bytes: fmt.Appendf(nil, "haul %d of %x", r.IntN(n), r.Uint64()), Quoted: true}
				edits[i] = record.Edit{Op: record.Put, ID: fmt.Append(nil, "fish-", n+i), Fields: record.AppendField(nil, record.NameOf("eventID"), value)}
			}
			block, _ := encodeTable(edits)
			if got, err := buf.Decode(block); err != nil || !slices.EqualFunc(got, edits, equal) {
				t.Fatalf("%d edits came back changed: %v", n, err)
			}
			own, _ := Decode(block)
			kept, wanted = append(kept, own), append(wanted, edits)
		}
		if !slices.EqualFunc(slices.Concat(kept...), slices.Concat(wanted...), equal) {
			t.Error("a later block has changed what Decode returned")
		}
	})
}
