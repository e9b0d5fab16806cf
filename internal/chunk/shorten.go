package chunk

// A disk may have no room to copy all that is current in a pack: the pack was written on a larger disk, or
// another program has eaten into the reserve. The pack is then emptied from its end, a piece at a time.

import (
	"context"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// leastPiece keeps what each step costs in marks, gaps and notes small beside what it moves.
const leastPiece = 32 << 10

// A truncater is a file system that can shorten a file, which a vfs.FS can't.
type truncater interface {
	Truncate(path string, size int64) error
}

// truncaterOf returns nil if a disk can't shorten files.
func truncaterOf(disk vfs.FS) func(string, int64) error {
	if t, ok := disk.(truncater); ok {
		return t.Truncate
	} else if disk == vfs.Default {
		return os.Truncate
	}
	return nil
}

// shorten cuts pieces off p until fits says that the rest can be rewritten, or it can't go on. It leaves a damaged pack alone.
// fits is given the bytes of chunks that have been moved, which shorten also returns. The caller holds maintenance.
func (c *collection) shorten(ctx context.Context, p *pack, fits func(moved int64) bool) (moved int64, err error) {
	s := c.store
	truncate, piece := truncaterOf(s.disk), s.Free()/4
	if truncate == nil || piece < leastPiece || len(p.hidden()) > 0 {
		return 0, nil
	}
	if err := s.shared(func() error { return s.out.roll(p) }); err != nil {
		return 0, err
	}
	var cuts []int64
	last, sv := int64(0), p.survey(0)
	for sv.next() {
		if sv.rec == nil && !sv.torn {
			return 0, nil
		} else if sv.rec != nil && !sv.torn && sv.offset > last && sv.offset+sv.size-last > piece {
			cuts, last = append(cuts, sv.offset), sv.offset
		}
	}
	if sv.err != nil || sv.unread {
		return 0, sv.err
	}
	// The pack stays, so the index on disk must not take a dropped chunk there for held.
	if _, err := s.saveIndex(); err != nil {
		return 0, err
	}
	for _, cut := range slices.Backward(cuts) {
		if size := p.size.Load() - cut; fits(moved) || size+size/4 > s.Free() {
			break
		}
		sv := p.survey(cut)
		n, err := s.evacuate(ctx, p, sv, c.dropped, c.pause)
		if moved += n; err != nil || sv.unread {
			return moved, err
		}
		if err := s.Sync(); err != nil {
			return moved, err
		}
		if err := s.exclusive(func() error {
			if s.rebuilds != c.rebuilds { // that has brought dropped chunks back
				return nil
			}
			err := s.out.receipt.unlist(p.id)
			if err == nil {
				err = writeError(p.path, truncate(p.path, cut))
			}
			if err == nil {
				c.stats.BytesFreed += p.size.Swap(cut) - cut - n
			}
			return err
		}); err != nil || p.size.Load() != cut {
			return moved, err
		}
	}
	return moved, nil
}
