package station

import (
	"fmt"
	"os"
	"path/filepath"

	"tidewater/internal/store/stamp"
)

// PlaceOf tells a peer's folder from a copy of its files. It stays the same
// if the folder is moved within a file system, and in an image of the disk.
func PlaceOf(dir string) (string, error) {
	var inodes [2]uint64
	for i, name := range []string{".", "store"} {
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil {
			return "", err
		}
		inodes[i] = stamp.Inode(info)
	}
	if inodes[0] == 0 {
		return filepath.Abs(dir)
	}
	return fmt.Sprint(inodes), nil
}
