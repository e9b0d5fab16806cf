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
	const timeout = 3 * time.Second
	sh := newShore(t, 2, 1, 1, 1)
	station := sh.stations[0]
	var requests atomic.Int32
	station.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
		requests.Add(1)
		return station.serveWalk(ctx, s)
	})
	want := fetch.Want{From: []prolly.Subtree{{Hash: chunk.Hash{1}}, {Hash: sh.top}}, Depth: fetch.Single}
	boat := sh.boatAt(station)
	err := boat.Fetch(op.WithTimeout(t.Context(), timeout), want, nil)
	if !errors.Is(err, op.ErrUnreachable) || !boat.Store.Has(sh.top) || requests.Load() != 1 {
		t.Errorf("after %d requests, the boat has the node: %t, and ends with %v", requests.Load(), boat.Store.Has(sh.top), err)
	}
}
