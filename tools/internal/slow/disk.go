//go:build linux

package slow

import (
	"fmt"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/tools/internal/fleet"
)

// A slow disk is about as fast as a worn SD card.
const (
	flushLatency   = 100 * time.Millisecond
	bytesPerSecond = 2e6
)

// A Disk stands between a process and its flushes. Writes go to the page cache, so a slow disk shows when the process
// calls fsync or fdatasync: those take turns, and each waits for what was written since the last. Reads keep their speed.
//
// The kernel hands the calls over as seccomp_unotify(2) describes, which needs Linux 5.5.
type Disk struct{ slow atomic.Bool }

// Slow slows the disk until heal.
func (d *Disk) Slow() (heal func()) {
	d.slow.Store(true)
	return func() { d.slow.Store(false) }
}

// Start calls start, which must start cmd on the calling goroutine, and puts that process on this disk.
func (d *Disk) Start(cmd *exec.Cmd, start func() error) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, as the thread keeps the filter that its child inherits
		listener, err := interceptFlushes()
		if err != nil {
			started <- fmt.Errorf("intercept the flushes of %s with seccomp: %w", cmd.Path, err)
			return
		}
		defer unix.Close(listener)
		process := -1
		if cmd.SysProcAttr == nil {
			cmd.SysProcAttr = new(unix.SysProcAttr)
		}
		cmd.SysProcAttr.PidFD = &process
		err = start()
		if started <- err; err == nil {
			defer unix.Close(process)
			d.serve(listener, process, cmd.Process.Pid)
		}
	}()
	return <-started
}

// interceptFlushes makes the flushes of this thread and of its children wait for an answer on the returned descriptor.
func interceptFlushes() (listener int, err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// Without SPEC_ALLOW, older kernels would slow the process with their guards against speculation.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// A notification is the kernel's struct seccomp_notif, and a response its struct seccomp_notif_resp.
type (
	notification struct {
		id uint64
		_  [72]byte
	}
	response struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// serve lets each flush go on in its turn, until the process ends.
func (d *Disk) serve(listener, process, pid int) {
	var flushed int64
	for {
		fds := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}, {Fd: int32(process), Events: unix.POLLIN}}
		if unix.Poll(fds, -1); fds[1].Revents != 0 { // a poll that a signal interrupts reports nothing
			return
		}
		var flush notification
		if fds[0].Revents&unix.POLLIN == 0 || !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &flush) {
			continue
		}
		written := fleet.ProcessUsage(pid).Written
		d.await(written - flushed)
		flushed = written
		// This fails if a signal has interrupted the call, which is then made again.
		ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &response{id: flush.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
	}
}

// await waits as long as a slow disk takes to save some bytes, or until it is healed.
func (d *Disk) await(bytes int64) {
	done := time.Now().Add(flushLatency + time.Duration(float64(bytes)/bytesPerSecond*float64(time.Second)))
	for d.slow.Load() && time.Now().Before(done) {
		time.Sleep(min(time.Until(done), flushLatency))
	}
}

func ioctl[T any](fd int, request uintptr, arg *T) (ok bool) {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(unsafe.Pointer(arg)))
	return errno == 0
}
