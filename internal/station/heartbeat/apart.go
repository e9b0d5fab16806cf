package heartbeat

import "tidewater/internal/net/member"

// IsApart reports whether a station is out of touch, or has been and has yet to have its heads taken in.
func (m *Monitor) IsApart(id member.ID) bool {
	_, apart := m.apart.Load(id)
	return apart || m.isOutOfTouch(id)
}

func (m *Monitor) isOutOfTouch(id member.ID) bool {
	return m.x.Health.Down(id) && !m.x.Node.Connected(id)
}

func (m *Monitor) noteIfApart(id member.ID) {
	if m.isOutOfTouch(id) {
		m.apart.Store(id, true)
	}
}
