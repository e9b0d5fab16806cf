package exchange

import (
	"sync"
	"time"
)

const (
	// mostBehind is how far neighbours may fall behind a boat's pace. With offersTimeout, it is under a second.
	mostBehind = 600 * time.Millisecond
	// Once a race is on, or has been called off, the link is the likelier cause. Then they may be so many round trips further
	// behind, which is about what a first answer takes to gather speed. Otherwise a long link would send every boat ashore in turn.
	doubtedTrips = 6
	// A boat that has not measured its link expects leastRate bytes of nodes a second, which about a Mbit/s of parcels
	// carries, or less in proportion if a round trip takes over usualRTT.
	leastRate, usualRTT = 1 << 20, 250 * time.Millisecond
	// A smaller fetch than measuredBytes tells more of the round trip than of the rate.
	measuredBytes = 4 << 20
)

// A pace tells whether nodes are coming at a rate. They earn time, of which only a little can be saved.
type pace struct {
	rate     float64       // bytes a second
	enough   time.Duration // mostBehind
	rtt      time.Duration
	caughtUp chan struct{} // gets an element whenever enough is saved

	mu   sync.Mutex
	due  time.Time
	most time.Duration // that can be saved
}

// newPace returns half the rate of this boat's own link, as a neighbour behind the same link brings no more than the whole.
func (x *Exchange) newPace(rtt time.Duration) *pace {
	rate := float64(x.Harbour.shoreRate.Load()) / 2
	if rate == 0 {
		rate = leastRate * usualRTT.Seconds() / max(rtt, usualRTT).Seconds()
	}
	most := x.Harbour.behindLimit
	return &pace{rate: rate, enough: most, most: most, rtt: rtt, caughtUp: make(chan struct{}, 1), due: time.Now().Add(most)}
}

// relax starts afresh, and allows for the link.
func (p *pace) relax() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.most = p.enough + doubtedTrips*p.rtt
	p.due = time.Now().Add(p.most)
}

func (p *pace) came(bytes int) { p.earn(time.Duration(float64(bytes) / p.rate * float64(time.Second))) }

func (p *pace) earn(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	saved := min(max(p.due.Sub(now), 0)+d, p.most)
	if p.due = now.Add(saved); saved >= p.enough && len(p.caughtUp) == 0 {
		p.caughtUp <- struct{}{}
	}
}

// fallsBehind waits until the time is used up, and reports false if ended is closed first.
func (p *pace) fallsBehind(ended <-chan struct{}) bool {
	for {
		p.mu.Lock()
		saved := time.Until(p.due)
		if saved <= 0 {
			p.caughtUp = make(chan struct{}, 1)
		}
		if p.mu.Unlock(); saved <= 0 {
			return true
		}
		select {
		case <-ended:
			return false
		case <-time.After(saved):
		}
	}
}
