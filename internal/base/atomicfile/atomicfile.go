// Package atomicfile replaces files so that a power cut leaves the old one or the new, and only the new once that has
// been reported.
package atomicfile

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Draft is an open file that has yet to get its name.
type Draft interface {
	io.Closer
	Sync() error
}

// Finish closes a draft, and gives it the name path for good. If writing it has failed with err, or this fails before
// the file has its name, it removes the draft.
func Finish(disk vfs.FS, draft Draft, draftPath, path string, err error) error {
	if err == nil {
		err = draft.Sync()
	}
	if err := Rename(disk, draft, draftPath, path, err); err != nil {
		return err
	}
	return SyncFolderOf(disk, path)
}

// Rename is Finish for a caller that does its own syncing, or needs none.
func Rename(disk vfs.FS, draft io.Closer, draftPath, path string, err error) error {
	if err = errors.Join(err, draft.Close()); err == nil {
		err = disk.Rename(draftPath, path)
	}
	if err != nil {
		_ = disk.Remove(draftPath) // to give its space back; err says more
	}
	return err
}

// SyncFolderOf makes it last that a file was made, renamed or removed. It does nothing for a folder that can't be
// synced: on Windows, on some network file systems, or where the user may write but not read.
func SyncFolderOf(disk vfs.FS, path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	dir, _ := filepath.Split(path) // not cleaned, as a .. may follow a link
	folder, err := disk.OpenDir(cmp.Or(dir, "."))
	if err == nil {
		err = errors.Join(folder.Sync(), folder.Close())
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
