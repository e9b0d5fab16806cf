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

func TestAwaitLull(t *testing.T) {
	const s, never = time.Second, time.Hour
	for name, c := range map[string]struct{ rootAge, job, alarm, want time.Duration }{
		"queries":      {s, never, never, 14 * s},
		"next_epoch":   {s, 5 * s, never, 29 * s},
		"endless_jobs": {s, 0, never, 29 * s},
		"station_lost": {s, 0, 3 * s, 3 * s},
		"lagging":      {time.Minute, 0, never, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			cu, began := &Custodian{}, time.Now()
			defer time.AfterFunc(c.job, cu.NoteLargeJob).Stop()
			synctest.Wait()
			due := cu.copier.awaitLull(t.Context(), []newRoot{{learned: began.Add(-c.rootAge)}}, func() bool {
				if c.job == 0 {
					cu.NoteLargeJob()
				}
				return time.Since(began) >= c.alarm
			})
			if waited := time.Since(began); waited != c.want || due.Before(began) != (waited == 0) {
				t.Errorf("%s: the copies waited %v, not %v, and count as %v old", name, waited, c.want, time.Since(due))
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
