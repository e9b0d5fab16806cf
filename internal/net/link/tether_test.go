package link

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
	"tidewater/test/corpus"
)

// boatThatHasDropped returns one whose next connection gets a tether.
func (f *fleet) boatThatHasDropped() *Node {
	n := f.node(member.Boat)
	n.conditions.noteDrop(member.ID{})
	return n
}

// cutAfter serves a node, and breaks each socket after as many bytes as next says, in and out together.
func (f *fleet) cutAfter(n *Node, next func() int) {
	l := listen()
	go n.Serve(cuttingListener{l, next})
	f.list(n, l.Addr().String())
}

type cuttingListener struct {
	net.Listener
	next func() int
}

func (l cuttingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &cutSocket{c, io.LimitedReader{R: c, N: int64(l.next())}, l.next()}, nil
}

type cutSocket struct {
	net.Conn
	in  io.LimitedReader
	out int
}

func (c *cutSocket) Read(p []byte) (int, error) { return c.in.Read(p) }

func (c *cutSocket) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:min(len(p), c.out)])
	if c.out -= n; err == nil && n < len(p) {
		err = errors.Join(io.ErrShortWrite, c.Close())
	}
	return n, err
}

func TestTether_carries_a_stream_over_cuts_at_any_byte(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f, dice := newFleet(t), rand.New(rand.NewPCG(seed, 0))
		boat, station := f.boatThatHasDropped(), f.node(member.Station)
		sockets := 0
		f.cutAfter(station, func() int {
			if sockets++; sockets <= 4 { // until one has been mended, a broken handshake is taken for the station's death
				return 50_000
			}
			return dice.IntN(30_000)
		})
		want := make([]byte, 1<<20)
		rand.NewChaCha8([32]byte{byte(seed)}).Read(want)
		s := must(boat.Open(t.Context(), at(station), mirror))
		go func() {
			s.Write(want)
			s.CloseSend()
		}()
		if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("seed %d: %d bytes came back: %v", seed, len(got), err)
		}
		if boat.Requests() != 1 {
			t.Errorf("seed %d: the request was repeated", seed)
		}
		boat.Close()
		station.Close()
		if kept := boat.tethers.bytes.Load() + station.tethers.bytes.Load(); kept != 0 {
			t.Errorf("seed %d: %d bytes still count as kept", seed, kept)
		}
	}
}

// waiting opens a stream whose handler waits for its end, and returns a channel that is closed then.
func waiting(t *testing.T, from, to *Node) (*Stream, <-chan struct{}) {
	m, ended := Method{Name: "wait", Least: member.Reader}, make(chan struct{})
	to.Handle(m, func(ctx context.Context, s *Stream) error {
		defer close(ended)
		s.Send("ready")
		<-ctx.Done()
		return nil
	})
	s := must(from.Open(t.Context(), at(to), m))
	check(t, s.Recv(new(string)))
	return s, ended
}

func TestTether(t *testing.T) {
	together(t, map[string]func(*testing.T){
		"comes only after a transfer is cut": func(t *testing.T) {
			f := newFleet(t)
			boat := f.node(member.Boat)
			station, relay := f.stationBehind()
			s, _ := waiting(t, boat, station)
			if s.over != nil {
				t.Error("a good link has a tether")
			}
			relay.spoil(fault{reset: true})
			if err := s.Recv(new(string)); !errors.Is(err, op.ErrUnreachable) {
				t.Fatal(err)
			}
			if s, _ = waiting(t, boat, station); s.over == nil {
				t.Error("a link that has dropped has none")
			}
		},
		"is mended when its socket goes silent": func(t *testing.T) {
			f := newFleet(t)
			boat := f.boatThatHasDropped()
			station, relay := f.stationBehind()
			s := must(boat.Open(t.Context(), at(station), mirror))
			for range 2 {
				check(t, s.Send("ahoy"))
				check(t, s.Recv(new(string)))
				relay.spoil(fault{dropUp: true, dropDown: true})
			}
		},
		"ends with its station": func(t *testing.T) {
			f := newFleet(t)
			boat, station := f.boatThatHasDropped(), f.station()
			s, _ := waiting(t, boat, station)
			station.Close()
			if err := s.Recv(new(string)); err == nil || boat.conditions.keepsDropping(station.self.ID()) {
				t.Errorf("the stream gave %v", err)
			}
		},
		"is not mended for a revoked member": func(t *testing.T) {
			f := newFleet(t)
			boat := f.boatThatHasDropped()
			station, relay := f.stationBehind()
			_, ended := waiting(t, boat, station)
			relay.set(func() { relay.all = fault{dropUp: true, dropDown: true} })
			f.revoke(boat)
			relay.set(func() { relay.all = fault{} })
			<-ended
			eventually(t, "the boat was told", func() bool { return errors.Is(callEcho(t.Context(), boat, at(station)), ErrDenied) })
		},
		"makes way for its member's next connection": func(t *testing.T) {
			f := newFleet(t)
			boat := f.boatThatHasDropped()
			station, relay := f.stationBehind()
			_, ended := waiting(t, boat, station)
			held := station.tethersOf(boat.self.ID())[0]
			relay.spoil(fault{dropUp: true, dropDown: true})
			boat.Close()
			held.detach()
			check(t, callEcho(t.Context(), f.start(boat.self), at(station)))
			if cause := context.Cause(held.conn.ctx); cause != errReplaced {
				t.Fatalf("the old connection has ended with %v", cause)
			}
			<-ended
		},
	})
}

func (f *fleet) revoke(n *Node) {
	must(f.rosters.Merge(must(f.rosters.Roster().WithRevoked(f.founder, must(member.ParseID(n.self.ID().String()))))))
}

// Whatever comes, a tether passes on no more than came, and keeps its own count.
func FuzzTetherRecords(f *testing.F) {
	corpus.Add(f, []byte("\x00\x02hi\x80\x01\x03\x80\x03\x05\x00\x01!\x80\x02"))
	corpus.Add(f, []byte("\xffdenied"))
	f.Fuzz(func(t *testing.T, records []byte) {
		near, far := net.Pipe()
		defer far.Close()
		tr := &tether{all: new(tetherMemory), unacked: make([]byte, 5)}
		tr.changed.L, tr.lost = &tr.mu, func(error) { tr.Close() }
		tr.leg = &leg{socket: newLine(near), out: io.Discard, in: bufio.NewReader(bytes.NewReader(records)), next: 5}
		got, _ := io.ReadAll(tr)
		if len(got) > len(records) || int64(len(got)) != tr.received || tr.base < 0 || tr.base > 5 {
			t.Errorf("%d bytes were passed on, %d counted, and %d taken as delivered", len(got), tr.received, tr.base)
		}
	})
}

func FuzzTie(f *testing.F) {
	corpus.Add(f, tie{name: tetherName{1}, lag: slowTrip}.encode())
	corpus.Add(f, tie{again: true, received: 1 << 40}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := readTie(bufio.NewReader(bytes.NewReader(data)))
		if err != nil {
			return
		}
		if again, err := readTie(bufio.NewReader(bytes.NewReader(got.encode()))); err != nil || again != got || got.received < 0 || got.lag > mostLag {
			t.Errorf("read %+v, and then %+v: %v", got, again, err)
		}
	})
}
