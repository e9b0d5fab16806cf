package chunk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
)

const (
	receiptFile = "receipt"
	lossFile    = "LOST"
	// lostDeletionsKey is set from the loss of a pack until a scrub has written again the deletions that it may have had.
	// Only a reading of all other packs shows which names a rebuild would bring back.
	lostDeletionsKey = "store/lost-deletions"
	// sectorSize is the most that one bad spot on a disk is taken to cost.
	sectorSize = 4096
)

// checkReceipt reports the packs that are gone or cut short, and lists those that are there. It returns those for replaceNotesOf.
func (s *Store) checkReceipt() (gone []uint32) {
	rc := s.out.receipt
	if newest := s.packs.newest.Load(); rc.ceiling > 0 && newest > rc.ceiling {
		s.reportMixture()
		rc.ceiling = newest
	} else if newest < rc.floor { // the receipt is of a later time than the packs
		rc.floor = 0
	}
	for _, id := range slices.Sorted(maps.Keys(rc.ordinals)) {
		p := s.packs.get(id)
		if p != nil && uint64(p.reach.Load()) >= rc.sizes[id] {
			continue
		}
		switch indexed := id < s.savedIn.Load(); {
		case p != nil && !indexed: // the replay has reported any notes that it had
			s.reportDamage(p.path, p.reach.Load())
			delete(rc.sizes, id)
		case indexed:
			s.reportGone(id)
			gone = append(gone, id)
		default:
			s.reportGone(id)
			rc.forget(id) // the index has none of its notes either
		}
	}
	for _, p := range s.packs.all() {
		if p.id == s.packs.newest.Load() { // which may not be durable
			continue
		}
		p.cutOff.Store(&span{p.reach.Load(), math.MaxInt64}) // the index may know of more than the receipt
		if _, listed := rc.ordinals[p.id]; !listed {
			rc.ordinals[p.id] = 0
		}
		if _, listed := rc.sizes[p.id]; !listed {
			rc.sizes[p.id] = uint64(p.size.Load())
		}
	}
	if s.metaLost.Load() > 0 && len(s.losses.unsaved) == 0 {
		_ = rc.write() // or the loss is found again
	}
	return gone
}

func (s *Store) reportMixture() {
	const what = "a backup was copied over later files, or two copies of the folder were put together: commits of either time may be lost, and the tags and " +
		"kept queries may be the later ones; to have a backup as it was, restore it into an empty folder"
	s.VoidAudit()
	s.metaLost.Add(1)
	s.NoteLoss(what)
	s.log.Error(what, "dir", s.dir)
}

func (s *Store) reportGone(pack uint32) {
	how := "gone"
	if s.packs.get(pack) != nil {
		how = "cut short"
	}
	s.reportLoss(fmt.Sprintf("pack number %d, which is %s", pack, how), max(s.out.receipt.ordinals[pack], 1))
}

// replaceNotesOf writes again the metadata that only the index has, now that some packs are gone or cut. Until that
// has worked the receipt lists them, so that the next opening tries again. The caller holds no lock.
func (s *Store) replaceNotesOf(gone []uint32) {
	if len(gone) == 0 {
		return
	}
	var b Batch
	b.Set(lostDeletionsKey, []byte{1})
	names := map[string]bool{}
	err := s.addLiveNames(names)
	if err = cmp.Or(err, s.restate(names, false)); err == nil {
		err = cmp.Or(s.Apply(&b), s.Sync())
	}
	for _, id := range gone {
		if err == nil {
			err = s.exclusive(func() error { return s.writeOff(id) })
		}
	}
	if err != nil {
		s.log.Warn("the notes of a lost pack could not be written again, so don't delete the index yet", "err", err)
	}
}

// writeOff has the receipt expect no more of a pack than is left of it. It runs alone.
func (s *Store) writeOff(id uint32) error {
	rc := s.out.receipt
	if p := s.packs.get(id); p == nil {
		rc.forget(id)
	} else if p != s.out.pack {
		rc.ordinals[id], rc.sizes[id] = 0, uint64(p.size.Load())
	}
	return rc.save()
}

// readWhatIsThere reads a small file, which may be absent. It has zeros for any sector that can't be read.
func readWhatIsThere(disk vfs.FS, path string) (data []byte, whole bool, err error) {
	info, err := disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	f, err := disk.Open(path)
	if err != nil {
		return nil, false, err
	}
	defer f.Close()
	data = make([]byte, info.Size())
	if whole, err = readOrZero(f, data, 0); err != nil {
		return nil, false, err
	}
	return data, whole, nil
}

// readOrZero fills b from a file, with zeros for any sector that can't be read, and reports whether there was none.
func readOrZero(f io.ReaderAt, b []byte, offset int64) (whole bool, err error) {
	if readFull(f, b, offset) == nil {
		return true, nil
	}
	for whole = true; len(b) > 0; {
		sector := b[:min(int64(len(b)), sectorSize-offset%sectorSize)]
		if err := readFull(f, sector, offset); errors.Is(err, syscall.EIO) {
			clear(sector)
			whole = false
		} else if err != nil {
			return false, err
		}
		b, offset = b[len(sector):], offset+int64(len(sector))
	}
	return whole, nil
}

// losses are the lines that have yet to reach the loss file.
type losses struct {
	mu      sync.Mutex
	unsaved []string
}

// LossFile is where NoteLoss writes. Whoever has dealt with the losses deletes it.
func (s *Store) LossFile() string { return s.disk.PathJoin(s.dir, lossFile) }

// NoteLoss adds a line to what Lost returns, also after a restart.
func (s *Store) NoteLoss(line string) {
	s.losses.mu.Lock()
	s.losses.unsaved = append(s.losses.unsaved, line)
	s.losses.mu.Unlock()
	s.Lost()
}

// Lost says what this store is known to have lost for good, oldest first.
func (s *Store) Lost() (lines []string) {
	s.losses.mu.Lock()
	defer s.losses.mu.Unlock()
	path := s.LossFile()
	data, whole, _ := readWhatIsThere(s.disk, path)
	for _, line := range append(strings.Split(string(data), "\n"), s.losses.unsaved...) {
		if line != "" && !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	if len(s.losses.unsaved) > 0 && whole &&
		replaceFile(s.disk, path, []byte(strings.Join(lines, "\n")+"\n")) == nil && syncDir(s.disk, s.dir) == nil {
		s.losses.unsaved = nil
	}
	return lines
}

// replaceFile swaps a file for one with these bytes, atomically. The caller syncs the folder.
func replaceFile(disk vfs.FS, path string, b []byte) error {
	temp := path + ".tmp"
	f, err := disk.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		_ = disk.Remove(temp) // it may exist after all
		return writeError(path, err)
	}
	if _, err = f.WriteAt(b, 0); err == nil {
		err = f.Sync()
	}
	return writeError(path, atomicfile.Rename(disk, f, temp, path, err))
}
