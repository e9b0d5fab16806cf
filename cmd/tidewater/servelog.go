package main

import (
	"io"
	"sync"
	"time"
)

const (
	logPatience   = 100 * time.Millisecond
	maxLogBacklog = 4 << 20
)

// An impatientWriter keeps a peer from waiting for the reader of its log. While that reader stalls, lines are kept for it,
// and dropped once there are too many.
type impatientWriter struct {
	to io.Writer

	mu       sync.Mutex
	backlog  []byte
	draining bool
}

func (w *impatientWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.backlog) < maxLogBacklog {
		w.backlog = append(w.backlog, line...)
	}
	stalled := w.draining
	w.draining = true
	w.mu.Unlock()
	if !stalled { // it waits, so that a crash loses no line
		drained := make(chan struct{})
		go func() { w.drain(); close(drained) }()
		select {
		case <-drained:
		case <-time.After(logPatience):
		}
	}
	return len(line), nil
}

func (w *impatientWriter) drain() {
	for {
		w.mu.Lock()
		lines := w.backlog
		w.backlog, w.draining = nil, lines != nil
		w.mu.Unlock()
		if lines == nil {
			return
		}
		_, _ = w.to.Write(lines) // there is nowhere to report a failure
	}
}
