package extsort

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"
)

// A scratch file is a sequence of S2 blocks. A data block holds rows. An index
// block holds a row for each of up to indexFanOut data blocks: its last key and
// its extent. Memory holds the same for each index block, which comes to about
// 50 bytes for each MiB of rows. A value larger than a block is a block of its
// own, read only when its row's turn comes, so cursors stay small.
const (
	blockSize   = 32 << 10
	indexFanOut = 64
	writeSize   = 128 << 10
)

// ErrDamaged reports a scratch file that doesn't hold what was written to it.
var ErrDamaged = errors.New("scratch file is damaged")

// An extent is a block's offset (64 bits), length and CRC-32 (32 bits each).
// Keeping the checksum with the pointer also catches a misplaced block.
const extentSize = 16

type file struct {
	*os.File
	index []indexEntry
}

type indexEntry struct{ last, extent []byte }

func (f *file) remove() {
	// What can't be removed now goes when the next Space starts.
	_ = f.Close()
	_ = os.Remove(f.Name())
}

// read decodes the block at extent into dst, using *packed as scratch.
func (f *file) read(dst, extent []byte, packed *[]byte) ([]byte, error) {
	offset, size := binary.LittleEndian.Uint64(extent), int(binary.LittleEndian.Uint32(extent[8:]))
	*packed = slices.Grow((*packed)[:0], size)[:size]
	if _, err := f.ReadAt(*packed, int64(offset)); err != nil {
		return nil, fmt.Errorf("reading scratch file %s: %w", f.Name(), err)
	}
	if crc32.ChecksumIEEE(*packed) != binary.LittleEndian.Uint32(extent[12:]) {
		return nil, fmt.Errorf("%w: %s at byte %d; check the disk and try again", ErrDamaged, f.Name(), offset)
	}
	return s2.Decode(dst[:cap(dst)], *packed)
}

// writeFile merges parts into a new sheet on disk.
func (sp *Space) writeFile(parts []*sheet) (*sheet, error) {
	osFile, err := sp.createFile()
	if err != nil {
		return nil, err
	}
	sh := &sheet{file: &file{File: osFile}}
	sh.first = bytes.Clone(slices.MinFunc(parts, func(a, b *sheet) int { return bytes.Compare(a.first, b.first) }).first)

	b := take[fileBuilder](&sp.builds)
	*b = fileBuilder{file: sh.file, data: b.data[:0], index: b.index[:0], out: b.out[:0]}
	rows := new(Iter)
	for _, p := range parts {
		rows.sources = append(rows.sources, source{space: sp, sheet: p})
	}
	rows.Seek(nil, nil)
	for b.err == nil && rows.Next() {
		b.add(rows.Key(), rows.Value())
	}
	rows.rewind()
	if err := errors.Join(rows.Err(), b.finish()); err != nil {
		sh.file.remove()
		return nil, err
	}
	if cap(b.out) <= 2*writeSize {
		sp.builds.Put(b)
	}
	sh.last = sh.file.index[len(sh.file.index)-1].last
	return sh, nil
}

// A fileBuilder writes ascending rows to a file.
type fileBuilder struct {
	file        *file
	data, index []byte // the blocks being filled
	last        []byte // the latest key, within data
	blocks      int    // rows in index
	out         []byte // encoded blocks that are not written yet
	written     int64
	err         error
}

func (b *fileBuilder) add(key, value []byte) {
	tag := valueTag(value)
	if len(value) > blockSize {
		extent := b.writeBlock(value)
		value, tag = extent[:], tagApart
	}
	if len(b.data) > 0 && len(b.data)+rowHeader+len(key)+len(value) > blockSize {
		b.endBlock(false)
	}
	start := len(b.data) + rowHeader
	b.data = appendRow(b.data, key, value, tag)
	b.last = b.data[start : start+len(key)]
}

