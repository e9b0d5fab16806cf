package blame

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"slices"
	"sort"

	"tidewater/internal/model/record"
)

// An idRow says that a commit edits a record: 48 bits of the id's hash, the writer, and the commit's number.
// Among 3 billion ids, one lookup in 100,000 so meets another's commit.
type idRow [idHashBytes + len(record.Writer{}) + 8]byte

const idHashBytes = 6

func newIDRow(idHash uint64, d record.Dot) (row idRow) {
	binary.BigEndian.PutUint64(row[:], idHash)
	copy(row[idHashBytes:], d.Writer[:])
	binary.BigEndian.PutUint64(row[len(row)-8:], d.Seq)
	return row
}

func (r idRow) commit() (record.Writer, uint64) {
	return record.Writer(r[idHashBytes:]), binary.BigEndian.Uint64(r[len(r)-8:])
}

// An idLayer is a file of sorted rows, which never changes. Each page of it ends in a checksum that also covers its place.
type idLayer struct {
	Number uint64
	Rows   int64
}

const (
	pageRows  = 157 // which about fill 4 KiB
	pageBytes = pageRows*len(idRow{}) + crc32.Size
)

var errLayerDamaged = errors.New("a file of the index of ids is damaged")

func (l idLayer) pages() int { return int((l.Rows + pageRows - 1) / pageRows) }

func (l idLayer) checksum(page int, rows []byte) uint32 {
	return crc32.Update(uint32(l.Number)^uint32(page), crc32.IEEETable, rows)
}

// write makes the layer's file, durably, and counts its rows. They must come in order, and it leaves out repeats.
func (l *idLayer) write(path string, rows iter.Seq[idRow]) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	out, page, last := bufio.NewWriterSize(f, 256<<10), []byte(nil), idRow{}
	endPage := func() {
		_, _ = out.Write(binary.BigEndian.AppendUint32(page, l.checksum(l.pages()-1, page))) // Flush reports it
		page = page[:0]
	}
	for row := range rows {
		if l.Rows > 0 && row == last {
			continue
		}
		if page, last, l.Rows = append(page, row[:]...), row, l.Rows+1; l.Rows%pageRows == 0 {
			endPage()
		}
	}
	if len(page) > 0 {
		endPage()
	}
	return errors.Join(out.Flush(), f.Sync(), f.Close())
}

func (l idLayer) readPage(f *os.File, page int) (rows []byte, _ error) {
	size := int(min(l.Rows-int64(page)*pageRows, pageRows)) * len(idRow{})
	b := make([]byte, size+crc32.Size)
	if _, err := f.ReadAt(b, int64(page)*int64(pageBytes)); err != nil {
		return nil, fmt.Errorf("%w: %w", errLayerDamaged, err)
	} else if binary.BigEndian.Uint32(b[size:]) != l.checksum(page, b[:size]) {
		return nil, errLayerDamaged
	}
	return b[:size], nil
}

// each passes visit the rows that begin with prefix, in order.
func (l idLayer) each(path string, prefix []byte, visit func(idRow) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	first := sort.Search(l.pages(), func(page int) bool { // a page that can't be read is met again below, if it matters
		rows, err := l.readPage(f, page)
		return err != nil || bytes.Compare(rows[len(rows)-len(idRow{}):], prefix) >= 0
	})
	for page := first; page < l.pages(); page++ {
		rows, err := l.readPage(f, page)
		if err != nil {
			return err
		}
		for row := range slices.Chunk(rows, len(idRow{})) {
			if order := bytes.Compare(row[:len(prefix)], prefix); order > 0 {
				return nil
			} else if order == 0 {
				if err := visit(idRow(row)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
