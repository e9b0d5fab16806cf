package tidewater

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/test/testnet"
)

// These tests run whole peers in one process, each with its own folder and real
// sockets. They assert answers and byte counts, never times.

// patient is for what must succeed, however busy the machine; hasty for what must be unreachable.
var (
	patient = WithTimeout(context.Background(), time.Minute)
	hasty   = WithTimeout(context.Background(), 300*time.Millisecond)
)

// must unwraps a result. Its panic shows the failing line.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// A fleet is the peers of one atlas. Its first station holds the key.
type fleet struct {
	t        testing.TB
	stations []*testPeer
	loaded   string // the root that load made
}

// A testPeer is a peer that can be restarted, behind a gate.
type testPeer struct {
	*Peer
	t    testing.TB
	dir  string
	gate *gate
}

func newFleet(t testing.TB, stations, segmentBits int) *fleet {
	founder := &testPeer{t: t, dir: t.TempDir()}
	founder.adopt(Init(founder.dir, segmentBits, founder.options()))
	f := &fleet{t: t, stations: []*testPeer{founder.serve(ServeOptions{ManualSync: true})}}
	for len(f.stations) < stations {
		f.stations = append(f.stations, f.join("station").serve(ServeOptions{ManualSync: true}))
	}
	f.awaitCopies()
	return f
}

// join returns a new member that is not serving.
func (f *fleet) join(role string) *testPeer {
	p, founder := &testPeer{t: f.t, dir: f.t.TempDir()}, f.stations[0]
	p.adopt(Join(patient, p.dir, must(founder.Invite(patient, role)), founder.addr(), p.options()))
	return p
}

func (f *fleet) awaitCopies() {
	f.t.Helper()
	for _, s := range f.stations {
		eventually(f.t, "the stations agreed and had all their copies", func() bool {
			st := must(s.Status(patient))
			return len(st.Stations) == len(f.stations) && st.Replicated && st.Base == must(f.stations[0].Status(patient)).Base
		})
	}
}

// load settles the sightings from 0 to n.
func (f *fleet) load(n int) {
	must(f.stations[0].Import(patient, sightings(0, n), ImportOptions{}))
	f.loaded = f.stations[0].sync().Root
}

// cutOff shuts or opens every station's gate.
func (f *fleet) cutOff(shut bool) {
	for _, s := range f.stations {
		s.gate.setShut(shut)
	}
}

func (p *testPeer) options() Options {
	return Options{Log: slog.New(slog.NewTextHandler(p.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))}
}

func (p *testPeer) adopt(peer *Peer, err error) {
	p.t.Helper()
	check(p.t, err)
	p.Peer = peer
	p.t.Cleanup(func() { check(p.t, peer.Close()) })
}

func (p *testPeer) serve(o ServeOptions) *testPeer {
	p.gate = &gate{Listener: testnet.Listen(), conns: map[*gatedConn]bool{}}
	check(p.t, p.Serve(p.gate, o))
	return p
}

func (p *testPeer) addr() string { return p.gate.Addr().String() }

func (p *testPeer) restart() {
	check(p.t, p.Close())
	p.adopt(Open(p.dir, p.options()))
}

func (p *testPeer) commit(edits ...string) string {
	p.t.Helper()
	c, err := p.Commit(patient, strings.NewReader(strings.Join(edits, "\n")), CommitOptions{})
	check(p.t, err)
	return c.Root
}

func (p *testPeer) sync() SyncResult { return p.syncWith("") }

func (p *testPeer) syncWith(addr string) SyncResult {
	p.t.Helper()
	result, err := p.Sync(patient, SyncOptions{Peer: addr})
	check(p.t, err)
	return result
}

// ask returns an answer's lines, sorted.
func (p *testPeer) ask(ctx context.Context, q Query) ([]string, error) {
	var out bytes.Buffer
	_, err := p.Query(ctx, q, &out)
	return slices.Sorted(strings.Lines(out.String())), err
}

// answers checks that p answers q as another peer's scan of a root does, and not with nothing.
func (p *testPeer) answers(q Query, other *testPeer, root string) {
	p.t.Helper()
	got, err := p.ask(patient, q)
	check(p.t, err)
	want := must(other.ask(patient, Query{Filter: q.Filter, Root: root, Scan: true}))
	if len(want) == 0 || !slices.Equal(got, want) {
		p.t.Fatalf("%+v gave %d records, which are not the %d of a scan", q, len(got), len(want))
	}
}

