//go:build linux

package netem

import (
	"math/rand/v2"
	"sync"
	"time"
)

// A Link describes one machine's own connection. The zero value is perfect.
type Link struct {
	RTT      time.Duration
	Down, Up float64 // Mbit/s to and from the machine; 0 for no limit
	Loss     float64 // percent of packets lost at random, each way
	Queue    float64 // the drop-tail queue of each way, in multiples of rate x RTT; 0 means 1
	NAT      bool    // others can't open TCP connections to the machine
}

// Limited returns a short link of some Mbit/s each way, or a perfect one for 0.
func Limited(mbit float64) Link {
	if mbit == 0 {
		return Link{}
	}
	return Link{Down: mbit, Up: mbit, RTT: time.Millisecond, Queue: 100} // a queue of 100 ms
}

func (l Link) shaped() bool { return l.Down > 0 || l.Up > 0 || l.Loss > 0 }

// Traffic is what a link has carried from the machine (Up) and to it (Down).
type Traffic struct {
	Down Counters `json:"down"`
	Up   Counters `json:"up"`
}

// Counters are the totals of one direction. Bytes are whole IP packets.
type Counters struct {
	SentBytes  int64 `json:"sent_bytes"` // offered to the link
	Bytes      int64 `json:"bytes"`      // delivered
	Packets    int64 `json:"packets"`    // delivered; a burst between unshaped links counts once
	QueueDrops int64 `json:"queue_drops"`
	LossDrops  int64 `json:"loss_drops"`
	CutDrops   int64 `json:"cut_drops"`
}

// Since returns the traffic after an earlier reading.
func (t Traffic) Since(earlier Traffic) Traffic {
	return Traffic{Down: t.Down.minus(earlier.Down), Up: t.Up.minus(earlier.Up)}
}

func (c Counters) minus(o Counters) Counters {
	return Counters{
		c.SentBytes - o.SentBytes, c.Bytes - o.Bytes, c.Packets - o.Packets,
		c.QueueDrops - o.QueueDrops, c.LossDrops - o.LossDrops, c.CutDrops - o.CutDrops,
	}
}

// minQueue, in bytes, keeps a link with a tiny bandwidth-delay product usable.
const minQueue = 32 << 10

// A direction is a drop-tail queue, then a transmitter, then a lossy wire.
//
// The queue is virtual: its length is the time until the transmitter is idle, so a late
// timer delays a packet but does not lower the rate.
type direction struct {
	rate  float64 // bytes a second; 0 for no limit
	queue float64 // bytes
	loss  float64

	mu     sync.Mutex
	idleAt time.Time
	c      Counters
}

func (d *direction) configure(l Link, mbit float64) {
	if l.Queue == 0 {
		l.Queue = 1
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rate, d.loss = mbit*1e6/8, l.Loss/100
	d.queue = max(l.Queue*d.rate*l.RTT.Seconds(), minQueue)
}

// admit returns when a packet offered at `at` will have been transmitted, unless it is dropped.
func (d *direction) admit(size int, at time.Time, cut bool) (time.Time, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.c.SentBytes += int64(size)
	switch {
	case cut:
		d.c.CutDrops++
		return at, false
	case d.rate == 0:
		return at, true
	case d.idleAt.Sub(at).Seconds()*d.rate > d.queue:
		d.c.QueueDrops++
		return at, false
	}
	if d.idleAt.Before(at) {
		d.idleAt = at
	}
	d.idleAt = d.idleAt.Add(time.Duration(float64(size) / d.rate * float64(time.Second)))
	return d.idleAt, true
}

// arrive reports whether a transmitted packet reaches the far end.
func (d *direction) arrive(size int, cut bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case cut:
		d.c.CutDrops++
		return false
	case rand.Float64() < d.loss:
		d.c.LossDrops++
		return false
	}
	d.c.Packets++
	d.c.Bytes += int64(size)
	return true
}

func (d *direction) totals() Counters {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.c
}
