package main

import (
	"runtime"
	"syscall"
	"time"
)

// timerSlack is how late the kernel may end a sleep. A thread that waits for the disk keeps the processor for twice that.
const timerSlack = time.Millisecond

// relaxTimers spares a peer of one thread most wake-ups of Go's monitor, which sleeps for 20 µs at a time after each
// packet. With more threads, the scheduler's own short sleeps must stay short. It does nothing in a build with cgo.
// See journal/what-a-job-costs.md.
func relaxTimers() {
	if runtime.GOMAXPROCS(0) == 1 {
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // it only saves time
	}
}
