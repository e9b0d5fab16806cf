package link

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Bytes of headers in a packet: IP, and TCP with timestamps.
const (
	v4Headers, v6Headers = 52, 72
	synOptions           = 8    // more, in the first packet each way
	usualPayload         = 1400 // of a full packet, where the system doesn't count them
)

// A load is bytes on a link, each way.
type load struct{ sent, received int64 }

func (a load) plus(b load) load { return load{a.sent + b.sent, a.received + b.received} }

// A meter counts what a node's sockets cost on their link. The zero value has counted nothing.
type meter struct {
	mu     sync.Mutex
	open   map[*meteredConn]bool
	closed load
	limit  atomic.Pointer[limit]
}

// Carried counts all the bytes that this node has put on its link and taken off it, as a carrier would bill them: with the
// headers of packets, acknowledgements, dials, handshakes and what was sent again. It misses only incoming data that was
// lost or came twice. It takes a system call for each open socket.
func (n *Node) Carried() (sent, received int64) {
	m := &n.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.closed
	for l := range m.open {
		total = total.plus(l.load())
	}
	return total.sent, total.received
}

func (m *meter) add(l *meteredConn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[*meteredConn]bool{}
	}
	m.open[l] = true
}

// remove takes the last reading of a socket that is about to be closed, which takes two more packets out and one in.
func (m *meter) remove(l *meteredConn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open[l] {
		delete(m.open, l)
		m.closed = m.closed.plus(l.load()).plus(load{2 * l.headers(), l.headers()})
	}
}

// unanswered counts a dial that came to nothing. The system repeats its first packet once a second.
func (m *meter) unanswered(lasted time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed.sent += (1 + int64(lasted/time.Second)) * (v4Headers + synOptions)
}

func (l *meteredConn) headers() int64 {
	if addr, ok := l.RemoteAddr().(*net.TCPAddr); ok && addr.IP.To4() == nil {
		return v6Headers
	}
	return v4Headers
}

func (l *meteredConn) load() load {
	payload, packets := socketLoad(l.tcp)
	if packets == (load{}) { // each full packet is acknowledged by half an empty one
		payload = load{l.sent.Load(), l.received.Load()}
		out, in := 2+payload.sent/usualPayload, 2+payload.received/usualPayload
		packets = load{out + in/2, in + out/2}
	}
	return payload.plus(load{packets.sent*l.headers() + synOptions, packets.received*l.headers() + synOptions})
}
