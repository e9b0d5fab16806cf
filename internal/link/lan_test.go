package link

import (
	"net"
	"os"
	"strconv"
	"testing"

	"github.com/miekg/dns"

	"tidewater/internal/member"
)

func TestNeighboursFindEachOther(t *testing.T) {
	if os.Getenv("TIDEWATER_TEST_LAN") == "" {
		t.Skip("this multicasts on the local network: set TIDEWATER_TEST_LAN=1, best in a network namespace")
	}
	f := newFleet(t)
	a, b, stranger := f.node(member.Boat), f.node(member.Boat), newFleet(t).node(member.Boat)
	for _, n := range []*Node{a, b, stranger} {
		l := must(net.Listen("tcp", ":0"))
		go n.Serve(l)
		_, port, _ := net.SplitHostPort(l.Addr().String())
		check(t, n.Announce(t.Context(), must(strconv.Atoi(port))))
	}
	found := a.Neighbours(t.Context())
	if len(found) != 1 || found[0].ID != b.self.ID() {
		t.Fatalf("found %v, want only %s", found, b.self.ID())
	}
	check(t, callEcho(t.Context(), a, found[0]))
}

func FuzzReadAnswer(f *testing.F) {
	n, other := &Node{self: newFleet(f).founder}, Target{member.ID{1}, "192.0.2.1:7400"}
	seed := must((&dns.Msg{Answer: []dns.RR{
		must(dns.NewRR("a. SRV 0 0 7400 a.")),
		must(dns.NewRR("a. TXT " + n.lanAtlas() + " id=" + other.ID.Hex())),
	}}).Pack())
	if got, ok := n.readAnswer(seed, net.IPv4(192, 0, 2, 1)); !ok || got != other {
		f.Fatalf("read %v", got)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, packet []byte) {
		if got, ok := n.readAnswer(packet, net.IPv4(192, 0, 2, 1)); ok {
			if host, _, _ := net.SplitHostPort(got.Addr); host != "192.0.2.1" {
				t.Fatalf("a packet pointed at %s", got.Addr)
			}
		}
	})
}
