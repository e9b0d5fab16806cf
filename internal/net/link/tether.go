package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// On a link that is slow or has dropped a connection, HTTP/2 runs over a tether: a byte stream that outlives its sockets.
// Each end keeps what it has sent until the other has acknowledged it. When the socket breaks, the dialler brings a new
// one, and both go on from the last byte that arrived. No stream notices, so this holds for every method at once.
//
//	tether.go  the byte stream, and its records
//	mend.go    when a connection gets one, and how each end replaces the socket

// A record starts with two bytes: the length of the data that follows, or one of these.
const (
	ackRecord = 0x8001 // a uvarint follows: all the bytes that have arrived
	lagRecord = 0x8003 // a byte follows: the lag, as in a tie, if the dialler has found it to be less
	byeRecord = 0x8002 // the sender has ended the tether, or doesn't know it
)

const (
	// TLS passes on only whole records, so a break loses one. They grow with what the socket has carried.
	leastRecord, mostRecord, recordShare = 1 << 10, frameSize - 2, 32
	// On a thin link the first records are small, and each is a packet. TCP has only timed empty ones so far, and would
	// send a full one again long before it could have arrived.
	thinRecord, thinStart = 600, 4 << 10
	// There it also keeps little on its way. A modem may queue minutes of data, ahead of all acknowledgements and pings.
	// So it sends what has been acknowledged in the last windowLags, or thinWindow.
	thinWindow, windowLags, mostAcks = 2500, 2, 8 * holdShare
	ackEvery                         = 16 << 10
	// A tether keeps a share of allUnacked, within these bounds. At the upper, it holds nothing back.
	leastUnacked, mostUnacked, allUnacked = 4 * ackEvery, StreamWindow, 32 << 20
)

var errGarbledTether = errors.New("it has lost count of the connection's bytes")

// tetherMemory counts a node's tethers, and the bytes that they keep.
type tetherMemory struct{ count, bytes atomic.Int64 }

// share is how much one may keep now.
func (m *tetherMemory) share() int {
	if m.bytes.Load() >= allUnacked {
		return leastUnacked
	}
	return int(min(max(allUnacked/max(m.count.Load(), 1), leastUnacked), mostUnacked))
}

// A tether is one end of such a stream.
type tether struct {
	net.Conn              // the first socket, for its addresses
	lag      atomic.Int64 // a time.Duration: see slow.go
	all      *tetherMemory
	lost     func(error) // is called when the socket breaks
	greeted  func()      // is called when a socket's first record comes; may be nil

	mu              sync.Mutex
	changed         sync.Cond
	leg             *leg   // nil while there is no socket
	unacked         []byte // what has been written, from base on
	base            int64
	received, acked int64
	ackDue          bool      // a timer will see to it
	acks            []ackedAt // on a thin link, those of the last windowLags
	err             error
}

type ackedAt struct {
	at    time.Time
	bytes int64
}

func (t *tether) isThin() bool { return t.lag.Load() >= int64(ThinLag) }

// window is how much may be on its way.
func (t *tether) window() int64 {
	if !t.isThin() {
		return math.MaxInt64
	}
	t.acks = slices.DeleteFunc(t.acks, func(a ackedAt) bool { return time.Since(a.at) > time.Duration(windowLags*t.lag.Load()) })
	var sum int64
	for _, a := range t.acks {
		sum += a.bytes
	}
	return max(sum, thinWindow)
}

// A leg is one socket of a tether.
type leg struct {
	socket  *meteredConn
	out     io.Writer // takes records, and secures each by itself
	in      *bufio.Reader
	left    int  // of the record being read
	begun   bool // a record has been read
	denied  bool
	resumed func() // is called when the other end has said what it lacks; may be nil

	// These are under the tether's lock.
	next    int64  // the next byte to send, or -1 until the other end has said what it lacks
	prefix  []byte // goes before the first record
	carried int    // by this socket
	owesAck bool
}

func newLeg(secure net.Conn, in *bufio.Reader, socket *meteredConn, next int64) *leg {
	return &leg{socket: socket, out: secure, in: in, next: next}
}

// detach gives up the socket, and returns how much has arrived. That then stays the same until attach.
func (t *tether) detach() (received int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropLocked()
	return t.received
}

