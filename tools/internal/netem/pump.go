//go:build linux

package netem

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Waking a thread costs more than forwarding a packet, so pumps work in rounds. A packet
	// may wait one tick to be read and another to be delivered.
	tick = time.Millisecond
	// maxReads keeps one busy machine from holding up a round.
	maxReads = 256
	maxPumps = 16
)

func pumpCount() int { return min(maxPumps, max(1, runtime.NumCPU()/4)) }

// A pump moves the packets of some ports. Its goroutine runs while it has any.
type pump struct {
	mu      sync.Mutex // held through a round, so a removed port's device is no longer in use
	ports   []*Port
	running bool
}

func (p *pump) add(port *Port) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ports = append(p.ports, port)
	if !p.running {
		p.running = true
		go p.run()
	}
}

func (p *pump) remove(port *Port) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ports = slices.DeleteFunc(p.ports, func(other *Port) bool { return other == port })
}

func (p *pump) run() {
	buf := make([]byte, maxFrame)
	for {
		start := time.Now()
		if !p.round(buf) {
			return
		}
		time.Sleep(time.Until(start.Truncate(tick).Add(tick))) // all pumps wake together
	}
}

// round reports whether there are still ports.
func (p *pump) round(buf []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, port := range p.ports {
		now := time.Now()
		for a, due := port.arrivals.next(now); due; a, due = port.arrivals.next(now) {
			port.deliver(a)
		}
		// Reading second picks up the acknowledgements of what was just delivered.
		for range maxReads {
			n, err := unix.Read(port.tun.fd, buf)
			if err != nil {
				break // nothing is waiting
			}
			port.forward(buf[:n])
		}
	}
	p.running = len(p.ports) > 0
	return p.running
}
