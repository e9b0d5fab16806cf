package chunk

// A file that is deleted while it is open can still be read, written and synced, and is gone after a restart. So
// nothing is confirmed or vouched for before its file is seen to have its name. A pack that is still open is written
// back, as it may have the only copy of something. Any other is lost.
//
// What another program has put in a file's place may be the only copy of something too, as when a synced drive brings
// another machine's work. It is never written over, but becomes a stray.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/base/folderlock"
)

// errDeleted marks a failure that restoreFiles will cure.
var errDeleted = errors.New("the file was deleted or changed by another program while it was in use")

// checkName fails with errDeleted unless path leads to f, which may be nil if the file is not open.
func checkName(disk vfs.FS, f vfs.File, path string) error {
	named, err := folderlock.Named(disk, f, path)
	if err == nil && named == nil {
		return errDeleted
	}
	return err
}

// checkName also fails with errDeleted if another program has changed the file's size.
func (p *pack) checkName() error {
	size := p.size.Load()
	info, err := p.named()
	if err == nil && (info == nil || !p.mayBe(info.Size(), size)) {
		return errDeleted
	}
	return err
}

// named describes the pack's file, and returns nil if that has lost its name.
func (p *pack) named() (fs.FileInfo, error) {
	if f := p.reader.Load(); f != nil {
		return folderlock.Named(p.disk, *f, p.path)
	}
	return folderlock.Named(p.disk, nil, p.path)
}

// mayBe reports whether the store can have given the file the size that was found. size is the pack's from before that.
func (p *pack) mayBe(found, size int64) bool { return size <= found && found <= p.reach.Load() }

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
		s.keepBallast()
		names, err := s.unknownPacks() // without holding up the writers
		s.out.mu.Lock()
		defer s.out.mu.Unlock()
		s.out.receipt.restore()
		return cmp.Or(err, s.displacePacks(names))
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
		lost, packErr := s.restorePack(p)
		if err = cmp.Or(err, writeError(p.path, packErr)); lost {
			s.reportGone(p.id)
			gone = append(gone, p.id)
		}
	}
	s.out.receipt.restore()
	names, listErr := s.unknownPacks()
	return gone, cmp.Or(err, listErr, s.displacePacks(names))
}

// restorePack undoes what another program has done to a pack's file, and reports whether some of the pack is lost.
func (s *Store) restorePack(p *pack) (lost bool, err error) {
	info, err := p.named()
	switch {
	case err != nil || info != nil && p.mayBe(info.Size(), p.size.Load()):
		return false, err
	case info == nil && p.reader.Load() == nil:
		s.packs.set(p.id, nil)
		return true, nil
	case info != nil && info.Size() < p.size.Load():
		return true, s.acceptCut(p, info.Size())
	}
	return false, s.writeBack(p)
}

// acceptCut gives up the end of a pack. The newest gets a hole there, as records in memory already have their places.
func (s *Store) acceptCut(p *pack, size int64) error {
	cut := span{size, p.size.Load()}
	if earlier := p.cutOff.Load(); earlier != nil {
		cut = span{min(cut.from, earlier.from), max(cut.to, earlier.to)}
	}
	if p.cutOff.Store(&cut); p != s.out.pack {
		p.size.Store(size)
		p.reach.Store(size)
		return nil
	}
	if p.size.Load()-s.out.synced >= 2*headerSize { // more than the mark follows the last fsync
		s.out.suspect = true
	} else {
		s.out.synced = p.size.Load()
	}
	f, err := s.disk.OpenReadWrite(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0}, p.size.Load()-1)
	return errors.Join(err, f.Close())
}

// writeBack copies a pack, as this store has written it, to its name.
func (s *Store) writeBack(p *pack) error {
	if err := p.open(); err != nil {
		return err
	}
	temp := s.disk.PathJoin(s.dir, "pack.tmp")
	f, err := s.disk.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.Copy(f, io.NewSectionReader(pastBadSectors{p, new(bool)}, 0, p.size.Load())); err == nil {
		err = f.Sync()
	}
	if err == nil && !p.hasAllOf(p.path) {
		err = s.displace(p.path)
	}
	if err := atomicfile.Finish(s.disk, f, temp, p.path, err); err != nil {
		return err
	}
	if f, err = s.disk.Open(p.path); err != nil {
		return err
	}
	if old := p.reader.Swap(&f); old != nil { // in one step, as a scrub reads without the gate
		_ = (*old).Close()
	}
	if p.reach.Store(p.size.Load()); p == s.out.pack {
		s.out.closeFile()
	}
	s.log.Warn("a pack was deleted or replaced while it was in use, and has been written back; to free space, use gc", "file", p.path)
	return nil
}

// hasAllOf reports whether a file, which may be absent, is known to be the start of the pack.
func (p *pack) hasAllOf(path string) bool {
	theirs, whole, err := readWhatIsThere(p.disk, path)
	if err != nil || !whole || int64(len(theirs)) > p.size.Load() {
		return false
	}
	ours := make([]byte, len(theirs))
	return readFull(p, ours, 0) == nil && bytes.Equal(ours, theirs)
}

// unknownPacks lists the folder's packs that are not the store's, or not yet.
func (s *Store) unknownPacks() ([]string, error) {
	names, err := s.disk.List(s.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !s.isUnknownPack(name) }), err
}

func (s *Store) isUnknownPack(name string) bool {
	id, salt, ok := parsePackName(name)
	p := s.packs.get(id)
	return ok && (p == nil || p.salt != salt)
}

// displacePacks makes strays of those unknown packs that another program has added. The next opening would take their
// notes for later than this store's. The caller holds the gate and out.mu.
func (s *Store) displacePacks(names []string) (err error) {
	for _, name := range names {
		if s.isUnknownPack(name) {
			err = cmp.Or(err, s.displace(s.disk.PathJoin(s.dir, name)))
		}
	}
	return err
}
