package transfer

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/station/custody/pace"
	"tidewater/internal/station/custody/share"
)

const (
	// busyRate is the bytes a second, for each processor, that a station sends and receives of copies when they go slowly.
	// With what the system spends on them, that takes about a third of a small machine. They crawl at a quarter of it.
	busyRate, crawlFactor = 4 << 20, 4
	// longestTurn bounds one message's wait for that, so that the other end doesn't take the stream for stalled.
	longestTurn = copyStall / 2
)

// A throttle holds several streams together to a rate.
type throttle struct {
	mu   sync.Mutex
	free time.Time // when the bytes so far have had their time
}

// book returns how long some bytes must wait for their turn.
func (t *throttle) book(bytes int, perSecond int64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	wait := min(max(time.Until(t.free), 0), longestTurn)
	t.free = time.Now().Add(wait + time.Duration(bytes)*time.Second/time.Duration(perSecond))
	return wait
}

// whileBusy holds copies to busyRate, for as long as the station is busy. What they move at other times isn't counted.
func (t *throttle) whileBusy(ctx context.Context, bytes int, busy func() bool) error {
	err := pace.GiveWay(ctx, busy, t.book(bytes, int64(op.Workers())*busyRate))
	if !busy() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.free = time.Time{}
	}
	return err
}

// Every job of an epoch waits for the slowest holder of rows, so copies leave a station to its epochs even when they are overdue.
// But a station that only waits for others must not waste that time.
//
//	                     crunching   answering   otherwise
//	until the deadline   stop        crawl       free
//	after it             crawl       go slowly   free
//	after longestCrawl   free        free        free

// longestCrawl bounds the lag of a station that is never free, such as the sequencer of a busy fleet. Its copies must
// come before their builders drop their lists, and their epochs end.
const longestCrawl = 100 * time.Second

// afterCalls waits until no work for calls wants the processor, or until a deadline.
func (cp *Copier) afterCalls(ctx context.Context, deadline time.Time) error {
	return pace.GiveWay(ctx, cp.host.Crunching, time.Until(deadline))
}

// betweenQueries is how long a station must have had no part in a query, before it takes them to be over.
const betweenQueries = 2 * time.Second

// afterQueries holds a large copy back while the boats that waited for its root make their queries. Each asks dozens of
// stations for a moment, and one that gave way only then would still have megabytes of copies on their way.
func (cp *Copier) afterQueries(ctx context.Context, deadline time.Time) error {
	learned := deadline.Add(-share.LongestGiveWay)
	return pace.GiveWay(ctx, func() bool { return cp.host.QueriedWithin(betweenQueries) }, share.QueryTime-time.Since(learned))
}

// besideCalls waits until the station has time to send or receive some bytes of a copy.
func (cp *Copier) besideCalls(ctx context.Context, bytes int, deadline time.Time) error {
	if overdue := time.Since(deadline); overdue > longestCrawl {
		return nil
	} else if overdue < 0 || cp.host.Crunching() {
		bytes *= crawlFactor
	}
	return cp.throttle.whileBusy(ctx, bytes, func() bool { return cp.host.Crunching() || cp.host.Answering() })
}
