//go:build linux

package netem

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestQueueDropsItsTail(t *testing.T) {
	var d direction
	d.configure(Link{RTT: 100 * time.Millisecond}, 8) // 1,000 bytes a millisecond; 100,000 queued
	start := time.Now()
	var last time.Time
	for range 200 {
		if at, ok := d.admit(1000, start, false); ok {
			last = at
		}
	}
	if got := last.Sub(start).Round(time.Millisecond); got != 101*time.Millisecond || d.totals().QueueDrops != 99 {
		t.Errorf("the last packet leaves after %v, with %+v; want 101ms and 99 drops", got, d.totals())
	}
	if _, ok := d.admit(1000, last, false); !ok {
		t.Error("a drained queue drops")
	}
}

// pair makes a machine with a perfect link and one with the given link.
func pair(t testing.TB, link Link) (n *Network, shore, boat *Machine) {
	n = new(Network)
	return n, addMachine(t, n, "10.0.0.1", Link{}), addMachine(t, n, "10.0.0.2", link)
}

func addMachine(t testing.TB, n *Network, addr string, link Link) *Machine {
	m, err := n.AddMachine(netip.MustParseAddr(addr), link)
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { m.Close() })
	return m
}

// offer makes m send data to whoever connects.
func offer(t testing.TB, m *Machine, data []byte) {
	var l net.Listener
	if err := m.Do(func() (err error) { l, err = net.Listen("tcp4", ":80"); return err }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				c.Write(data)
				c.Close()
			}()
		}
	}()
}

func fetch(m, from *Machine, patience time.Duration, w io.Writer) error {
	var c net.Conn
	err := m.Do(func() (err error) { c, err = net.DialTimeout("tcp4", from.Addr.String()+":80", patience); return err })
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = io.Copy(w, c)
	return err
}

func TestTCPCrossesALossyLinkInOrdinaryPackets(t *testing.T) {
	n, shore, boat := pair(t, Link{RTT: 10 * time.Millisecond, Down: 50, Up: 10, Loss: 3})
	n.SetDistance(func(a, b netip.Addr) time.Duration { return 10 * time.Millisecond })
	data := make([]byte, 1<<20)
	rand.Read(data)
	offer(t, shore, data)
	start := time.Now()
	var got bytes.Buffer
	if err := fetch(boat, shore, time.Minute, &got); err != nil || !bytes.Equal(got.Bytes(), data) {
		t.Fatalf("got %d of %d bytes, or wrong ones: %v", got.Len(), len(data), err)
	}
	if floor := 40*time.Millisecond + time.Second*time.Duration(len(data))*8/50e6; time.Since(start) < floor {
		t.Errorf("took %v, less than the link allows (%v)", time.Since(start), floor)
	}
	if c := boat.Traffic().Down; c.Bytes < int64(len(data)) || c.Bytes > c.Packets*MTU || c.LossDrops == 0 {
		t.Errorf("implausible counters: %+v", c)
	}
}

func TestNATAndCutsStopConnections(t *testing.T) {
	_, shore, boat := pair(t, Link{NAT: true})
	offer(t, shore, nil)
	offer(t, boat, nil)
	if fetch(shore, boat, 100*time.Millisecond, io.Discard) == nil {
		t.Error("connected to a machine behind NAT")
	}
	boat.Cut(true)
	if fetch(boat, shore, 100*time.Millisecond, io.Discard) == nil {
		t.Error("connected over a cut link")
	}
	boat.Cut(false)
	if err := fetch(boat, shore, time.Minute, io.Discard); err != nil {
		t.Errorf("over the restored link: %v", err)
	}
}

// BenchmarkBoats has 16 boats download at once over standard links. Its CPU time includes
// both ends of each transfer.
func BenchmarkBoats(b *testing.B) {
	const boats, size = 16, 50 << 20
	link := Link{RTT: 150 * time.Millisecond, Down: 50, Up: 10, Loss: 0.5}
	n, shore, _ := pair(b, link)
	offer(b, shore, make([]byte, size))
	var machines []*Machine
	for i := range boats {
		machines = append(machines, addMachine(b, n, fmt.Sprint("10.0.1.", i+1), link))
	}
	start := cpuSeconds()
	for b.Loop() {
		var g errgroup.Group
		for _, m := range machines {
			g.Go(func() error { return fetch(m, shore, time.Minute, io.Discard) })
		}
		if err := g.Wait(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric((cpuSeconds()-start)/float64(b.N*boats*size)*1e8, "CPU-s/100MB")
}

func cpuSeconds() float64 {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}
