package custody

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

const (
	// maxUnchecked bounds the frames, and the segments, that wait to be checked. The scrub sees to any more.
	maxUnchecked = 1 << 19
	// idleAfter is how long a station must have served no call before it counts as idle.
	idleAfter = 3 * time.Second
	// checkBatch is how many frames are read between two checks for calls: about a millisecond's worth.
	checkBatch = 64
	// Of a backlog's deltas, one in sampleOneIn is read. Its last alwaysRead frames all are, and so are those of a small epoch.
	sampleOneIn, alwaysRead = 32, 512
)

// arrivals is what this station has copied from others, and stored on
// their word. It checks that when it is idle, and custody repairs what is wrong.
//
// Every whole frame is read, which checks its hash. Reading a delta costs as much as building it did, and
// whoever made it has tried it on its base already. So deltas are sampled, and all are read once any frame proves wrong.
type arrivals struct {
	added chan struct{} // of capacity one

	mu       sync.Mutex
	frames   []chunk.Hash
	segments []chunk.Hash
	skipped  []chunk.Hash // deltas of this backlog that the sample left out
	suspect  bool         // a frame of this backlog was wrong
}

// arrived queues frames and segments that were copied here, to be checked.
func (cu *Custodian) arrived(frames []chunk.Hash, segments []prolly.Subtree) {
	a := &cu.arrivals
	a.mu.Lock()
	defer a.mu.Unlock()
	a.frames = append(a.frames, frames[:min(len(frames), max(0, maxUnchecked-len(a.frames)-len(a.skipped)))]...)
	for _, seg := range segments[:min(len(segments), maxUnchecked-len(a.segments))] {
		a.segments = append(a.segments, seg.Hash)
	}
	signal(a.added)
}

// next takes some frames or, when there are none, a segment. all says that every one of the frames must be read.
func (a *arrivals) next() (frames, segments []chunk.Hash, all bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if n := min(len(a.frames), checkBatch); n > 0 {
		frames, a.frames = a.frames[:n], a.frames[n:]
	} else if len(a.segments) > 0 {
		segments, a.segments = a.segments[:1], a.segments[1:]
	} else {
		a.frames, a.segments, a.skipped, a.suspect = nil, nil, nil, false
	}
	return frames, segments, a.suspect || len(a.frames) < alwaysRead
}

// done notes the deltas that were not read. If anything was wrong, all such must be read after all.
func (a *arrivals) done(skipped []chunk.Hash, wrong bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.skipped = append(a.skipped, skipped...); wrong {
		a.frames, a.skipped, a.suspect = append(a.frames, a.skipped...), nil, true
	}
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
	frames, segments, all := cu.arrivals.next()
	// Only the store's count tells damage. A collection drops a delta and its base at different
	// moments, and a read between the two fails as it does for a delta whose base is lost.
	before := cu.store.Losses()
	room := chunk.NewRoom()
	defer room.Release()
	var skipped []chunk.Hash
	for _, h := range frames {
		if all || rand.N(sampleOneIn) == 0 || !cu.store.IsDelta(h) {
			_, _ = cu.store.Lend(ctx, h, room)
		} else {
			skipped = append(skipped, h)
		}
	}
	wrong := cu.store.Losses() > before
	for _, h := range segments {
		sound, err := cu.isSound(ctx, prolly.Subtree{Hash: h}, map[chunk.Hash]bool{})
		wrong = wrong || !sound && (err == nil || errors.Is(err, prolly.ErrMalformed)) && cu.HoldsWhole(h)
	}
	cu.arrivals.done(skipped, wrong)
	if cu.metrics.checked.Add(float64(len(frames) - len(skipped))); wrong {
		cu.log.Warn("a copy is wrong or incomplete, and will be fetched again")
		cu.Damaged()
	}
	return len(frames)+len(segments) > 0
}
