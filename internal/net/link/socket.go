package link

import (
	"cmp"
	"io"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// What waits unsent in a socket is ahead of every new request on that
// connection, so it is held to about unsentTime at the connection's rate: long
// enough to keep the link busy while a loaded process waits for its turn.
const (
	unsentTime  = 50 * time.Millisecond
	leastUnsent = 32 << 10
	mostUnsent  = 1 << 20
)

// A line is a byte stream that counts what crosses it.
type meteredConn struct {
	net.Conn
	tcp   *net.TCPConn // nil unless Conn is one
	total *traffic     // nil unless Conn is a socket
	meter *meter       // nil unless tcp is set
	traffic
	unsent   int // the limit that pace last set
	looked   deliveryMark
	resting  atomic.Pointer[conn]                // its own, while that is not among the movingConns
	lossSeen struct{ sent, resent atomic.Int64 } // as of the last LookAtLoss
	born     time.Time
	heard    atomic.Int64 // when bytes last came, as a time.Duration since born

	above   atomic.Pointer[meteredConn] // the line of the tether that this socket carries, if it does
	thin    atomic.Bool                 // its link is known to be
	onHeard func()                      // is told of each read in a handshake; may be nil

	shakingHands bool // the other end may still be a stranger

	writing sync.Mutex
	records *[]byte                // nil, or where writes go instead: see gathered
	bursts  atomic.Pointer[bursts] // nil unless a station sends on it, and with no tether
	ashore  atomic.Bool            // it joins two stations
}

func newLine(c net.Conn) *meteredConn { return &meteredConn{Conn: c, born: time.Now()} }

func (l *meteredConn) Read(p []byte) (int, error) {
	if l.shakingHands && l.received.Load() > maxHandshake {
		return 0, errLongHandshake
	}
	l.spareAcks()
	n, err := l.meter.take(l.Conn, p)
	if n > 0 && !l.hear(n) {
		return 0, errReplaced
	}
	return n, err
}

// hear counts bytes that have come, and reports whether they may be passed on.
func (l *meteredConn) hear(n int) bool {
	if last := l.heard.Load(); last == abandoned || !l.heard.CompareAndSwap(last, int64(time.Since(l.born))) {
		return false
	}
	l.received.Add(int64(n))
	if l.moved(); l.total != nil {
		l.total.received.Add(int64(n))
	}
	if l.shakingHands && l.onHeard != nil {
		l.onHeard()
	}
	above := l.above.Load()
	return above == nil || above.hear(n)
}

func (l *meteredConn) Write(p []byte) (int, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.records != nil {
		*l.records = append(*l.records, p...)
		return len(p), nil
	}
	return l.write(p)
}

func (l *meteredConn) write(p []byte) (int, error) {
	if b := l.bursts.Load(); b != nil && len(p) >= burstBytes {
		b.write()
	}
	l.spareAcks()
	n, err := l.meter.pass(l.Conn, p)
	l.sent.Add(int64(n))
	if l.moved(); l.total != nil {
		l.total.sent.Add(int64(n))
	}
	if above := l.above.Load(); above != nil {
		above.sent.Add(int64(n))
	}
	return n, err
}

// firstRTT returns the round trip of a socket that took so long to connect. Its first packets may have been
// lost, or this process kept waiting for a core.
func (l *meteredConn) firstRTT(took time.Duration) time.Duration {
	if l.tcp != nil {
		return min(cmp.Or(leastRTT(l.tcp), took), took)
	}
	return took
}

// abort closes a socket and throws away what it has not delivered, which must not arrive minutes later.
func (l *meteredConn) abort() {
	if l.tcp != nil {
		l.tcp.SetLinger(0)
	}
	l.Close()
}

// tuneForSea makes keep-alives rare, as a boat may pay for each.
func (l *meteredConn) tuneForSea() {
	if l.tcp != nil {
		l.tcp.SetKeepAliveConfig(keepAlive(9 * time.Hour)) // about the longest that Linux takes
	}
}

func (l *meteredConn) Close() error {
	if l.meter != nil {
		l.meter.remove(l)
	}
	return l.Conn.Close()
}

// spareAcks saves packets on a thin link, and between stations. After a pause, Linux acknowledges each packet by itself for a while, and that
// is all that two stations of a large fleet send each other in a stage. See journal/stages-among-hundreds.md.
func (l *meteredConn) spareAcks() {
	if l.ashore.Load() || l.thin.Load() {
		delayAcks(l.tcp)
	}
}

// gathered makes one write on a line of all the TLS records of one Write. Each would be a system
// call and a packet of its own, and a full frame is nine bytes too long for one record.
type gathered struct {
	secure io.Writer
	line   *meteredConn
}

func (g gathered) Write(p []byte) (int, error) { return len(p), g.line.gather(g.secure, p) }

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// gather writes some parts to TLS one by one, and all that it makes of them to l at once.
func (l *meteredConn) gather(secure io.Writer, parts ...[]byte) (err error) {
	records := recordBuffers.Get().(*[]byte)
	l.writing.Lock()
	l.records = records
	l.writing.Unlock()
	for i := 0; i < len(parts) && err == nil; i++ {
		_, err = secure.Write(parts[i])
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.records = nil; err == nil {
		_, err = l.write(*records)
	}
	*records = (*records)[:0]
	recordBuffers.Put(records)
	return err
}

// quiet is how long nothing has been received.
func (l *meteredConn) quiet() time.Duration {
	return time.Since(l.born) - time.Duration(l.heard.Load())
}

// abandoned is what a line has for heard once it takes no more bytes.
const abandoned = math.MinInt64 / 2

// abandonIfStale gives up a line that has been quiet for so long, and reports whether it did. No byte is received
// after that, however soon it comes: it would keep the unanswered requests from being sent again on another line.
func (l *meteredConn) abandonIfStale(after time.Duration) bool {
	last := l.heard.Load()
	return l.quiet() >= after && l.heard.CompareAndSwap(last, abandoned)
}

// A tuner sets a node's socket options.
type tuner struct {
	log     *slog.Logger
	noBBR   sync.Once
	measure sync.Once
	sndbuf  int // what to ask for; 0 leaves it to the system
}

// newSocket tunes a new connection and starts counting its traffic.
func (n *Node) newSocket(c net.Conn) *meteredConn {
	l := newLine(c)
	l.total = &n.traffic
	if tcp, ok := c.(*net.TCPConn); ok {
		l.tcp, l.meter, l.unsent = tcp, &n.meter, leastUnsent
		n.meter.add(l)
		n.tuner.tune(tcp)
		n.meter.narrow(tcp)
	}
	return l
}

// Keep-alives only free what vanished peers leave behind. They are patient,
// as an idle connection that outlives an outage saves two round trips.
func keepAlive(idle time.Duration) net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: idle, Interval: time.Minute, Count: 9}
}

