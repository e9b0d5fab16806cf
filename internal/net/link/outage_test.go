package link

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/member"
)

// together runs subtests that mostly sleep all at once, whatever -parallel says.
func together(t *testing.T, tests map[string]func(*testing.T)) {
	t.Parallel()
	var all sync.WaitGroup
	for name, test := range tests {
		all.Go(func() { t.Run(name, test) })
	}
	all.Wait()
}

func TestDeadPeersAreNoticedAndLiveOnesKept(t *testing.T) {
	together(t, map[string]func(*testing.T){
		"cut":                    func(t *testing.T) { testCut(t, member.Station, fault{dropUp: true, dropDown: true}) },
		"cut up":                 func(t *testing.T) { testCut(t, member.Station, fault{dropUp: true}) },
		"cut down":               func(t *testing.T) { testCut(t, member.Station, fault{dropDown: true}) },
		"cut boat":               func(t *testing.T) { testCut(t, member.Boat, fault{dropUp: true, dropDown: true}) },
		"impatient callers":      testImpatientCallers,
		"slow handler":           testSlowHandler,
		"slow upload":            testSlowUpload,
		"download beside upload": testDownloadBesideUpload,
		"idle":                   testIdleIsFree,
		"stale: dropped":         func(t *testing.T) { testStale(t, fault{dropUp: true, dropDown: true}) },
		"stale: reset":           func(t *testing.T) { testStale(t, fault{reset: true}) },
		"stale: alive":           testQuietConnectionIsUsed,
		"cut during handshake":   testCutDuringHandshake,
		"nearest goes silent":    testNearestGoesSilent,
		"attendance is renewed":  testAttendanceIsRenewed,
	})
}

func testCut(t *testing.T, role member.Role, cut fault) {
	f := newFleet(t)
	from := f.node(role)
	to, relay := f.stationBehind()
	m, ended := Method{Name: "wait", Least: member.Reader}, make(chan struct{})
	to.Handle(m, func(ctx context.Context, s *Stream) error {
		s.Send("ready")
		<-ctx.Done()
		close(ended)
		return nil
	})
	s := must(from.Open(t.Context(), at(to), m))
	defer s.Close()
	check(t, s.Recv(new(string)))
	start := time.Now()
	relay.spoil(cut)
	if err := s.Recv(new(string)); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("the caller got %v", err)
	}
	if waited := time.Since(start); waited < from.timeout(member.Station)-time.Second {
		t.Errorf("gave up after only %v", waited)
	}
	t.Logf("the caller noticed after %v", time.Since(start))
	<-ended
	t.Logf("the handler after %v", time.Since(start))
	check(t, callEcho(t.Context(), from, at(to)))
}

// Heartbeats give up sooner than a connection does, and must not keep a dead one for ever.
func testImpatientCallers(t *testing.T) {
	f := newFleet(t)
	from := f.station()
	to, relay := f.stationBehind()
	check(t, callEcho(t.Context(), from, at(to)))
	relay.spoil(fault{dropUp: true, dropDown: true})
	eventually(t, "a call got through", func() bool {
		time.Sleep(2 * tick)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return callEcho(ctx, from, at(to)) == nil
	})
}

func testSlowHandler(t *testing.T) {
	f := newFleet(t)
	from, to, m := f.station(), f.station(), Method{Name: "think"}
	HandleCall(to, m, func(context.Context, member.Member, int) (int, error) {
		time.Sleep(shoreTimeout + 2*time.Second)
		return 1, nil
	})
	must(Call[int, int](t.Context(), from, at(to), m, 0))
}

// The handler reads nothing, and the caller's pings are stuck behind its data.
func testSlowUpload(t *testing.T) {
	f := newFleet(t)
	from, m := f.station(), Method{Name: "ignore"}
	to, relay := f.stationBehind()
	relay.set(func() { relay.upRate = 20_000 })
	to.Handle(m, func(_ context.Context, s *Stream) error {
		time.Sleep(shoreTimeout + 2*time.Second)
		return s.Send("still here")
	})
	s := must(from.Open(t.Context(), at(to), m))
	defer s.Close()
	go s.Write(make([]byte, 4<<20))
	check(t, s.Recv(new(string)))
}

// Reading makes HTTP/2 write window updates, and they must not wait for a full socket.
func testDownloadBesideUpload(t *testing.T) {
	f := newFleet(t)
	boat, m := f.node(member.Boat), Method{Name: "both", Least: member.Boat}
	station, relay := f.stationBehind()
	relay.set(func() { relay.upRate = 5_000 })
	station.Handle(m, func(_ context.Context, s *Stream) (err error) {
		time.Sleep(time.Second)
		for i := 0; i < 200 && err == nil; i++ {
			err = s.Send(make([]byte, 5000))
		}
		return err
	})
	s := must(boat.Open(t.Context(), at(station), m))
	defer s.Close()
	go s.Write(make([]byte, 4<<20))
	for range 200 {
		check(t, s.Recv(new([]byte)))
	}
	if sent, _ := boat.Traffic(); sent > 1<<20 {
		t.Errorf("the download ended only after %d bytes had gone up", sent)
	}
}

