package link

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/net/member"
)

func TestRolesAreEnforced(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	station := f.station()
	for least, allowed := range map[member.Role]member.Role{0: member.Station, member.Reader: member.Reader, member.Boat: member.Boat, member.Station: member.Station} {
		m := Method{Name: "guarded", Least: least}
		HandleCall(station, m, func(_ context.Context, from member.Member, _ int) (member.Member, error) { return from, nil })
		for role := member.Reader; role <= member.Station; role++ {
			caller := f.node(role)
			seen, err := Call[int, member.Member](t.Context(), caller, at(station), Method{Name: m.Name, Least: member.Reader}, 0)
			if role >= allowed && seen != caller.self.Member() || role < allowed && !errors.Is(err, ErrDenied) {
				t.Errorf("a %s calling what takes a %s: %v, %v", role, allowed, seen, err)
			}
		}
	}
}

// Each attacker skips all checks of its own and asks for service.
func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	addr := serve(f.node(member.Station))
	certify := func(i *member.Identity) tls.Certificate {
		return must(newCertificate(i.TLSKey(), i.Credential(), version.Current()))
	}
	genuine, foreign := certify(f.invite(member.Station)), certify(newFleet(t).founder)
	served := func(certs ...tls.Certificate) bool {
		c, err := tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, Certificates: certs})
		if err != nil {
			return false
		}
		defer c.Close()
		io.WriteString(c, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
		n, _ := c.Read(make([]byte, 1))
		return n > 0
	}
	if !served(genuine) {
		t.Fatal("a member is not served either")
	}
	rewrapped := must(newCertificate(f.invite(member.Reader).TLSKey(), f.founder.Credential(), version.Current()))
	for name, certs := range map[string][]tls.Certificate{
		"no certificate":                    nil,
		"another atlas":                     {foreign},
		"a copied certificate":              {{Certificate: genuine.Certificate, PrivateKey: foreign.PrivateKey}},
		"a copied credential on an own key": {rewrapped},
	} {
		if served(certs...) {
			t.Errorf("served: %s", name)
		}
	}
}

func TestDiallersCheckWhoAnswers(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	boat, station, impostor := f.node(member.Boat), f.node(member.Station), f.node(member.Boat)
	addr := serve(impostor)
	f.list(station, addr)
	if err := callEcho(t.Context(), boat, at(station)); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("another member at the station's address: %v", err)
	}
	if m := must(boat.Connect(t.Context(), Target{Addr: addr})); m != impostor.self.Member() {
		t.Errorf("by address alone: %v", m)
	}
	boat.Alias(impostor.self.ID(), addr)
	if id, err := boat.Nearest(t.Context(), nil); err == nil {
		t.Errorf("%s passed for a station", id)
	}
	if _, err := boat.Connect(t.Context(), Target{Addr: serve(newFleet(t).node(member.Station))}); !errors.Is(err, member.ErrStranger) {
		t.Errorf("a station of another atlas: %v", err)
	}
}

func TestRevokingCutsAMemberAndBarsItsToken(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	station, token := f.station(), must(f.founder.Invite(member.Boat))
	station.OnRefusal(func(_ member.Member, credential []byte) {
		must(f.rosters.Merge(f.rosters.Roster().WithBarred(credential)))
	})
	// The boats don't learn of the revocation.
	sea := &fleet{t, f.founder, must(member.OpenRosterStore(t.TempDir(), f.founder.Atlas()))}
	must(sea.rosters.Merge(f.rosters.Roster()))
	boat, again, honest := sea.start(must(member.Redeem(token))), sea.start(must(member.Redeem(token))), sea.node(member.Boat)
	s := must(boat.Open(t.Context(), at(station), mirror))
	check(t, s.Send(1))
	check(t, s.Recv(new(int)))

	must(f.rosters.Merge(must(f.rosters.Roster().WithRevoked(f.founder, must(member.ParseID(boat.self.ID().String()))))))
	if err := s.Recv(new(int)); !errors.Is(err, op.ErrUnreachable) {
		t.Errorf("the open stream: %v", err)
	}
	for _, n := range []*Node{boat, again} {
		if err := callEcho(t.Context(), n, at(station)); !errors.Is(err, ErrDenied) {
			t.Errorf("a new connection: %v", err)
		}
	}
	check(t, callEcho(t.Context(), honest, at(station)))
}

func TestHeldSocketsLockNobodyOut(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	station := f.node(member.Station)
	addr := serve(station)
	for range maxGreeting + 10 {
		defer must(net.Dial("tcp", addr)).Close()
	}
	check(t, callEcho(t.Context(), f.node(member.Boat), Target{Addr: addr}))
	station.mu.Lock()
	defer station.mu.Unlock()
	if len(station.greeting) > maxGreeting {
		t.Errorf("%d strangers are being greeted", len(station.greeting))
	}
}

func TestOneMemberHoldsFewConnections(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	station, id := f.station(), f.invite(member.Reader)
	for range 2 * maxConns {
		check(t, callEcho(t.Context(), f.start(id), at(station)))
	}
	if n := len(station.allConns()); n != maxConns {
		t.Errorf("%d connections", n)
	}
}

func TestAStrangersHandshakeIsReadOnlySoFar(t *testing.T) {
	t.Parallel()
	n, l := newFleet(t).node(member.Station), listen()
	defer l.Close()
	huge := must(n.certificate())
	huge.Certificate = [][]byte{make([]byte, 250<<10)}
	stranger := must(net.Dial("tcp", l.Addr().String()))
	defer stranger.Close()
	go tls.Client(stranger, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &huge, nil }}).Handshake()
	accepted := newLine(must(l.Accept()))
	defer accepted.Close()
	if _, _, err := n.handshake(t.Context(), accepted, tls.Server, member.ID{}, n.admit); err == nil || accepted.received.Load() > 100<<10 {
		t.Errorf("after %d bytes, the handshake ended with %v", accepted.received.Load(), err)
	}
}
