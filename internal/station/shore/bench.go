package shore

import (
	"time"

	"tidewater/internal/station/epoch"
)

// benchLife is how long a station goes by the last bench while it has no stream to a sequencer. That outlasts an election.
const benchLife = 15 * time.Second

func (m *Machine) setBench(now epoch.Time, bench epoch.Bench) {
	m.bench = bench
	m.intake.SetUnfit(m.unfit())
	m.partner.GotDown(now, epoch.Down{Bench: &bench})
	m.out.Do(bench)
}

// unfit reports whether the station should lead only if no other can.
func (m *Machine) unfit() bool { return m.disk != "" || m.bench.Of(m.self) != 0 }

func (m *Machine) expireBench(now epoch.Time) {
	if sequencer, _ := m.intake.Following(); len(m.bench) > 0 && m.intake.Deposed(sequencer) {
		m.setBench(now, nil) // it may have benched all that could take its place
	} else if !sequencer.IsZero() {
		m.followedAt = now
	} else if len(m.bench) > 0 && now-m.followedAt > benchLife {
		m.setBench(now, nil)
	}
}
