package shore

import (
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A station tells each that has a stream to it who its sequencer is: at once when that
// changes, and again whenever a check of its disk has ended. While the disk hangs it says nothing,
// so to the others, and to its own intake, that is the same as if it had stopped or been cut off.
type heartbeat struct {
	callers  []member.ID
	relayed  []member.ID // those of them whose offers it has passed on
	current  epoch.Heartbeat
	checking bool
	checked  epoch.Time // when the last check began
}

// say sends the heartbeat, unless the disk is late with its answer. It is then sent when that comes.
func (m *Machine) say(now epoch.Time, to ...member.ID) {
	if !m.checking || now-m.checked <= epoch.HeartbeatInterval {
		m.sayAtOnce(to)
	}
}

func (m *Machine) sayAtOnce(to []member.ID) {
	for _, id := range to {
		m.out.Do(epoch.SendDown{To: id, Down: epoch.Down{Heartbeat: new(m.current)}})
	}
}

func (m *Machine) checkDisk(now epoch.Time) {
	if len(m.callers) > 0 && !m.checking && now-m.checked >= epoch.HeartbeatInterval {
		m.checking, m.checked = true, now
		m.out.Do(epoch.CheckDisk{})
	}
}

func (m *Machine) closed(id member.ID) {
	m.callers = slices.DeleteFunc(m.callers, func(other member.ID) bool { return other == id })
	m.relayed = slices.DeleteFunc(m.relayed, func(other member.ID) bool { return other == id })
}

// announce tells of a change of sequencer. A new term has the callers make their offers again.
func (m *Machine) announce(now epoch.Time, newTerm bool) {
	h := epoch.Heartbeat{Term: m.current.Term, Unfit: m.intake.Unfit(), Deposal: m.intake.Deposal(now),
		Small: m.partner.InHand(now, false), Large: m.partner.InHand(now, true)}
	if h.Sequencer, h.Firm = m.intake.Following(); m.Leading() {
		h.Sequencer, h.Firm = m.self, m.sequencer.Firm()
	} else if m.intake.Doubts() {
		h.Sequencer, h.Firm = member.ID{}, false
	}
	if newTerm {
		h.Term++
	}
	was := m.current
	was.Small, was.Large = h.Small, h.Large // which can wait for the next heartbeat
	if m.current = h; h.Unfit && !was.Unfit {
		m.sayAtOnce(m.callers) // its successor must not wait for the very disk that is at fault
	} else if h != was {
		m.say(now, m.callers...)
	}
}

// relayOffer passes on the offer of a station that can't reach the sequencer. Nothing is kept of it
// here: if this station's own stream breaks, it begins a new term, and the offer is made again.
func (m *Machine) relayOffer(from member.ID, offer epoch.Offer) {
	if sequencer, _ := m.intake.Following(); !sequencer.IsZero() && offer.Via.IsZero() {
		if offer.Station, offer.Via = from, m.self; !slices.Contains(m.relayed, from) {
			m.relayed = append(m.relayed, from)
		}
		m.out.Do(epoch.SendUp{To: sequencer, Up: epoch.Up{Offer: &offer}})
	}
}

// relayReply passes on what the sequencer says of such an offer, and any news of its queue.
func (m *Machine) relayReply(d epoch.Down) {
	progress := d.Queue != nil && d.Queue.Ticket == 0 || d.Moved != nil
	if m.Leading() || d.For.IsZero() && !progress {
		return
	}
	for _, id := range m.relayed {
		if id == d.For || progress {
			m.out.Do(epoch.SendDown{To: id, Down: epoch.Down{Queue: d.Queue, Moved: d.Moved, Returned: d.Returned, Answer: d.Answer}})
		}
	}
}
