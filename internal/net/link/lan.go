package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/mdns"
	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"tidewater/internal/net/member"
)

const (
	lanService   = "_tidewater._tcp"
	lanListening = time.Second
	lanQueries   = 3
	lanWatch     = 2 * time.Second // between looks for networks that have come or gone

	// Anyone can answer a query, any number of times. So many claims are noted from one address, and from so many addresses.
	maxClaims  = 32
	maxSources = 4096
	// maxDialled claims on each network are tried at once, for lanTimeout. A member on a LAN answers in milliseconds.
	maxDialled = 256
	lanTimeout = 2 * time.Second
)

// lanAtlas is the TXT record by which the members of an atlas know each other.
func (n *Node) lanAtlas() string { return "atlas=" + n.self.Atlas().String() }

// A lan is an interface and its IPv4 address. Each is addressed by name, as a
// network at sea may have no default route.
type lan struct {
	net.Interface
	IP net.IP
}

// findLANs returns the interfaces that are up and have all the flags.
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
				lans = append(lans, lan{i, network.IP})
				break
			}
		}
	}
	return lans
}

// localNetworks falls back on loopback, where peers on one machine can still meet.
func localNetworks() []lan {
	if lans := findLANs(net.FlagMulticast | net.FlagBroadcast); len(lans) > 0 {
		return lans
	}
	return findLANs(net.FlagLoopback)
}

// Announce tells the local networks by mDNS that this node serves on a port. It returns at once, and goes on answering
// until ctx ends or the node closes, on whatever networks come up. Its error says that it answers on none for now.
func (n *Node) Announce(ctx context.Context, port int) error {
	a := announcer{n, port, map[string]*mdns.Server{}}
	err := a.moveTo(localNetworks())
	started := n.spawn(func() {
		defer a.moveTo(nil)
		for {
			select {
			case <-ctx.Done():
				return
			case <-n.ctx.Done():
				return
			case <-time.After(lanWatch):
				_ = a.moveTo(localNetworks()) // it tries again
			}
		}
	})
	if !started {
		_ = a.moveTo(nil)
		return ErrClosed
	}
	return err
}

// An announcer has a server for each network that it answers on.
type announcer struct {
	node    *Node
	port    int
	servers map[string]*mdns.Server // by interface and address
}

// moveTo answers on just some networks, and fails if that leaves none.
func (a *announcer) moveTo(lans []lan) error {
	failure, left := errors.New("there is no network interface"), a.servers
	a.servers = map[string]*mdns.Server{}
	for _, l := range lans {
		key := fmt.Sprint(l.Index, l.IP)
		if server := left[key]; server != nil {
			a.servers[key] = server
			delete(left, key)
		} else if server, err := a.node.announceOn(l, a.port); err == nil {
			a.servers[key] = server
		} else {
			failure = err
		}
	}
	for _, server := range left {
		server.Shutdown()
	}
	if len(a.servers) == 0 {
		return fmt.Errorf("cannot announce this peer on the local network: %w", failure)
	}
	return nil
}

func (n *Node) announceOn(l lan, port int) (*mdns.Server, error) {
	name := n.self.ID().String()
	service, err := mdns.NewMDNSService(name, lanService, "", name+".local.", port, []net.IP{l.IP},
		[]string{n.lanAtlas(), "id=" + n.self.ID().Hex()})
	if err != nil {
		return nil, err
	}
	return mdns.NewServer(&mdns.Config{Zone: service, Iface: &l.Interface, Logger: n.debugLog()})
}

// Neighbours listens for a second, and returns the other members that announce themselves
// on the local networks. Anyone can claim that, so it returns only those that answer a dial.
func (n *Node) Neighbours(ctx context.Context) []Target {
	return n.neighbours(ctx, localNetworks(), &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353})
}

func (n *Node) neighbours(ctx context.Context, lans []lan, group *net.UDPAddr) []Target {
	answers := make(chan []Target, len(lans))
	for _, l := range lans {
		go func() {
			claims, err := n.ask(l, group)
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

// lanClaims are what each address has announced.
type lanClaims map[string][]Target

func (c lanClaims) add(from net.IP, t Target) {
	if before := c[from.String()]; len(before) < maxClaims && len(c) < maxSources && !slices.Contains(before, t) {
		c[from.String()] = append(before, t)
	}
}

// fairShare takes a claim from each address in turn, and so from one that floods no more than from the others.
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
func (n *Node) ask(l lan, group *net.UDPAddr) (lanClaims, error) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: l.IP})
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	query, err := new(dns.Msg).SetQuestion(lanService+".local.", dns.TypePTR).Pack()
	if err = errors.Join(err, ipv4.NewPacketConn(socket).SetMulticastInterface(&l.Interface)); err != nil {
		return nil, err
	}
	found, packet := lanClaims{}, make([]byte, 1500)
	for range lanQueries {
		if _, err := socket.WriteToUDP(query, group); err != nil {
			return found, err
		}
		socket.SetReadDeadline(time.Now().Add(lanListening / lanQueries))
		for {
			size, from, err := socket.ReadFromUDP(packet)
			if err != nil {
				break
			}
			if t, ok := n.readAnswer(packet[:size], from.IP); ok {
				found.add(from.IP, t)
			}
		}
	}
	return found, nil
}

// readAnswer trusts the packet's source over any address in it, as that one has a route.
func (n *Node) readAnswer(packet []byte, from net.IP) (t Target, ok bool) {
	var answer dns.Msg
	if answer.Unpack(packet) != nil {
		return t, false
	}
	for _, record := range append(answer.Answer, answer.Extra...) {
		switch r := record.(type) {
		case *dns.SRV:
			t.Addr = net.JoinHostPort(from.String(), strconv.Itoa(int(r.Port)))
		case *dns.TXT:
			if len(r.Txt) >= 2 && r.Txt[0] == n.lanAtlas() {
				t.ID, _ = member.ParseID(strings.TrimPrefix(r.Txt[1], "id=")) // zero if garbled
			}
		}
	}
	return t, t.Addr != "" && !t.ID.IsZero() && t.ID != n.self.ID()
}
