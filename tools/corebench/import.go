//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// importAll pipes the base records into the import command, which also indexes them.
func (b *bench) importAll(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	records, w := io.Pipe()
	defer records.Close()
	go func() { w.CloseWithError(b.world.WriteRecords(w, 0, b.world.Records)) }()
	cmd := exec.CommandContext(ctx, b.peer.Binary, "import", "-", "--dir", b.peer.Dir)
	cmd.Stdin, cmd.Stderr = records, os.Stderr
	began := time.Now()
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	var memory, disk int64
	for {
		select {
		case <-time.After(100 * time.Millisecond):
			memory, disk = max(memory, peakMemory(cmd.Process.Pid)), max(disk, diskUse(b.peer.Dir))
			if b.maxDisk > 0 && disk > b.maxDisk {
				cancel(fmt.Errorf("the folder has reached %d bytes", disk))
			}
		case err := <-ended:
			if err != nil {
				return fmt.Errorf("import, after %.0f s and %d MiB: %w (%v)", time.Since(began).Seconds(), memory>>20, err, context.Cause(ctx))
			}
			wall, cpu, n := time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime(), float64(b.world.Records)
			fmt.Printf("import: %.1f s, %.0f records/s, %.1f µs of CPU a record, %d MiB of memory, %.0f B of disk a record (%.0f at the peak)\n",
				wall.Seconds(), n/wall.Seconds(), float64(cpu.Microseconds())/n, memory>>20, float64(diskUse(b.peer.Dir))/n, float64(disk)/n)
			return nil
		}
	}
}

// peakMemory returns the most that a process has had resident, or 0 once it has ended.
func peakMemory(pid int) int64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus()
	return int64(status.VmHWM)
}

// cpuTime returns the seconds that a running process has used.
func cpuTime(pid int) float64 {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTime()
}

// diskUse adds up a folder's files, passing over those that vanish meanwhile.
func diskUse(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if info, err := e.Info(); err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * 512 // scratch files have holes
			}
		}
		return nil
	})
	return bytes
}
