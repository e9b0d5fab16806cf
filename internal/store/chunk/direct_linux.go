package chunk

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// readPastCache reads a sector from the disk itself. The error is EINVAL if the file system can't do that.
func readPastCache(path string, at int64) error {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	aligned, err := unix.Mmap(-1, 0, sectorSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer unix.Munmap(aligned)
	if _, err = f.ReadAt(aligned, at-at%sectorSize); err == io.EOF {
		return nil
	}
	return err
}
