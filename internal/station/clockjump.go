package station

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/quorum"
)

// A machine that is resumed from a snapshot of its memory gives itself away when its clock is put right. So after a
// jump forward a station begins a new life, and has no vote until it has caught up.
//
// Mostly the clock was only wrong, or the machine has slept. Other machines' clocks can tell, as they have then
// gone on no further than it has been up. The station then goes on answering, even if too many are down for it to catch up.

const (
	// maxClockJump is the most that the clock may be put forward without the machine being taken for one that was resumed from a snapshot.
	maxClockJump = 30 * time.Second
	// clocksInterval is how often the witnesses' clocks are read, which drift apart by far less meanwhile.
	clocksInterval = 10 * time.Minute
)

// clocks is a machine's wall clock and the time since it booted, in ns. The second is 0 if the system doesn't tell it.
type clocks struct{ Wall, Up int64 }

func readClocks() clocks { return clocks{time.Now().UnixNano(), upTime()} }

// atOwnBoot returns what clocks that have just been read showed when this machine booted, if it has run ever since.
func (c clocks) atOwnBoot() clocks {
	up := upTime()
	return clocks{c.Wall - up, c.Up - up}
}

// checkClock gives up the station's standing if the clock has jumped forward since it was last looked at, and reports whether it has.
func (m *RestartMarker) checkClock() (jumped bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.checkClockLocked()
}

func (m *RestartMarker) checkClockLocked() (jumped bool) {
	before := m.text.Booted
	m.text.Booted = bootTime()
	if jumped = before != 0 && m.text.Booted-before > int64(maxClockJump); jumped && m.saved {
		m.text.Standing, m.text.Jumped = quorum.Standing{}, true
		m.writeLocked()
	}
	return jumped
}

// endLife erases the restart marker, unless all that it still says is that the clock has jumped on a disk that was sound.
func (m *RestartMarker) endLife() {
	if !m.onlyJumped() {
		m.Erase()
	}
}

func (m *RestartMarker) onlyJumped() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.saved && m.text.Jumped
}

// compareClocks takes a witness's clocks. After a jump, it reports whether they were read before that, and have kept
// step with this machine since. One of the two may have been set, or begun again. At other times it notes them.
func (m *RestartMarker) compareClocks(id member.ID, now clocks, witnesses []member.ID) (inStep, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if before, known := m.text.Clocks[id]; m.text.Jumped {
		return min(time.Duration(now.Wall-before.Wall).Abs(), time.Duration(now.Up-before.Up).Abs()) <= maxClockJump, known
	}
	if m.text.Clocks == nil {
		m.text.Clocks = map[member.ID]clocks{}
	}
	m.text.Clocks[id] = now
	if maps.DeleteFunc(m.text.Clocks, func(id member.ID, _ clocks) bool { return !slices.Contains(witnesses, id) }); m.saved {
		m.writeLocked()
	}
	return false, false
}

// An alibi is what the witnesses' clocks have shown since this station's jumped.
type alibi struct {
	backed, refuted bool
	heard           bool // a hearing has ended since it was backed, so that all who are in reach have had their say
}

// noteClocks takes the clocks of a station's answer, which has just come.
func (s *Station) noteClocks(id member.ID, theirs clocks) {
	theirs = theirs.atOwnBoot()
	s.witness.clocksRead.Store(id, time.Now())
	s.stepWitness(func(*quorum.Witness, time.Duration) []quorum.Action { // which looks for a jump first
		if inStep, known := s.marker.compareClocks(id, theirs, s.roster().Witnesses()); known {
			a := &s.witness.alibi
			a.backed, a.refuted = a.backed || inStep, a.refuted || !inStep
		}
		return nil
	})
}

// hasAlibi reports whether only a jump of its clock, and stations that are down, keep this one from having caught up.
// The caller holds the witness's mu.
func (s *Station) hasAlibi(m *quorum.Witness) bool {
	return s.witness.alibi.heard && !s.witness.alibi.refuted && len(m.Awaited()) > 0 && s.marker.onlyJumped()
}

// clocksLoop reads the clocks of the witnesses that no hearing has heard lately, or at all.
func (s *Station) clocksLoop(ctx context.Context) {
	for op.Sleep(ctx, s.x.Node.OnBeat(peers.HeartbeatInterval+s.x.Slack())) == nil {
		for _, id := range peers.Up(s.x, s.roster().Witnesses()) {
			if at, read := s.witness.clocksRead.Load(id); id == s.self || read && time.Since(at.(time.Time)) < clocksInterval {
				continue
			}
			asking, cancel := context.WithTimeout(ctx, peers.PingTimeout)
			answer, err := link.Call[quorum.Lives, recollection](asking, s.x.Node, link.Target{ID: id}, recallMethod, quorum.Lives{})
			if cancel(); err == nil {
				s.noteClocks(id, answer.Clocks)
			}
		}
	}
}
