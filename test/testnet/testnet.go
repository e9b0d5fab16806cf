// Package testnet gives tests addresses at which a peer can stop listening, and listen again later. Only tests import it.
//
// While a peer is down, three others could take its address:
//
//   - An outgoing connection. So the ports lie below those that the system hands out.
//   - Another test in this process. So the ports are taken in turn.
//   - Another process. So each has a loopback address of its own, where the system has more than one.
package testnet

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
)

// Linux hands out ports from 32768 on, and tools/bench/scale takes its own from those up to 16000.
const lowestPort, ports = 17000, 15000

var (
	firstPort  = rand.Int64N(ports) // keeps processes apart if they have to share an address
	portsTaken atomic.Int64
)

// host is made from the process ID, which has at most 22 bits on Linux. macOS has only 127.0.0.1.
var host = sync.OnceValue(func() netip.Addr {
	pid := os.Getpid()
	own := netip.AddrFrom4([4]byte{127, 64 | byte(pid>>16)&63, byte(pid >> 8), byte(pid)})
	l, err := net.Listen("tcp", netip.AddrPortFrom(own, 0).String())
	if err != nil {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	l.Close()
	return own
})

// Listen listens at an address that it has not given out before. It panics if a hundred in a row are in use.
func Listen() net.Listener {
	for tries := 1; ; tries++ {
		port := lowestPort + (firstPort+portsTaken.Add(1))%ports
		l, err := net.Listen("tcp", netip.AddrPortFrom(host(), uint16(port)).String())
		if err == nil {
			return l
		} else if tries == 100 {
			panic(err)
		}
	}
}
