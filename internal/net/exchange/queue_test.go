package exchange

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/merge/fetch"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Every station needs one segment, and tries again and again while its holders are too busy to answer.
func TestAQueueCostsABusyHolderOneRequestForEachAsker(t *testing.T) {
	sh := newShore(t, 12, 1, 200, 100)
	askers, custodians := sh.strangers(), sh.rosters.Roster().Custodians(sh.segments[0].Anchor)
	free, bench := make(chan struct{}), map[member.ID]Handicap{}
	asked := make([]atomic.Int64, len(custodians))
	var cutOff atomic.Int64
	for i, id := range custodians {
		holder := sh.station(id)
		bench[id] = OutOfReach // as they would be, which makes each try shorter
		holder.Node.Handle(walkMethod, func(ctx context.Context, s *link.Stream) error {
			asked[i].Add(1)
			select {
			case <-free:
			case <-ctx.Done():
				cutOff.Add(1)
			}
			return holder.server.serveWalk(ctx, s)
		})
	}
	want := fetch.Want{From: sh.segments, Select: documents}
	var tried, ended sync.WaitGroup
	tried.Add(len(askers))
	for _, x := range askers {
		x.Health.SetBench(bench)
		ended.Go(func() {
			ctx, cancel := context.WithCancel(patient)
			var came atomic.Int64
			q := x.NewQueue(ctx, time.Now(), func() { came.Add(1) })
			defer q.Wait()
			defer cancel()
			for range 3 {
				if err := q.Reader().Ensure(patient, want); !errors.Is(err, ErrLate) {
					t.Errorf("a try ended with %v", err)
				}
			}
			tried.Done()
			<-free
			if err := q.Reader().Ensure(patient, want); err != nil || came.Load() == 0 {
				t.Errorf("%d nodes came once the holders were free: %v", came.Load(), err)
			}
		})
	}
	tried.Wait()
	for i := range asked {
		if n := asked[i].Load(); n > int64(len(askers)) {
			t.Errorf("%d stations made %d requests of one holder", len(askers), n)
		}
	}
	if n := cutOff.Load(); n > 0 {
		t.Errorf("%d requests were given up", n)
	}
	close(free)
	ended.Wait()
}
