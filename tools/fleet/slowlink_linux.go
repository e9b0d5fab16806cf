package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/netem"
)

const (
	subnet   = "10.213.0.0/16" // link N joins 10.213.N.1 (host) to 10.213.N.2
	maxLinks = 256
)

// slowLink creates a network namespace that reaches the host only through an emulated slow link. See README.md.
func slowLink(ctx context.Context, args []string) error {
	flags := cli.Flags("fleet slowlink")
	var link netem.Link
	name := flags.String("name", "", "network namespace to create (required)")
	mtu := flags.Int("mtu", netem.MTU, "largest IP packet, in bytes")
	flags.DurationVar(&link.RTT, "rtt", 150*time.Millisecond, "round trip of the idle link")
	flags.Float64Var(&link.Down, "down", 50, "Mbit/s from the host to the namespace")
	flags.Float64Var(&link.Up, "up", 10, "Mbit/s from the namespace to the host")
	flags.Float64Var(&link.Loss, "loss", 0, "percent of packets lost at random, in each direction")
	flags.Float64Var(&link.Queue, "queue", 1, "drop-tail queue of each direction, in multiples of rate x rtt")
	// Off, as a station must be reachable. Turn it on for a boat, to show that nothing needs to dial it. The gain was not measured. See
	// journal/scale.md for its use.
	flags.BoolVar(&link.NAT, "nat", false, "refuse TCP connections into the namespace")
	if err := cli.Parse(flags, args); err != nil {
		return err
	}
	if *name == "" || link.RTT < 0 || link.Down <= 0 || link.Up <= 0 || link.Loss < 0 || link.Loss > 100 {
		return errors.New("give --name, rates above 0, a round trip that isn't negative, and a loss from 0 to 100")
	}
	return serveLink(ctx, *name, *mtu, link)
}

func serveLink(ctx context.Context, name string, mtu int, link netem.Link) (err error) {
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, unix.SIGUSR1, unix.SIGUSR2)

	if err := netns("add", name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, netns("del", name)) }()
	host, guest, err := connect(name, mtu, link)
	if err != nil {
		return err
	}
	defer host.Close()
	defer guest.Close()

	cut := false
	report := func(event string) {
		json.NewEncoder(os.Stdout).Encode(struct {
			Event  string     `json:"event"`
			Name   string     `json:"name"`
			HostIP netip.Addr `json:"host_ip"`
			NSIP   netip.Addr `json:"ns_ip"`
			Cut    bool       `json:"cut"`
			netem.Traffic
		}{event, name, host.Addr, guest.Addr, cut, guest.Traffic()})
	}
	report("ready")
	defer report("exit")
	for {
		select {
		case <-ctx.Done():
			return nil
		case got := <-signals:
			if got == unix.SIGUSR1 {
				report("stats")
				continue
			}
			cut = !cut
			guest.Cut(cut)
			report("toggle")
		}
	}
}

func netns(verb, name string) error {
	if out, err := exec.Command("ip", "netns", verb, name).CombinedOutput(); err != nil {
		return fmt.Errorf("ip netns %s %s: %w: %s", verb, name, err, out)
	}
	return nil
}

// connect joins the namespace to the host. After a failure, the devices go with the process.
func connect(name string, mtu int, link netem.Link) (host, guest *netem.Port, err error) {
	outer, n, err := claimLink()
	if err != nil {
		return nil, nil, err
	}
	inner, err := netem.OpenTUN(outer.Name + "ns")
	if err != nil {
		return nil, nil, err
	}
	hostIP := netip.AddrFrom4([4]byte{10, 213, n, 1})
	err = netem.IP("",
		// Outlives us, so late packets for a dead link never take the default route.
		"route replace unreachable "+subnet,
		netem.Tune(outer.Name, mtu),
		fmt.Sprintf("addr add %s/30 dev %s", hostIP, outer.Name),
		fmt.Sprintf("link set %s up", outer.Name),
		fmt.Sprintf("link set %s netns %s", inner.Name, name))
	if err != nil {
		return nil, nil, err
	}
	err = netem.IP(name,
		netem.Tune(inner.Name, mtu),
		fmt.Sprintf("addr add %s/30 dev %s", hostIP.Next(), inner.Name),
		fmt.Sprintf("link set %s up", inner.Name),
		"link set lo up",
		fmt.Sprintf("route add %s dev %s", subnet, inner.Name))
	if err != nil {
		return nil, nil, err
	}
	var network netem.Network
	host = network.Attach(outer, hostIP, netem.Link{})
	network.SetGateway(host)
	return host, network.Attach(inner, hostIP.Next(), link), nil
}

// claimLink creates the first free device slowN. Holding that name reserves
// the subnet 10.213.N.0/30 against other instances.
func claimLink() (*netem.TUN, byte, error) {
	for n := range maxLinks {
		if tun, err := netem.OpenTUN(fmt.Sprint("slow", n)); !errors.Is(err, unix.EBUSY) {
			return tun, byte(n), err
		}
	}
	return nil, 0, fmt.Errorf("all %d links are in use", maxLinks)
}
