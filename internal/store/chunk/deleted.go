package chunk

// A file that is deleted while it is open can still be read, written and synced, and is gone after a restart. So
// nothing is confirmed or vouched for before its file is seen to have its name. A pack that is still open is written
// back, as it may have the only copy of something. Any other is lost.

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/base/folderlock"
)

// errDeleted marks a failure that restoreFiles will cure.
var errDeleted = errors.New("the file was deleted or replaced while it was in use")

// checkName fails with errDeleted unless path leads to f, which may be nil if the file is not open.
func checkName(disk vfs.FS, f vfs.File, path string) error {
	named, err := folderlock.IsNamed(disk, f, path)
	if err == nil && !named {
		return errDeleted
	}
	return err
}

func (p *pack) checkName() error {
	if f := p.reader.Load(); f != nil {
		return checkName(p.disk, *f, p.path)
	}
	return checkName(p.disk, nil, p.path)
}

// CheckFiles makes sure that all which the store takes for held is in files that are still in its folder. If a pack is
// gone for good, Losses grows, and Has is false of its chunks. It looks at each pack's name, and reads none.
func (s *Store) CheckFiles() error {
	return s.shared(func() error {
		if err := s.lock.Check(); err != nil {
			return err
		}
		for _, p := range s.packs.all() {
			if err := p.checkName(); err != nil {
				return fmt.Errorf("%s: %w", p.path, err)
			}
		}
		s.out.mu.Lock()
		defer s.out.mu.Unlock()
		s.out.receipt.restore()
		return nil
	})
}

// restoreFiles deals with each pack that has lost its name. The caller holds no lock.
func (s *Store) restoreFiles() error {
	s.gate.Lock()
	gone, err := []uint32(nil), ErrClosed
	if !s.closed {
		gone, err = s.writeBackPacks()
	}
	s.gate.Unlock()
	s.replaceNotesOf(gone)
	return err
}

// writeBackPacks returns the packs that it has had to give up. It runs alone.
func (s *Store) writeBackPacks() (gone []uint32, err error) {
	if err := s.lock.Check(); err != nil {
		return nil, err
	}
	s.exclusions++
	s.out.syncing.Lock()
	defer s.out.syncing.Unlock()
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	for _, p := range s.packs.all() {
		if state := p.checkName(); state != errDeleted {
			err = cmp.Or(err, state)
		} else if p.reader.Load() != nil || p == s.out.pack {
			err = cmp.Or(err, writeError(p.path, s.writeBack(p)))
		} else {
			s.packs.set(p.id, nil)
			s.reportGone(p.id)
			gone = append(gone, p.id)
		}
	}
	s.out.receipt.restore()
	return gone, err
}

// writeBack copies an open pack to its name.
func (s *Store) writeBack(p *pack) error {
	temp := s.disk.PathJoin(s.dir, "pack.tmp")
	f, err := s.disk.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, io.NewSectionReader(pastBadSectors{p, new(bool)}, 0, p.size.Load()))
	if err := atomicfile.Finish(s.disk, f, temp, p.path, err); err != nil {
		return err
	}
	if f, err = s.disk.Open(p.path); err != nil {
		return err
	}
	if old := p.reader.Swap(&f); old != nil { // in one step, as a scrub reads without the gate
		_ = (*old).Close()
	}
	if p == s.out.pack {
		s.out.closeFile()
	}
	s.log.Warn("a pack was deleted or replaced while it was in use, and has been written back; to free space, use gc", "file", p.path)
	return nil
}