func (t *tether) dropLocked() {
	if l := t.leg; l != nil {
		l.socket.abort()
		t.leg = nil
		t.changed.Broadcast()
	}
}

// attach goes on over a new socket, in place of any other.
func (t *tether) attach(l *leg) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err != nil {
		return t.err
	} else if l.next >= 0 && !t.release(l.next) {
		return errGarbledTether
	}
	t.dropLocked()
	t.leg = l
	t.changed.Broadcast()
	go t.pump(l)
	return nil
}

// release forgets what has arrived at the other end, and reports whether that count is possible.
func (t *tether) release(arrived int64) bool {
	if arrived < t.base || arrived > t.base+int64(len(t.unacked)) {
		return false
	}
	if t.all.bytes.Add(t.base - arrived); t.isThin() && arrived > t.base {
		t.acks = append(t.acks[max(len(t.acks)-mostAcks, 0):], ackedAt{time.Now(), arrived - t.base})
	}
	if t.unacked, t.base = t.unacked[arrived-t.base:], arrived; len(t.unacked) == 0 {
		t.unacked = nil
	}
	return true
}

// socket returns the present one, or nil.
func (t *tether) socket() *meteredConn {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.leg == nil {
		return nil
	}
	return t.leg.socket
}

// inDoubt returns how many bytes may not have arrived.
func (t *tether) inDoubt() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.unacked)
}

// broke notes that a socket has failed, unless it has been replaced.
func (t *tether) broke(l *leg, err error) {
	t.mu.Lock()
	current := t.leg == l
	if current {
		t.dropLocked()
	}
	t.mu.Unlock()
	if current {
		t.lost(err)
	}
}

// Write returns once a socket has taken p, so that no more waits here than in a plain connection.
func (t *tether) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.err == nil && len(t.unacked) >= t.all.share() {
		t.changed.Wait()
	}
	if t.err != nil {
		return 0, t.err
	}
	t.unacked = append(t.unacked, p...)
	t.all.bytes.Add(int64(len(p)))
	t.changed.Broadcast()
	for end := t.base + int64(len(t.unacked)); t.err == nil; t.changed.Wait() {
		if l := t.leg; l != nil && l.next >= end {
			return len(p), nil
		}
	}
	return 0, t.err
}

// pump writes to one socket.
func (t *tether) pump(l *leg) {
	for {
		records := t.nextRecords(l)
		if records == nil {
			return
		}
		if err := l.socket.gather(l.out, records...); err != nil {
			// The reader goes on to the end of what has arrived, and then finds the break too.
			l.socket.SetReadDeadline(time.Now().Add(tick))
			return
		}
	}
}

// nextRecords waits until there is something to send. It returns nil once l is given up.
func (t *tether) nextRecords(l *leg) (records [][]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	hasData := func() bool { return l.next >= 0 && l.next-t.base < min(int64(len(t.unacked)), t.window()) }
	for t.leg == l && !hasData() && !l.owesAck && (l.prefix == nil || l.next >= 0) {
		t.changed.Wait()
	}
	if t.leg != l {
		return nil
	}
	record := l.prefix
	if l.prefix = nil; l.owesAck || t.received > t.acked {
		record = binary.AppendUvarint(binary.BigEndian.AppendUint16(record, ackRecord), uint64(t.received))
		l.owesAck, t.acked = false, t.received
	}
	least, most := leastRecord, writeBehind
	if t.isThin() && l.carried < thinStart {
		least, most = thinRecord, 1
	}
	for size := 0; hasData() && size < most; record = nil {
		data := t.unacked[l.next-t.base:]
		data = data[:min(len(data), max(l.carried/recordShare, least), mostRecord)]
		records = append(records, append(binary.BigEndian.AppendUint16(record, uint16(len(data))), data...))
		l.next, l.carried, size = l.next+int64(len(data)), l.carried+len(data), size+len(data)
	}
	if record != nil {
		records = append(records, record)
	}
	t.changed.Broadcast()
	return records
}

