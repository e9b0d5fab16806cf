package shore

import (
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A station on the other side from the sequencer keeps a second stream, to the partner. That carries only its jobs.
type side struct {
	appointment epoch.Appointment
	lead        member.ID  // the partner, if that leads this station's side
	joined      bool       // it has said so for this appointment
	joinedOn    epoch.Time // on the stream that was dialled then
}

// Sides returns those that the sequencer last told of.
func (m *Machine) Sides() epoch.Sides { return m.appointment.Sides }

// Partner returns the station that leads the other side from the sequencer, or zero.
func (m *Machine) Partner() member.ID { return m.appointment.Partner }

func (m *Machine) appoint(now epoch.Time, sequencer member.ID, a epoch.Appointment) {
	if m.side = (side{appointment: a}); a.Sides.Apart(a.Partner, sequencer) && !a.Sides.Apart(a.Partner, m.self) {
		m.lead = a.Partner
	}
	m.partner.Appoint(now, sequencer, a)
	m.owner.Join(now, m.lead)
	m.intake.SetPartner(a.Partner, !m.lead.IsZero())
}

// join tells the partner of the station's jobs, on each new stream.
func (m *Machine) join(now epoch.Time) {
	if at, open := m.intake.Dialled(m.lead); open && (!m.joined || at != m.joinedOn) {
		m.joined, m.joinedOn = true, at
		m.owner.Join(now, m.lead) // a release may have been lost with the last stream
		m.out.Do(epoch.SendUp{To: m.lead, Up: epoch.Up{Join: &epoch.Join{Appointment: m.appointment.Number, Jobs: m.owner.Jobs()}}})
	}
}

// gotFromPartner takes an order or a release of the partner's, and reports whether this was one.
func (m *Machine) gotFromPartner(now epoch.Time, e epoch.GotDown) bool {
	switch {
	case e.From != m.lead:
		return false
	case e.Order != nil:
		m.intake.Busy(now, e.From)
		m.owner.Order(now, e.From, e.Order)
	case e.Release != nil:
		m.owner.Release(e.From, *e.Release)
	case e.Cancel != nil:
		m.owner.Cancel(e.From, *e.Cancel)
	}
	return e.Order != nil || e.Release != nil || e.Cancel != nil
}

// stepPartner takes the answers to the partner's own actions, and reports whether this was one.
func (m *Machine) stepPartner(now epoch.Time, event epoch.Event) bool {
	var number epoch.Flight
	switch e := event.(type) {
	case epoch.Planned:
		number = e.Flight
	case epoch.Divided:
		number = e.Flight
	case epoch.Assembled:
		number = e.Flight
	case epoch.Stalled:
		number = e.Flight
	case epoch.Signed:
		number = e.Flight
	}
	if number&epoch.PartnersFlight != 0 {
		m.partner.Step(now, number, event)
	}
	return number&epoch.PartnersFlight != 0
}
