package harness

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Gate is a listener whose connections can be cut.
type Gate struct {
	net.Listener

	mu    sync.Mutex
	conns map[*gatedConn]bool
	shut  bool
	trap  *Trap
	meter *Meter

	Paused sync.RWMutex // while it is locked, nothing that arrives is passed on
}

// A Trap cuts every connection once, when so many more bytes have passed one way.
type Trap struct {
	Inward bool
	Bytes  int
	// On loopback all those bytes can pass before any is looked at, which no real
	// link allows. So the cut waits until the receiver has stored so many more chunks.
	Receiver *TestPeer
	Chunks   int64
	ThenShut bool
	sprung   bool
}

func (g *Gate) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &gatedConn{Conn: conn, gate: g}
		g.mu.Lock()
		shut := g.shut
		g.conns[c] = true
		if c.meter = g.meter; c.meter != nil && !shut {
			c.meter.Connections.Add(1)
		}
		g.mu.Unlock()
		if !shut {
			return c, nil
		}
		conn.Close()
	}
}

func (g *Gate) SetShut(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shut = shut; shut {
		g.cut()
	}
}

// Forget breaks the open connections without a reset, as a NAT does. New ones work.
func (g *Gate) Forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for c := range g.conns {
		c.forgotten.Store(true)
	}
}

func (g *Gate) cut() {
	for c := range g.conns {
		c.Conn.Close()
	}
	clear(g.conns)
}

// Arm sets a trap, and returns a function that reports whether it was sprung.
func (g *Gate) Arm(t Trap) (sprung func() bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	t.Chunks += t.Receiver.Core().Store.Stats().ChunksWritten
	g.trap = &t
	return func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return t.sprung
	}
}

func (g *Gate) passed(inward bool, n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.trap; t != nil && t.Inward == inward {
		if t.Bytes -= n; t.Bytes <= 0 {
			for deadline := time.Now().Add(time.Second); t.Receiver.Core().Store.Stats().ChunksWritten < t.Chunks; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					return // the receiver needs more to go on, so one more step passes
				}
			}
			g.trap, g.shut, t.sprung = nil, t.ThenShut, true
			g.cut()
		}
	}
}

// A Meter counts what passes some gates. If Ration is set, it cuts each connection that has carried so much one way.
type Meter struct {
	Ration               int64
	ThenShut             bool
	OnCut                func() // may be nil
	In, Out, Connections atomic.Int64
}

// SetMeter cuts the open connections, and has m count the new ones.
func (g *Gate) SetMeter(m *Meter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.meter = m
	g.cut()
}

// count notes bytes that have passed one way, of which the connection has then carried own.
func (c *gatedConn) count(all, own *atomic.Int64, n int) {
	all.Add(int64(n))
	m := c.meter
	if own.Add(int64(n)) < m.Ration || m.Ration == 0 {
		return
	}
	c.rationed.Do(func() {
		if m.OnCut != nil {
			m.OnCut()
		}
		if m.ThenShut {
			c.gate.SetShut(true)
		}
		c.Conn.Close()
	})
}

type gatedConn struct {
	meter    *Meter // may be nil
	in, out  atomic.Int64
	rationed sync.Once
	net.Conn
	gate      *Gate
	forgotten atomic.Bool
}

func (c *gatedConn) Close() error {
	if c.forgotten.Load() { // the other end must not hear of it
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// gateStep is the most that passes between two looks at the trap.
const gateStep = 4 << 10

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), gateStep)])
	for ; c.forgotten.Load(); _, err = c.Conn.Read(p) {
		if err != nil {
			return 0, err
		}
	}
	c.gate.Paused.RLock()
	defer c.gate.Paused.RUnlock()
	if c.gate.passed(true, n); c.meter != nil {
		c.count(&c.meter.In, &c.in, n)
	}
	return n, err
}

func (c *gatedConn) Write(p []byte) (written int, err error) {
	if c.forgotten.Load() {
		return len(p), nil
	}
	for step := range slices.Chunk(p, gateStep) {
		n, err := c.Conn.Write(step)
		if written += n; err != nil {
			return written, err
		}
		if c.gate.passed(false, n); c.meter != nil {
			c.count(&c.meter.Out, &c.out, n)
		}
	}
	return written, nil
}
