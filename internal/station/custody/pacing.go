package custody

import (
	"context"
	"runtime"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/store/chunk"
)

const (
	// giveWayStep is how often work that has given way checks whether it may go on.
	giveWayStep = 25 * time.Millisecond
	// upkeepTurn is how long upkeep runs before it gives way.
	upkeepTurn = 10 * time.Millisecond
	// upkeepRest is how many times as long as a step of upkeep took is then left to calls, if there are any.
	upkeepRest = 4
	// busyRate is the bytes a second, for each processor, that a station sends and receives of copies when they go slowly.
	// With what the system spends on them, that takes about a third of a small machine. They crawl at a quarter of it.
	busyRate, crawlFactor = 4 << 20, 4
	// longestTurn bounds one message's wait for that, so that the other end doesn't take the stream for stalled.
	longestTurn = copyStall / 2
)

// pacer returns a function for one goroutine of upkeep to call often, and under
// no lock that calls need. It keeps that work to a fifth of a busy station.
func (cu *Custodian) pacer(ctx context.Context) (pause func()) {
	return pacerWhile(ctx, cu.servingCalls)
}

func (cu *Custodian) servingCalls() bool { return cu.host.ServingCalls() }

// walkPacer is pacer for either end of a walk, which would itself count as a call. It also yields at each node,
// or on one processor each goroutine that a small request passes through would wait for a preemption.
func (cu *Custodian) walkPacer(ctx context.Context) (pause func()) {
	giveWay := pacerWhile(ctx, func() bool { return cu.host.Computing() })
	return func() {
		runtime.Gosched()
		giveWay()
	}
}

func pacerWhile(ctx context.Context, busy func() bool) (pause func()) {
	began := time.Now()
	return func() {
		if took := time.Since(began); took > upkeepTurn {
			_ = giveWayWhile(ctx, busy, upkeepRest*min(took, 10*upkeepTurn)) // a longer step was waiting, not working
			began = time.Now()
		}
	}
}

// giveWay waits while calls are being served, but no longer than most. Work that
// calls it between short steps takes a bounded share of a busy station, and still ends.
func (cu *Custodian) giveWay(ctx context.Context, most time.Duration) error {
	return giveWayWhile(ctx, cu.servingCalls, most)
}

func giveWayWhile(ctx context.Context, busy func() bool, most time.Duration) error {
	for began := time.Now(); time.Since(began) < most && busy(); {
		if err := op.Sleep(ctx, min(giveWayStep, most)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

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
	err := giveWayWhile(ctx, busy, t.book(bytes, int64(op.Workers())*busyRate))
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
func (cu *Custodian) afterCalls(ctx context.Context, deadline time.Time) error {
	return giveWayWhile(ctx, cu.host.Crunching, time.Until(deadline))
}

const (
	// queryTime is how long after a root its boats may be making their queries.
	queryTime = 15 * time.Second
	// betweenQueries is how long a station must have had no part in a query, before it takes them to be over.
	betweenQueries = 2 * time.Second
)

// afterQueries holds a large copy back while the boats that waited for its root make their queries. Each asks dozens of
// stations for a moment, and one that gave way only then would still have megabytes of copies on their way.
func (cu *Custodian) afterQueries(ctx context.Context, deadline time.Time) error {
	learned := deadline.Add(-longestGiveWay)
	return giveWayWhile(ctx, func() bool { return cu.host.QueriedWithin(betweenQueries) }, queryTime-time.Since(learned))
}

const (
	// leastHeld is the fewest segments of a share that waits for a lull. Small calls bring far fewer.
	leastHeld = 256
	// afterLargeJob is how long the rest of a job's epoch may take, and the queries at its root.
	afterLargeJob = 2 * queryTime
	// longestHold is how long after a root its copies may wait for a lull. A fleet that never rests must copy too,
	// and soon enough that the sequencer doesn't hold large calls back, which it does at a lag of a minute.
	longestHold = 30 * time.Second
)

// NoteLargeJob says that a job of a large epoch has begun or ended here.
func (cu *Custodian) NoteLargeJob() { cu.copier.largeJob.Store(new(time.Now())) }

// awaitLull holds back a large fleet's copies of some roots while a large epoch is likely to be in flight, or queries to be due.
// That this station is idle says little: its copies come from dozens of others, and every boat waits for the slowest.
// It returns the time from which the copies' age counts.
func (c *copier) awaitLull(ctx context.Context, roots []newRoot, alarmed func() bool) (due time.Time) {
	first, last := roots[0].learned, roots[len(roots)-1].learned
	busy := func() bool {
		job := c.largeJob.Load()
		return time.Since(last) < queryTime || job != nil && time.Since(*job) < afterLargeJob
	}
	for due = first; time.Since(first) < longestHold && busy() && !alarmed() && op.Sleep(ctx, 10*giveWayStep) == nil; {
		due = time.Now()
	}
	return due
}

// besideCalls waits until the station has time to send or receive some bytes of a copy.
func (cu *Custodian) besideCalls(ctx context.Context, bytes int, deadline time.Time) error {
	if overdue := time.Since(deadline); overdue > longestCrawl {
		return nil
	} else if overdue < 0 || cu.host.Crunching() {
		bytes *= crawlFactor
	}
	return cu.throttle.whileBusy(ctx, bytes, func() bool { return cu.host.Crunching() || cu.host.Answering() })
}

// upkeepReader asks the likely holders, once. Both ends give way to calls.
func (cu *Custodian) upkeepReader() fetch.Reader {
	reader := cu.x.Glancing()
	reader.Remote = upkeepRemote{reader.Remote}
	return reader
}

type upkeepRemote struct{ fetch.Remote }

func (u upkeepRemote) Fetch(ctx context.Context, w fetch.Want, got func(chunk.Chunk)) error {
	w.Upkeep = true
	return u.Remote.Fetch(ctx, w, got)
}
