package link

import (
	"encoding/binary"
	"io"
	"sync"
	"time"
)

const (
	frameHeaderSize = 9
	prefaceSize     = 24 // what an HTTP/2 client sends before its first frame
	pingFrame       = "\x00\x00\x08\x06\x00\x00\x00\x00\x00" + "tidewatr"

	// writeBehind is how much data may queue while a write is under way.
	writeBehind = 2 * frameSize
	// An HTTP/2 client that is blocked in Write can neither start a request nor
	// go on reading. So its request bodies wait beforehand, in awaitRoom, and
	// Write blocks only at this limit, which it takes a flood to reach.
	clientWriteBehind = 4 << 20

	// Between stations, a packet costs more than a wait. So more data may queue
	// for one write, and so much of the receiver's window, a sixteenth, may
	// wait to be given back, in so many bytes of frames.
	shoreWriteBehind = 8 * frameSize
	shoreCredit      = StreamWindow / 16
	heldUpdates      = 4 << 10
)

// A frameWriter sits between HTTP/2 and TLS, and does two things that net/http
// can't be asked to. It gathers frames, which would otherwise cost a TLS record
// and a packet each. And it sends a PING on demand: net/http pings only idle
// and busy connections alike, and gives up on a late answer even while data flows.
type frameWriter struct {
	to     io.Writer
	behind int // how much data may queue
	limit  int // at which Write blocks
	// heldCredit is how much of a window may wait for other frames to go with. net/http
	// gives back the window after every read, which would be a packet for each one received.
	heldCredit int
	hold       func() time.Duration // how long less than a full frame waits for more; may be nil
	failed     func(error)
	buffers    *sync.Pool // of *[]byte, shared so that an idle connection holds none

	mu       sync.Mutex
	room     sync.Cond
	queued   *[]byte
	draining bool
	updates  []byte // of windows, that wait. They may do so for long, so they take none of the buffers
	credit   int    // in those
	err      error
	position framePosition
}

func (w *frameWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waitBelow(w.limit)
	if w.err != nil {
		return 0, w.err
	}
	credit, mayWait := creditIn(p)
	mayWait = mayWait && w.position.betweenFrames()
	w.position.advance(p)
	if w.credit += credit; mayWait && w.credit < w.heldCredit && len(w.updates) < heldUpdates {
		w.updates = append(w.updates, p...)
	} else {
		w.send(p)
	}
	return len(p), nil
}

// windowUpdate is the header of a WINDOW_UPDATE frame, up to its stream's number.
const windowUpdate = "\x00\x00\x04\x08\x00"

// creditIn reports whether some frames are all window updates, and adds up those of the connection, which cover every stream's.
func creditIn(frames []byte) (credit int, only bool) {
	const size = frameHeaderSize + 4
	for ; len(frames) >= size && string(frames[:len(windowUpdate)]) == windowUpdate; frames = frames[size:] {
		if binary.BigEndian.Uint32(frames[len(windowUpdate):]) == 0 {
			credit += int(binary.BigEndian.Uint32(frames[frameHeaderSize:]))
		}
	}
	return credit, len(frames) == 0
}

func (w *frameWriter) awaitRoom() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waitBelow(w.behind)
}

func (w *frameWriter) waitBelow(limit int) {
	for w.err == nil && w.queued != nil && len(*w.queued) >= limit {
		w.room.Wait()
	}
}

// ping sends a PING, unless a frame is half written. Header blocks are never
// long enough to span frames, so it can't interrupt one. net/http answers
// pings, and ignores answers that it didn't ask for.
func (w *frameWriter) ping() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && w.position.betweenFrames() {
		w.send([]byte(pingFrame))
	}
}

// send has p written, after the window updates that wait.
func (w *frameWriter) send(p []byte) {
	if w.queued == nil {
		w.queued = w.buffers.Get().(*[]byte)
	}
	*w.queued = append(append(*w.queued, w.updates...), p...)
	if w.updates, w.credit = nil, 0; !w.draining {
		w.draining = true
		go w.drain()
	}
}

func (w *frameWriter) drain() {
	for b := w.take(); b != nil; b = w.take() {
		_, err := w.to.Write(*b)
		*b = (*b)[:0]
		w.buffers.Put(b)
		if err != nil {
			w.failed(err)
		}
	}
}

func (w *frameWriter) take() *[]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.hold != nil && w.queued != nil && len(*w.queued) < frameSize {
		w.mu.Unlock()
		time.Sleep(w.hold())
		w.mu.Lock()
	}
	b := w.queued
	w.queued, w.draining = nil, b != nil
	w.room.Broadcast()
	return b
}

func (w *frameWriter) close(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err, w.queued = err, nil
	w.room.Broadcast()
}

// framePosition follows an outgoing HTTP/2 byte stream.
type framePosition struct {
	skip    int // bytes left of the preface or of a payload
	header  int // bytes seen of the next header
	length  int // of its payload, as far as seen
	started bool
}

func (f *framePosition) advance(p []byte) {
	for len(p) > 0 {
		if f.skip > 0 {
			n := min(f.skip, len(p))
			f.skip, p = f.skip-n, p[n:]
			continue
		}
		if f.header < 3 {
			f.length = f.length<<8 | int(p[0])
		}
		if f.header, p = f.header+1, p[1:]; f.header == frameHeaderSize {
			*f = framePosition{skip: f.length, started: true}
		}
	}
}

// betweenFrames is false before the first frame, which must be SETTINGS.
func (f *framePosition) betweenFrames() bool { return f.started && f.skip == 0 && f.header == 0 }
