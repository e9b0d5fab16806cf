package tidewater

import (
	"context"
	"io"
	"testing"

	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
)

func TestAStationDoesNotSayWorkingWhileNothingMoves(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 8)
	boat := f.join("boat")
	for _, s := range f.stations {
		s.node.Handle(link.Method{Name: "vote"}, func(ctx context.Context, stream *link.Stream) error {
			_, _ = io.Copy(io.Discard, stream)
			<-ctx.Done()
			return ctx.Err()
		})
	}
	stream := must(boat.node.Open(t.Context(), link.Target{ID: f.stations[1].x.Self.ID()}, exchange.SyncMethod))
	defer stream.Close()
	check(t, stream.Queue(exchange.Hello{Bases: []chunk.Hash{boat.db.Empty().Hash}}))
	check(t, stream.CloseSend())
	// The call waits for a vote, until that times out.
	for n, handedOver := (exchange.Notice{}), false; n.Waiting == ""; handedOver = handedOver || n.HandedOver {
		n = exchange.Notice{}
		if check(t, stream.Recv(&n)); handedOver && n.Working || n.Result != nil {
			t.Fatalf("the station said %+v", n)
		}
	}
}
