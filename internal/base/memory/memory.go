// Package memory is a peer's one budget of memory.
//
// The budget is a ceiling on the live heap. It is measured at each garbage collection, so whatever nobody has counted
// draws on it too. There are three ways to keep within it:
//
//   - Large work takes a Hold on its kind's Share, and waits its turn while the budget is spent.
//   - Caches and queues that can do with less ask whether it is Spent.
//   - Sorted rows are lent all that is left, and spill to disk to give it back. See Lend.
//
// The oldest hold of each share never waits, and nor does a small one. So the budget can't deadlock, here or across
// stations, as long as no work that has a hold waits for a later hold of the same share. Control messages and small
// calls take none. See journal/one-budget-of-memory.md.
package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// Ceiling is the most live heap that leaves the collector room to work under a peer's limit.
	Ceiling = 410 << 20
	// Small is the size up to which a hold is not counted.
	Small = 1 << 20
)

// A ledger is the budget's account. The heap is the process's, so all its peers have the same.
type ledger struct {
	live atomic.Int64 // as last measured

	mu        sync.Mutex
	ceiling   int64
	uncounted int64   // of the live heap at the last collection, what was neither held nor lent
	held      int64   // by holds
	holds     []*Hold // those that are not small, oldest first
	loans     []*loan
}

var (
	ofProcess = ledger{ceiling: Ceiling}
	watching  sync.Once
)

// process returns the process's ledger, up to date. On a busy core, watch may hear of a collection only just before the next.
func process() *ledger {
	watching.Do(func() { watch(&ofProcess) })
	ofProcess.refresh()
	return &ofProcess
}

// watch measures now, and again after each collection.
func watch(l *ledger) {
	runtime.AddCleanup(new(*byte), watch, l)
	l.refresh()
}

func (l *ledger) refresh() {
	live := Live()
	if l.live.Swap(live) == live {
		return
	}
	limit := debug.SetMemoryLimit(-1)
	if limit > 2*Ceiling { // the heap is meant for more than one peer, as in a program that embeds it, so only what is counted counts
		live = 0
	}
	l.measured(live, min(Ceiling, limit/4*3))
}

// Live returns the size of the live heap at the last collection.
func Live() int64 {
	live := [1]metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live[:])
	return int64(live[0].Value.Uint64())
}

func (l *ledger) measured(live, ceiling int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ceiling, l.uncounted = ceiling, max(live-l.held-l.lent(), 0)
	l.admit()
	for _, loan := range l.loans {
		select {
		case loan.measured <- struct{}{}:
		default:
		}
	}
}

// fits reports whether there is room for n more. The last two fifths are for sorted rows, and for the oldest holds.
func (l *ledger) fits(n int64) bool { return l.uncounted+l.held+n <= l.ceiling/5*3 }

// Spent reports whether large work has to wait. Whatever is kept only to save time should then be let go.
func Spent() bool {
	l := process()
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.fits(0)
}

// A loan is memory whose borrower can give it back at any time.
type loan struct {
	taken    func() int64
	measured chan struct{}
}

func (l *ledger) lent() (n int64) {
	for _, loan := range l.loans {
		n += loan.taken()
	}
	return n
}

// Lend calls allow after each collection, until ctx ends, with what all else leaves of the ceiling. That may be
// less than nothing. taken says how much the borrower has, and must not block.
func Lend(ctx context.Context, taken func() int64, allow func(int64)) {
	process().lend(ctx, taken, allow)
}

func (l *ledger) lend(ctx context.Context, taken func() int64, allow func(int64)) {
	own := &loan{taken, make(chan struct{}, 1)}
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.loans = append(l.loans, own); ctx.Err() == nil; l.mu.Lock() {
		left := l.ceiling - l.uncounted - l.held - (l.lent() - taken())
		l.mu.Unlock()
		allow(left)
		select {
		case <-own.measured:
		case <-ctx.Done():
		}
	}
	l.loans = slices.DeleteFunc(l.loans, func(o *loan) bool { return o == own })
}
