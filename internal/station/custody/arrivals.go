package custody

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewater/internal/chunk"
	"tidewater/internal/op"
	"tidewater/internal/prolly"
)

const (
	// MaxUnchecked bounds the frames, and the segments, that wait to be checked. The scrub sees to any more.
	MaxUnchecked = 1 << 19
	// idleAfter is how long a station must have served no call before it counts as idle.
	idleAfter = 3 * time.Second
	// checkBatch is how many frames are read between two checks for calls: about a millisecond's worth.
	checkBatch = 64
)

// arrivals is what owners have shipped here, and this station has stored on
// their word. It checks that when it is idle, and custody repairs what is wrong.
type arrivals struct {
	added chan struct{} // of capacity one

	mu       sync.Mutex
	frames   []chunk.Hash
	segments []chunk.Hash
}

// Arrived queues frames and segments that were shipped here, to be checked.
func (cu *Custodian) Arrived(frames []chunk.Hash, segments []prolly.Subtree) {
	a := &cu.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.frames = append(a.frames, frames[:min(len(frames), MaxUnchecked-len(a.frames))]...)
	for _, seg := range segments[:min(len(segments), MaxUnchecked-len(a.segments))] {
		a.segments = append(a.segments, seg.Hash)
	}
	signal(a.added)
}

// next takes some frames or, when there are none, a segment.
func (a *arrivals) next() (frames, segments []chunk.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n := min(len(a.frames), checkBatch); n > 0 {
		frames, a.frames = a.frames[:n], a.frames[n:]
	} else if len(a.segments) > 0 {
		segments, a.segments = a.segments[:1], a.segments[1:]
	} else {
		a.frames, a.segments = nil, nil
	}
	return frames, segments
}

// CheckLoop checks what has arrived whenever the station is idle, until ctx ends.
func (cu *Custodian) CheckLoop(ctx context.Context) {
	for {
		if !cu.awaitIdle(ctx) {
			return
		}
		for !cu.host.ServingCalls() && ctx.Err() == nil {
			if cu.checkArrivals(ctx) {
				continue
			}
			select {
			case <-cu.arrivals.added:
			case <-ctx.Done():
			}
			break
		}
	}
}

// awaitIdle reports false if ctx ends first.
func (cu *Custodian) awaitIdle(ctx context.Context) bool {
	for quiet := time.Now(); time.Since(quiet) < idleAfter; {
		if op.Sleep(ctx, idleAfter/16) != nil {
			return false
		}
		if cu.host.ServingCalls() {
			quiet = time.Now()
		}
	}
	return true
}

// checkArrivals checks the hashes of a few frames, or that a segment has all its nodes. It reports whether there were any.
func (cu *Custodian) checkArrivals(ctx context.Context) bool {
	frames, segments := cu.arrivals.next()
	// Only the store's count tells damage. A collection drops a delta and its base at different
	// moments, and a read between the two fails as it does for a delta whose base is lost.
	before := cu.store.Losses()
	_, _ = cu.store.Get(ctx, frames)
	wrong := cu.store.Losses() > before
	for _, h := range segments {
		sound, err := cu.isSound(ctx, prolly.Subtree{Hash: h}, map[chunk.Hash]bool{})
		wrong = wrong || !sound && (err == nil || errors.Is(err, prolly.ErrMalformed)) && cu.HoldsWhole(h)
	}
	if cu.metrics.checked.Add(float64(len(frames))); wrong {
		cu.log.Warn("a shipped copy is wrong or incomplete, and will be fetched again")
		cu.Damaged()
	}
	return len(frames)+len(segments) > 0
}
