package link

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater/internal/net/member"
)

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

// eventually waits for what happens in the background. The limit only ends a test that hangs.
func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("never happened: " + what)
		}
	}
}

var (
	echo   = Method{Name: "echo", Least: member.Reader}
	mirror = Method{Name: "mirror", Least: member.Reader, Bulk: true, MaxBytes: 1 << 40}
)

// A fleet is the nodes of one atlas. They share a book, as if rosters spread at once.
type fleet struct {
	t       testing.TB
	founder *member.Identity
	rosters *member.RosterStore
}

func newFleet(t testing.TB) *fleet {
	dir := t.TempDir()
	founder := must(member.Create(dir, 8))
	return &fleet{t, founder, must(member.OpenRosterStore(dir, founder.Atlas()))}
}

func (f *fleet) invite(r member.Role) *member.Identity {
	return must(member.Redeem(must(f.founder.Invite(r))))
}

func (f *fleet) node(r member.Role) *Node { return f.start(f.invite(r)) }

func (f *fleet) start(id *member.Identity) *Node {
	n := New(id, f.rosters, nil)
	f.t.Cleanup(func() { n.Close() })
	HandleCall(n, echo, func(_ context.Context, _ member.Member, text string) (string, error) { return text, nil })
	n.Handle(mirror, func(_ context.Context, s *Stream) error {
		_, err := io.Copy(streamConn{s}, s)
		return err
	})
	return n
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

func serve(n *Node) (addr string) {
	l := listen()
	go n.Serve(l)
	return l.Addr().String()
}

func (f *fleet) list(n *Node, addr string) {
	must(f.rosters.Merge(must(f.rosters.Roster().WithStation(n.self, addr, "", time.Now()))))
}

func (f *fleet) station() *Node {
	n := f.node(member.Station)
	f.list(n, serve(n))
	return n
}

// stationBehind starts a station whose listed address is a relay.
func (f *fleet) stationBehind() (*Node, *relay) {
	n := f.node(member.Station)
	r := newRelay(f.t, serve(n))
	f.list(n, r.Addr().String())
	return n, r
}

func at(n *Node) Target { return Target{ID: n.self.ID()} }

func callEcho(ctx context.Context, from *Node, to Target) error {
	got, err := Call[string, string](ctx, from, to, echo, "ahoy")
	if err == nil && got != "ahoy" {
		panic("the echo was " + got)
	}
	return err
}

// A relay forwards TCP connections, and can mistreat them.
type relay struct {
	net.Listener
	mu       sync.Mutex
	accepted int
	from     int     // connections before this one are stale
	stale    fault   // what happens to those
	all      fault   // and to every one
	upRate   float64 // bytes a second towards the station; 0 is no limit
}

type fault struct{ dropUp, dropDown, reset bool }

func newRelay(t testing.TB, to string) *relay {
	r := &relay{Listener: listen()}
	t.Cleanup(func() { r.Close() })
	go func() {
		for {
			near, err := r.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			r.set(func() {
				go r.forward(r.accepted, near, far, true)
				go r.forward(r.accepted, far, near, false)
				r.accepted++
			})
		}
	}()
	return r
}

func (r *relay) set(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// spoil applies a fault to the connections that exist now.
func (r *relay) spoil(f fault) { r.set(func() { r.from, r.stale = r.accepted, f }) }

func (r *relay) connections() (n int) {
	r.set(func() { n = r.accepted })
	return n
}

func (r *relay) forward(number int, from, to net.Conn, up bool) {
	defer from.Close()
	buf := make([]byte, 4<<10)
	for {
		n, err := from.Read(buf)
		var f fault
		var rate float64
		r.set(func() {
			if f, rate = r.all, r.upRate; number < r.from {
				f = r.stale
			}
		})
		drop := up && f.dropUp || !up && f.dropDown
		if err != nil || f.reset {
			if !drop {
				to.Close()
			}
			return
		}
		if up && rate > 0 {
			time.Sleep(time.Duration(float64(n) / rate * float64(time.Second)))
		}
		if !drop {
			to.Write(buf[:n])
		}
	}
}
