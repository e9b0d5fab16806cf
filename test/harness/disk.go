package harness

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync/atomic"

	"tidewater"
	"tidewater/internal/peer"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/store/chunk"
)

func (p *TestPeer) Wipe() { Check(p.T, os.RemoveAll(filepath.Join(p.Dir, "store"))) }

// Decay flips two bits, which is too many to repair, in each of some records of the packs, at even steps.
func (p *TestPeer) Decay(step int) func() {
	return func() {
		for _, path := range Must(filepath.Glob(filepath.Join(p.Dir, "store", "*.pack"))) {
			data := Must(os.ReadFile(path))
			for at := step; at < len(data)-step; at += step {
				data[at] ^= 6
			}
			Check(p.T, os.WriteFile(path, data, 0o600))
		}
	}
}

// frameIn returns where a pack's first record of a chunk has its hash, or -1. A parent, or a delta on it, may name it earlier.
func frameIn(pack []byte, h chunk.Hash) int {
	const header = 13 // the kind, the payload's length, its checksum and the header's
	for at := header; at < len(pack); at++ {
		next := bytes.Index(pack[at:], h[:])
		if at += next; next < 0 {
			break
		}
		length, sum := binary.LittleEndian.Uint32(pack[at-header+1:]), binary.LittleEndian.Uint32(pack[at-header+5:])
		if end := at + int(length); end <= len(pack) && length > 0 && crc32.Checksum(pack[at:end], crc32.MakeTable(crc32.Castagnoli)) == sum {
			return at
		}
	}
	return -1
}

// Corrupt flips a bit in the stored frames of some chunks. A frame follows its hash.
func (p *TestPeer) Corrupt(chunks map[chunk.Hash]bool) {
	for _, path := range Must(filepath.Glob(filepath.Join(p.Dir, "store", "*.pack"))) {
		// It is changed in place, as the peer may be appending to it.
		data, pack := Must(os.ReadFile(path)), Must(os.OpenFile(path, os.O_WRONLY, 0))
		for h, doomed := range chunks {
			if at := frameIn(data, h); doomed && at >= 0 {
				at += len(h) + 2
				Must(pack.WriteAt([]byte{data[at] ^ 6}, int64(at))) // one bit would be repaired
			}
		}
		Check(p.T, pack.Close())
	}
}

// A BrimmingDisk has less room than the reserve while it is full.
type BrimmingDisk struct {
	vfs.FS
	Full atomic.Bool
}

func (d *BrimmingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.Full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 100 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 30, AvailBytes: 32 << 30}, nil
}

// OnDisk returns o with the peer's store on another file system.
func OnDisk(o tidewater.Options, disk vfs.FS) tidewater.Options {
	peer.SetDisk(&o, disk)
	return o
}