func (b *fileBuilder) endBlock(final bool) {
	extent := b.writeBlock(b.data)
	b.index = appendRow(b.index, b.last, extent[:], tagInline+extentSize)
	if b.blocks++; final || b.blocks == indexFanOut {
		extent := b.writeBlock(b.index)
		b.file.index = append(b.file.index, indexEntry{bytes.Clone(b.last), extent[:]})
		b.index, b.blocks = b.index[:0], 0
	}
	b.data = b.data[:0]
}

func (b *fileBuilder) writeBlock(block []byte) (extent [extentSize]byte) {
	start := len(b.out)
	b.out = slices.Grow(b.out, s2.MaxEncodedLen(len(block)))
	packed := s2.Encode(b.out[start:cap(b.out)], block)
	b.out = b.out[:start+len(packed)]
	binary.LittleEndian.PutUint64(extent[:], uint64(b.written)+uint64(start))
	binary.LittleEndian.PutUint32(extent[8:], uint32(len(packed)))
	binary.LittleEndian.PutUint32(extent[12:], crc32.ChecksumIEEE(packed))
	if len(b.out) >= writeSize {
		b.flush()
	}
	return extent
}

func (b *fileBuilder) flush() {
	if _, err := b.file.Write(b.out); err != nil && b.err == nil {
		b.err = fmt.Errorf("sorting on disk: %w", err)
	}
	b.written += int64(len(b.out))
	b.out = b.out[:0]
}

func (b *fileBuilder) finish() error {
	b.endBlock(true)
	b.flush()
	return b.err
}

// A fileCursor reads a file. Each level is a list of what is still ahead.
type fileCursor struct {
	space  *Space
	file   *file
	packed *[]byte // scratch, shared with the reader's other cursors

	groups             []indexEntry
	blocks, rows       []byte // the rest of indexBuf and of dataBuf
	groupEnd, blockEnd []byte // their last keys
	indexBuf, dataBuf  []byte
}

func (sp *Space) newFileCursor(f *file, packed *[]byte) *fileCursor {
	c := take[fileCursor](&sp.cursors)
	if c.dataBuf == nil {
		c.dataBuf = make([]byte, blockSize)
	}
	c.space, c.file, c.packed, c.groups = sp, f, packed, f.index
	return c
}

func (c *fileCursor) close() {
	sp := c.space
	*c = fileCursor{indexBuf: c.indexBuf, dataBuf: c.dataBuf}
	sp.cursors.Put(c)
}

func (c *fileCursor) next(h *head) (bool, error) {
	if len(c.rows) == 0 {
		if ok, err := c.loadBlock(nil); !ok {
			return false, err
		}
	}
	var apart bool
	h.key, h.value, c.rows, apart = cutRow(c.rows)
	if h.apart = nil; apart {
		h.apart = c.file
	}
	return true, nil
}

func (c *fileCursor) seek(h *head, lo []byte) (bool, error) {
	if len(c.rows) == 0 || bytes.Compare(c.blockEnd, lo) < 0 {
		if ok, err := c.loadBlock(lo); !ok {
			return false, err
		}
	}
	return scanTo(c, h, lo)
}

// loadBlock moves to the first later block that ends at or after lo.
func (c *fileCursor) loadBlock(lo []byte) (ok bool, err error) {
	if len(c.blocks) == 0 || bytes.Compare(c.groupEnd, lo) < 0 {
		i := sort.Search(len(c.groups), func(i int) bool { return bytes.Compare(c.groups[i].last, lo) >= 0 })
		if i == len(c.groups) {
			return false, nil
		}
		if c.indexBuf, err = c.file.read(c.indexBuf, c.groups[i].extent, c.packed); err != nil {
			return false, err
		}
		c.blocks, c.groupEnd, c.groups = c.indexBuf, c.groups[i].last, c.groups[i+1:]
	}
	var extent []byte
	for extent == nil || bytes.Compare(c.blockEnd, lo) < 0 {
		c.blockEnd, extent, c.blocks, _ = cutRow(c.blocks)
	}
	c.dataBuf, err = c.file.read(c.dataBuf, extent, c.packed)
	c.rows = c.dataBuf
	return err == nil, err
}
