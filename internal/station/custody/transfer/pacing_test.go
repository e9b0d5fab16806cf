package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/station/custody/share"
)

type queriedHost struct {
	Host
	until time.Time
}

func (h queriedHost) QueriedWithin(d time.Duration) bool { return time.Since(h.until) < d }

func TestAfterQueries(t *testing.T) {
	for name, c := range map[string]struct{ rootAge, queries, want time.Duration }{
		"until_they_end": {time.Second, 6 * time.Second, 6*time.Second + betweenQueries},
		"endless_ones":   {time.Second, time.Hour, share.QueryTime - time.Second},
		"older_root":     {share.QueryTime, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			cp := &Copier{host: queriedHost{until: began.Add(c.queries)}}
			if err := cp.afterQueries(t.Context(), began.Add(share.LongestGiveWay-c.rootAge)); err != nil || time.Since(began) != c.want {
				t.Errorf("%s: a copy waited %v, not %v: %v", name, time.Since(began), c.want, err)
			}
		})
	}
}

type crunchingHost struct{ Host }

func (crunchingHost) Crunching() bool { return true }

func TestBesideCalls_BoundsTheLagOfABusyStation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cp, deadline := &Copier{host: crunchingHost{}}, time.Now()
		for range 1000 { // each takes a second at a crawl
			_ = cp.besideCalls(t.Context(), op.Workers()*busyRate/crawlFactor, deadline)
		}
		if took := time.Since(deadline); took < longestCrawl || took > longestCrawl+longestTurn {
			t.Errorf("the copies were held back for %v, not %v", took, longestCrawl)
		}
	})
}
