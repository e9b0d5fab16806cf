//go:build linux

package portcall

import (
	"context"
	"sync"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

// A meter follows the stations through one wave.
type meter struct {
	shore   *group
	start   time.Time
	traffic []netem.Traffic
	afloat  []*netem.Machine
	toBoats int64 // bytes, when the wave began

	mu      sync.Mutex
	before  []fleet.Usage // of the running process, when the wave began
	retired []fleet.Usage // in this wave, by a process that was killed
}

func startMeter(shore *group) *meter {
	m := &meter{shore: shore, retired: make([]fleet.Usage, len(shore.Fleet))}
	for i, p := range shore.Fleet {
		p.ResetPeak()
		m.before, m.traffic = append(m.before, p.Usage()), append(m.traffic, shore.machines[i].Traffic())
	}
	m.start = time.Now()
	return m
}

// retire takes the last reading of a station that is about to be killed.
func (m *meter) retire(i int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.retired[i], m.before[i] = m.shore.Fleet[i].Usage().Since(m.before[i]), fleet.Usage{}
}

// watchBoats names the boats of the wave, so that what is sent to them doesn't count as sent between stations.
func (m *meter) watchBoats(afloat []*netem.Machine) {
	m.afloat = afloat
	m.toBoats = m.sentToBoats()
}

func (m *meter) sentToBoats() (bytes int64) {
	for _, boat := range m.afloat {
		bytes += boat.Traffic().Down.SentBytes
	}
	return bytes
}

// cost sums what the stations have done since the wave began.
func (m *meter) cost() shoreCost {
	c := shoreCost{BetweenStations: m.toBoats - m.sentToBoats()}
	for _, station := range m.read() {
		c.CPU += station.CPU
		c.BetweenStations += station.SentBytes
	}
	return c
}

// finish waits for a second in which the stations are idle, and reports what they did before it.
func (m *meter) finish(ctx context.Context, result *waveReport) {
	const (
		idleCPU    = 0.1 // of a core, on the busiest
		maxSeconds = 30
	)
	for range maxSeconds {
		result.QuietSeconds, result.Stations, result.InAll = time.Since(m.start).Seconds(), m.read(), m.cost()
		cli.Sleep(ctx, time.Second)
		busiest := 0.0
		for i, now := range m.read() {
			busiest = max(busiest, now.CPU-result.Stations[i].CPU)
		}
		if busiest < idleCPU {
			break
		}
	}
	result.DiskAtRest = m.shore.diskBytes()
}

func (g *group) diskBytes() (total int64) {
	for _, p := range g.Fleet {
		total += fleet.Measure(p.Dir).OnDisk
	}
	return total
}

func (m *meter) read() []stationReport {
	m.mu.Lock()
	defer m.mu.Unlock()
	stations := make([]stationReport, len(m.before))
	for i, p := range m.shore.Fleet {
		stations[i] = stationReport{
			Name: p.Name(), Usage: p.Usage().Since(m.before[i]),
			SentBytes: m.shore.machines[i].Traffic().Since(m.traffic[i]).Up.SentBytes,
		}
		stations[i].Add(m.retired[i])
	}
	return stations
}
