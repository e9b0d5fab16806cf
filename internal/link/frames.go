package link

import (
	"io"
	"sync"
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
)

// A frameWriter sits between HTTP/2 and TLS, and does two things that net/http
// can't be asked to. It gathers frames, which would otherwise cost a TLS record
// and a packet each. And it sends a PING on demand: net/http pings only idle
// and busy connections alike, and gives up on a late answer even while data flows.
type frameWriter struct {
	to      io.Writer
	limit   int
	failed  func(error)
	buffers *sync.Pool // of *[]byte, shared so that an idle connection holds none

	mu       sync.Mutex
	room     sync.Cond
	queued   *[]byte
	draining bool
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
	w.position.advance(p)
	w.queue(p)
	return len(p), nil
}

func (w *frameWriter) awaitRoom() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waitBelow(writeBehind)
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
		w.queue([]byte(pingFrame))
	}
}

func (w *frameWriter) queue(p []byte) {
	if w.queued == nil {
		w.queued = w.buffers.Get().(*[]byte)
	}
	*w.queued = append(*w.queued, p...)
	if !w.draining {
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
