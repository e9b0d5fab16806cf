package link

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"tidewater/internal/net/member"
)

const (
	lanService   = "_tidewater._tcp"
	lanListening = time.Second
	lanQueries   = 3
	lanWatch     = 2 * time.Second // between looks for networks that have come or gone

	lanFlags = net.FlagMulticast | net.FlagBroadcast

	lanPacket  = 1500
	lanPadding = 800 // makes a query larger than its answer

	// A member can answer a query any number of times. So many claims are noted for one token.
	maxClaims = 32
	// maxDialled claims on each network are tried at once, for lanTimeout. A member on a LAN answers in milliseconds.
	maxDialled = 256
	lanTimeout = 2 * time.Second
)

var lanGroup = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353}

// A beacon is a member's end of mDNS: it asks who is there, and answers for itself.
type beacon struct{ self *member.Identity }

// lanAtlas is the TXT record by which the members of an atlas know each other.
func (b beacon) lanAtlas() string { return "atlas=" + b.self.Atlas().String() }

// A lan is an interface and one of its IPv4 addresses. Each is addressed by name, as a
// network at sea may have no default route.
type lan struct {
	net.Interface
	*net.IPNet
}

// findLANs returns the addresses of the interfaces that are up and have all the flags.
func findLANs(flags net.Flags) []lan {
	var lans []lan
	all, _ := net.Interfaces() // none is an answer too
	for _, i := range all {
		if want := flags | net.FlagUp; i.Flags&want != want {
			continue
		}
		addrs, _ := i.Addrs()
		for _, a := range addrs {
			if network, ok := a.(*net.IPNet); ok && network.IP.To4() != nil {
				lans = append(lans, lan{i, network})
			}
		}
	}
	return lans
}

// localNetworks falls back on loopback, where peers on one machine can still meet.
func localNetworks() []lan {
	if lans := findLANs(lanFlags); len(lans) > 0 {
		return lans
	}
	return findLANs(net.FlagLoopback)
}

// Neighbours listens for a second, and returns the other members that announce themselves
// on the local networks. Anyone can replay that, so it returns only those that answer a dial.
func (n *Node) Neighbours(ctx context.Context) []Target {
	return n.neighbours(ctx, localNetworks(), lanGroup)
}

func (n *Node) neighbours(ctx context.Context, lans []lan, group *net.UDPAddr) []Target {
	answers := make(chan []Target, len(lans))
	for _, l := range lans {
		go func() {
			claims, err := beacon{n.self}.ask(l, group)
			if err != nil {
				n.log.Debug("could not look for neighbours", "interface", l.Name, "error", err)
			}
			answers <- n.answering(ctx, claims.fairShare())
		}()
	}
	var all []Target
	for range lans {
		select {
		case found := <-answers:
			all = append(all, found...)
		case <-ctx.Done():
		}
	}
	slices.SortStableFunc(all, func(a, b Target) int { return a.ID.Compare(b.ID) })
	return slices.CompactFunc(all, func(a, b Target) bool { return a.ID == b.ID })
}

// lanClaims are what the members of each token have announced.
type lanClaims map[member.ID][]Target

func (c lanClaims) add(invite member.ID, t Target) {
	if before := c[invite]; len(before) < maxClaims && !slices.Contains(before, t) {
		c[invite] = append(before, t)
	}
}

// fairShare takes a claim of each token in turn, and so of one that floods no more than of the others.
func (c lanClaims) fairShare() (chosen []Target) {
	for i := range maxClaims {
		for _, claims := range c { // in another order each time
			if i < len(claims) && len(chosen) < maxDialled {
				chosen = append(chosen, claims[i])
			}
		}
	}
	return chosen
}

// answering returns the claimed members that there is a connection to, each with the address at which it answered.
func (n *Node) answering(ctx context.Context, claims []Target) []Target {
	ctx, cancel := context.WithTimeout(ctx, lanTimeout)
	defer cancel()
	found := make([]Target, len(claims))
	var dials sync.WaitGroup
	for i, t := range claims {
		dials.Go(func() {
			if c, _, err := n.connect(ctx, t, false); err == nil {
				found[i] = Target{t.ID, c.addr}
			}
		})
	}
	dials.Wait()
	return without(found, Target{})
}

// ask makes a one-shot query (RFC 6762, section 5.1), repeated in case it is
// lost. The mdns package's own client fails where there is no default route.
func (b beacon) ask(l lan, group *net.UDPAddr) (lanClaims, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: l.IP})
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	if err := ipv4.NewPacketConn(socket).SetMulticastInterface(&l.Interface); err != nil {
		return nil, err
	}
	found, packet := lanClaims{}, make([]byte, lanPacket)
	for range lanQueries {
		query, err := lanQuery(lanPadding, found.fairShare()...)
		if err != nil {
			return found, err
		}
		if _, err := socket.WriteToUDP(query, group); err != nil {
			return found, err
		}
		socket.SetReadDeadline(time.Now().Add(lanListening / lanQueries))
		for {
			size, from, err := socket.ReadFromUDP(packet)
			if err != nil {
				break
			}
			if m, addr, ok := b.readAnswer(packet[:size], from.IP); ok {
				found.add(m.Invite, Target{m.ID, addr})
			}
		}
	}
	return found, nil
}

// lanQuery lists some of those who have answered, so that they don't again (RFC 6762, section 7.1).
func lanQuery(padTo int, answered ...Target) ([]byte, error) {
	const mostListed, ttl = 40, 120
	query := new(dns.Msg).SetQuestion(lanService+".local.", dns.TypePTR).SetEdns0(lanPacket, false)
	for _, t := range answered[:min(len(answered), mostListed)] {
		header := dns.RR_Header{Name: query.Question[0].Name, Rrtype: dns.TypePTR, Class: dns.ClassINET, Ttl: ttl}
		query.Answer = append(query.Answer, &dns.PTR{Hdr: header, Ptr: t.ID.String() + "." + header.Name})
	}
	query.Compress = true
	query.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_PADDING{Padding: make([]byte, max(padTo-query.Len(), 0))}}
	return query.Pack()
}

// readAnswer takes only an announcement that is signed for the packet's source, as that address has a route.
func (b beacon) readAnswer(packet []byte, from net.IP) (m member.Member, addr string, ok bool) {
	var answer dns.Msg
	if answer.Unpack(packet) != nil {
		return m, "", false
	}
	var text []string
	for _, record := range append(answer.Answer, answer.Extra...) {
		switch r := record.(type) {
		case *dns.SRV:
			addr = lanAddr(from, int(r.Port))
		case *dns.TXT:
			text = r.Txt
		}
	}
	m, ok = b.signerOf(text, addr)
	return m, addr, ok && addr != "" && m.ID != b.self.ID()
}
