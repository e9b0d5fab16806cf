//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// steadyClock returns a clock that ignores jumps of the machine's. It counts from the time of
// the boot, which the first recorder to use the file works out and leaves there for the rest.
func steadyClock(path string) (now func() time.Time, err error) {
	uptime := func() time.Duration {
		var t unix.Timespec
		unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // fails only for a clock that doesn't exist
		return time.Duration(t.Nano())
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(time.Now().Add(-uptime()).Format(time.RFC3339Nano))
		err = os.WriteFile(path, text, 0o644)
	}
	var boot time.Time
	if err == nil {
		err = boot.UnmarshalText(text)
	}
	if err != nil {
		return nil, fmt.Errorf("read the time of the boot from %s: %w", path, err)
	}
	return func() time.Time { return boot.Add(uptime()) }, nil
}

// clockVariable names the file that holds a peer's clock error, in seconds.
const clockVariable = "TIDEWATER_CHECKER_CLOCK"

// settableClock gives each process a wall clock of its own, which Linux can't. It edits Go's
// time package and none of the product. As when a machine's clock is set, monotonic time goes on.
func settableClock() []edit {
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	return []edit{{"time/time.go", reading, reading + "\tsec += clockError.Load()\n"}, {"time/clock_error.go", "", `package time

import ("sync/atomic"; "syscall"; "unsafe")

var clockError = func() *atomic.Int64 {
	path, ok := syscall.Getenv("` + clockVariable + `")
	if !ok {
		return new(atomic.Int64)
	}
	file, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	page, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*atomic.Int64)(unsafe.Pointer(&page[0]))
}()
`}}
}

// locateWithClock is fleet.Locate for a binary whose clock can be set.
func locateWithClock(ctx context.Context, binary, dir string) (string, error) {
	if binary == "" {
		return buildEdited(ctx, filepath.Join(dir, "tidewater-clocks"), settableClock()...)
	}
	if code, err := os.ReadFile(binary); err != nil {
		return "", err
	} else if !bytes.Contains(code, []byte(clockVariable)) {
		return "", fmt.Errorf("the clock of %s can't be set; give the tidewater-clocks that checker build makes", binary)
	}
	return filepath.Abs(binary)
}

func (m *machine) clockFile() string { return m.server.Dir + ".clock" }

// setClock makes a machine's clock wrong by so much, at once, for all its processes.
func (m *machine) setClock(wrong time.Duration) error {
	file, err := os.OpenFile(m.clockFile(), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(wrong.Seconds())), file.Close())
}

const (
	day           = 24 * time.Hour
	farthestClock = 3650 * day
)

// clockJump lasts until the next. Retention goes by the clock, so only runs that do without
// old roots have clocks that are further apart than that.
func (b *blow) clockJump() {
	sizes := []time.Duration{0, 5 * time.Second, 2 * time.Minute, time.Hour, 10 * day}
	if b.traffic.Forgetful {
		sizes = append(sizes, farthestClock)
	}
	wrong := sizes[b.dice.IntN(len(sizes))] * time.Duration(1-2*b.dice.IntN(2))
	b.note("%s is off by %v", b.victim.name, wrong)
	b.must(b.victim.setClock(wrong))
}
