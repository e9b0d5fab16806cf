package chunk

import (
	"io"
	"math/bits"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Another program can fill the reserve, and it takes room to let go of anything, or to collect. So a store keeps a file
// of noise, which a compressing file system can't shrink, and gives it up when it must do those on a disk with no room.
const (
	ballastFile = "ballast"
	// It is a quarter of the packs, as a power of two within these bounds. A smaller store has none.
	leastBallast, mostBallast = 256 << 10, 8 << 20
	// A collection takes all of it, and a Save one part in ballastParts.
	ballastParts = 8
)

type ballast struct {
	mu    sync.Mutex
	size  int64
	known bool // size has been read from the disk
}

// lockBallast returns the file's path.
func (s *Store) lockBallast() string {
	path := s.disk.PathJoin(s.dir, ballastFile)
	if s.ballast.mu.Lock(); !s.ballast.known {
		if info, err := s.disk.Stat(path); err == nil && !IsLinked(path) { // one that a backup shares would free nothing
			s.ballast.size = info.Size()
		}
		s.ballast.known = true
	}
	return path
}

// keepBallast brings the file up to its size, while that leaves the reserve free twice over.
func (s *Store) keepBallast() {
	var packed uint64
	for _, p := range s.packs.all() {
		packed += uint64(p.size.Load())
	}
	want := min(int64(1)<<bits.Len64(packed)/8, mostBallast)
	if want < leastBallast {
		return
	}
	path := s.lockBallast()
	defer s.ballast.mu.Unlock()
	if s.ballast.size >= want || checkRoom(s.disk, s.dir, want, func(u vfs.DiskUsage) uint64 { return 2 * reserveOf(u) }) != nil {
		return
	}
	s.ballast.size = want // after a failure, the next opening tries again
	if f, err := s.disk.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = io.CopyN(f, rand.NewChaCha8([32]byte{}), want)
		_ = f.Close()
	}
}

// dropBallast frees one of so many parts of it, if the disk has less than half of that left. The rest stays, as whatever
// has filled the disk may take any room that is left over.
func (s *Store) dropBallast(parts int64) {
	path := s.lockBallast()
	defer s.ballast.mu.Unlock()
	bytes := s.ballast.size / parts
	if bytes == 0 || s.Free() >= bytes/2 {
		return
	}
	rest, truncate := s.ballast.size-bytes, truncaterOf(s.disk)
	if truncate != nil && !IsLinked(path) && truncate(path, rest) == nil {
		s.ballast.size = rest
	} else if s.disk.Remove(path) == nil {
		s.ballast.size = 0
	}
	_ = syncDir(s.disk, s.dir) // some file systems give the room back only then
}
