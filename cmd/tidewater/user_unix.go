//go:build unix

package main

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// thisUser names the account and the terminal that the command was run from, even if its output goes to a pipe.
// Without a terminal there is only the account, as a script may give each command a session of its own.
func thisUser() string {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Sprint("account ", os.Getuid())
	}
	terminal.Close()
	session, _ := unix.Getsid(0)
	return fmt.Sprint("account ", os.Getuid(), " terminal ", session)
}
