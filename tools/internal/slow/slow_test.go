//go:build linux

package slow

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/tools/internal/fleet"
)

// The bound is a lower one, so a busy machine can't fail it.
func TestDisk(t *testing.T) {
	const flushes = 3
	var disk Disk
	defer disk.Slow()()
	script := `for i in 1 2 3; do dd if=/dev/zero of="$0" count=1 conv=fsync || exit 1; done`
	cmd, start := exec.Command("sh", "-c", script, filepath.Join(t.TempDir(), "file")), time.Now()
	if err := disk.Start(cmd, cmd.Start); err != nil {
		t.Skip(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(start); took < flushes*flushLatency {
		t.Errorf("%d flushes took only %v", flushes, took)
	}
}

func TestCPU(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	pid := cmd.Process.Pid
	heal := CPU(pid)
	for _, change := range []int{unix.WSTOPPED, unix.WCONTINUED, unix.WSTOPPED} {
		if err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), change, nil); err != nil {
			t.Fatal(err)
		}
	}
	heal()
	for used := fleet.ProcessUsage(pid).CPU; fleet.ProcessUsage(pid).CPU < used+0.05; { // never ends if it stays stopped
		time.Sleep(time.Millisecond)
	}
}

func TestTrimCache_dropsTheSparsestFileFirst(t *testing.T) {
	const size = 1 << 20
	dir := t.TempDir()
	for name, length := range map[string]int64{"dense": size, "sparse": 8 * size} {
		f, err := os.Create(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		_, err = f.Write(make([]byte, size))
		if err := errors.Join(err, f.Truncate(length), f.Sync(), f.Close()); err != nil {
			t.Fatal(err)
		}
	}
	var disk unix.Statfs_t
	found, err := TrimCache(dir, size)
	if errors.Is(err, unix.ENOSYS) || unix.Statfs(dir, &disk) == nil && disk.Type == unix.TMPFS_MAGIC {
		t.Skip("it needs Linux 6.5, and a folder on a disk")
	} else if err != nil || found != 2*size {
		t.Fatalf("found %d bytes cached, want %d: %v", found, 2*size, err)
	}
	if left, err := cachedFiles(dir); err != nil || len(left) != 1 || filepath.Base(left[0].path) != "dense" {
		t.Errorf("these are left: %v, %v", left, err)
	}
}
