package member

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/store/chunk"
)

// writeFile replaces a private file atomically and durably, with data and its hash.
func writeFile(path string, data []byte) error {
	dir, sum := filepath.Dir(path), chunk.Sum(data)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(dir, filepath.Base(path)+".new*")
	if err != nil {
		return err
	}
	_, err = f.Write(slices.Concat(data, sum[:]))
	if err := atomicfile.Finish(vfs.Default, f, f.Name(), path, err); err != nil {
		return fmt.Errorf("saving %s: %w", path, err)
	}
	return nil
}

// overwriteFile is writeFile in place, which needs no room. It reports false unless the file has no other name,
// keeps its size, and fits in the least sector of any disk, so that a power cut leaves all of the old or of the new.
func overwriteFile(path string, data []byte) bool {
	const leastSector = 512
	sum := chunk.Sum(data)
	data = slices.Concat(data, sum[:])
	if info, err := os.Stat(path); err != nil || info.Size() != int64(len(data)) || len(data) > leastSector || chunk.IsLinked(path) {
		return false
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close()) == nil
}

// ErrDamaged matches the error of a file that has more than one flipped bit.
var ErrDamaged = errors.New("is damaged")

// readFile returns the data that writeFile was given.
func readFile(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%s %w: %w", path, ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	n := len(b) - len(chunk.Hash{})
	if n < 0 || !checkOrRepair(b[:n], b[n:]) {
		return nil, fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return b[:n:n], nil
}

// maxRepaired bounds the files in which a flipped bit is looked for, as the time grows with the square of the size.
const maxRepaired = 16 << 10

// checkOrRepair reports whether data has this hash, once a flipped bit in either is flipped back.
func checkOrRepair(data, hash []byte) bool {
	sum, differing := chunk.Sum(data), 0
	for i := range sum {
		differing += bits.OnesCount8(sum[i] ^ hash[i])
	}
	if differing <= 1 || len(data) > maxRepaired {
		return differing <= 1
	}
	for bit := range 8 * len(data) {
		if data[bit/8] ^= 1 << (bit % 8); chunk.Sum(data) == chunk.Hash(hash) {
			return true
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	return false
}
