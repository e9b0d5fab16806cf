package memory

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

const mib = 1 << 20

// roomFor60 is a budget that is spent at 60 MiB.
func roomFor60() *ledger { return &ledger{ceiling: 100 * mib} }

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestHoldsWaitInOrder(t *testing.T) {
	s := &Share{ledger: roomFor60()}
	first, second, third := s.Hold(), s.Hold(), s.Hold()
	first.Ask(50 * mib)
	large, less := second.Ask(40*mib), third.Ask(5*mib)
	if isClosed(large) || isClosed(less) {
		t.Fatal("a hold went over the budget, or overtook one that waits")
	}
	if first.Release(); !isClosed(large) || !isClosed(less) {
		t.Fatal("memory that was released did not go to those that wait")
	}
}

func TestASpentBudgetStillAdmits(t *testing.T) {
	l := roomFor60()
	l.measured(500*mib, 100*mib)
	s, other := &Share{ledger: l}, &Share{ledger: l, Floor: 10 * mib}
	oldest := s.Hold()
	for _, c := range []struct {
		what  string
		hold  *Hold
		bytes int64
		want  bool
	}{
		{"the oldest", oldest, 20 * mib, true},
		{"the second", s.Hold(), 2 * mib, false},
		{"the oldest, as it grows", oldest, 200 * mib, true},
		{"a small one", s.Hold(), Small, true},
		{"another share's oldest", other.Hold(), 5 * mib, true},
		{"one within the floor", other.Hold(), 5 * mib, true},
		{"one beyond the floor", other.Hold(), 2 * mib, false},
	} {
		if got := c.hold.TryResize(c.bytes); got != c.want {
			t.Errorf("%s: admitted is %v", c.what, got)
		}
	}
}

func TestWhatNobodyCountedDrawsOnTheBudget(t *testing.T) {
	l := roomFor60()
	s := &Share{ledger: l}
	s.Hold().Ask(10 * mib)
	l.measured(55*mib, 100*mib)
	granted := s.Hold().Ask(10 * mib)
	if isClosed(granted) {
		t.Fatal("10 MiB were granted beside 55")
	}
	if l.measured(50*mib, 100*mib); !isClosed(granted) {
		t.Fatal("10 MiB were not granted beside 50, of which 10 are held")
	}
}

func TestAHoldThatGivesUpMakesWay(t *testing.T) {
	s := &Share{ledger: roomFor60()}
	s.Hold().Ask(50 * mib)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := s.Take(ctx, 40*mib); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	if !s.Hold().TryResize(10 * mib) {
		t.Fatal("it still holds up the next")
	}
}

func TestHoldsThatGrowAllEnd(t *testing.T) {
	l := roomFor60()
	s := &Share{ledger: l}
	var all sync.WaitGroup
	for range 50 {
		all.Go(func() {
			h := s.Hold()
			defer h.Release()
			for n := int64(0); n <= 80*mib; n += rand.Int64N(4 * mib) {
				if err := h.Resize(t.Context(), n); err != nil {
					t.Error(err)
				}
				if l.mu.Lock(); l.held > (60+80)*mib {
					t.Errorf("%d MiB are held, which is more than the budget and the oldest", l.held/mib)
				}
				l.mu.Unlock()
				runtime.Gosched()
			}
		})
	}
	if all.Wait(); l.held != 0 || len(l.holds) != 0 {
		t.Errorf("%d holds are left, with %d bytes", len(l.holds), l.held)
	}
}

func TestALoanIsWhatAllElseLeaves(t *testing.T) {
	l, allowed := roomFor60(), make(chan int64, 2)
	go l.lend(t.Context(), func() int64 { return 70 * mib }, func(n int64) { allowed <- n })
	<-allowed
	(&Share{ledger: l}).Hold().Ask(20 * mib)
	if l.measured(120*mib, 100*mib); <-allowed != 50*mib {
		t.Error("a loan isn't the 50 MiB that a hold of 20 and 30 more leave")
	}
	if !l.fits(10 * mib) {
		t.Error("a loan keeps work waiting")
	}
}

func TestTheHeapIsMeasuredAtEachCollection(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 * Ceiling))
	await := func(spent bool) {
		for Spent() != spent {
			runtime.GC()
			time.Sleep(time.Millisecond)
		}
	}
	await(false)
	ballast := make([]byte, Ceiling)
	await(true)
	runtime.KeepAlive(ballast)
	await(false)
}

func TestALargerProgramsHeapSpendsNothing(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 << 30))
	ballast := make([]byte, Ceiling)
	if runtime.GC(); Spent() {
		t.Error("the budget is spent by a heap that takes a fifth of its limit")
	}
	runtime.KeepAlive(ballast)
}
