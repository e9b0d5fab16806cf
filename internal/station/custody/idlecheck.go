package custody

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// A frame that goes wrong in its builder's memory is wrong in every copy, and a query that meets it waits for a replay.
// So a station that has nothing else to do checks most of what its sample left out: every whole frame, some deltas,
// and that each segment has all its nodes. Reading a delta costs as much as building it did.

const (
	// idleAfter is how long a station must have served no call before it counts as idle.
	idleAfter = 3 * time.Second
	// idleBatch is how many frames are read between two checks for calls: a few milliseconds' worth.
	idleBatch = 64
	// One delta in idleOneIn is read. The last idleTail all are, and so are those of a small epoch.
	idleOneIn, idleTail = 32, 512
)

// A backlog is what an idle station has yet to check.
type backlog struct {
	frames, segments []chunk.Hash
	tail             int // so many of the last unread deltas
}

func (a *arrivals) hasBacklog() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.backlog.frames)+len(a.backlog.segments)+a.backlog.tail > 0
}

// takeBacklog takes some frames or, when there are none, a segment.
func (a *arrivals) takeBacklog() (frames, segments []chunk.Hash) {
	a.mu.Lock()
	defer a.mu.Unlock()
	b := &a.backlog
	tail := lastOf(a.unread, b.tail)
	b.frames, b.tail, a.unread = append(b.frames, tail...), 0, a.unread[:len(a.unread)-len(tail)]
	if len(b.frames) > 0 {
		return takeFirst(&b.frames, idleBatch), nil
	}
	return nil, takeFirst(&b.segments, 1)
}

// takeFirst takes up to n hashes off a queue, and frees one that it empties.
func takeFirst(queue *[]chunk.Hash, n int) (first []chunk.Hash) {
	if first, *queue = *queue, nil; len(first) > n {
		first, *queue = first[:n], first[n:]
	}
	return first
}

// checkBacklog checks the hashes of a few frames, or that a segment has all its nodes.
func (cu *Custodian) checkBacklog(ctx context.Context) {
	frames, segments := cu.arrivals.takeBacklog()
	wrong := !cu.readFrames(ctx, frames, func() {})
	for _, h := range segments {
		sound, err := cu.isSound(ctx, prolly.Subtree{Hash: h}, map[chunk.Hash]bool{})
		// One that has lost its mark was collected, or never counted.
		wrong = wrong || !sound && (err == nil || errors.Is(err, prolly.ErrMalformed)) && cu.HoldsWhole(h)
	}
	if wrong {
		_ = cu.wrongCopy()
	}
}