// tune ignores most errors: each option only makes a working socket better.
func (t *tuner) tune(c *net.TCPConn) {
	c.SetKeepAliveConfig(keepAlive(time.Minute))
	setUnsentLimit(c, leastUnsent)
	t.measure.Do(func() { t.sndbuf = betterSendBuffer() })
	if t.sndbuf > 0 {
		c.SetWriteBuffer(t.sndbuf)
	}
	if err := useBBR(c); err != nil {
		t.noBBR.Do(func() {
			t.log.Warn("BBR congestion control is not available, so links that lose packets will be slow", "reason", err)
		})
	}
}

// pace fits the limit on unsent bytes to what was sent in the last tick. TCP's
// own idea of the rate would be that of the first hop, if a proxy ends it there.
func (l *meteredConn) pace(sent int64) {
	if limit := int(min(max(sent/int64(tick/unsentTime), leastUnsent), mostUnsent)); limit != l.unsent {
		l.unsent = limit
		setUnsentLimit(l.tcp, limit)
	}
}

// A startupCheck gives BBR a second opinion on a boat's link.
//
// BBR doubles its rate until three round trips bring no gain, and from then on
// adds a quarter every eight. A few unlucky losses look like no gain, and leave
// a download at a tenth of the link's rate for ten seconds. So a start-up is
// believed only if it overflowed a queue, or if another one finds no more.
//
// BBR also forgets its rate in a pause (see bursts), so a connection that was fast may begin its next
// transfer at a crawl. A rate that has fallen by a third is doubted too, unless the path is congested.
type startupCheck struct {
	last cruise // when the rate was last judged
	seen cruise // at the last look
}

