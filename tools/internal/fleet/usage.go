//go:build unix

package fleet

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
)

// Usage is what a serving process has used, by the kernel's count.
type Usage struct {
	CPU        float64 `json:"cpu_seconds"`
	PeakMemory int64   `json:"peak_memory_bytes"` // resident
	Written    int64   `json:"disk_written_bytes"`
	Memory     int64   `json:"-"` // resident now
}

// Usage returns zeros for a process that has ended, and where there is no /proc.
func (p *Peer) Usage() (u Usage) {
	proc, err := procfs.NewProc(p.PID)
	if err != nil {
		return u
	}
	if stat, err := proc.Stat(); err == nil {
		u.CPU = stat.CPUTime()
	}
	if status, err := proc.NewStatus(); err == nil {
		u.PeakMemory, u.Memory = int64(status.VmHWM), int64(status.VmRSS)
	}
	if io, err := proc.IO(); err == nil {
		u.Written = int64(io.WriteBytes)
	}
	return u
}

// ResetPeak starts the peak memory again from what is resident now. Where the kernel
// refuses, the peak is that of the process's whole life, which is no lower.
func (p *Peer) ResetPeak() {
	os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", p.PID), []byte("5"), 0)
}

// Since returns what was used after an earlier reading.
func (u Usage) Since(earlier Usage) Usage {
	u.CPU -= earlier.CPU
	u.Written -= earlier.Written
	return u
}

// Add sums two processes' use, with the higher of their peaks.
func (u *Usage) Add(o Usage) {
	u.CPU += o.CPU
	u.Written += o.Written
	u.PeakMemory = max(u.PeakMemory, o.PeakMemory)
}
