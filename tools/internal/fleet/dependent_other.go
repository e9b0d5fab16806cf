//go:build unix && !linux

package fleet

import "syscall"

// dependent makes a process that this one ends: a terminal's Ctrl-C doesn't reach it.
func dependent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
