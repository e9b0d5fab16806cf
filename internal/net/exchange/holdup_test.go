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

// The station gives up 0.4 s before the boat. If their process stands still across that, the boat's time rightly ends with
// no node having come, and nothing is tested. Only such a fetch is made again, and only if the process is seen to have been held up.
func TestNodesThatComeAsAStationGivesUpEarnNoSecondTimeout(t *testing.T) {
	const timeout = 3 * time.Second
	sh := newShore(t, 2, 1, 1, 1)
	station := sh.stations[0]
	for lost := range byte(20) {
		var requests atomic.Int32
		station.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
			requests.Add(1)
			return station.server.serveWalk(ctx, s)
		})
		want := fetch.Want{From: []prolly.Subtree{{Hash: chunk.Hash{1, lost}}, {Hash: sh.top}}, Depth: fetch.Single}
		boat := sh.boatAt(station)
		var err error
		pause := longestPause(func() { err = boat.Fetch(op.WithTimeout(t.Context(), timeout), want, nil) })
		came := boat.Store.Has(sh.top)
		if !errors.Is(err, op.ErrUnreachable) || requests.Load() != 1 || !came && pause < 100*time.Millisecond {
			t.Fatalf("after %d requests, the boat has the node: %t, and ends with %v", requests.Load(), came, err)
		} else if came {
			return
		}
	}
	t.Error("the node never came before the boat's time had ended")
}

// longestPause runs f, and returns about the longest time for which this process was held up meanwhile.
func longestPause(f func()) (longest time.Duration) {
	ctx, done := context.WithCancel(context.Background())
	go func() { defer done(); f() }()
	for last := time.Now(); ctx.Err() == nil; {
		_ = op.Sleep(ctx, 10*time.Millisecond)
		now := time.Now()
		longest, last = max(longest, now.Sub(last)), now
	}
	return longest
}
