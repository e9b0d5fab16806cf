//go:build linux

package corebench

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"tidewater/tools/internal/fleet"
)

// importAll pipes the base records into the import command, which also indexes them.
func (b *bench) importAll(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	records, w := io.Pipe()
	defer records.Close()
	go func() { w.CloseWithError(b.world.WriteRecords(w, 0, b.world.Records)) }()
	cmd := exec.CommandContext(ctx, b.peer.Binary, "import", "-", "--dir", b.peer.Dir)
	cmd.Stdin, cmd.Stderr, cmd.Env = records, os.Stderr, append(cmd.Environ(), b.peer.OwnCache())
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
			memory, disk = max(memory, fleet.ProcessUsage(cmd.Process.Pid).PeakMemory), max(disk, diskUse(b.peer.Dir))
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

// diskUse counts blocks, as scratch files have holes.
func diskUse(dir string) int64 { return fleet.Measure(dir).OnDisk }
