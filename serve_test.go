package tidewater

import (
	"net"
	"sync/atomic"
	"testing"

	"tidewater/test/testnet"
)

// everywhere says that it listens on all interfaces.
type everywhere struct{ net.Listener }

func (everywhere) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7400} }

func TestAStationThatStartsBeforeItsNetworkIsNotListedAtLoopback(t *testing.T) {
	var host atomic.Value
	interfaceAddrs = func() ([]net.Addr, error) { return []net.Addr{&net.IPNet{IP: net.ParseIP(host.Load().(string))}}, nil }
	t.Cleanup(func() { interfaceAddrs = net.InterfaceAddrs })
	s := &testPeer{t: t, dir: t.TempDir()}
	s.adopt(Init(s.dir, 4, s.options()))
	listed := func() string { return s.rosters.Roster().Stations()[0].Addr }
	for _, atBoot := range []string{"192.0.2.1", "127.0.0.1"} {
		s.restart()
		host.Store(atBoot)
		if check(t, s.Serve(everywhere{testnet.Listen()}, ServeOptions{})); listed() != "192.0.2.1:7400" {
			t.Fatalf("on a machine that has only %s, it is listed at %s", atBoot, listed())
		}
	}
	host.Store("192.0.2.2")
	eventually(t, "it was listed at the address that came", func() bool { return listed() == "192.0.2.2:7400" })
}
