//go:build linux

package main

import (
	"os"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

// A meter follows the stations through one wave.
type meter struct {
	shore   *group
	start   time.Time
	before  []fleet.Usage // of the running process, when the wave began
	retired []fleet.Usage // in this wave, by a process that was killed
	traffic []netem.Traffic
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
	m.retired[i], m.before[i] = m.shore.Fleet[i].Usage().Since(m.before[i]), fleet.Usage{}
}

func (m *meter) read() []stationReport {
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

// machineTimes are CPU seconds: of the whole machine, and of this process, which forwards
// every packet. They show whether the machine could honestly carry the calls.
type machineTimes struct{ busy, total, own float64 }

func readMachine() (t machineTimes) {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fs.Stat(); err == nil {
			c := stat.CPUTotal
			t.busy = c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
			t.total = t.busy + c.Idle + c.Iowait
		}
	}
	t.own = (&fleet.Peer{PID: os.Getpid()}).Usage().CPU
	return t
}

// since returns the fraction of all cores that was busy, and this process's CPU seconds.
func (t machineTimes) since(earlier machineTimes) (busy, own float64) {
	return (t.busy - earlier.busy) / max(t.total-earlier.total, 0.01), t.own - earlier.own
}
