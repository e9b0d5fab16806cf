package link

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/mdns"

	"tidewater/internal/member"
)

const (
	lanService    = "_tidewater._tcp"
	lanListening  = time.Second
	maxNeighbours = 64
)

// lanAtlas is the TXT record by which the members of an atlas know each other.
func (n *Node) lanAtlas() string { return "atlas=" + n.self.Atlas().String() }

// Announce tells the local network by mDNS that this node serves on a port. It
// returns at once, and goes on answering until ctx ends or the node closes.
func (n *Node) Announce(ctx context.Context, port int) error {
	id := n.self.ID()
	service, err := mdns.NewMDNSService(id.String(), lanService, "", id.String()+".local.", port, lanAddresses(),
		[]string{n.lanAtlas(), "id=" + id.Hex()})
	if err != nil {
		return fmt.Errorf("cannot announce this peer on the local network: %w", err)
	}
	server, err := mdns.NewServer(&mdns.Config{Zone: service, Logger: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug)})
	if err != nil {
		return fmt.Errorf("cannot announce this peer on the local network: %w", err)
	}
	started := n.spawn(func() {
		select {
		case <-ctx.Done():
		case <-n.ctx.Done():
		}
		server.Shutdown()
	})
	if !started {
		server.Shutdown()
		return ErrClosed
	}
	return nil
}

// lanAddresses returns the IPv4 address from which this machine multicasts, or
// else its loopback address.
func lanAddresses() []net.IP {
	// Connecting a UDP socket sends nothing.
	c, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: 5353})
	if err == nil {
		defer c.Close()
		if ip := c.LocalAddr().(*net.UDPAddr).IP; !ip.IsUnspecified() {
			return []net.IP{ip}
		}
	}
	return []net.IP{net.IPv4(127, 0, 0, 1)}
}

// Neighbours listens for a second, and returns the other members that announce
// themselves on the local network. Anyone can claim that; dialling checks it.
func (n *Node) Neighbours(ctx context.Context) []Target {
	entries := make(chan *mdns.ServiceEntry, maxNeighbours)
	err := mdns.QueryContext(ctx, &mdns.QueryParam{
		Service: lanService, Timeout: lanListening, Entries: entries, DisableIPv6: true,
		Logger: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	})
	if err != nil {
		n.log.Debug("could not look for neighbours", "error", err)
	}
	var found []Target
	for len(entries) > 0 {
		if t, ok := n.neighbour(<-entries); ok && !slices.Contains(found, t) {
			found = append(found, t)
		}
	}
	return found
}

func (n *Node) neighbour(e *mdns.ServiceEntry) (Target, bool) {
	if len(e.InfoFields) < 2 || e.InfoFields[0] != n.lanAtlas() || e.AddrV4 == nil {
		return Target{}, false
	}
	id, err := member.ParseID(strings.TrimPrefix(e.InfoFields[1], "id="))
	return Target{id, net.JoinHostPort(e.AddrV4.String(), strconv.Itoa(e.Port))}, err == nil && id != n.self.ID()
}
