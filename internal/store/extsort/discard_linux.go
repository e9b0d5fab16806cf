package extsort

import (
	"os"

	"golang.org/x/sys/unix"
)

// punch frees the first n bytes of f, if its file system can.
func punch(f *os.File, n int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, n)
}
