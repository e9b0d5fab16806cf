package transfer

import (
	"slices"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
)

func TestOffer(t *testing.T) {
	t.Run("held_nodes_are_left_out", func(t *testing.T) {
		var q, want nodeQueue
		for i := range byte(20) {
			if q.withBases, q.alone = append(q.withBases, chunk.Hash{i, 1}), append(q.alone, chunk.Hash{i, 2}); i%3 != 0 {
				want.withBases, want.alone = append(want.withBases, chunk.Hash{i, 1}), append(want.alone, chunk.Hash{i, 2})
			}
		}
		in := taker{streams: new(atomic.Int64), renew: func(h chunk.Hash) (bool, error) { return h[0]%3 == 0, nil }}
		in.offered(offerOf([]piece{{nodeQueue: q}}))
		err := in.answer(func(held heldBits) { q = q.without(held) })
		if err != nil || !slices.Equal(q.withBases, want.withBases) || !slices.Equal(q.alone, want.alone) {
			t.Errorf("%d nodes are left, not the %d that it lacks: %v", q.len(), want.len(), err)
		}
	})

	t.Run("streams_share_one_window", func(t *testing.T) {
		const nodes, size = 100, 100 << 10
		for _, others := range []int64{0, 3, 5000} {
			in := taker{streams: new(atomic.Int64), renew: func(chunk.Hash) (bool, error) { return false, nil }}
			in.streams.Add(others)
			share := max(op.Workers()*copyWindow/int(others+1)/size, 1) // in pieces
			in.offered(slices.Repeat(offer{make([]byte, nodes*chunk.StubSize)}, 3*share))
			asked, most := 0, 0
			for came := range 3 * share {
				if _ = in.answer(func(heldBits) { asked++ }); asked == came {
					t.Fatalf("beside %d others, a stream stopped after %d pieces", others, came)
				}
				most = max(most, asked-came)
				in.arrived(nodes, size)
			}
			if in.close(); most < share || most > share+1 || in.streams.Load() != others {
				t.Errorf("beside %d others, %d pieces were on their way, not %d; %d streams are left", others, most, share, in.streams.Load())
			}
		}
	})
}
