package chunk

import (
	"sync"
	"time"
)

// byteTime is how long the slowest sound disk takes for a byte: 20 MB a second.
const byteTime = 50 * time.Nanosecond

// A flushTimer notes how much longer the flushes of a pack take than their bytes explain.
type flushTimer struct {
	mu      sync.Mutex
	due     time.Time // when the one under way should end; zero if there is none
	longest time.Duration
}

func (t *flushTimer) begin(bytes int64) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = time.Now().Add(time.Duration(bytes) * byteTime)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.longest, t.due = t.delay(), time.Time{}
	}
}

func (t *flushTimer) delay() time.Duration {
	if t.due.IsZero() {
		return t.longest
	}
	return max(t.longest, time.Since(t.due), 1)
}

// TakeFlushDelay returns the longest such delay since it was last called, that of a flush under way included. It is 0 only if there was no flush.
func (s *Store) TakeFlushDelay() (delay time.Duration) {
	t := &s.out.flushes
	t.mu.Lock()
	defer t.mu.Unlock()
	delay, t.longest = t.delay(), 0
	return delay
}
