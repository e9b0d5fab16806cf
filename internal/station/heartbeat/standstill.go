package heartbeat

import (
	"sync"
	"time"

	"tidewater/internal/station/peers"
)

// longestTurn is how long the loop may go without a turn before the station counts as having stood still. One that is cut
// off takes as long to find that out.
const longestTurn = peers.HeartbeatInterval + peers.PingTimeout

// A standstill notices that the process has been paused. Its connections then look sound, and the pings that have
// queued up in them are old. So only the answer to a new one tells what the others have settled.
type standstill struct {
	mu     sync.Mutex
	turned time.Time // zero until the loop runs
	woke   time.Time // zero once it has caught up
}

func (s *standstill) turn(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isOverdue(now) {
		s.woke = now
	}
	s.turned = now
}

func (s *standstill) isOverdue(now time.Time) bool {
	return !s.turned.IsZero() && now.Sub(s.turned) > longestTurn
}

// heard notes that the heads in the answer to a ping have been taken in.
func (s *standstill) heard(asked time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !asked.Before(s.woke) {
		s.woke = time.Time{}
	}
}

func (s *standstill) isBehind(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.woke.IsZero() || s.isOverdue(now)
}

// HasStoodStill reports whether this station has been paused, and has yet to take in another's heads.
func (m *Monitor) HasStoodStill() bool {
	return len(m.roster().Stations()) > 1 && m.standstill.isBehind(time.Now())
}
