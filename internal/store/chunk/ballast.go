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
	// It is a quarter of the packs, as a power of two within these bounds. The least is room for the records that may
	// wait in memory, and as much again for the index.
	leastBallast, mostBallast = 2 * writeSize, 8 << 20
	// A collection takes all of it, and a Save one part in ballastParts.
	ballastParts = 8
)

type ballast struct {
	mu    sync.Mutex
	size  int64
	known bool  // size has been read from the disk
	users int   // calls of UseBallast that are not done
	lent  int64 // to them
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

// fullBallast returns the size that it should have.
func (s *Store) fullBallast() int64 {
	var packed uint64
	for _, p := range s.packs.all() {
		packed += uint64(p.size.Load())
	}
	return min(max(int64(1)<<bits.Len64(packed)/8, leastBallast), mostBallast)
}

// keepBallast brings the file up to its size, while that leaves the reserve free twice over.
func (s *Store) keepBallast() {
	want := s.fullBallast()
	path := s.lockBallast()
	defer s.ballast.mu.Unlock()
	if s.ballast.size < want && checkRoom(s.disk, s.dir, want, func(u vfs.DiskUsage) uint64 { return 2 * reserveOf(u) }) == nil {
		s.writeBallast(path, want)
	}
}

func (s *Store) writeBallast(path string, size int64) {
	s.ballast.size = size // after a failure, the next opening tries again
	if f, err := s.disk.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = io.CopyN(f, rand.NewChaCha8([32]byte{}), size)
		_ = f.Close()
	}
}

// UseBallast gives a full disk all of the ballast. It comes before the first write of a collection. done takes back
// as much as it can, so that the next collection has room too if this one has found nothing to free.
func (s *Store) UseBallast() (done func()) {
	_ = s.shared(func() error {
		s.lockBallast()
		defer s.ballast.mu.Unlock()
		s.ballast.users++
		s.ballast.lent += s.dropBallast(1)
		return nil
	})
	return func() { _ = s.shared(func() error { s.regainBallast(); return nil }) } // they fail only once the store is closed
}

func (s *Store) regainBallast() {
	path := s.lockBallast()
	defer s.ballast.mu.Unlock()
	if s.ballast.users--; s.ballast.users > 0 || s.ballast.lent == 0 {
		return
	}
	free := s.Free()
	if size := min(s.ballast.lent, free-free/ballastParts); size > s.ballast.size {
		s.writeBallast(path, size)
	}
	s.ballast.lent = 0
}

// MakeRoom gives a full disk a part of the ballast, for a small write that others wait for. As they may ask again and
// again, it leaves half for a collection.
func (s *Store) MakeRoom() {
	_ = s.shared(func() error { s.makeRoom(s.fullBallast() / 2); return nil }) // it fails only once the store is closed
}

// makeRoom drops a part of the ballast, if that has more than so many bytes.
func (s *Store) makeRoom(above int64) {
	s.lockBallast()
	defer s.ballast.mu.Unlock()
	if s.ballast.size > above {
		s.dropBallast(ballastParts)
	}
}

// dropBallast frees one of so many parts of it, if the disk has less than half of that left. The rest stays, as whatever
// has filled the disk may take any room that is left over. It returns the bytes freed. The caller holds the ballast's lock.
func (s *Store) dropBallast(parts int64) int64 {
	path, before := s.disk.PathJoin(s.dir, ballastFile), s.ballast.size
	bytes := before / parts
	if bytes == 0 || s.Free() >= bytes/2 && (parts > 1 || s.Free() >= leastBallast) {
		return 0
	}
	rest, truncate := s.ballast.size-bytes, truncaterOf(s.disk)
	if truncate != nil && !IsLinked(path) && truncate(path, rest) == nil {
		s.ballast.size = rest
	} else if s.disk.Remove(path) == nil {
		s.ballast.size = 0
	}
	_ = syncDir(s.disk, s.dir) // some file systems give the room back only then
	return before - s.ballast.size
}
