package task

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
)

// longestPause bounds how long a step of large work waits for small work, so that it goes on under any load.
const longestPause = 50 * time.Millisecond

// A Scheduler shares a station's processors. Go has no priorities, so large work takes short steps, and pauses between
// them for whatever goes before it. The order is small work, uploads, the rows of large epochs, and their building.
// Rows go before any building because a whole side waits for them. Within each of those two, the oldest epoch goes first.
type Scheduler struct {
	turns  turns // bounds the steps running for large epochs' streams, of which there may be hundreds
	urgent atomic.Int32
	small  chan struct{} // bounds the steps of other epochs' streams likewise,
	ahead  chan struct{} // and those of uploads
	calm   Bell
	alone  bool // there is one processor

	wants   atomic.Int32 // of work that pauses, or has said so
	born    time.Time
	yieldAt atomic.Int64 // when large work next lets others run, as a time.Duration since born
	stepped atomic.Int64 // when large work last went on, as a time.Duration since born
}

// NewScheduler returns a scheduler for all of this machine's processors.
func NewScheduler() *Scheduler {
	return &Scheduler{turns: turns{places: op.Workers()}, small: make(chan struct{}, op.Workers()), ahead: make(chan struct{}, op.Workers()),
		alone: op.Workers() == 1, born: time.Now()}
}

// Hurry holds large work back until done is called. It is for work that doesn't wait for other peers.
func (r *Scheduler) Hurry() (done func()) {
	r.urgent.Add(1)
	return func() {
		if r.urgent.Add(-1) == 0 {
			r.calm.Ring()
		}
	}
}

// Pause is called by large work between its steps.
func (r *Scheduler) Pause(ctx context.Context) {
	r.pauseWhile(ctx, r.isPressed)
}

func (r *Scheduler) isPressed() bool { return r.urgent.Load() > 0 || len(r.ahead) == cap(r.ahead) }

// Build holds back the building of later epochs until done is called. It is for one worker that has its inputs.
func (r *Scheduler) Build(rank Rank) (done func()) {
	r.turns.addBuilder(rank)
	return func() {
		r.turns.removeBuilder(rank)
		r.calm.Ring()
	}
}

// PauseBuilding is Pause for the building of an epoch.
func (r *Scheduler) PauseBuilding(ctx context.Context, rank Rank) {
	r.pauseWhile(ctx, func() bool { return r.isPressed() || r.turns.isFullBefore(rank) })
}

func (r *Scheduler) pauseWhile(ctx context.Context, pressed func() bool) {
	r.wants.Add(1)
	defer func() {
		r.stepped.Store(int64(time.Since(r.born)))
		r.wants.Add(-1)
	}()
	if r.alone {
		r.yield()
	}
	if !pressed() {
		return
	}
	for until := time.Now().Add(longestPause); ; {
		if calm, left := r.calm.Listen(), time.Until(until); left <= 0 || !pressed() || !Await(ctx, left, calm, nil) {
			return
		}
	}
}

// Want makes the processors count as wanted until done is called. It is for large work that has all its inputs. Its
// pauses alone would not do: work that is kept from the processor makes none, and so would never be given way to.
func (r *Scheduler) Want() (done func()) {
	r.wants.Add(1)
	return func() { r.wants.Add(-1) }
}

// oneStep is longer than a job runs between two pauses.
const oneStep = 10 * time.Millisecond

// Wanted reports whether some work is running or ready to run. Work that waits for other peers doesn't count.
func (r *Scheduler) Wanted() bool {
	if r.urgent.Load()+r.wants.Load() > 0 || len(r.ahead) > 0 || r.turns.isTaken() {
		return true
	}
	at := time.Duration(r.stepped.Load())
	return at > 0 && time.Since(r.born)-at < oneStep
}

// Do runs one step of a stream's work, which must not wait for another peer.
func (r *Scheduler) Do(ctx context.Context, rank Rank, step func() error) error {
	if rank == First {
		select {
		case r.small <- struct{}{}:
			defer func() { <-r.small }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		defer r.Hurry()()
		return step()
	}
	if err := r.turns.take(ctx, rank); err != nil {
		return err
	}
	defer func() {
		if r.turns.giveBack() {
			r.calm.Ring()
		}
	}()
	r.Pause(ctx)
	return step()
}

// DoFirst is Do for a step of an upload, which goes before other large work if there is no processor to spare.
// An upload that falls behind its link misses an epoch, and then costs every station another.
func (r *Scheduler) DoFirst(ctx context.Context, large bool, step func() error) error {
	if !large {
		defer r.Hurry()()
		return step()
	}
	select {
	case r.ahead <- struct{}{}:
		defer func() { <-r.ahead; r.calm.Ring() }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	r.pauseWhile(ctx, func() bool { return r.urgent.Load() > 0 })
	return step()
}

// Large work runs for between leastTurn and mostTurn before it yields. The latter is Go's own time slice.
const leastTurn, mostTurn = time.Millisecond, 10 * time.Millisecond

// yield lets others run now and then, or each goroutine that a small request passes through would wait for a preemption.
// But upkeep that never yields takes a whole time slice each time. So large work then runs for as long as it has
// waited. If it yielded at every step, it would get a fiftieth of the processor, and the fleet would wait for it.
func (r *Scheduler) yield() {
	if began := time.Since(r.born); int64(began) >= r.yieldAt.Load() {
		runtime.Gosched()
		now := time.Since(r.born)
		r.yieldAt.Store(int64(now + min(max(now-began, leastTurn), mostTurn)))
	}
}
