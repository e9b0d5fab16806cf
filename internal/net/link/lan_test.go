package link

import (
	"net"
	"os"
	"strconv"
	"testing"

	"github.com/miekg/dns"

	"tidewater/internal/net/member"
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
		_, port, _ := net.SplitHostPort(l.Addr().String())
		check(t, n.Announce(t.Context(), must(strconv.Atoi(port))))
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
	announce := func(from *net.UDPConn, to *net.UDPAddr, id member.ID, addr string) {
		_, port, _ := net.SplitHostPort(addr)
		from.WriteToUDP(must((&dns.Msg{Answer: []dns.RR{
			must(dns.NewRR("a. SRV 0 0 " + port + " a.")), must(dns.NewRR("a. TXT " + asker.lanAtlas() + " id=" + id.Hex())),
		}}).Pack()), to)
	}
	go func() {
		for {
			_, to, err := honest.ReadFromUDP(make([]byte, 1500))
			if err != nil {
				return
			}
			announce(stranger, to, want.ID, silent.Addr().String())
			for i := range 100 {
				announce(stranger, to, member.ID{1, byte(i)}, silent.Addr().String())
			}
			announce(honest, to, want.ID, want.Addr)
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
