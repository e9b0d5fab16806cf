//go:build linux

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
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
