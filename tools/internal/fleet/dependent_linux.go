package fleet

import "syscall"

// dependent makes a process that this one ends: a terminal's Ctrl-C doesn't reach it, and
// it dies even if this one is killed outright.
func dependent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
