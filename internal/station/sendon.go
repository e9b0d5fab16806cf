package station

import (
	"context"
	"maps"
	"sync"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/exchange"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
)

// Taking a large call keeps a core busy, and every stage of its epoch waits for the busiest station. So a station whose
// cores all have such a call sends the next boat on. In a burst all boats come at once, and any news of who is free is
// stale. The station therefore books a place for the boat, which moves only once. It does that before it says what it
// holds, and until then the boat sends only what its first round trip would carry anyway.

var bookMethod = link.Method{Name: "book"}

const (
	// bookingLife is how long a place is kept. A boat needs five round trips to take it.
	bookingLife = 5 * time.Second
	// A station asks mostAsked others, one after another, and within searchTime.
	mostAsked  = 6
	searchTime = time.Second
)

// A booking asks a station for a place. It gets one if the station has fewer large calls for each core than Load.
type booking struct {
	Boat member.ID
	Load int
}

// largeCalls is the boats whose large calls a station has taken on, or has a place for. The zero value has none.
type largeCalls struct {
	mu     sync.Mutex
	calls  map[member.ID]int
	booked map[member.ID]time.Time
}

// loadLocked is how many other boats there are for each core.
func (l *largeCalls) loadLocked(boat member.ID) int {
	maps.DeleteFunc(l.booked, func(id member.ID, at time.Time) bool {
		return id == boat || l.calls[id] > 0 || time.Since(at) > bookingLife
	})
	return (len(l.calls) - min(l.calls[boat], 1) + len(l.booked)) / op.Workers()
}

// fillCores reports whether every core has a large call.
func (l *largeCalls) fillCores() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.loadLocked(member.ID{}) > 0
}

// begin counts a boat's call until end is called, and returns the load that it found.
func (l *largeCalls) begin(boat member.ID) (load int, end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.calls == nil {
		l.calls = map[member.ID]int{}
	}
	l.calls[boat]++
	return l.loadLocked(boat), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.calls[boat]--; l.calls[boat] == 0 {
			delete(l.calls, boat)
		}
	}
}

func (l *largeCalls) book(b booking) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.loadLocked(b.Boat) >= b.Load {
		return false
	}
	if l.booked == nil {
		l.booked = map[member.ID]time.Time{}
	}
	l.booked[b.Boat] = time.Now()
	return true
}

func (s *Station) serveBook(_ context.Context, _ member.Member, b booking) (bool, error) {
	fit := s.caughtUp() && !s.diskHangs() && !s.custody.Retired() && !s.x.Health.Benched(s.self) && s.store.Room() == nil
	fit = fit && !(s.heartbeat.InLargeFleet() && s.leads(s.self))
	return fit && s.large.book(b), nil
}

// placeElsewhere returns a station that has less than load, and has a place for the boat, or nil unless one is found soon.
func (c *call) placeElsewhere(ctx context.Context, load int) *member.ID {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	b := booking{c.stream.Peer().ID, load}
	unfit := func(id member.ID) bool { return id == c.s.Sequencer() || c.s.x.Health.Ailing(id) } // the sequencer has work enough
	for _, id := range exchange.Alternatives(c.s.roster(), b.Boat, c.s.self, mostAsked, unfit) {
		if booked, _ := link.Call[booking, bool](ctx, c.s.x.Node, link.Target{ID: id}, bookMethod, b); booked {
			return &id
		}
	}
	return nil
}
