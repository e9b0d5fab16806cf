package link

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/net/member"
)

// running starts a node of some version, which serves, and is listed if it is a station.
func (f *fleet) running(role member.Role, v version.Info) (n *Node, addr string) {
	n = f.node(role)
	n.version = v
	if addr = serve(n); role == member.Station {
		f.list(n, addr)
	}
	return n, addr
}

func TestWhichVersionsWorkTogether(t *testing.T) {
	t.Parallel()
	first := version.Info{Build: "first", Folder: 1, Protocol: 1, OldestProtocol: 1, Shore: 1}
	later := version.Info{Build: "later", Folder: 4, Protocol: 3, OldestProtocol: 1, Shore: 1}
	newShore := version.Info{Build: "new shore", Folder: 1, Protocol: 1, OldestProtocol: 1, Shore: 2}
	strict := version.Info{Build: "strict", Folder: 1, Protocol: 3, OldestProtocol: 2, Shore: 1}
	for _, c := range []struct {
		from, to     member.Role
		ours, theirs version.Info
		advice       string
	}{
		{member.Boat, member.Station, first, later, ""},
		{member.Boat, member.Station, later, first, ""},
		{member.Boat, member.Boat, first, later, ""},
		{member.Boat, member.Station, first, newShore, ""},
		{member.Station, member.Boat, newShore, first, ""},
		{member.Station, member.Station, first, later, ""},
		{member.Station, member.Station, first, newShore, "upgrade this one"},
		{member.Station, member.Station, newShore, first, "upgrade that one"},
		{member.Boat, member.Station, first, strict, "upgrade tidewater here"},
		{member.Boat, member.Boat, strict, first, "upgrade tidewater there"},
	} {
		f := newFleet(t)
		caller, _ := f.running(c.from, c.ours)
		callee, addr := f.running(c.to, c.theirs)
		err := callEcho(t.Context(), caller, Target{Addr: addr})
		if c.advice == "" && err != nil || c.advice != "" && !(errors.Is(err, ErrDenied) && strings.Contains(err.Error(), c.advice)) {
			t.Errorf("a %s of %s calls a %s of %s: %v", c.from, c.ours, c.to, c.theirs, err)
		}
		if got := caller.Versions()[callee.self.ID()]; got != c.theirs {
			t.Errorf("the caller noted %v for %v", got, c.theirs)
		}
	}
}

// A caller that checks nothing is refused by the other end.
func TestTheCalleeChecksVersionsToo(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	addr, caller := serve(f.node(member.Station)), f.invite(member.Station)
	served := func(alpn string, v version.Info) bool {
		certs := []tls.Certificate{must(newCertificate(caller.TLSKey(), caller.Credential(), v))}
		c, err := tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{alpn}, Certificates: certs})
		if err != nil {
			return false
		}
		defer c.Close()
		c.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
		n, _ := c.Read(make([]byte, 1))
		return n > 0
	}
	other := version.Current()
	other.Shore++
	if !served(protocol, version.Current()) || served(protocol, other) || served(protocol, version.Info{}) || served("tidewater/1", version.Current()) {
		t.Error("the station does not serve just its own version")
	}
}

// unversionedStation shakes hands as builds up to f704318 did.
func (f *fleet) unversionedStation() *Node {
	n := f.node(member.Station)
	l := tls.NewListener(listen(), &tls.Config{NextProtos: []string{"tidewater/1"}, Certificates: []tls.Certificate{must(n.certificate())}})
	f.t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			c.(*tls.Conn).Handshake()
			c.Close()
		}
	}()
	f.list(n, l.Addr().String())
	return n
}

func TestStationsOfOtherVersionsCountAsDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat, old := f.node(member.Boat), f.unversionedStation()
	if _, err := boat.Nearest(t.Context(), nil); !errors.Is(err, ErrDenied) || errors.Is(err, op.ErrUnreachable) || !strings.Contains(err.Error(), "upgrade tidewater there") {
		t.Errorf("with only an old station: %v", err)
	}
	if v, met := boat.Versions()[old.self.ID()]; !met || v != (version.Info{}) {
		t.Errorf("the old station's version is %v, %v", v, met)
	}

	// One that is away may be of the right version, so it is worth waiting.
	station, away := f.node(member.Station), listen()
	f.list(station, away.Addr().String())
	away.Close()
	if _, err := boat.Nearest(t.Context(), nil); !errors.Is(err, op.ErrUnreachable) || errors.Is(err, ErrDenied) || !strings.Contains(err.Error(), "upgrade tidewater there") {
		t.Errorf("with an old station and one away: %v", err)
	}
	f.list(station, serve(station))
	if id, err := boat.Nearest(t.Context(), nil); err != nil || id != station.self.ID() {
		t.Errorf("with an old station and a new one: %v", err)
	}
	if err := callEcho(t.Context(), station, at(old)); !errors.Is(err, op.ErrUnreachable) || errors.Is(err, ErrDenied) {
		t.Errorf("from station to station: %v", err)
	}
}

// A renamed field once read as "no rows", and a round settled without them.
func TestARenamedFieldIsNotAnEmptyOne(t *testing.T) {
	t.Parallel()
	type now struct {
		Rows []string `cbor:",omitempty"`
		Set  int
	}
	f := newFleet(t)
	caller, station, count := f.node(member.Station), f.station(), Method{Name: "count"}
	HandleCall(station, count, func(_ context.Context, _ member.Member, req now) (int, error) { return len(req.Rows), nil })
	for _, req := range []map[string]any{{"Inline": []string{"a"}, "Set": 1}, {"Rows": []string{"a"}}} {
		if n, err := Call[any, int](t.Context(), caller, at(station), count, req); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%v gave %d, %v", req, n, err)
		}
	}
}
