package link

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/mdns"
	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"tidewater/internal/net/member"
)

// Announce tells the local networks by mDNS that this node serves at an address. It returns at once, and goes on answering
// until ctx ends or the node closes, on whatever networks come up. Its error says that it answers on none for now.
func (n *Node) Announce(ctx context.Context, at *net.TCPAddr) error {
	a := announcer{beacon{n.self}, at, map[string]*net.UDPConn{}}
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

// An announcer has a socket for each network that it answers on.
type announcer struct {
	beacon
	at      *net.TCPAddr
	servers map[string]*net.UDPConn // by interface and address
}

// moveTo answers on just some networks, and fails if that leaves none.
func (a *announcer) moveTo(lans []lan) error {
	failure, left := errors.New("there is no network interface"), a.servers
	a.servers = map[string]*net.UDPConn{}
	for _, l := range slices.CompactFunc(lans, func(a, b lan) bool { return a.Index == b.Index }) {
		key := fmt.Sprint(l.Index, l.IP)
		if server := left[key]; server != nil {
			a.servers[key] = server
			delete(left, key)
		} else if server, err := a.announceOn(l, a.at); err == nil {
			a.servers[key] = server
		} else {
			failure = err
		}
	}
	for _, server := range left {
		server.Close()
	}
	if len(a.servers) == 0 {
		return fmt.Errorf("cannot announce this peer on the local network: %w", failure)
	}
	return nil
}

func (b beacon) announceOn(l lan, at *net.TCPAddr) (*net.UDPConn, error) {
	socket, err := net.ListenMulticastUDP("udp4", &l.Interface, lanGroup)
	if err == nil {
		go b.answerQueries(socket, at)
	}
	return socket, err
}

// answerQueries ends when its socket is closed. A query's source may be forged, so only one answer a second may be larger
// than its query. That is enough for other programs that browse the network. Members pad their queries.
func (b beacon) answerQueries(socket *net.UDPConn, at *net.TCPAddr) {
	var lastLarger time.Time
	var source *ipv4.ControlMessage
	if own := onlyAddress(at); own != nil {
		source = &ipv4.ControlMessage{Src: own}
	}
	for packet := make([]byte, lanPacket); ; {
		size, from, err := socket.ReadFromUDP(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		answer := b.answerTo(packet[:size], from, at)
		if len(answer) > size {
			if time.Since(lastLarger) < time.Second || !isOnLink(from.IP) {
				continue
			}
			lastLarger = time.Now()
		}
		if answer != nil {
			_, _ = ipv4.NewPacketConn(socket).WriteTo(answer, source, from) // the asker repeats its query
		}
	}
}

// onlyAddress returns the one IPv4 address that a listener is bound to, or nil.
func onlyAddress(at *net.TCPAddr) net.IP {
	if at.IP.IsUnspecified() {
		return nil
	}
	return at.IP.To4()
}

func isOnLink(ip net.IP) bool {
	addrs, _ := net.InterfaceAddrs() // with none, nobody is
	return slices.ContainsFunc(addrs, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.Contains(ip)
	})
}

// answerTo returns the answer to a packet's first question about this node, or nil.
func (b beacon) answerTo(packet []byte, from *net.UDPAddr, at *net.TCPAddr) []byte {
	var query dns.Msg
	if query.Unpack(packet) != nil || query.Response {
		return nil
	}
	name := b.self.ID().String()
	i := slices.IndexFunc(query.Question, func(q dns.Question) bool {
		return strings.HasPrefix(q.Name, lanService) || strings.HasPrefix(q.Name, name)
	})
	isOwn := func(known dns.RR) bool { ptr, ok := known.(*dns.PTR); return ok && strings.HasPrefix(ptr.Ptr, name) }
	if i < 0 || slices.ContainsFunc(query.Answer, isOwn) {
		return nil
	}
	route, err := net.DialUDP("udp4", nil, from) // sends nothing, but shows which address the answer will come from
	if err != nil {
		return nil
	}
	defer route.Close()
	own, port := onlyAddress(at), at.Port
	if own == nil {
		own = route.LocalAddr().(*net.UDPAddr).IP
	}
	service, err := mdns.NewMDNSService(name, lanService, "", name+".local.", port, []net.IP{own}, b.announcement(lanAddr(own, port)))
	if err != nil {
		return nil
	}
	answer := dns.Msg{MsgHdr: dns.MsgHdr{Id: query.Id, Response: true, Authoritative: true}, Compress: true}
	if answer.Answer = service.Records(query.Question[i]); len(answer.Answer) == 0 {
		return nil
	}
	packed, _ := answer.Pack() // nil if it fails
	return packed
}

func lanAddr(ip net.IP, port int) string { return net.JoinHostPort(ip.String(), strconv.Itoa(port)) }

func announced(addr string) []byte { return []byte("announce\x00" + addr) }

// announcement returns the TXT strings by which this member says that it is at addr: its atlas, and its credential and
// signature. Those take two strings, as one may have 255 bytes.
func (b beacon) announcement(addr string) []string {
	proof := base64.RawStdEncoding.EncodeToString(slices.Concat(b.self.Credential(), b.self.Sign(announced(addr))))
	return []string{b.lanAtlas(), "a=" + proof[:len(proof)/2], "b=" + proof[len(proof)/2:]}
}

// signerOf returns the member that has signed an announcement of addr.
func (b beacon) signerOf(text []string, addr string) (m member.Member, ok bool) {
	if len(text) < 3 || text[0] != b.lanAtlas() {
		return m, false
	}
	proof, err := base64.RawStdEncoding.DecodeString(strings.TrimPrefix(text[1], "a=") + strings.TrimPrefix(text[2], "b="))
	if err != nil || len(proof) < member.CredentialSize {
		return m, false
	}
	m, err = member.Verify(b.self.Atlas(), proof[:member.CredentialSize])
	return m, err == nil && m.ID.Verify(announced(addr), proof[member.CredentialSize:])
}
