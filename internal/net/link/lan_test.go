package link

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"

	"tidewater/internal/net/member"
	"tidewater/test/corpus"
)

func TestNeighboursFindEachOther(t *testing.T) {
	// Off, as it sends to the real network. Turn it on after changing how neighbours are found. The gain was not measured. See
	// journal/transport.md.
	if os.Getenv("TIDEWATER_TEST_LAN") == "" {
		t.Skip("this multicasts on the local network: set TIDEWATER_TEST_LAN=1, best in a network namespace")
	}
	f := newFleet(t)
	a, b, stranger := f.node(member.Boat), f.node(member.Boat), newFleet(t).node(member.Boat)
	for _, n := range []*Node{a, b, stranger} {
		l := must(net.Listen("tcp", ":0"))
		go n.Serve(l)
		check(t, n.Announce(t.Context(), l.Addr().(*net.TCPAddr)))
	}
	found := a.Neighbours(t.Context())
	if len(found) != 1 || found[0].ID != b.self.ID() {
		t.Fatalf("found %v, want only %s", found, b.self.ID())
	}
	check(t, callEcho(t.Context(), a, found[0]))
}

// A stranger answers first, in the name of a true boat and of a hundred that don't exist, with a port that says nothing.
func TestAStrangersAnnouncementsHideNoNeighbour(t *testing.T) {
	f := newFleet(t)
	asker, boat := f.node(member.Boat), f.node(member.Boat)
	want := Target{boat.self.ID(), serve(boat)}
	honest := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer honest.Close()
	stranger, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2)})
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	defer stranger.Close()
	silent := must(net.Listen("tcp", "127.0.0.2:0"))
	defer silent.Close()
	announce := func(from *net.UDPConn, to *net.UDPAddr, text []string, addr string) {
		from.WriteToUDP(announcementOf(text, addr), to)
	}
	genuine, outsider := beacon{boat.self}.announcement(want.Addr), beacon{newFleet(t).node(member.Boat).self}.announcement(silent.Addr().String())
	outsider[0] = genuine[0]
	go func() {
		for {
			_, to, err := honest.ReadFromUDP(make([]byte, 1500))
			if err != nil {
				return
			}
			announce(stranger, to, genuine, silent.Addr().String())
			for i := range 100 {
				announce(stranger, to, outsider, silent.Addr().String())
				announce(honest, to, genuine, fmt.Sprint(":", 1+i)) // as if it had forged the boat's address
			}
			announce(honest, to, genuine, want.Addr)
		}
	}()
	for range 2 { // the second time, there is a connection already
		var found []Target
		eventually(t, "a neighbour is found", func() bool {
			found = asker.neighbours(t.Context(), findLANs(net.FlagLoopback), honest.LocalAddr().(*net.UDPAddr))
			return len(found) > 0
		})
		if len(found) != 1 || found[0] != want {
			t.Fatalf("found %d, of which the first is %v; want only %v", len(found), found[0], want)
		}
	}
}

func announcementOf(text []string, addr string) []byte {
	_, port, _ := net.SplitHostPort(addr)
	return must((&dns.Msg{Answer: []dns.RR{
		must(dns.NewRR("a. SRV 0 0 " + port + " a.")), must(dns.NewRR("a. TXT " + strings.Join(text, " "))),
	}}).Pack())
}

func TestAnnounce_AnswersASearchOnce(t *testing.T) {
	f := newFleet(t)
	found, missed := f.node(member.Boat), f.node(member.Boat)
	for _, others := range []int{0, 20, 100} {
		again := must(lanQuery(lanPadding, append([]Target{at(found)}, claimsOf(others)...)...))
		answer := func(n *Node) int {
			return len(beacon{n.self}.answerTo(again, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}, &net.TCPAddr{Port: 7400}))
		}
		if answer(found) > 0 || answer(missed) == 0 || answer(missed) > len(again) || len(again) > 1400 {
			t.Errorf("a query of %d bytes gets %d from one that it lists, and %d from another", len(again), answer(found), answer(missed))
		}
	}
}

func TestAnnounce_NamesTheAddressThatIsListenedOn(t *testing.T) {
	f := newFleet(t)
	asker, boat := f.node(member.Boat), f.node(member.Boat)
	l, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("this system has only one loopback address")
	}
	go boat.Serve(l)
	socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	go beacon{boat.self}.answerQueries(socket, l.Addr().(*net.TCPAddr))
	eventually(t, "the boat was found at its second address", func() bool {
		found := asker.neighbours(t.Context(), findLANs(net.FlagLoopback), socket.LocalAddr().(*net.UDPAddr))
		return len(found) == 1 && found[0] == Target{boat.self.ID(), l.Addr().String()}
	})
}

func claimsOf(members int) (claims []Target) {
	for i := range members {
		claims = append(claims, Target{ID: member.ID{1, byte(i)}})
	}
	return claims
}

func TestAnnounce_AmplifiesNoFlood(t *testing.T) {
	f := newFleet(t)
	asker, boat := f.node(member.Boat), f.node(member.Boat)
	socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer socket.Close()
	go beacon{boat.self}.answerQueries(socket, &net.TCPAddr{Port: 7400})
	victim := must(net.DialUDP("udp4", nil, socket.LocalAddr().(*net.UDPAddr)))
	defer victim.Close()
	short, padded, packet := must(lanQuery(0)), must(lanQuery(lanPadding)), make([]byte, lanPacket)
	short[0], padded[0] = 1, 2 // of the id, which an answer repeats
	began, larger := time.Now(), 0
	victim.SetDeadline(began.Add(time.Minute))
	for range 100 {
		victim.Write(short)
		victim.Write(padded)
		size := must(victim.Read(packet))
		if packet[0] == short[0] {
			larger, size = larger+1, must(victim.Read(packet))
		}
		if m, addr, ok := (beacon{asker.self}).readAnswer(packet[:size], net.IPv4(127, 0, 0, 1)); !ok || m.ID != boat.self.ID() || size > len(padded) {
			t.Fatalf("a query of %d bytes gets %d, which name %s at %s", len(padded), size, m.ID, addr)
		}
	}
	if larger < 1 || larger > 1+int(time.Since(began).Seconds()) {
		t.Errorf("%d of 100 short queries were answered", larger)
	}
}

func FuzzReadAnswer(f *testing.F) {
	fleet, at := newFleet(f), "192.0.2.1:7400"
	n, other := beacon{fleet.founder}, beacon{must(member.Redeem(must(fleet.founder.Invite(member.Boat))))}
	seed := announcementOf(other.announcement(at), at)
	if m, addr, ok := n.readAnswer(seed, net.IPv4(192, 0, 2, 1)); !ok || m != other.self.Member() || addr != at {
		f.Fatalf("read %v at %s", m, addr)
	}
	corpus.Add(f, seed)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if _, addr, ok := n.readAnswer(packet, net.IPv4(192, 0, 2, 1)); ok {
			if host, _, _ := net.SplitHostPort(addr); host != "192.0.2.1" {
				t.Fatalf("a packet pointed at %s", addr)
			}
		}
	})
}
