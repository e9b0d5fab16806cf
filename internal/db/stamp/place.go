package stamp

import (
	"fmt"
	"os"
	"path/filepath"
)

// PlaceOf tells a peer's folder from a copy of its files. It stays the same if the folder is moved within a file system,
// and in an image of the disk. Where there are neither inodes nor times of birth, it is the folder's path.
func PlaceOf(dir string) (string, error) {
	var marks [2]uint64
	numbered := KeepsInodes(filepath.Join(dir, "store"))
	for i, name := range []string{".", "store"} {
		path := filepath.Join(dir, name)
		info, err := os.Stat(path)
		if err != nil {
			return "", err
		}
		if marks[i] = Inode(info); !numbered {
			marks[i] = uint64(BirthTime(path))
		}
	}
	if marks[0] != 0 {
		return fmt.Sprint(marks), nil
	}
	path, err := filepath.Abs(dir)
	if err != nil || numbered {
		return path, err
	}
	return filepath.EvalSymlinks(path)
}