func testIdleIsFree(t *testing.T) {
	f := newFleet(t)
	boat, station := f.node(member.Boat), f.station()
	go boat.Attend(t.Context(), station.self.ID())
	eventually(t, "attendance", func() bool { return len(station.Attending()) == 1 })
	check(t, callEcho(t.Context(), boat, at(station)))
	time.Sleep(2 * time.Second)
	before, _ := boat.Traffic()
	time.Sleep(4 * time.Second)
	if after, _ := boat.Traffic(); after != before {
		t.Errorf("an idle boat sent %d bytes", after-before)
	}
}

// The boat's old connection is dead, and nothing has told it so. Waiting for the
// watch to find out would fail the stream.
func testStale(t *testing.T, dead fault) {
	f := newFleet(t)
	boat := f.node(member.Boat)
	_, relay := f.stationBehind()
	check(t, callEcho(t.Context(), boat, Target{ID: must(boat.Nearest(t.Context(), nil))}))
	time.Sleep(staleAfter + time.Second)
	relay.spoil(dead)
	s := must(boat.Open(t.Context(), Target{ID: must(boat.Nearest(t.Context(), nil))}, mirror))
	defer s.Close()
	want := make([]byte, 300_000)
	rand.Read(want)
	must(s.Write(want))
	check(t, s.CloseSend())
	if !bytes.Equal(must(io.ReadAll(s)), want) {
		t.Error("the request was not sent again as it was")
	}
}

func testQuietConnectionIsUsed(t *testing.T) {
	f := newFleet(t)
	boat, station := f.node(member.Boat), f.node(member.Station)
	l := listen()
	go station.Serve(l)
	f.list(station, l.Addr().String())
	check(t, callEcho(t.Context(), boat, at(station)))
	l.Close() // a new dial would fail
	time.Sleep(staleAfter + time.Second)
	check(t, callEcho(t.Context(), boat, Target{ID: must(boat.Nearest(t.Context(), nil))}))
}

func testCutDuringHandshake(t *testing.T) {
	f := newFleet(t)
	boat := f.node(member.Boat)
	station, relay := f.stationBehind()
	relay.set(func() { relay.from, relay.stale = 1, fault{dropUp: true, dropDown: true} })
	early := make(chan error)
	go func() { early <- callEcho(t.Context(), boat, at(station)) }()
	eventually(t, "a dial", func() bool { return relay.connections() > 0 })
	time.Sleep(handshakeTrust + time.Second)
	check(t, callEcho(t.Context(), boat, at(station)))
	check(t, <-early)
}

func testNearestGoesSilent(t *testing.T) {
	f := newFleet(t)
	boat := f.node(member.Boat)
	first, relay := f.stationBehind()
	check(t, callEcho(t.Context(), boat, Target{ID: must(boat.Nearest(t.Context(), nil))}))
	second := f.station()
	if must(boat.Nearest(t.Context(), nil)) != first.self.ID() {
		t.Fatal("left a station that works")
	}
	relay.set(func() { relay.all = fault{dropUp: true, dropDown: true} })
	eventually(t, "a move", func() bool { return must(boat.Nearest(t.Context(), nil)) == second.self.ID() })
	if !boat.Connected(first.self.ID()) {
		t.Error("moved only once the old connection had been given up")
	}
}

func testAttendanceIsRenewed(t *testing.T) {
	f := newFleet(t)
	boat := f.node(member.Boat)
	station, relay := f.stationBehind()
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	go func() {
		for ctx.Err() == nil {
			boat.Attend(ctx, station.self.ID())
			op.Sleep(ctx, tick)
		}
	}()
	reached := func() bool { return callEcho(t.Context(), station, at(boat)) == nil }
	eventually(t, "attendance", reached)
	relay.spoil(fault{reset: true})
	eventually(t, "new attendance", reached)
	leave()
	eventually(t, "departure", func() bool { return len(station.Attending()) == 0 })
}

