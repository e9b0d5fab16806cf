// Package folderlock gives a folder one user at a time: by any name, in any process, and whichever file is deleted.
//
// Unix locks the directory itself, by a lock that belongs to the open file and not to the process. A network file system
// keeps such a lock to one machine, so a file in the folder is locked too. Windows needs only that file: while it is
// held, it can't be opened by any name, nor deleted, and the folder can't be moved.
package folderlock

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrHeld is returned by Take if the folder has a user.
	ErrHeld = errors.New("the folder is in use by another process")
	// ErrMoved is returned by Check.
	ErrMoved = errors.New("the folder was deleted, moved or replaced while it was in use")
)

// A Lock is held until Close.
type Lock struct {
	disk   vfs.FS
	dir    string
	folder vfs.File  // nil where a directory can't be locked
	file   io.Closer // nil if the disk had no room for it
}

// Take locks dir, which must exist, and the file of this name in it, which it creates or empties. It doesn't wait.
func Take(disk vfs.FS, dir, name string) (*Lock, error) {
	folder, err := lockDirectory(disk, dir)
	if err != nil {
		return nil, err
	}
	l := &Lock{disk: disk, dir: dir, folder: folder}
	file, err := disk.Lock(disk.PathJoin(dir, name))
	switch {
	case err == nil:
		l.file = file
	case isHeld(err):
		return nil, errors.Join(ErrHeld, l.Close())
	case folder == nil || !isFull(err): // a full btrfs has no room even to empty a file
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Check fails unless the folder's name still leads to the folder that is locked. Another may have its own user.
func (l *Lock) Check() error {
	named, err := Named(l.disk, l.folder, l.dir)
	if err == nil && named == nil {
		return fmt.Errorf("%w: %s; put it back, or stop this process", ErrMoved, l.dir)
	}
	return err
}

// Close releases the folder.
func (l *Lock) Close() (err error) {
	if l.file != nil {
		err = l.file.Close()
	}
	if l.folder != nil {
		err = errors.Join(err, unlockDirectory(l.folder))
	}
	return err
}

// Named describes the file at path, if that is the open file f or f is nil. Otherwise it returns nil.
func Named(disk vfs.FS, f vfs.File, path string) (fs.FileInfo, error) {
	named, err := disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || f == nil {
		return named, err
	}
	open, err := f.Stat()
	if err != nil || !sameFile(named, open) {
		return nil, err
	}
	return named, nil
}
