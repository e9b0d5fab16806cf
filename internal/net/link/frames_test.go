package link

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestPingsGoOnlyBetweenFrames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stream, boundaries := make([]byte, prefaceSize), make(map[int]bool)
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, 300), 1, 8).Draw(t, "payloads") {
			stream = append(stream, 0, byte(n>>8), byte(n), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff)
			stream = append(stream, make([]byte, n)...)
			boundaries[len(stream)] = true
		}
		position := framePosition{skip: prefaceSize}
		for at := 0; at < len(stream); {
			next := min(at+rapid.IntRange(1, 400).Draw(t, "write"), len(stream))
			position.advance(stream[at:next])
			if at = next; position.betweenFrames() != boundaries[at] {
				t.Fatalf("at byte %d", at)
			}
		}
	})
}

// A recorder is the far side of a frameWriter or a line.
type recorder struct {
	net.Conn
	writes chan string
}

func (r recorder) Write(p []byte) (int, error) {
	r.writes <- string(p)
	return len(p), nil
}

func TestWindowUpdatesWaitForCompany(t *testing.T) {
	update := func(stream, credit uint32) string {
		return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte(windowUpdate), stream), credit))
	}
	read := update(0, shoreCredit/2) + update(1, shoreCredit/2)
	for name, c := range map[string]struct {
		frames []string
		late   bool
	}{
		"another frame": {frames: []string{read, pingFrame}},
		"enough credit": {frames: []string{read, read}},
		"too many":      {frames: slices.Repeat([]string{update(1, 1)}, heldUpdates/len(update(1, 1))+2)},
		"nothing":       {frames: []string{read}, late: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			far := recorder{writes: make(chan string, 8)}
			w := &frameWriter{to: far, limit: writeBehind, heldCredit: shoreCredit, buffers: &sync.Pool{New: func() any { return new([]byte) }}}
			w.room.L, w.position.started = &w.mu, true
			for _, frames := range c.frames {
				must(w.Write([]byte(frames)))
				synctest.Wait()
			}
			time.Sleep(time.Hour)
			if late := len(far.writes) == 0; late != c.late {
				t.Errorf("with %s after it, a window update waits: %v", name, late)
			} else if late {
				return
			}
			if got := <-far.writes; got != strings.Join(c.frames, "") {
				t.Errorf("with %s after it, the first write is %q", name, got)
			}
		})
	}
}

// recordWriter cuts what it writes into pieces, as TLS does.
type recordWriter struct{ to io.Writer }

func (r recordWriter) Write(p []byte) (int, error) {
	for record := range slices.Chunk(p, 2) {
		must(r.to.Write(record))
	}
	return len(p), nil
}

func TestRecordsGoInOneWrite(t *testing.T) {
	far := recorder{writes: make(chan string, 8)}
	l := newLine(far)
	must(gathered{recordWriter{l}, l}.Write([]byte("frames")))
	must(l.Write([]byte("alert")))
	if first, second := <-far.writes, <-far.writes; first != "frames" || second != "alert" || l.sent.Load() != 11 {
		t.Errorf("the writes were %q and %q, counted as %d bytes", first, second, l.sent.Load())
	}
}
