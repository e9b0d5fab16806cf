package link

import (
	"io"
	"math"
	"sync"
)

const (
	// outboxSize is how far a caller may write ahead of HTTP/2.
	outboxSize = 4 * frameSize
	// maxReplay bounds what is kept to send again. A dead socket takes less than this.
	maxReplay = 4 << 20
	// smallRequest is how much of a request goes ahead of other streams' data.
	smallRequest = 4 << 10
	// queuedAllowance is what a request may send while it waits for its turn.
	queuedAllowance = 64 << 10
)

// An outbox holds a request's bytes between the caller and HTTP/2. It keeps
// those already taken for as long as they may have gone into a dead connection.
type outbox struct {
	mu      sync.Mutex
	changed sync.Cond
	data    []byte
	taken   int         // how much of data the present body has read
	unheard func() bool // may the connection be dead? nil once taken bytes are dropped
	ended   bool        // no more will be written
	shut    bool        // no more will be read
	body    *body
}

// A body is one attempt's reader of an outbox.
type body struct {
	box       *outbox
	to        *conn
	read      int64
	allowance int64 // bytes until it must wait for the handler to start
	closed    bool
	final     bool // there will be no other attempt
}

// rewind returns a body that starts at the first byte, and cuts off the last one.
func (o *outbox) rewind(to *conn, unheard func() bool, allowance int64) *body {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.taken, o.unheard, o.body = 0, unheard, &body{box: o, to: to, allowance: allowance}
	o.changed.Broadcast()
	return o.body
}

// retract stops the present body, and reports whether the request can be sent
// again: it is all still here, and the peer has not been heard from since.
func (o *outbox) retract() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.body = nil
	o.changed.Broadcast()
	return o.unheard != nil && o.unheard()
}

// answered notes that the handler has started, so that the present body is the last.
func (o *outbox) answered() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unheard, o.body.allowance, o.body.final = nil, math.MaxInt64, true
	o.shut = o.shut || o.body.closed
	o.changed.Broadcast()
}

// close makes reads and writes fail.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.shut = true
	o.changed.Broadcast()
}

// write reports whether all of p was accepted.
func (o *outbox) write(p []byte, last bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.shut {
		if room := outboxSize - (len(o.data) - o.taken); room >= min(len(p), outboxSize/2) {
			o.dropTaken()
			n := min(room, len(p))
			o.data, p = append(o.data, p[:n]...), p[n:]
			o.changed.Broadcast()
		}
		if len(p) == 0 {
			o.ended = last
			o.changed.Broadcast()
			return true
		}
		o.changed.Wait()
	}
	return false
}

func (o *outbox) dropTaken() {
	if o.unheard != nil && o.body != nil && (o.taken > maxReplay || !o.unheard()) {
		o.unheard = nil
	}
	if o.unheard == nil {
		o.data, o.taken = append(o.data[:0], o.data[o.taken:]...), 0
	}
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.take(p[:min(len(p), b.to.frameAfter(b.read))])
	if b.read += int64(n); n > 0 && b.read > smallRequest {
		b.to.out.awaitRoom()
	}
	return n, err
}

func (b *body) take(p []byte) (int, error) {
	o := b.box
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.shut && !b.closed && o.body == b {
		n := copy(p[:min(int64(len(p)), b.allowance)], o.data[o.taken:])
		o.taken, b.allowance = o.taken+n, b.allowance-int64(n)
		if o.ended && o.taken == len(o.data) {
			return n, io.EOF
		}
		if n > 0 {
			o.changed.Broadcast()
			return n, nil
		}
		o.changed.Wait()
	}
	return 0, ErrClosed
}

func (b *body) Close() error {
	o := b.box
	o.mu.Lock()
	defer o.mu.Unlock()
	b.closed, o.shut = true, o.shut || b.final
	o.changed.Broadcast()
	return nil
}
