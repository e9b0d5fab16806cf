//go:build linux

// Package slow slows down the CPU, the disk or the reads of one process, and of nothing else on the machine. It needs no root.
package slow

import (
	"syscall"
	"time"
)

// CPU lets a process run for only a tenth of the time, until heal. Its pauses are 90 ms, so that it still answers
// heartbeats, as a machine with a busy neighbour does.
func CPU(pid int) (heal func()) {
	const running, stopped = 10 * time.Millisecond, 90 * time.Millisecond
	healed := make(chan struct{})
	go func() {
		for {
			resume := Pause(pid)
			time.Sleep(stopped)
			resume()
			select {
			case <-time.After(running):
			case healed <- struct{}{}:
				return
			}
		}
	}()
	return func() { <-healed }
}

// Pause stops a process until resume. It does nothing to one that has ended.
func Pause(pid int) (resume func()) {
	syscall.Kill(pid, syscall.SIGSTOP)
	return func() { syscall.Kill(pid, syscall.SIGCONT) }
}
