package chunk

// A disk may have no room to copy all that is current in a pack: the pack was written on a larger disk, or
// another program has eaten into the reserve. The pack is then emptied from its end, a piece at a time.

import (
	"cmp"
	"context"
	"encoding/binary"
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

// shorten cuts pieces off p until fits says that the rest can be rewritten, or it can't go on. It leaves a damaged or linked pack alone.
// fits is given the bytes of chunks that have been moved, which shorten also returns. The caller holds maintenance.
func (c *collection) shorten(ctx context.Context, p *pack, fits func(moved int64) bool) (moved int64, err error) {
	s := c.store
	truncate, piece := truncaterOf(s.disk), s.Free()/4
	if truncate == nil || piece < leastPiece || len(p.hidden()) > 0 || IsLinked(p.path) {
		return 0, nil
	}
	if err := s.shared(func() error { return s.out.roll(p) }); err != nil {
		return 0, err
	}
	var cuts []position
	last, ordinal, sv := int64(0), uint64(0), p.survey(0)
	for sv.next() && !sv.torn {
		if sv.rec == nil {
			return 0, nil
		}
		before := ordinal
		if sv.kind() == kindMeta {
			ordinal, _ = binary.Uvarint(sv.payload())
		}
		attached := sv.kind() == kindGap || sv.kind() == kindMeta && ordinal == before // a second copy stays with the first
		if !attached && sv.offset > last && sv.offset+sv.size-last > piece {
			cuts, last = append(cuts, position{p.id, sv.offset, before}), sv.offset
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
		size := p.size.Load()
		if piece := size - cut.offset; fits(moved) || piece+piece/4 > s.Free() {
			break
		}
		sv := p.survey(cut.offset)
		n, err := s.evacuate(ctx, p, sv, c.dropped, c.pause)
		if moved += n; err != nil || sv.unread {
			return moved, err
		}
		if n > 0 { // the next piece may have the spare of a chunk in this one
			err = s.EndSector()
		}
		rebuilt := false
		if err = cmp.Or(err, s.Sync()); err == nil {
			err = s.exclusive(func() error {
				if rebuilt = s.rebuilds != c.rebuilds; rebuilt { // that has brought dropped chunks back
					return nil
				}
				return s.cut(p, cut, truncate)
			})
		}
		if err != nil || rebuilt {
			return moved, err
		}
		c.stats.BytesFreed += size - p.size.Load() - n
	}
	return moved, nil
}

// cut ends p at a position, with a mark: without one, damage to the rest would pass for a torn write. It runs alone.
func (s *Store) cut(p *pack, at position, truncate func(string, int64) error) error {
	if err := s.out.receipt.unlist(p.id); err != nil {
		return err
	}
	p.close()
	if err := truncate(p.path, at.offset); err != nil {
		return writeError(p.path, err)
	}
	p.size.Store(at.offset)
	f, err := s.disk.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return writeError(p.path, err)
	}
	defer f.Close()
	mark := newMark(at.offset, at.ordinal)
	seal(mark, p.salt, at.offset)
	if err = f.Sync(); err == nil { // or a power cut could leave the mark in the middle of a record
		_, err = f.WriteAt(mark, at.offset)
	}
	if err = cmp.Or(err, f.SyncData()); err == nil {
		p.size.Add(int64(len(mark)))
		s.out.receipt.confirm(at)
	}
	return writeError(p.path, err)
}