func TestNearestWidensUntilAllHaveFailed(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat := f.node(member.Boat)
	for range 20 {
		f.list(f.node(member.Station), "127.0.0.1:1")
	}
	if _, err := boat.Nearest(t.Context(), nil); !errors.Is(err, op.ErrUnreachable) || !strings.Contains(err.Error(), "127.0.0.1:1") {
		t.Errorf("with all down: %v", err)
	}
	listed, aliased := f.station(), f.node(member.Station)
	f.list(aliased, "127.0.0.1:1")
	boat.Alias(aliased.self.ID(), serve(aliased))
	for want, avoided := range map[member.ID]member.ID{listed.self.ID(): aliased.self.ID(), aliased.self.ID(): listed.self.ID()} {
		if got := must(boat.Nearest(t.Context(), func(id member.ID) bool { return id == avoided })); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// A lateSocket holds back what it has read until it is closed.
type lateSocket struct {
	net.Conn
	late    atomic.Bool
	holding chan struct{}
	closed  chan struct{}
	once    sync.Once
}

func (s *lateSocket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.late.Swap(false) {
		close(s.holding)
		<-s.closed
	}
	return n, err
}

func (s *lateSocket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return s.Conn.Close()
}

// After a pause of either process, the old connection's answer and the new one's handshake come together.
func TestARequestIsSentAgainIfItsConnectionIsHeardFromAsItIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat, station := f.node(member.Boat), f.station()
	addr := must(boat.addresses(at(station)))[0]
	socket := &lateSocket{Conn: must(net.Dial("tcp", addr)), holding: make(chan struct{}), closed: make(chan struct{})}
	l := newLine(socket)
	secure, p, err := boat.handshake(t.Context(), l, tls.Client, station.self.ID(), boat.admit)
	check(t, err)
	old := must(boat.adopt(boat.newConn(secure, l, p, 0), false))
	check(t, callEcho(t.Context(), boat, at(station)))

	var calls atomic.Int32
	slow := Method{Name: "slow", Least: member.Reader}
	HandleCall(station, slow, func(ctx context.Context, _ member.Member, _ bool) (bool, error) {
		if calls.Add(1) == 1 {
			<-ctx.Done()
		}
		return true, nil
	})
	eventually(t, "the connection was quiet", func() bool { return l.quiet() > tick })
	socket.late.Store(true)
	called := make(chan error)
	go func() {
		_, err := Call[bool, bool](t.Context(), boat, at(station), slow, true)
		called <- err
	}()
	eventually(t, "the request arrived", func() bool { return calls.Load() == 1 })
	old.watch.probe()
	<-socket.holding
	l.heard.Add(-int64(staleAfter))
	must(boat.dial(t.Context(), at(station), false))
	check(t, <-called)
}

// A sync dials the address that was typed, while the directory dials the same station by its id.
func TestTwoDialsOfOnePeerBreakNoCall(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	station := f.station()
	for range 30 {
		boat := f.node(member.Boat)
		errs := make(chan error)
		for _, to := range []Target{at(station), {Addr: must(boat.addresses(at(station)))[0]}} {
			go func() { errs <- errors.Join(callEcho(t.Context(), boat, to), callEcho(t.Context(), boat, to)) }()
		}
		check(t, errors.Join(<-errs, <-errs))
	}
}

func TestStationsThatHaveTradedAddressesAreFound(t *testing.T) {
	f := newFleet(t)
	a, b, boat := f.node(member.Station), f.node(member.Station), f.node(member.Boat)
	f.list(a, serve(b))
	f.list(b, serve(a))
	eventually(t, "the boat found a station", func() bool {
		id, err := boat.Nearest(t.Context(), nil)
		return err == nil && callEcho(t.Context(), boat, Target{ID: id}) == nil
	})
	third := f.station()
	eventually(t, "a station found both", func() bool {
		return errors.Join(callEcho(t.Context(), third, at(a)), callEcho(t.Context(), third, at(b))) == nil
	})
}

func TestATradedAddressIsFreeOnceTheStationsHaveLeftIt(t *testing.T) {
	f := newFleet(t)
	a, b, boat := f.node(member.Station), f.node(member.Station), f.node(member.Boat)
	traded := serve(b)
	f.list(a, traded)
	f.list(b, "127.0.0.1:1")
	eventually(t, "the boat found a station", func() bool { _, err := boat.Nearest(t.Context(), nil); return err == nil })
	if f.list(a, serve(a)); boat.IsStationAddress(traded) {
		t.Error("a boat that got this address would be refused")
	}
}

// The boat may get that address back, and a swap with it would then be refused.
func TestAStationThatAnswersWhereABoatWasDoesNotKeepThatAddress(t *testing.T) {
	f := newFleet(t)
	station, boat, neighbour := f.station(), f.node(member.Boat), f.node(member.Boat)
	addr := serve(station)
	if _, err := boat.Connect(t.Context(), Target{neighbour.self.ID(), addr}); err == nil || boat.IsStationAddress(addr) {
		t.Errorf("the dial gave %v, and the address is a station's: %v", err, boat.IsStationAddress(addr))
	}
}
