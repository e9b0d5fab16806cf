package chunk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/atomicfile"
	"tidewater/internal/base/wire"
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

// A receipt lists the packs, and the last batch of each that an fsync has covered. It has a file
// of its own, as a pack can't tell that it was deleted, or that its lost end was no torn write.
//
// It is written after those fsyncs, and has none of its own: an old receipt is still true.
type receipt struct {
	disk     vfs.FS
	path     string
	file     vfs.File
	ordinals map[uint32]uint64 // by pack
}

func loadReceipt(disk vfs.FS, dir string) *receipt {
	rc := &receipt{disk: disk, path: disk.PathJoin(dir, receiptFile), ordinals: map[uint32]uint64{}}
	data, _, _ := readWhatIsThere(disk, rc.path) // without it, the packs speak for themselves
	if len(data) < headerSize {
		return rc
	}
	if n := recordSize(data, 0, 0); n > 0 && n <= len(data) && intact(data[:n], 0, 0) {
		for r := wire.NewReader(data[headerSize:n]); r.Len() > 0 && r.Err() == nil; {
			id := uint32(r.Uvarint())
			rc.ordinals[id] = r.Uvarint()
		}
	}
	return rc
}

func (rc *receipt) write() (err error) {
	if rc.file == nil {
		if rc.file, err = rc.disk.OpenReadWrite(rc.path, vfs.WriteCategoryUnspecified); err != nil {
			rc.file = nil
			return err
		}
	}
	var payload []byte
	for _, id := range slices.Sorted(maps.Keys(rc.ordinals)) {
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(id)), rc.ordinals[id])
	}
	rec := appendRecord(nil, kindSynced, payload)
	seal(rec, 0, 0)
	_, err = rc.file.WriteAt(rec, 0)
	return err
}

func (rc *receipt) confirm(pack uint32, ordinal uint64) {
	if old, listed := rc.ordinals[pack]; !listed || old != ordinal {
		rc.ordinals[pack] = ordinal
		_ = rc.write() // the next one makes up for it
	}
}

// unlist must have succeeded before a pack is removed.
func (rc *receipt) unlist(pack uint32) error {
	delete(rc.ordinals, pack)
	err := rc.write()
	if err == nil {
		err = rc.file.SyncData()
	}
	return writeError(rc.path, err)
}

func (rc *receipt) close() {
	if rc.file != nil {
		_ = rc.file.Close() // nothing waits for it
	}
}

// restore writes the receipt again if its file has lost its name.
func (rc *receipt) restore() {
	if len(rc.ordinals) > 0 && checkName(rc.disk, rc.file, rc.path) == errDeleted {
		rc.close()
		rc.file = nil
		_ = rc.write() // the next one makes up for it
	}
}

// checkReceipt reports the packs that are gone, and lists those that are there. It returns those for replaceNotesOf.
func (s *Store) checkReceipt() (gone []uint32) {
	rc := s.out.receipt
	for _, id := range slices.Sorted(maps.Keys(rc.ordinals)) {
		if s.packs.get(id) != nil {
			continue
		}
		if s.reportGone(id); id < s.savedIn.Load() {
			gone = append(gone, id)
		} else {
			delete(rc.ordinals, id) // the index has none of its notes either
		}
	}
	for _, p := range s.packs.all() {
		if _, listed := rc.ordinals[p.id]; !listed && p.id < s.packs.newest.Load() { // the newest may not be durable
			rc.ordinals[p.id] = 0
		}
	}
	if s.metaLost.Load() > 0 && len(s.losses.unsaved) == 0 {
		_ = rc.write() // or the loss is found again
	}
	return gone
}

func (s *Store) reportGone(pack uint32) {
	s.reportLoss(fmt.Sprintf("pack number %d, which is gone", pack), max(s.out.receipt.ordinals[pack], 1))
}

// replaceNotesOf writes again the metadata that only the index has, now that some packs are gone. Until that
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
			err = s.exclusive(func() error { return s.out.receipt.unlist(id) })
		}
	}
	if err != nil {
		s.log.Warn("the notes of a lost pack could not be written again, so don't delete the index yet", "err", err)
	}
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
