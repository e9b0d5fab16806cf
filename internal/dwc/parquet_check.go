package dwc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The Parquet library allocates whatever size a file claims, and no recover
// catches that. So the footer and every page's header are checked before it sees them.
const (
	maxFooter     = 64 << 20
	maxListLength = 1 << 17 // of columns, or of row groups
	maxPage       = 256 << 20
	maxPageHeader = 16 << 20
)

type thriftReader = thrift.Reader

// A wary reader refuses a list that is longer than any that a sound file has.
type wary struct {
	thriftReader
	size int
}

func (r wary) ReadList() (thrift.List, error) {
	list, err := r.thriftReader.ReadList()
	if err == nil && int(list.Size) > min(maxListLength, r.size-r.BytesRead()) {
		err = fmt.Errorf("a list claims %d items: %w", list.Size, io.ErrUnexpectedEOF)
	}
	return list, err
}

// readThrift decodes a value from the size bytes at offset, and returns how many it took.
func readThrift(file io.ReaderAt, offset, size int64, into any) (int64, error) {
	data := make([]byte, size)
	if _, err := file.ReadAt(data, offset); err != nil {
		return 0, err
	}
	r := wary{new(thrift.CompactProtocol).NewReaderFromBytes(data), len(data)}
	err := thrift.NewDecoder(r).Decode(into)
	return int64(r.BytesRead()), err
}

// checkParquetSizes returns an error if the file claims any size that it can't have.
func checkParquetSizes(file *io.SectionReader) error {
	var tail [8]byte
	if _, err := file.ReadAt(tail[:], file.Size()-8); err != nil || string(tail[4:]) != "PAR1" {
		return errors.New("it is cut short, encrypted, or not Parquet")
	}
	size := int64(binary.LittleEndian.Uint32(tail[:]))
	end := file.Size() - 8 - size
	if size > maxFooter || end < 0 {
		return fmt.Errorf("its footer claims %d bytes", size)
	}
	var footer format.FileMetaData
	if _, err := readThrift(file, end, size, &footer); err != nil {
		return fmt.Errorf("its footer is damaged: %w", err)
	}
	var widths []int64 // of a value in each column, at least
	for _, e := range footer.Schema {
		if e.Type.Valid {
			widths = append(widths, max(8, int64(e.TypeLength.V)))
		}
	}
	for _, group := range footer.RowGroups {
		if len(group.Columns) != len(widths) {
			return errors.New("its footer is damaged: a row group doesn't fit the schema")
		}
		for i := range group.Columns {
			if err := checkPages(file, end, &group.Columns[i].MetaData, widths[i]); err != nil {
				return fmt.Errorf("column %d is damaged: %w", i+1, err)
			}
		}
	}
	return nil
}

// checkPages checks the headers of one column's pages, which must lie before limit.
func checkPages(file io.ReaderAt, limit int64, column *format.ColumnMetaData, width int64) error {
	at := column.DataPageOffset
	if column.DictionaryPageOffset != 0 {
		at = column.DictionaryPageOffset
	}
	if at < 0 || column.TotalCompressedSize < 0 || at > limit {
		return errors.New("it lies outside the file")
	}
	for end := at + min(column.TotalCompressedSize, limit-at); at < end; {
		var h format.PageHeader
		n, err := readThrift(file, at, min(end-at, 1<<10), &h)
		if err != nil { // statistics can make a header long
			h = format.PageHeader{}
			n, err = readThrift(file, at, min(end-at, maxPageHeader), &h)
		}
		if err != nil {
			return err
		}
		values := int64(max(h.DataPageHeader.V.NumValues, h.DataPageHeaderV2.V.NumValues, h.DictionaryPageHeader.V.NumValues))
		if at += n + int64(h.CompressedPageSize); h.CompressedPageSize < 0 || at > end {
			return errors.New("a page runs past its end")
		}
		if size := max(int64(h.CompressedPageSize), int64(h.UncompressedPageSize), values*width); size > maxPage {
			return fmt.Errorf("a page claims %d MiB, and the most is %d", size>>20, maxPage>>20)
		}
	}
	return nil
}