func (p *testPeer) has(id string) bool {
	_, err := p.Get(patient, id, "")
	if !errors.Is(err, ErrNotFound) {
		check(p.t, err)
	}
	return err == nil
}

// received returns how many bytes reach p while f runs.
func (p *testPeer) received(f func()) int64 {
	_, before := p.node.Traffic()
	f()
	_, after := p.node.Traffic()
	return after - before
}

// Sighting n lies at longitude n%20.
var (
	west = Filter{BBox: "0,0,5,20"}
	east = Filter{BBox: "15,0,20,20"}
)

func idOf(n int) string { return fmt.Sprintf("r%07d", n*7919%1000003) }

// noiseBytes is how much of each sighting no codec can shrink.
const noiseBytes = 48

func noise(seed, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(b)
	return b
}

func sighting(n int) string {
	return fmt.Sprintf(`{"occurrenceID":%q,"scientificName":"Species %d","decimalLongitude":%d.5,"decimalLatitude":%d.5,"eventDate":"%d-06","tag":"%x"}`,
		idOf(n), n%7, n%20, n/20%20, 1950+n%70, noise(n, noiseBytes))
}

func sightings(from, to int) *bytes.Buffer {
	var b bytes.Buffer
	for n := from; n < to; n++ {
		b.WriteString(sighting(n) + "\n")
	}
	return &b
}

func put(n int) string { return `{"op":"put","doc":` + sighting(n) + `}` }
func patch(n int, set string) string {
	return `{"op":"patch","id":"` + idOf(n) + `","set":{` + set + `}}`
}
func remove(n int) string { return `{"op":"delete","id":"` + idOf(n) + `"}` }

func puts(from, to int) (edits []string) {
	for n := from; n < to; n++ {
		edits = append(edits, put(n))
	}
	return edits
}

// A gate is a listener whose connections can be cut.
type gate struct {
	net.Listener

	mu    sync.Mutex
	conns map[*gatedConn]bool
	shut  bool
	trap  *trap

	paused sync.RWMutex // while it is locked, nothing that arrives is passed on
}

// A trap cuts every connection once, when so many more bytes have passed one way.
type trap struct {
	inward bool
	bytes  int
	// On loopback all those bytes can pass before any is looked at, which no real
	// link allows. So the cut waits until the receiver has stored so many more chunks.
	receiver *testPeer
	chunks   int64
	thenShut bool
	sprung   bool
}

func (g *gate) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &gatedConn{conn, g}
		g.mu.Lock()
		shut := g.shut
		g.conns[c] = true
		g.mu.Unlock()
		if !shut {
			return c, nil
		}
		conn.Close()
	}
}

func (g *gate) setShut(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shut = shut; shut {
		g.cut()
	}
}

func (g *gate) cut() {
	for c := range g.conns {
		c.Conn.Close()
	}
	clear(g.conns)
}

// arm sets a trap, and returns a function that reports whether it was sprung.
func (g *gate) arm(t trap) (sprung func() bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	t.chunks += t.receiver.store.Stats().ChunksWritten
	g.trap = &t
	return func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return t.sprung
	}
}

func (g *gate) passed(inward bool, n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if t := g.trap; t != nil && t.inward == inward {
		if t.bytes -= n; t.bytes <= 0 {
			for deadline := time.Now().Add(time.Second); t.receiver.store.Stats().ChunksWritten < t.chunks; time.Sleep(time.Millisecond) {
				if time.Now().After(deadline) {
					return // the receiver needs more to go on, so one more step passes
				}
			}
			g.trap, g.shut, t.sprung = nil, t.thenShut, true
			g.cut()
		}
	}
}

type gatedConn struct {
	net.Conn
	gate *gate
}

// gateStep is the most that passes between two looks at the trap.
const gateStep = 4 << 10

func (c *gatedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), gateStep)])
	c.gate.paused.RLock()
	defer c.gate.paused.RUnlock()
	c.gate.passed(true, n)
	return n, err
}

func (c *gatedConn) Write(p []byte) (written int, err error) {
	for step := range slices.Chunk(p, gateStep) {
		n, err := c.Conn.Write(step)
		if written += n; err != nil {
			return written, err
		}
		c.gate.passed(false, n)
	}
	return written, nil
}
