package link

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// Waits follow the link. Its lag is how long the first flight of a handshake took there and back, if the link is slow, and
// otherwise 0. That covers a long way, a thin link, and a proxy that answers a SYN by itself. Only boats and readers
// measure it. They tell the other end in a tie, so only a connection with a tether has one.
const (
	slowTrip = 500 * time.Millisecond
	mostLag  = 10 * time.Second
	// ThinLag is the lag from which a link is taken to be thin, and not only long: a full packet may take seconds.
	ThinLag = time.Second
	// A slow link's frames wait for this share of its lag, so that they go in fewer packets.
	holdShare = 16

	// In lags: how long a quiet end waits to ping, a dial has the link to itself, and a peer may be silent beyond the usual.
	pingLags, turnLags, silentLags = 3, 4, 8
	// mostPatience bounds that silence. It is also how long a tether waits for a socket on a link that is known to drop.
	mostPatience = time.Minute
	// turnTick is how often a dial looks whether it must give way.
	turnTick = 50 * time.Millisecond
	// longestDial bounds a handshake that keeps moving.
	longestDial = 2 * time.Minute
)

// lagOf takes the round trips of a SYN and of a flight. The second alone must be longer to count, as a busy station adds to it.
func lagOf(syn, trip time.Duration) time.Duration {
	if trip = max(trip, syn); syn < slowTrip && trip < ThinLag {
		return 0
	}
	return min(trip, mostLag)
}

func (m *mender) lagOrZero() time.Duration {
	if m == nil {
		return 0
	}
	return time.Duration(m.lag.Load())
}

func (c *conn) lag() time.Duration { return c.over.lagOrZero() }

func (c *conn) roundTrip() time.Duration { return max(c.rtt, c.lag()) }

// Lag is the round trip of a small message if the stream's link is slow, and otherwise 0.
func (s *Stream) Lag() time.Duration { return s.over.lagOrZero() }

// Tethered reports whether the stream's link is slow, or has been dropping.
func (s *Stream) Tethered() bool { return s.over != nil }

// Step is how many bytes show that the stream moves: a few seconds' worth on the slowest link of its kind.
func (s *Stream) Step() int {
	if s.Lag() > 0 {
		return leastRecord / 2
	}
	return frameSize
}

// frameAfter returns the most data for the next frame of a stream that has sent so much. HTTP/2 passes on only whole
// frames, so a large one hides a slow link's progress, holds up other streams, and is lost if the process ends.
func (c *conn) frameAfter(sent int64) int {
	switch {
	case c.over != nil:
		return int(min(max(sent/recordShare, leastRecord), frameSize))
	case c.client != nil && c.node.self.Role() != member.Station: // a thin uplink may not have shown itself yet
		return int(min(max(2*sent/recordShare, leastRecord), frameSize))
	}
	return frameSize
}

// Lag is that of the link, as a boat or reader last measured it.
func (n *Node) Lag() time.Duration { return n.conditions.lag() }

// staleAfter is how long c may be quiet before it may have died unseen.
func (c *conn) staleAfter() time.Duration { return staleAfter + (pingLags+2)*c.lag() }

func (c *conn) isStale() bool { return c.line.quiet() >= c.staleAfter() }

// patience is how long c may be silent, if it runs over a tether. The end that was dialled leaves the decision to the other.
func (c *conn) patience() time.Duration {
	switch m := c.over; {
	case m == nil:
		return 0
	case !m.dialled || c.node.conditions.keepsDropping(c.peer.ID):
		return mostPatience
	}
	return min(seaTimeout+silentLags*max(c.lag()-slowTrip, 0), mostPatience)
}

// Excuses returns a function that reports whether this node's link, and not a member, is the likely reason why an answer
// is late. That is so if the link is slow, and has been busy since the last look or has hardly had the time; or if it keeps
// dropping, and may be down now. It is never so on a good link.
func (n *Node) Excuses(id member.ID) func() bool {
	var looked atomic.Int64
	moved := func(c *conn) int64 {
		now := c.line.received.Load() + c.line.sent.Load()
		return now - looked.Swap(now)
	}
	began := time.Now()
	if c := n.pooled(Target{ID: id}, false); c != nil {
		moved(c)
	}
	return func() bool {
		c := n.pooled(Target{ID: id}, false)
		if c == nil || c.mender == nil {
			return c == nil && n.slowDials.areMoving(turnLags*n.Lag())
		}
		slow := c.lag() > 0 && (moved(c) >= leastRecord/2 || time.Since(began) < silentLags*c.lag())
		return slow || (c.mender.dialing.Load() || c.isStale()) && n.conditions.keepsDropping(id)
	}
}

// slowDials has the dials on a slow link take turns. The first to be answered is usually the only one needed.
type slowDials struct {
	turn  atomic.Pointer[flight] // whose handshake is under way
	moved atomic.Pointer[time.Time]
}

// areMoving reports whether a slow dial has got further within d.
func (s *slowDials) areMoving(d time.Duration) bool {
	at := s.moved.Load()
	return at != nil && time.Since(*at) < d
}

// slowDialLives reports whether one has got further within its timeout. Its answers may be behind those of many other dials.
func (n *Node) slowDialLives() bool { return n.slowDials.areMoving(seaTimeout + turnLags*n.Lag()) }

// givesWay reports whether another flight has the link. That may have reached a station which is stopped, so it must move.
func (f *flight) givesWay() bool {
	other := f.node.slowDials.turn.Load()
	return other != nil && other != f && f.node.slowDialLives()
}

// pace measures the lag of a handshake that is about to begin, and holds it back while another has a slow link.
func (f *flight) pace(s *shaken, heard func()) (end func()) {
	n, dials, l := f.node, &f.node.slowDials, s.socket
	note := func(trip time.Duration) {
		if s.lag = lagOf(s.rtt, trip); s.lag > 0 {
			n.conditions.noteLag(max(s.lag, n.Lag()))
			dials.moved.Store(new(time.Now()))
			f.moved.Store(max(f.moved.Load(), 1+l.received.Load()))
		}
	}
	if s.rtt >= slowTrip {
		for f.givesWay() && op.Sleep(f.ctx, turnTick) == nil {
		}
		if f.ctx.Err() != nil {
			return func() {}
		}
		dials.turn.Store(f)
		note(s.rtt)
	}
	began, trip := time.Now(), time.Duration(0)
	l.onHeard = func() {
		trip = cmp.Or(trip, time.Since(began))
		if note(trip); s.lag > 0 {
			heard()
		}
	}
	return func() { // by then the dials that are no longer needed have ended
		time.AfterFunc(rejoinTime, func() { dials.turn.CompareAndSwap(f, nil) })
	}
}

// A dialTimer runs out once the dial timeout has passed, and no slow dial has moved for a while.
type dialTimer struct {
	mu    sync.Mutex
	timer *time.Timer // nil once it is stopped
}

func (n *Node) afterDialTimeout(f func()) *dialTimer {
	d, began := new(dialTimer), time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.timer = time.AfterFunc(n.dialTimeout(), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.timer == nil {
			return
		} else if time.Since(began) < longestDial && n.slowDialLives() {
			d.timer.Reset(time.Second)
		} else {
			f()
		}
	})
	return d
}

func (d *dialTimer) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}
