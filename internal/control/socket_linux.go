package control

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// shortAlias returns a short path to dir, good until done is called.
func shortAlias(dir string) (alias string, done func(), err error) {
	f, err := os.Open(dir)
	if err != nil {
		return "", nil, err
	}
	return fmt.Sprintf("/proc/self/fd/%d", f.Fd()), func() { f.Close() }, nil
}

// restrictBeforeBind sets the mode that the socket's file is born with, so that
// no umask leaves it open to others for a moment.
func restrictBeforeBind(_, _ string, c syscall.RawConn) error {
	var chmodErr error
	err := c.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), socketMode) })
	return errors.Join(err, chmodErr)
}
