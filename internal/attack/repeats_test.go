package attack

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/exchange"
	"tidewater/internal/link"
	"tidewater/internal/op"
	"tidewater/internal/testnet"
)

// The station here says what a true one does when each connection breaks after the same piece.
func TestAnUploadThatGetsNoFurtherRunsOutOfTime(t *testing.T) {
	f := newFleet(t, 1)
	boat, r, l := f.join("boat"), f.rogue("station"), testnet.Listen()
	boat.put("own")
	check(t, f.stations[0].Close())
	go r.Node.Serve(l)
	r.Node.Handle(exchange.SyncMethod, func(ctx context.Context, s *link.Stream) (err error) {
		for err == nil {
			err = errors.Join(s.Send(exchange.Notice{Working: true, Steps: 1}), op.Sleep(ctx, 10*time.Millisecond))
		}
		return err
	})
	ctx, cancel := context.WithTimeout(tidewater.WithTimeout(patient, 2*time.Second), time.Minute)
	defer cancel()
	if _, err := boat.Sync(ctx, tidewater.SyncOptions{Peer: l.Addr().String()}); !errors.Is(err, tidewater.ErrUnreachable) || ctx.Err() != nil {
		t.Fatalf("the sync ended with: %v", err)
	}
}
