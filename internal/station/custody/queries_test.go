package custody

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
)

type queriedHost struct {
	Host
	until time.Time
}

func (h queriedHost) QueriedWithin(d time.Duration) bool { return time.Since(h.until) < d }

func TestAfterQueries(t *testing.T) {
	for name, c := range map[string]struct{ rootAge, queries, want time.Duration }{
		"until_they_end": {time.Second, 6 * time.Second, 6*time.Second + betweenQueries},
		"endless_ones":   {time.Second, time.Hour, queryTime - time.Second},
		"older_root":     {queryTime, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			cu := &Custodian{host: queriedHost{until: began.Add(c.queries)}}
			if err := cu.afterQueries(t.Context(), began.Add(longestGiveWay-c.rootAge)); err != nil || time.Since(began) != c.want {
				t.Errorf("%s: a copy waited %v, not %v: %v", name, time.Since(began), c.want, err)
			}
		})
	}
}

type crunchingHost struct{ Host }

func (crunchingHost) Crunching() bool { return true }

func TestBesideCalls_BoundsTheLagOfABusyStation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cu, deadline := &Custodian{host: crunchingHost{}}, time.Now()
		for range 1000 { // each takes a second at a crawl
			_ = cu.besideCalls(t.Context(), op.Workers()*busyRate/crawlFactor, deadline)
		}
		if took := time.Since(deadline); took < longestCrawl || took > longestCrawl+longestTurn {
			t.Errorf("the copies were held back for %v, not %v", took, longestCrawl)
		}
	})
}

func TestNextBatch(t *testing.T) {
	for want, ages := range map[int][]time.Duration{0: nil, 1: {40, 1}, 2: {2, 1}, 3: {90, 50, 20, 5}} {
		var queue []newRoot
		for _, age := range ages {
			queue = append(queue, newRoot{learned: time.Now().Add(-age * time.Second)})
		}
		if got := len(nextBatch(queue)); got != want {
			t.Errorf("of roots that are %d s old, %d are copied together, not %d", ages, got, want)
		}
	}
}
