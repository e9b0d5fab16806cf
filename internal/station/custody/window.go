package custody

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
)

// Bytes that are on their way can't give way. They fill the link's queue ahead of an epoch's rows, and the system
// spends a station's processor on them whatever else it has to do. So the copier's streams share a window at each end,
// and the receiver opens it only for what it has stored. A caller that closes its side is sent all at once.
// journal/sharing-a-link.md has the measurements.

const (
	// copyWindow is how much may be on its way to a station, and from it, for each of its processors.
	copyWindow = 4 << 20
	// leastWindow is what a stream has however many there are. A receipt is sent for half as much.
	leastWindow = 512 << 10
	// overdueRate is the bytes a second, for each processor, that overdue copies move while large work is running.
	// On a small machine that takes about a third of the processor.
	overdueRate = 6 << 20
)

// A window counts the streams that share it.
type window struct{ streams atomic.Int64 }

func (w *window) join() (leave func()) {
	w.streams.Add(1)
	return func() { w.streams.Add(-1) }
}

func (w *window) share() int64 {
	return max(int64(op.Workers())*copyWindow/max(w.streams.Load(), 1), leastWindow)
}

// A windowUser is one stream's count of bytes. It takes a share only once it is long enough to need one.
type windowUser struct {
	of    *window
	bytes int64
	leave func() // nil until it has joined
}

func (u *windowUser) add(bytes int) {
	if u.bytes += int64(bytes); u.leave == nil && u.bytes >= leastWindow/2 {
		u.leave = u.of.join()
	}
}

func (u *windowUser) close() {
	if u.leave != nil {
		u.leave()
	}
}

// A receipt says how many bytes of frames a receiver has stored, and how many more may be on their way.
type receipt struct {
	_            struct{} `cbor:",toarray"`
	Stored, Room int64
}

// A sendWindow holds back the source's end of a stream.
type sendWindow struct {
	windowUser
	last    receipt
	unpaced bool
}

// await returns once there is room for another message.
func (w *sendWindow) await(recv func(any) error) error {
	for !w.unpaced && w.bytes-w.last.Stored >= max(min(w.last.Room, w.of.share()), leastWindow) {
		if err := recv(&w.last); err == io.EOF {
			w.unpaced = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// A receiveWindow makes the receipts of the other end.
type receiveWindow struct {
	windowUser
	told int64
}

// stored returns a receipt, if one is due.
func (w *receiveWindow) stored(bytes int) (_ receipt, due bool) {
	if w.add(bytes); w.bytes-w.told < leastWindow/2 {
		return receipt{}, false
	}
	w.told = w.bytes
	return receipt{Stored: w.bytes, Room: w.of.share()}, true
}

// A throttle holds all of a station's copies together to overdueRate while the station is busy.
type throttle struct {
	mu   sync.Mutex
	free time.Time // when the bytes so far have had their time
}

// charge waits for the time that some bytes take, or until the station isn't busy.
func (t *throttle) charge(ctx context.Context, bytes int, busy func() bool) error {
	t.mu.Lock()
	if now := time.Now(); t.free.Before(now) || !busy() {
		t.free = now
	}
	t.free = t.free.Add(time.Duration(bytes) * time.Second / time.Duration(op.Workers()*overdueRate))
	wait := time.Until(t.free)
	t.mu.Unlock()
	return giveWayWhile(ctx, busy, wait)
}
