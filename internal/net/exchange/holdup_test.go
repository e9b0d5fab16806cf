package exchange

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

func TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout(t *testing.T) {
	const timeout = 6 * time.Second
	sh := newShore(t, 2, 1, 1, 1)
	station := sh.stations[0]
	var requests atomic.Int32
	station.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
		requests.Add(1)
		var req walkRequest
		if err := s.Recv(&req); err != nil || req.Gather <= timeout*3/4 || req.Gather >= timeout {
			t.Errorf("the station is given %v: %v", req.Gather, err)
		}
		req.Gather = timeout * 3 / 4 // the least that is a hold-up, so that a busy machine has time to deliver the nodes
		out := newBatchSender(ctx, s)
		lacks, err := station.servePiece(ctx, s, out, req)
		return errors.Join(out.close(), err, lacks)
	})
	want := fetch.Want{From: []prolly.Subtree{{Hash: chunk.Hash{1}}, {Hash: sh.top}}, Depth: fetch.Single}
	boat := sh.boatAt(station)
	err := boat.Fetch(op.WithTimeout(t.Context(), timeout), want, nil)
	if !errors.Is(err, op.ErrUnreachable) || !boat.Store.Has(sh.top) || requests.Load() != 1 {
		t.Error("the boat asked again")
	}
}
