//go:build linux

package main

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

// usage is what a serving process has used, by the kernel's count.
type usage struct {
	CPU        float64 `json:"cpu_seconds"`
	PeakMemory int64   `json:"peak_memory_bytes"` // resident
	Written    int64   `json:"disk_written_bytes"`
	memory     int64   // resident now
}

// measure returns zeros for a process that has ended; that is reported elsewhere.
func measure(p *fleet.Peer) (u usage) {
	proc, err := procfs.NewProc(p.PID)
	if err != nil {
		return u
	}
	if stat, err := proc.Stat(); err == nil {
		u.CPU = stat.CPUTime()
	}
	if status, err := proc.NewStatus(); err == nil {
		u.PeakMemory, u.memory = int64(status.VmHWM), int64(status.VmRSS)
	}
	if io, err := proc.IO(); err == nil {
		u.Written = int64(io.WriteBytes)
	}
	return u
}

// resetPeak starts the peak memory again from what is resident now. Where the kernel
// refuses, the peak is that of the process's whole life, which is no lower.
func resetPeak(p *fleet.Peer) {
	os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.PID), []byte("5"), 0)
}

func (u usage) since(earlier usage) usage {
	u.CPU -= earlier.CPU
	u.Written -= earlier.Written
	return u
}

// add sums two processes' use, with the higher of their peaks.
func (u *usage) add(o usage) {
	u.CPU += o.CPU
	u.Written += o.Written
	u.PeakMemory = max(u.PeakMemory, o.PeakMemory)
}

// A meter follows the stations through one wave.
type meter struct {
	shore   *group
	start   time.Time
	before  []usage // of the running process, when the wave began
	retired []usage // in this wave, by a process that was killed
	traffic []netem.Traffic
}

func startMeter(shore *group) *meter {
	m := &meter{shore: shore, retired: make([]usage, len(shore.Fleet))}
	for i, p := range shore.Fleet {
		resetPeak(p)
		m.before, m.traffic = append(m.before, measure(p)), append(m.traffic, shore.machines[i].Traffic())
	}
	m.start = time.Now()
	return m
}

// retire takes the last reading of a station that is about to be killed.
func (m *meter) retire(i int) {
	m.retired[i], m.before[i] = measure(m.shore.Fleet[i]).since(m.before[i]), usage{}
}

func (m *meter) read() []stationReport {
	stations := make([]stationReport, len(m.before))
	for i, p := range m.shore.Fleet {
		stations[i] = stationReport{
			Name: p.Name(), usage: measure(p).since(m.before[i]),
			SentBytes: m.shore.machines[i].Traffic().Since(m.traffic[i]).Up.SentBytes,
		}
		stations[i].add(m.retired[i])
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
	t.own = measure(&fleet.Peer{PID: os.Getpid()}).CPU
	return t
}

// since returns the fraction of all cores that was busy, and this process's CPU seconds.
func (t machineTimes) since(earlier machineTimes) (busy, own float64) {
	return (t.busy - earlier.busy) / max(t.total-earlier.total, 0.01), t.own - earlier.own
}
