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

var memory = "/dev/shm" // tests replace it

// elsewhere returns the directory in memory for the socket of a folder that can't hold one, and the folder's owner.
// It goes by the inode, so that every path to the folder leads to it, and none to a copy.
func elsewhere(folder os.FileInfo) (dir string, owner uint32) {
	id, owner := idOf(folder), folder.Sys().(*syscall.Stat_t).Uid
	return filepath.Join(memory, fmt.Sprintf("tidewater-%d-socket-%x-%x", owner, id.Device, id.Inode)), owner
}

// isPrivate reports whether dir is one user's alone, and no link. Anybody may have made it.
func isPrivate(dir string, user uint32) bool {
	info, err := os.Lstat(dir)
	return err == nil && info.IsDir() && info.Mode().Perm() == 0o700 && info.Sys().(*syscall.Stat_t).Uid == user
}

// listenElsewhere creates a socket in memory that only the folder's owner can reach.
func listenElsewhere(folder string) (l net.Listener, remove func() error, err error) {
	f, err := os.Open(folder) // until remove, so that no other folder gets its inode
	if err != nil {
		return nil, nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	dir, owner := elsewhere(info)
	if int(owner) != os.Geteuid() {
		return nil, nil, errors.Join(errors.New("a folder that can't hold a socket can be served only by its owner"), f.Close())
	}
	if _ = os.Mkdir(dir, 0o700); !isPrivate(dir, owner) {
		return nil, nil, errors.Join(fmt.Errorf("can't have %s as a private directory for the socket", dir), f.Close())
	}
	remove = func() error { return errors.Join(os.RemoveAll(dir), f.Close()) }
	if l, err = listen(dir); err != nil {
		return nil, nil, errors.Join(err, remove())
	}
	return l, remove, nil
}

// findElsewhere returns the address of the socket that listenElsewhere has made for a folder, if it has.
func findElsewhere(folder string) (address string, found bool) {
	info, err := os.Stat(folder)
	if err != nil {
		return "", false
	}
	dir, owner := elsewhere(info)
	return filepath.Join(dir, socketName), isPrivate(dir, owner)
}
