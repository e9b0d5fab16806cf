//go:build linux

package scale

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"tidewater/tools/internal/netem"
)

// A link gives a boat a network namespace, joined to the machine's by a pair of devices with a
// token bucket each way. Delay and loss are left to the network between the machines. Its
// name is that of the namespace and of the outer device; the empty link does nothing.
type link string

const (
	inner      = "sea0"
	linkPrefix = "198.18." // set aside for benchmarks by RFC 2544
)

// build makes the link, or finds it made, and leaves it online.
func (l link) build(slot int, down, up float64) error {
	if _, err := os.Stat("/sys/class/net/" + string(l)); err != nil {
		subnet := fmt.Sprintf("%s%d.", linkPrefix, slot)
		// Whole packets, not batches of them, so that the counters include every header.
		tune := fmt.Sprintf("mtu %d gso_max_segs 1 addrgenmode none", netem.MTU)
		err := netem.IP("", "netns add "+string(l), fmt.Sprintf("link add %s type veth peer name %s netns %s", l, inner, l),
			fmt.Sprintf("link set %s %s", l, tune), fmt.Sprintf("addr add %s1/30 dev %s", subnet, l), fmt.Sprintf("link set %s up", l))
		if err == nil {
			err = netem.IP(string(l), "link set lo up", "link set "+inner+" "+tune, "addr add "+subnet+"2/30 dev "+inner,
				"link set "+inner+" up", "route add default via "+subnet+"1")
		}
		if err != nil {
			return err
		}
	}
	for _, end := range []struct {
		where string
		mbit  float64
	}{{"qdisc replace dev " + string(l), down}, {"-n " + string(l) + " qdisc replace dev " + inner, up}} {
		args := strings.Fields(fmt.Sprintf("%s root tbf rate %gmbit burst %d latency 200ms", end.where, end.mbit, 3000+int(end.mbit*500)))
		if out, err := exec.Command("tc", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("tc %q: %w: %s", args, err, out)
		}
	}
	return l.setOnline(true)
}

// masquerade puts the boats behind the machine's address, as a carrier's NAT would.
func masquerade() error {
	c, err := nftables.New()
	if err != nil {
		return err
	}
	table := c.AddTable(&nftables.Table{Name: "tidewater-scale", Family: nftables.TableFamilyIPv4})
	c.FlushTable(table)
	chain := c.AddChain(&nftables.Chain{
		Name: "out", Table: table, Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource,
	})
	const sourceAddress = 12 // its offset in the IPv4 header
	c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceAddress, Len: 2},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: net.ParseIP(linkPrefix + "0.0").To4()[:2]},
		&expr.Masq{},
	}})
	if err := c.Flush(); err != nil {
		return fmt.Errorf("set up NAT: %w", err)
	}
	return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0)
}

// setOnline lets the boat's packets through, or drops them without a word.
func (l link) setOnline(online bool) error {
	if l == "" {
		return nil
	}
	return os.WriteFile("/proc/sys/net/ipv4/conf/"+string(l)+"/forwarding", []byte(map[bool]string{true: "1", false: "0"}[online]), 0)
}

// bar makes just these stations unreachable.
func (l link) bar(stations []place) error {
	if l == "" {
		return nil
	}
	commands := []string{"route flush type unreachable"}
	for _, s := range stations {
		addr, err := net.ResolveIPAddr("ip4", s.Host)
		if err != nil {
			return err
		}
		commands = append(commands, "route replace unreachable "+addr.String())
	}
	return netem.IP(string(l), commands...)
}

func (l link) counter(name string) int64 {
	text, _ := os.ReadFile("/sys/class/net/" + string(l) + "/statistics/" + name) // none for the empty link
	n, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return n
}

// traffic returns the bytes of all packets so far, with their Ethernet headers.
func (l link) traffic() (up, down int64) { return l.counter("rx_bytes"), l.counter("tx_bytes") }

// timeUpload runs f, and returns the seconds after which the boat had sent 97% of what it sent meanwhile.
// The rest allows for the requests that follow an upload.
func (l link) timeUpload(f func() error) (seconds float64, err error) {
	const every, headers = 200 * time.Millisecond, 66 // an acknowledgement is all headers
	payload := func() int64 { return l.counter("rx_bytes") - headers*l.counter("rx_packets") }
	before, began, done := payload(), time.Now(), make(chan error)
	go func() { done <- f() }()
	sent, times := []int64{0}, []float64{0}
	for running := true; running; {
		select {
		case <-time.After(every):
		case err = <-done:
			running = false
		}
		sent, times = append(sent, payload()-before), append(times, time.Since(began).Seconds())
	}
	return times[endOfUpload(sent)], err
}

// endOfUpload takes running totals of bytes, and returns the first that has 97% of all. It leaves out the steps that are
// only pings, or a small call's long wait would pass for its upload.
func endOfUpload(sent []int64) int {
	const pingBytes = 256
	totals := make([]int64, len(sent))
	for i := 1; i < len(sent); i++ {
		if totals[i] = totals[i-1]; sent[i]-sent[i-1] > pingBytes {
			totals[i] += sent[i] - sent[i-1]
		}
	}
	most := slices.Max(totals) * 97 / 100
	return slices.IndexFunc(totals, func(n int64) bool { return n >= most })
}