// hostDelay is what busy machines may add to a round trip that has no queue.
const hostDelay = 50 * time.Millisecond

type cruise struct {
	rate          uint64 // BBR's estimate, in bytes a second
	sent, resent  uint64 // bytes so far
	rtt, leastRTT time.Duration
}

func (s *startupCheck) review(c *net.TCPConn) {
	if now, ok := cruising(c); ok && s.doubts(now) {
		restartBBR(c)
	}
}

func (s *startupCheck) doubts(now cruise) bool {
	last, seen := s.last, s.seen
	switch s.seen = now; {
	case now.rate > last.rate+last.rate/5:
		s.last = now
		return !now.overflowedSince(last)
	case now.rate < last.rate-last.rate/3 && now.rtt <= 2*now.leastRTT+hostDelay:
		s.last = now
		return !now.overflowedSince(seen)
	}
	return false
}

// A headroomCheck does the same between stations, where what a connection can
// have changes by the second. In one stage of an epoch it shares the link with a
// hundred others, and in the next with two; BBR would take a minute to find out.
// So data that waits, on a path that shows neither a queue nor overflow, gets a new start-up.
type headroomCheck struct {
	since time.Time // data has been waiting, with BBR cruising
	then  cruise
}

// headroomTrips is how many round trips a path must have been calm for.
const headroomTrips = 3

func (h *headroomCheck) review(c *net.TCPConn) {
	if now, ok := cruising(c); !ok {
		h.since = time.Time{}
	} else if h.finds(now, time.Now()) {
		restartBBR(c)
	}
}

func (h *headroomCheck) finds(now cruise, at time.Time) bool {
	queued := now.rtt > now.leastRTT+now.leastRTT/4+10*time.Millisecond
	if h.since.IsZero() || queued {
		h.since, h.then = at, now
	}
	if at.Sub(h.since) < max(headroomTrips*now.leastRTT, 2*tick) {
		return false
	}
	h.since = time.Time{}
	return !now.overflowedSince(h.then)
}

// overflowedSince reports more loss than a long link has of itself.
func (now cruise) overflowedSince(then cruise) bool {
	return now.resent-then.resent > (now.sent-then.sent)/25
}

// Stations send in bursts, with pings between. BBR remembers a rate for ten round trips, so
// after a pause it goes by the first small sample: a connection that had 50 Mbit/s is paced at 0.1, and gains
// a quarter every eight round trips. One such connection in hundreds holds up a whole stage of an epoch.
// In its start-up BBR lowers neither rate nor window. So a start-up is begun when a burst has ended, which keeps
// its window for the next, and again when that begins, which puts off BBR's pause to measure the round trip.
type bursts struct {
	restart func() (drained bool)
	under   atomic.Bool // way
	ended   *time.Timer
}

const (
	burstBytes = 4 << 10
	burstGap   = 500 * time.Millisecond
)

func newBursts(restart func() (drained bool)) *bursts {
	b := &bursts{restart: restart}
	b.ended = time.AfterFunc(math.MaxInt64, b.end)
	b.ended.Stop()
	return b
}

func (b *bursts) write() {
	if !b.under.Swap(true) {
		b.restart()
	}
	b.ended.Reset(burstGap)
}

func (b *bursts) end() {
	if b.restart() {
		b.under.Store(false)
	} else {
		b.ended.Reset(burstGap)
	}
}
