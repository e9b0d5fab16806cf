//go:build !linux

package control

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// shortAlias returns a short path to dir, good until done is called.
func shortAlias(dir string) (alias string, done func(), err error) {
	target, err := filepath.Abs(dir)
	if err != nil {
		return "", nil, err
	}
	parent, err := os.MkdirTemp("", "tw")
	if err != nil {
		return "", nil, err
	}
	alias = filepath.Join(parent, "d")
	done = func() {
		os.Remove(alias)
		os.Remove(parent)
	}
	if err := os.Symlink(target, alias); err != nil {
		done()
		return "", nil, fmt.Errorf("the path %s is too long for a socket; move the folder to a shorter one: %w", dir, err)
	}
	return alias, done, nil
}

// restrictBeforeBind does nothing: only Linux lets a socket have a mode before it has a file.
func restrictBeforeBind(_, _ string, _ syscall.RawConn) error { return nil }

func listenElsewhere(string) (net.Listener, func() error, error) {
	return nil, nil, errors.New("this system has no other place for the socket")
}

func findElsewhere(string) (address string, found bool) { return "", false }
