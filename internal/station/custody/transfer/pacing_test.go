package transfer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/station/custody/pace"
)

type busyHost struct {
	Host
	crunching, answering atomic.Bool
	small                bool // its work is for small calls
}

func (h *busyHost) Crunching() bool    { return h.crunching.Load() }
func (h *busyHost) InLargeEpoch() bool { return !h.small }
func (h *busyHost) Answering() bool    { return h.answering.Load() }

// moveFor has some streams, half of which send, move bundles for a while. It returns how many each has moved, and
// the longest time for which one has given no sign of life.
func moveFor(ctx context.Context, cp *Copier, lasts time.Duration, streams int, deadline time.Time) (moved []int, silence time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	moved = make([]int, streams)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i := range streams {
		wg.Go(func() {
			last := time.Now()
			alive := func() {
				mu.Lock()
				defer mu.Unlock()
				silence, last = max(silence, time.Since(last)), time.Now()
			}
			t := &queuer{deadline: deadline, sending: i%2 == 0, waiting: alive}
			for ctx.Err() == nil && cp.inTurn(ctx, t, func() (int, error) { time.Sleep(time.Millisecond); return bundleBytes, nil }) == nil {
				moved[i]++
				alive()
			}
		})
	}
	wg.Wait()
	return moved, silence
}

func TestQueue_KeepsItsRateHoweverManyAsk(t *testing.T) {
	for name, c := range map[string]struct {
		crunching, answering, awaited, small bool
		deadline, pressed                    time.Duration
		rate                                 int
	}{
		"crunching":           {crunching: true, deadline: time.Hour, rate: crawlRate},
		"crunching_overdue":   {crunching: true, deadline: -time.Hour, rate: crawlRate},
		"a_job_copies":        {awaited: true, deadline: -time.Hour, rate: crawlRate},
		"answering":           {answering: true, deadline: time.Hour, rate: crawlRate},
		"answering_overdue":   {answering: true, deadline: -time.Second, rate: busyRate},
		"small_calls":         {crunching: true, small: true, deadline: time.Hour, rate: busyRate},
		"small_calls_overdue": {crunching: true, small: true, deadline: -time.Second, rate: busyRate},
		"crunching_pressed":   {crunching: true, deadline: -time.Hour, pressed: time.Hour, rate: crawlRate},
	} {
		for _, streams := range []int{1, 25, 200} {
			t.Run(fmt.Sprint(name, "/", streams), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					const lasts = 20 * time.Second
					host := &busyHost{small: c.small}
					cp := &Copier{host: host, queue: newQueue()}
					host.crunching.Store(c.crunching)
					cp.Press(c.pressed)
					if host.answering.Store(c.answering); c.awaited {
						cp.awaited.Add(1)
					}
					moved, silence := moveFor(t.Context(), cp, lasts, streams, time.Now().Add(c.deadline))
					total := 0
					for _, n := range moved {
						total += n
					}
					most := c.rate * op.Workers() * int(lasts/time.Second) / bundleBytes
					if least := min(most, int(lasts/pace.Step)) / 2; total < least || total > most+most/100+2 {
						t.Errorf("%d bundles were moved, not %d to %d", total, least, most)
					}
					if silence >= copyStall {
						t.Errorf("a stream was silent for %v", silence)
					}
				})
			})
		}
	}
}

func TestQueue_RunsFreelyOnceTheStationIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := new(busyHost)
		host.crunching.Store(true)
		time.AfterFunc(time.Second, func() { host.crunching.Store(false) })
		moved, _ := moveFor(t.Context(), &Copier{host: host, queue: newQueue()}, 2*time.Second, 2, time.Now().Add(time.Hour))
		if want := int((time.Second - pace.Step) / time.Millisecond); min(moved[0], moved[1]) < want {
			t.Errorf("in an idle second the streams moved %v bundles, not %d each", moved, want)
		}
	})
}

func TestQueue_KeepsItsRateInSmallSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 10
		host := new(busyHost)
		host.crunching.Store(true)
		cp, q, began := &Copier{host: host, queue: newQueue()}, &queuer{deadline: time.Now(), waiting: func() {}}, time.Now()
		for range op.Workers() * crawlRate / size {
			_ = cp.inTurn(t.Context(), q, func() (int, error) { return size, nil })
		}
		if took := time.Since(began); (took - time.Second).Abs() > 2*pace.Step {
			t.Errorf("a second's bytes took %v", took)
		}
	})
}

// Nothing holds those back, so the copies would never catch up, and large calls would wait for ever.
func TestQueue_IsNotStarvedBySmallCallsOrQueries(t *testing.T) {
	for name, c := range map[string]struct{ deadline, pressed time.Duration }{
		"large_calls_wait": {deadline: time.Hour, pressed: time.Hour},
		"far_behind":       {deadline: -farBehind - time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			host := &busyHost{small: true}
			host.crunching.Store(true)
			host.answering.Store(true)
			cp := &Copier{host: host, queue: newQueue()}
			cp.Press(c.pressed)
			if moved, _ := moveFor(t.Context(), cp, time.Second, 1, time.Now().Add(c.deadline)); moved[0] < 1000 {
				t.Errorf("%s: it moved %d bundles", name, moved[0])
			}
		})
	}
}

func TestQueue_LetsAJobsCopyPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := new(busyHost)
		host.crunching.Store(true)
		if moved, _ := moveFor(t.Context(), &Copier{host: host, queue: newQueue()}, time.Second, 1, time.Time{}); moved[0] < 1000 {
			t.Errorf("it moved %d bundles", moved[0])
		}
	})
}
