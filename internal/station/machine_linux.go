package station

import (
	"time"

	"golang.org/x/sys/unix"
)

// bootTime returns the wall clock less the time for which the machine has run, in Unix ns. Pausing a process
// doesn't change it. It moves on when the clock is put right after the machine was suspended, or resumed from a snapshot.
func bootTime() (at int64) {
	for range 2 { // a pause between the readings of the two clocks makes it too early
		now := time.Now().UnixNano()
		var running unix.Timespec
		if unix.ClockGettime(unix.CLOCK_MONOTONIC, &running) == nil {
			at = max(at, now-running.Nano())
		}
	}
	return at
}

// upTime returns the ns since the machine booted. They include its own sleep, but not the age of a snapshot that it was resumed from.
func upTime() int64 {
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // or it is 0
	return up.Nano()
}
