package link

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"tidewater/internal/net/member"
)

// Once boats and readers together have sent maxBacklog bytes that no handler has read, one that has sent more
// than fairBacklog of them loses its connection. An honest one has at most four uploads and its attendance under way.
// Many may each keep within that. So beyond mostBacklog, the connection with the largest share is closed,
// if its member has more than oneUpload. A herd with one each before a slow disk would only come again, and the station would then hold more.
// That spares only a connection with an upload in its turn. Any other may then have outOfTurn.
const (
	mostBacklog = 320 << 20
	maxBacklog  = 192 << 20
	fairBacklog = 6 * StreamWindow
	outOfTurn   = 768 << 10
	oneUpload   = StreamWindow + StreamWindow/16
)

var errBacklog = errors.New("it has sent too much that is still waiting to be read")

// backlogs count those bytes. net/http doesn't say how full its windows are, but its frames do.
type backlogs struct {
	mu    sync.Mutex
	of    map[member.ID]int
	total int
	conns map[*backlog]bool // those that had more than they may when that last changed
}

// A backlog is one connection's: the data that has come, less the window that has been given back. It is nil if there is no limit.
type backlog struct {
	all     *backlogs
	caller  member.ID
	fail    func(error)
	in, out frameScanner

	bytes   int // under all.mu, like ended
	ended   bool
	uploads *atomic.Int32 // those that are in their turn, or nil if turns are not counted
}

func (all *backlogs) open(caller member.ID, fail func(error)) *backlog {
	return &backlog{all: all, caller: caller, fail: fail, in: frameScanner{skip: prefaceSize}}
}

// received takes what has been read from the connection.
func (b *backlog) received(p []byte) error {
	if b == nil {
		return nil
	}
	if data, _ := b.in.scan(p); data == 0 {
		return nil
	} else if b.add(data, false) {
		return errBacklog
	}
	if largest := b.all.excess(); largest != nil {
		largest.end()
		largest.fail(errBacklog)
	}
	return nil
}

// excess returns the largest backlog if all together are too much, or nil.
func (all *backlogs) excess() (largest *backlog) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.total <= mostBacklog {
		return nil
	}
	for b := range all.conns {
		if largest == nil || b.bytes > largest.bytes {
			largest = b
		}
	}
	return largest
}

// sent takes what is written to it.
func (b *backlog) sent(p []byte) {
	if b == nil {
		return
	}
	if _, credit := b.out.scan(p); credit > 0 {
		b.add(-credit, false)
	}
}

func (b *backlog) end() { b.add(0, true) }

func (b *backlog) add(n int, end bool) (tooMuch bool) {
	all := b.all
	all.mu.Lock()
	defer all.mu.Unlock()
	// The first credit opens the window, and gives nothing back.
	if b.ended = b.ended || end; b.ended || n < -b.bytes {
		n = -b.bytes
	}
	b.bytes, all.total = b.bytes+n, all.total+n
	if all.of[b.caller] += n; all.of[b.caller] == 0 {
		delete(all.of, b.caller)
	}
	if b.bytes > 0 && all.of[b.caller] > oneUpload || b.bytes > outOfTurn && b.uploads != nil && b.uploads.Load() == 0 {
		all.conns[b] = true
	} else {
		delete(all.conns, b)
	}
	return all.total > maxBacklog && all.of[b.caller] > fairBacklog
}

// A frameScanner follows an HTTP/2 byte stream, however it is cut up.
type frameScanner struct {
	skip   int // bytes left of the preface or of a payload
	isData bool
	start  []byte // of the next frame: its header, and the credit if it is the connection's window update
}

// scan returns how many of the next bytes are data, and how much of the connection's window they give.
func (f *frameScanner) scan(p []byte) (data, credit int) {
	const connectionUpdate = windowUpdate + "\x00\x00\x00\x00"
	for len(p) > 0 {
		if n := min(f.skip, len(p)); n > 0 {
			if f.skip, p = f.skip-n, p[n:]; f.isData {
				data += n
			}
			continue
		}
		switch f.start, p = append(f.start, p[0]), p[1:]; {
		case len(f.start) == frameHeaderSize && string(f.start) != connectionUpdate:
			f.skip, f.isData, f.start = int(binary.BigEndian.Uint32(f.start)>>8), f.start[3] == 0, f.start[:0]
		case len(f.start) == frameHeaderSize+4:
			credit, f.start = credit+int(binary.BigEndian.Uint32(f.start[frameHeaderSize:])), f.start[:0]
		}
	}
	return data, credit
}
