package link

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// A dialler that wants a tether sends a tie in place of HTTP/2's preface, which begins with a P.
const (
	tieMark   = 0xfe // for a new one
	retieMark = 0xfd // for a new socket of an old one
)

// A tie is that mark, the tether's name, the link's lag in tenths of a second, and a uvarint of the bytes that have arrived.
type tie struct {
	again    bool
	name     tetherName
	lag      time.Duration
	received int64
}

type tetherName [6]byte // it need only differ from the others of its member

const lagUnit = 100 * time.Millisecond

func (t tie) encode() []byte {
	mark := byte(tieMark)
	if t.again {
		mark = retieMark
	}
	b := append(append([]byte{mark}, t.name[:]...), byte(min(t.lag, mostLag)/lagUnit))
	return binary.AppendUvarint(b, uint64(t.received))
}

func readTie(in *bufio.Reader) (t tie, err error) {
	var start [1 + len(t.name) + 1]byte
	if _, err := io.ReadFull(in, start[:]); err != nil {
		return t, err
	}
	received, err := binary.ReadUvarint(in)
	t = tie{start[0] == retieMark, tetherName(start[1:]), min(time.Duration(start[len(start)-1])*lagUnit, mostLag), int64(received)}
	if err == nil && (t.received < 0 || !t.again && (start[0] != tieMark || received > 0)) {
		err = errGarbledTether
	}
	return t, err
}

// A mender keeps a connection's tether supplied with sockets.
type mender struct {
	*tether
	conn    *conn
	name    tetherName
	dialled bool
	dialing atomic.Bool
	tied    atomic.Int64 // sockets so far
}

// newTethered returns a connection over its first socket.
func (n *Node) newTethered(first *leg, p peer, rtt time.Duration, t tie, dialled bool) *conn {
	m := &mender{name: t.name, dialled: dialled}
	m.tether = &tether{Conn: first.socket, all: &n.tethers, lost: m.lost}
	m.lag.Store(int64(t.lag))
	m.changed.L = &m.mu
	c := n.newConn(m.tether, newLine(m.tether), p, rtt)
	c.mender, c.over, m.conn = m, m, c
	c.out.hold = func() time.Duration { return c.lag() / holdShare }
	n.tethers.count.Add(1)
	context.AfterFunc(c.ctx, func() { n.tethers.count.Add(-1) })
	_ = m.tieOn(first) // it has nothing to disagree about
	return c
}

func (m *mender) tieOn(l *leg) error {
	l.socket.above.Store(m.conn.line)
	l.socket.thin.Store(m.isThin() && l.socket.tcp != nil)
	l.socket.tuneForSea()
	m.tied.Add(1)
	return m.attach(l)
}

// dialled makes a connection of a socket that this node has dialled. It gets a tether if the link seems to need one.
func (n *Node) dialled(s shaken) *conn {
	if s.lag > 0 || s.peer.Role == member.Station { // a neighbour says nothing of the link to the shore
		n.conditions.noteLag(s.lag)
	}
	if n.self.Role() == member.Station || s.lag == 0 && !n.conditions.dropsWith(s.peer.ID) {
		return n.newConn(s.secure, s.socket, s.peer, s.rtt)
	}
	t, began := tie{lag: s.lag}, time.Now()
	rand.Read(t.name[:])
	first := newLeg(s.secure, bufio.NewReaderSize(s.secure, 16), s.socket, 0)
	first.prefix = t.encode()
	c := n.newTethered(first, s.peer, s.rtt, t, true)
	c.known.Store(t.lag >= ThinLag && s.secure.ConnectionState().DidResume)
	c.mender.greeted = func() { // the handshake may have been held up by a lost packet, or a busy station
		if lag := lagOf(s.rtt, time.Since(began)); c.mender.tied.Load() == 1 && lag < min(t.lag, ThinLag) {
			c.mender.lowerLag(lag)
			s.socket.thin.Store(false)
			n.conditions.noteLag(lag)
		}
	}
	return c
}