func (t *tether) Read(p []byte) (int, error) {
	for {
		l, err := t.awaitLeg()
		if err != nil {
			return 0, err
		}
		n, err := t.readFrom(l, p)
		switch {
		case err == errHungUp || err == errGarbledTether || isAlert(err, badCertificate):
			t.detach()
			return 0, err
		case err != nil:
			t.broke(l, err)
		case t.count(l, n):
			return n, nil
		}
	}
}

func (t *tether) awaitLeg() (*leg, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.leg == nil && t.err == nil {
		t.changed.Wait()
	}
	return t.leg, t.err
}

// count notes bytes that are about to be passed on. It reports false if their socket has been given up: they will come again.
func (t *tether) count(l *leg, n int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.leg != l {
		return false
	}
	t.received += int64(n)
	if news := t.received - t.acked; news >= ackEvery {
		l.owesAck = true
		t.changed.Broadcast()
	} else if news >= leastRecord && t.isThin() && !t.ackDue {
		t.ackDue = true
		time.AfterFunc(2*time.Duration(t.lag.Load())/holdShare, t.ackLate)
	}
	return true
}

// ackLate sends an acknowledgement that has found no data to go with.
func (t *tether) ackLate() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ackDue = false; t.leg != nil && t.received-t.acked >= leastRecord {
		t.leg.owesAck = true
		t.changed.Broadcast()
	}
}

// lowerLag also tells the other end.
func (t *tether) lowerLag(lag time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lag.Store(int64(lag)); t.leg != nil {
		t.leg.prefix = append(binary.BigEndian.AppendUint16(t.leg.prefix, lagRecord), byte(lag/lagUnit))
		t.leg.owesAck = true
		t.changed.Broadcast()
	}
}

// readFrom returns the next data of a socket.
func (t *tether) readFrom(l *leg, p []byte) (int, error) {
	for l.left == 0 {
		start, err := l.in.Peek(2)
		if err != nil {
			return 0, err
		}
		kind, first := int(binary.BigEndian.Uint16(start)), !l.begun
		if l.begun = true; first && t.greeted != nil {
			t.greeted()
		}
		if l.denied = first && start[0] == denialMark; l.denied && t.received > 0 {
			return 0, errHungUp // the next dial gets the denial again
		} else if l.denied { // it comes in place of records, and conn.Read takes it in
			l.left = maxDenial + 1
			break
		}
		switch l.in.Discard(2); {
		case kind == byeRecord:
			return 0, errHungUp
		case kind == lagRecord:
			tenths, err := l.in.ReadByte()
			if err != nil {
				return 0, err
			}
			t.mu.Lock()
			t.lag.Store(min(t.lag.Load(), int64(tenths)*int64(lagUnit)))
			t.changed.Broadcast()
			t.mu.Unlock()
		case kind == ackRecord:
			if err := t.readAck(l); err != nil {
				return 0, err
			}
		case kind > mostRecord || kind == 0:
			return 0, errGarbledTether
		default:
			l.left = kind
		}
	}
	n, err := l.in.Read(p[:min(len(p), l.left)])
	if err != nil && l.denied {
		return 0, errHungUp
	}
	l.left -= n
	return n, err
}

func (t *tether) readAck(l *leg) error {
	arrived, err := binary.ReadUvarint(l.in)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.leg != l {
		return nil
	} else if l.next >= 0 && arrived > uint64(l.next) || !t.release(int64(arrived)) {
		return errGarbledTether
	}
	if l.next < 0 && l.resumed != nil {
		l.resumed()
	}
	l.next = max(l.next, t.base)
	t.changed.Broadcast()
	return nil
}

// byeTime is how long a full socket may hold up a Close.
const byeTime = 5 * time.Millisecond

// Close says goodbye if it can, so that the other end doesn't wait for another socket.
func (t *tether) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.leg
	t.all.bytes.Add(-int64(len(t.unacked)))
	t.err, t.leg, t.unacked = net.ErrClosed, nil, nil
	t.changed.Broadcast()
	if l == nil {
		return nil
	}
	l.socket.SetWriteDeadline(time.Now().Add(byeTime))
	if sayBye(l.out); t.isThin() {
		l.socket.abort() // which spares three packets
	}
	return l.socket.Close()
}

func sayBye(to io.Writer) {
	_, _ = to.Write(binary.BigEndian.AppendUint16(nil, byeRecord)) // without it, the other end gives up later
}
