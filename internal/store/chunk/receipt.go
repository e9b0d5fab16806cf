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

// A receipt lists the packs, and the last batch of each that an fsync has covered. It has a file
// of its own, as a pack can't tell that it was deleted, or that its lost end was no torn write.
//
// It is written after those fsyncs, and has none of its own: an old receipt is still true.
type receipt struct {
	disk     vfs.FS
	path     string
	file     vfs.File
	ordinals map[uint32]uint64 // by pack
	// A copy of one folder over another leaves packs of both. None above the ceiling has been made, unless that is 0.
	// Those below the floor have been removed, and the deletions of their notes forgotten. Both are durable first.
	ceiling, floor uint32
}

func loadReceipt(disk vfs.FS, dir string) *receipt {
	return readReceipt(disk, disk.PathJoin(dir, receiptFile))
}

func readReceipt(disk vfs.FS, path string) *receipt {
	rc := &receipt{disk: disk, path: path, ordinals: map[uint32]uint64{}}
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
	rc.ceiling, rc.floor = uint32(rc.ordinals[ceilingID]), uint32(rc.ordinals[floorID])
	delete(rc.ordinals, ceilingID)
	delete(rc.ordinals, floorID)
	return rc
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
	var payload []byte
	rows := map[uint32]uint64{ceilingID: uint64(rc.ceiling), floorID: uint64(rc.floor)}
	maps.Copy(rows, rc.ordinals)
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(id)), rows[id])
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
	return rc.save()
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

// restore writes the receipt again if its file has lost its name.
func (rc *receipt) restore() {
	if len(rc.ordinals) > 0 && checkName(rc.disk, rc.file, rc.path) == errDeleted {
		rc.close()
		rc.file = nil
		_ = rc.write() // the next one makes up for it
	}
}
