package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
)

const (
	socketName = "peer.sock"
	socketMode = 0o600
	// maxAddress is the longest path that every system takes as a socket address.
	maxAddress = 103
)

// A folderID tells a directory from its copies, by whatever path, link or mount it is reached. A socket can't: a copy
// that is made of links has its original's.
type folderID struct{ Device, Inode uint64 }

func identify(dir string) (folderID, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return folderID{}, err
	}
	return idOf(info), nil
}

// socketAddress returns an address for the folder's socket, good until done is called.
func socketAddress(dir string) (address string, done func(), err error) {
	path := filepath.Join(dir, socketName)
	// A leading @ would name an abstract socket, which has no file mode.
	if len(path) <= maxAddress && !strings.HasPrefix(path, "@") {
		return path, func() {}, nil
	}
	alias, done, err := shortAlias(dir)
	return filepath.Join(alias, socketName), done, err
}

// listen creates the folder's socket: in the folder or, if that can't hold one, elsewhere. A full disk can't, nor can FAT
// and exFAT, for which each driver has an error of its own.
func (s *Server) listen() (net.Listener, error) {
	s.remove = func() error { return os.Remove(filepath.Join(s.dir, socketName)) }
	l, err := listenInFolder(s.dir)
	if err == nil {
		return l, nil
	}
	_ = s.remove() // exfat-fuse leaves a plain file
	var otherErr error
	if l, s.remove, otherErr = listenElsewhere(s.dir); otherErr != nil {
		return nil, errors.Join(err, otherErr)
	}
	return l, nil
}

var listenInFolder = listen // tests replace it

// listen creates a socket in dir. The caller has the folder open, so a
// socket that is already there was left by a process that died.
func listen(dir string) (net.Listener, error) {
	path := filepath.Join(dir, socketName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("remove the stale socket: %w", err)
	}
	address, done, err := socketAddress(dir)
	if err != nil {
		return nil, err
	}
	defer done()
	config := net.ListenConfig{Control: restrictBeforeBind}
	l, err := config.Listen(context.Background(), "unix", address)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	l.(*net.UnixListener).SetUnlinkOnClose(false) // an alias means something else by then
	if err := os.Chmod(path, socketMode); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func dial(ctx context.Context, dir string) (net.Conn, error) {
	address, done, err := socketAddress(dir)
	if err != nil {
		return nil, err
	}
	defer done()
	var d net.Dialer
	conn, err := d.DialContext(ctx, "unix", address)
	if err != nil {
		if address, found := findElsewhere(dir); found {
			return d.DialContext(ctx, "unix", address)
		}
	}
	return conn, err
}