// accepted makes a connection of a socket that a boat or reader has dialled. It returns nil if that has gone on with an old one.
func (n *Node) accepted(s shaken) (*conn, error) {
	in := bufio.NewReaderSize(s.secure, 16)
	start, err := in.Peek(1)
	if err != nil {
		return nil, err
	} else if start[0] != tieMark && start[0] != retieMark {
		n.endStaleTethers(s.peer.ID)
		return n.newConn(peeked{s.secure, in}, s.socket, s.peer, s.rtt), nil
	}
	t, err := readTie(in)
	if err != nil {
		return nil, err
	}
	l := newLeg(s.secure, in, s.socket, t.received)
	if !t.again {
		n.endStaleTethers(s.peer.ID)
		return n.newTethered(l, s.peer, s.rtt, t, false), nil
	}
	l.owesAck, err = true, errors.New("its connection has ended")
	for _, m := range n.tethersOf(s.peer.ID) {
		if m.name == t.name {
			err = m.tieOn(l)
		}
	}
	if err != nil {
		sayBye(s.secure)
	}
	return nil, err
}

// peeked is a connection of which something has been read ahead.
type peeked struct {
	net.Conn
	in *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.in.Read(b) }

// tethersOf lists those that a member has dialled.
func (n *Node) tethersOf(id member.ID) (all []*mender) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns[id] {
		all = append(all, c.mender)
	}
	return slices.DeleteFunc(all, func(m *mender) bool { return m == nil || m.dialled })
}

// endStaleTethers stops waiting for a member that has begun afresh.
func (n *Node) endStaleTethers(id member.ID) {
	for _, m := range n.tethersOf(id) {
		if m.socket() == nil || m.conn.isStale() {
			m.conn.fail(errReplaced)
		}
	}
}

// smallRest is more than pings and window updates leave unacknowledged.
const smallRest = 256

// lost takes the failure of the socket. A connection with nothing under way just ends, as a new one costs no more.
func (m *mender) lost(cause error) {
	c := m.conn
	switch tied := m.tied.Load(); {
	case !c.watch.isBusy() && (m.dialled || m.inDoubt() <= smallRest && c.isStale()):
		c.fail(cause)
	case m.dialled:
		c.noteDrop()
		m.mend()
	default:
		time.AfterFunc(mostPatience, func() {
			if m.tied.Load() == tied {
				c.fail(cause)
			}
		})
	}
}

// mend has a new socket dialled, unless that is being done. It stops if the old one turns out to be alive.
func (m *mender) mend() {
	if !m.dialled || m.dialing.Swap(true) {
		return
	}
	go func() {
		c := m.conn
		needed := func() bool { return c.ctx.Err() == nil && (m.socket() == nil || c.isStale()) }
		for began, pause := time.Now(), synSpacing; needed(); pause = min(2*pause, time.Second) {
			err := m.redial(needed)
			if err == nil {
				break
			} else if m.socket() == nil && !m.mayPass(err, time.Since(began)) {
				c.fail(err)
			}
			_ = op.Sleep(c.ctx, pause)
		}
		if m.dialing.Store(false); c.ctx.Err() == nil && m.socket() == nil {
			m.mend() // the new one has broken already
		}
	}()
}

// mayPass reports whether a failed dial is likelier to be the link's doing than the end of the peer. Something on the way may
// refuse connections for a moment, but that is believed only of a link that keeps dropping.
func (m *mender) mayPass(err error, tried time.Duration) bool {
	if errors.Is(err, syscall.ENETUNREACH) {
		return true // until the watch gives up
	}
	return !errors.Is(err, ErrDenied) && tried < seaTimeout && m.conn.node.conditions.keepsDropping(m.conn.peer.ID)
}

func (m *mender) redial(needed func() bool) error {
	c := m.conn
	f := c.node.newFlight(flightKey{to: Target{c.peer.ID, c.addr}})
	defer f.cancel()
	go func() {
		for op.Sleep(f.ctx, time.Second) == nil && needed() {
			f.nudge() // the link may have been cut under a handshake
		}
		f.cancel()
	}()
	s, err := f.race()
	if err != nil {
		return err
	}
	l := newLeg(s.secure, bufio.NewReaderSize(s.secure, 16), s.socket, -1)
	l.prefix = tie{true, m.name, time.Duration(m.lag.Load()), m.detach()}.encode()
	l.resumed = func() {
		if !c.isWithNeighbour() {
			c.node.conditions.noteMend()
		}
	}
	if err = m.tieOn(l); err != nil {
		s.socket.Close()
	}
	return err
}
