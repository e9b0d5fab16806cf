package chunk

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
)

// A receipt's bounds are written as the ordinals of two packs that can't exist.
const ceilingID, floorID = 0, math.MaxUint32

// A receipt lists the packs, and the last batch and the bytes of each that an fsync has covered. It has a file
// of its own, as a pack can't tell that it was deleted or cut short, or that its lost end was no torn write.
//
// It is written after those fsyncs, and has none of its own: an old receipt is still true.
type receipt struct {
	disk     vfs.FS
	path     string
	file     vfs.File
	ordinals map[uint32]uint64 // by pack
	sizes    map[uint32]uint64 // likewise, in a second record, which folders before 12 lack
	// A copy of one folder over another leaves packs of both. None above the ceiling has been made, unless that is 0.
	// Those below the floor have been removed, and the deletions of their notes forgotten. Both are durable first.
	ceiling, floor uint32
}

func loadReceipt(disk vfs.FS, dir string) *receipt {
	return readReceipt(disk, disk.PathJoin(dir, receiptFile))
}

func readReceipt(disk vfs.FS, path string) *receipt {
	data, _, _ := readWhatIsThere(disk, path) // without it, the packs speak for themselves
	ordinals, n := decodeNumbers(data, 0)
	sizes, _ := decodeNumbers(data[n:], int64(n))
	rc := &receipt{disk: disk, path: path, ordinals: ordinals, sizes: sizes}
	rc.ceiling, rc.floor = uint32(rc.ordinals[ceilingID]), uint32(rc.ordinals[floorID])
	delete(rc.ordinals, ceilingID)
	delete(rc.ordinals, floorID)
	return rc
}

// decodeNumbers returns the numbers by pack in the record that data starts with, and its size. That is 0 if it is damaged.
func decodeNumbers(data []byte, offset int64) (rows map[uint32]uint64, size int) {
	if rows = map[uint32]uint64{}; len(data) < headerSize {
		return rows, 0
	}
	if size = recordSize(data, 0, offset); size <= 0 || size > len(data) || !intact(data[:size], 0, offset) {
		return rows, 0
	}
	for r := wire.NewReader(data[headerSize:size]); r.Len() > 0 && r.Err() == nil; {
		id := uint32(r.Uvarint())
		rows[id] = r.Uvarint()
	}
	return rows, size
}

func appendNumbers(dst []byte, rows map[uint32]uint64) []byte {
	var payload []byte
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(id)), rows[id])
	}
	start := len(dst)
	dst = appendRecord(dst, kindSynced, payload)
	seal(dst[start:], 0, int64(start))
	return dst
}

func (rc *receipt) write() (err error) {
	if rc.file == nil {
		if IsLinked(rc.path) { // it is a backup's too
			if err := rc.disk.Remove(rc.path); err != nil {
				return err
			}
		}
		if rc.file, err = rc.disk.OpenReadWrite(rc.path, vfs.WriteCategoryUnspecified); err != nil {
			rc.file = nil
			return err
		}
	}
	rows := map[uint32]uint64{ceilingID: uint64(rc.ceiling), floorID: uint64(rc.floor)}
	maps.Copy(rows, rc.ordinals)
	_, err = rc.file.WriteAt(appendNumbers(appendNumbers(nil, rows), rc.sizes), 0)
	return err
}

// confirm notes that a pack is durable up to a position.
func (rc *receipt) confirm(at position) {
	rc.ordinals[at.pack], rc.sizes[at.pack] = at.ordinal, uint64(at.offset)
	_ = rc.write() // the next one makes up for it
}

// unlist must have succeeded before a pack is removed or cut.
func (rc *receipt) unlist(pack uint32) error {
	rc.forget(pack)
	return rc.save()
}

func (rc *receipt) forget(pack uint32) {
	delete(rc.ordinals, pack)
	delete(rc.sizes, pack)
}

// announce must have succeeded before a pack is made.
func (rc *receipt) announce(pack uint32) error {
	rc.ceiling, rc.floor = pack, min(rc.floor, pack) // numbers start again if all packs are lost
	err := rc.save()
	if errors.Is(err, ErrDiskFull) {
		if info, statErr := rc.disk.Stat(rc.path); statErr == nil && info.Size() == 0 { // which bounds nothing
			return writeError(rc.path, syncDir(rc.disk, rc.disk.PathDir(rc.path)))
		}
	}
	return err
}

func (rc *receipt) save() error {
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

// restore writes the receipt again if another program has deleted or changed its file.
func (rc *receipt) restore() {
	if len(rc.ordinals) == 0 {
		return
	}
	found := readReceipt(rc.disk, rc.path)
	if checkName(rc.disk, rc.file, rc.path) == errDeleted || found.ceiling != rc.ceiling || !maps.Equal(found.sizes, rc.sizes) {
		rc.close()
		rc.file = nil
		_ = rc.write() // the next one makes up for it
	}
}
