package station

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// A root is safe once its segments are on two disks, so the third copy need not
// compete with the calls. While all three custodians of a segment are up, one of the first
// two builds it and ships it to the other. The first then passes it on to the third, once calls
// leave it time. There is one sender for each segment, so each version arrives after
// the one on which its deltas are based.
//
// The stream is opened at once, and tells the third custodian that copies are coming.
// If it breaks, they are dropped here, and that station's custody fetches them.

const (
	// maxCopyLag is how long a third copy gives way to calls.
	maxCopyLag = 45 * time.Second
	// It doesn't while more than heldCopyBytes are waiting, and at maxCopyBytes the building waits.
	heldCopyBytes = 64 << 20
	maxCopyBytes  = 80 << 20
)

// thirdCopies is the segments that wait to be passed on.
type thirdCopies struct {
	sent bell

	mu     sync.Mutex
	queues map[member.ID]*copyQueue
	bytes  int
}

type copyQueue struct {
	copies []thirdCopy
	bytes  int
	cancel context.CancelFunc
}

// A thirdCopy is the messages of one segment. They go on one stream, or it could be marked as whole without its frames.
type thirdCopy struct {
	messages []shipped
	bytes    int
	due      time.Time
}

// passOn queues a segment for its third custodian. That of a small epoch waits only for those before it.
func (s *Station) passOn(ctx context.Context, to member.ID, messages []shipped, large bool) {
	c, t := thirdCopy{messages: messages, due: time.Now()}, &s.thirdCopies
	if large {
		c.due = c.due.Add(maxCopyLag)
	}
	for _, m := range messages {
		c.bytes += len(m.Frames) + messageBytes
	}
	if large {
		t.awaitRoom(ctx)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queues[to]
	if q == nil {
		ctx, cancel := context.WithCancel(s.ctx)
		q = &copyQueue{cancel: cancel}
		t.queues[to] = q
		s.spawn(func(context.Context) { s.sendCopies(ctx, to, q) })
	}
	if q.copies, q.bytes, t.bytes = append(q.copies, c), q.bytes+c.bytes, t.bytes+c.bytes; !large && t.bytes > 2*maxCopyBytes {
		q.cancel()
	}
}

// awaitRoom waits while too much is queued. If nothing leaves, it gives up the longest queue.
func (t *thirdCopies) awaitRoom(ctx context.Context) {
	for stalled := false; ctx.Err() == nil; {
		sent := t.sent.listen()
		t.mu.Lock()
		full := t.bytes > maxCopyBytes
		if full && stalled {
			slices.MaxFunc(slices.Collect(maps.Values(t.queues)), func(a, b *copyQueue) int { return a.bytes - b.bytes }).cancel()
		}
		t.mu.Unlock()
		if !full {
			return
		}
		await(ctx, courierStall, sent, nil)
		stalled = t.sent.listen() == sent
	}
}

// first returns the oldest copy in a queue, and whether too much is waiting for it to give way.
func (t *thirdCopies) first(q *copyQueue) (c thirdCopy, pressed, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(q.copies) == 0 {
		return c, false, false
	}
	return q.copies[0], t.bytes > heldCopyBytes, true
}

// remove takes up to n copies off a queue. With end, it also forgets the queue if that is empty, and reports whether it has.
func (t *thirdCopies) remove(to member.ID, n int, end bool) (ended bool) {
	defer t.sent.ring()
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.queues[to]
	for ; n > 0 && len(q.copies) > 0; n-- {
		q.bytes, t.bytes = q.bytes-q.copies[0].bytes, t.bytes-q.copies[0].bytes
		q.copies[0], q.copies = thirdCopy{}, q.copies[1:]
	}
	if ended = end && len(q.copies) == 0; ended {
		delete(t.queues, to)
	}
	return ended
}

// sendCopies empties a queue, one stream after another, or drops it if one fails.
func (s *Station) sendCopies(ctx context.Context, to member.ID, q *copyQueue) {
	defer q.cancel()
	for dropped := 0; !s.thirdCopies.remove(to, dropped, true); {
		if err := s.streamCopies(ctx, to, q); !errors.Is(err, errDelivered) {
			dropped = math.MaxInt
			s.noteFailure(ctx, to, err)
			s.log.Debug("a station did not take its third copies", "peer", to, "error", err)
		}
	}
}

// streamCopies sends copies until there are none, or for as long as one may lag. It returns errDelivered if all went well.
func (s *Station) streamCopies(ctx context.Context, to member.ID, q *copyQueue) error {
	stream, err := s.x.Node.Open(ctx, link.Target{ID: to}, shipMethod(true))
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.Flush(); err != nil {
		return err
	}
	for began := time.Now(); ; {
		c, pressed, ok := s.thirdCopies.first(q)
		if !ok || time.Since(began) > maxCopyLag { // segments count as whole only when their stream ends
			return awaitReceipt(stream)
		}
		if !pressed && time.Now().Before(c.due) && (s.driver.busy.Load() > 0 || s.serving("relay", "deliver", "parcel")) {
			if err := op.Sleep(ctx, 10*giveWayStep); err != nil {
				return err
			}
			continue
		}
		for _, m := range c.messages {
			if err := stream.Queue(m); err != nil {
				return err
			}
			s.thirdCopies.sent.ring()
		}
		s.thirdCopies.remove(to, 1, false)
	}
}

// lag returns how many bytes of third copies are waiting.
func (t *thirdCopies) lag() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bytes
}
