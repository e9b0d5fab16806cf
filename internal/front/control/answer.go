package control

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/op"
)

// flushInterval is the longest that data or progress waits for more to join it.
const flushInterval = 100 * time.Millisecond

var errAnswered = errors.New("the call has been answered")

// An answer is the serving side of one response.
type answer struct {
	ticker *time.Timer
	clock  func() op.Reading

	// Progress has a lock of its own, so that a client that stops reading never
	// holds up a reporter: it may be doing work that other calls share.
	progressMu sync.Mutex
	progress   []op.Progress // the latest unsent report of each stage

	mu   sync.Mutex
	w    http.ResponseWriter
	data []byte // small writes, gathered into one frame
	err  error  // once set, w is not touched again
}

func startAnswer(w http.ResponseWriter, clock func() op.Reading) *answer {
	// Progress goes out while the upload comes in. This can't fail on HTTP/1.
	http.NewResponseController(w).EnableFullDuplex()
	w.Header().Set("Content-Type", "application/octet-stream")
	a := &answer{w: w, clock: clock}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ticker = time.AfterFunc(flushInterval, a.tick)
	return a
}

func (a *answer) report(p op.Progress) {
	a.progressMu.Lock()
	defer a.progressMu.Unlock()
	if i := slices.IndexFunc(a.progress, func(q op.Progress) bool { return q.Stage == p.Stage }); i >= 0 {
		a.progress[i] = p
	} else {
		a.progress = append(a.progress, p)
	}
}

func (a *answer) Write(p []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.data)+len(p) > bufferSize {
		a.sendGathered()
	}
	if len(a.data) == 0 && len(p) >= bufferSize/4 {
		a.sendData(p)
	} else if a.err == nil {
		a.data = append(a.data, p...)
	}
	if a.err != nil {
		return 0, a.err
	}
	return len(p), nil
}

func (a *answer) tick() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sendGathered()
	a.sendProgress()
	a.send(appendHeader(nil, frameAlive, 0))
	if clock := a.clock(); clock.Timeout > 0 {
		a.sendMessage(frameClock, clock)
	}
	a.flush()
	if a.err == nil {
		a.ticker.Reset(flushInterval)
	}
}

// finish sends all that is waiting, and then the outcome.
func (a *answer) finish(result any) {
	frame, err := encodeMessage(frameOutcome, result)
	if err != nil {
		frame, _ = encodeMessage(frameOutcome, struct{ Err *remoteError }{toRemote(err)})
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sendGathered()
	a.sendProgress()
	a.send(frame)
	a.flush()
}

// stop must be called before the handler returns, even by a panic.
func (a *answer) stop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.err = errAnswered
	a.ticker.Stop()
}

// The methods below are called with mu held.

func (a *answer) sendGathered() {
	a.sendData(a.data)
	a.data = a.data[:0]
}

func (a *answer) sendData(p []byte) {
	for part := range slices.Chunk(p, maxMessage) {
		a.send(appendHeader(nil, frameData, len(part)))
		a.send(part)
	}
}

func (a *answer) sendProgress() {
	a.progressMu.Lock()
	reports := a.progress
	a.progress = nil
	a.progressMu.Unlock()
	for _, p := range reports {
		a.sendMessage(frameProgress, p)
	}
}

func (a *answer) sendMessage(kind byte, message any) {
	if frame, err := encodeMessage(kind, message); err == nil {
		a.send(frame)
	}
}

func (a *answer) send(p []byte) {
	if a.err == nil {
		_, a.err = a.w.Write(p)
	}
}

func (a *answer) flush() {
	if a.err == nil {
		a.err = http.NewResponseController(a.w).Flush()
	}
}
