//go:build unix

package fleet

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a serving process has used, by the kernel's count.
type Usage struct {
	CPU        float64 `json:"cpu_seconds"`
	PeakMemory int64   `json:"peak_memory_bytes"` // resident
	Written    int64   `json:"disk_written_bytes"`
	Read       int64   `json:"disk_read_bytes"`
	Memory     int64   `json:"-"` // resident now
}

// Usage returns zeros for a process that has ended, and where there is no /proc.
func (p *Peer) Usage() Usage { return ProcessUsage(p.PID) }

// Usage sums what the peers' serving processes have used.
func (f Fleet) Usage() (total Usage) {
	for _, p := range f {
		total.Add(p.Usage())
	}
	return total
}

// ProcessUsage is Peer.Usage for any process.
func ProcessUsage(pid int) (u Usage) {
	proc, err := procfs.NewProc(pid)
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
		u.Written, u.Read = int64(io.WriteBytes), int64(io.ReadBytes)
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
	u.Read -= earlier.Read
	return u
}

// Add sums two processes' use, with the higher of their peaks.
func (u *Usage) Add(o Usage) {
	u.CPU += o.CPU
	u.Written += o.Written
	u.Read += o.Read
	u.PeakMemory = max(u.PeakMemory, o.PeakMemory)
}

// CommandsCPU is the CPU time of all the processes that this one has started and that have ended.
func CommandsCPU() time.Duration {
	var r syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_CHILDREN, &r) // fails only for bad arguments
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}

// MachineCPU is the CPU seconds of the whole machine, and of this process.
type MachineCPU struct{ busy, total, own float64 }

// ReadMachineCPU returns zeros where there is no /proc.
func ReadMachineCPU() (m MachineCPU) {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			c := stat.CPUTotal
			m.busy = c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
			m.total = m.busy + c.Idle + c.Iowait
		}
	}
	m.own = ProcessUsage(os.Getpid()).CPU
	return m
}

// Since returns the fraction of all cores that was busy after an earlier reading, and this process's CPU seconds.
func (m MachineCPU) Since(earlier MachineCPU) (busy, own float64) {
	return (m.busy - earlier.busy) / max(m.total-earlier.total, 0.01), m.own - earlier.own
}

// A Size is that of a folder's files.
type Size struct {
	Bytes  int64 // their lengths
	OnDisk int64 // their blocks, which is less for files with holes
}

// Measure adds up a folder's files, passing over those that vanish meanwhile.
func Measure(dir string) (size Size) {
	filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if info, err := e.Info(); err == nil {
				size.Bytes += info.Size()
				size.OnDisk += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
		}
		return nil
	})
	return size
}

// wait waits for a command, and notes what it used unless used is nil. It samples the peak memory, as the figure
// that the kernel gives at the end includes the memory of the process that started the command.
func wait(cmd *exec.Cmd, used *Usage) error {
	if used == nil {
		return cmd.Wait()
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case <-time.After(pollInterval):
			used.PeakMemory = max(used.PeakMemory, ProcessUsage(cmd.Process.Pid).PeakMemory)
		case err := <-ended:
			if state := cmd.ProcessState; state != nil {
				used.CPU = (state.UserTime() + state.SystemTime()).Seconds()
			}
			return err
		}
	}
}
