//go:build linux

package netem

import (
	"fmt"
	"net/netip"
	"os"
)

// A Harbour is a perfect LAN, with multicast, and a router whose link its machines may share. It is the network's gateway.
type Harbour struct {
	*Machine // the router
	berths   int
}

const harbourNet = "10.250.0."

// AddHarbour makes the network's one harbour.
func (n *Network) AddHarbour(link Link) (*Harbour, error) {
	router, err := n.AddMachine(netip.MustParseAddr("10.251.0.1"), link)
	if err != nil {
		return nil, err
	}
	n.SetGateway(router.Port)
	err = router.Do(func() error {
		if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil { // of the router's namespace
			return err
		}
		return IP("", "link add quay type bridge mcast_snooping 0", "link set quay addrgenmode none",
			"addr add "+harbourNet+"1/24 dev quay", "link set quay up")
	})
	if err != nil {
		router.Close()
		return nil, err
	}
	return &Harbour{Machine: router}, nil
}

// Moor connects a machine to the LAN. Unless it keeps its own link, it then reaches all others through the router's.
func (h *Harbour) Moor(m *Machine, ownLink bool) error {
	h.berths++
	err := h.Do(func() error {
		berth := fmt.Sprint("berth", h.berths)
		return IP("", fmt.Sprintf("link add %s type veth peer name lan0 netns /proc/%d/fd/%d", berth, os.Getpid(), m.namespace.Fd()),
			"link set "+berth+" addrgenmode none master quay up")
	})
	if err != nil {
		return err
	}
	commands := []string{"link set lan0 addrgenmode none", fmt.Sprintf("addr add %s%d/24 dev lan0", harbourNet, h.berths+1), "link set lan0 up"}
	if !ownLink {
		commands = append(commands, "route replace default via "+harbourNet+"1")
	}
	return m.Do(func() error { return IP("", commands...) })
}

// CastOff takes a machine off the LAN, without a word to the others.
func (m *Machine) CastOff() error { return m.Do(func() error { return IP("", "link set lan0 down") }) }
