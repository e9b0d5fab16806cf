package rawtable

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"tidewater/internal/base/memory"
)

// The Parquet library allocates whatever size a file claims, and no recover
// catches that. So the footer and every page are checked before it sees them.
const (
	maxFooter     = 64 << 20
	maxListLength = 1 << 17 // of columns, or of row groups
	MaxPage       = 256 << 20
	maxPageHeader = 16 << 20
	maxStructs    = 1 << 19 // in the footer's longer lists
	MaxNesting    = 64      // of columns

	// A row group is read with a page and the dictionary of every column at once, and a few rows from them.
	maxOpenPages = 384 << 20
	maxRowValues = 1 << 20
	batchBytes   = 32 << 20
	maxBatch     = 64
	valueBytes   = 32 // that the library takes for each value of a row
)

type thriftReader = thrift.Reader

// A wary reader refuses a list that is longer than any that a sound file has.
type wary struct {
	thriftReader
	size    int
	structs *int
}

func (r wary) ReadList() (thrift.List, error) {
	list, err := r.thriftReader.ReadList()
	if err == nil && int(list.Size) > min(maxListLength, r.size-r.BytesRead()) {
		err = fmt.Errorf("a list claims %d items: %w", list.Size, io.ErrUnexpectedEOF)
	}
	if list.Type == thrift.STRUCT && list.Size > 4 { // each takes a byte here, and hundreds in memory
		if *r.structs += int(list.Size); *r.structs > maxStructs && err == nil {
			err = errors.New("it describes too many columns and row groups")
		}
	}
	return list, err
}

// Discard passes over a field that isn't known. Without it the decoder would stay
// where it is, and so read another header than the library later does.
func (r wary) Discard(n int) (int, error) {
	return r.thriftReader.(interface{ Discard(int) (int, error) }).Discard(n)
}

// ReadThrift decodes a value from the size bytes at offset, and returns how many it took.
func ReadThrift(file io.ReaderAt, offset, size int64, into any) (int64, error) {
	data := make([]byte, size)
	if _, err := file.ReadAt(data, offset); err != nil {
		return 0, err
	}
	r := wary{new(thrift.CompactProtocol).NewReaderFromBytes(data), len(data), new(int)}
	err := thrift.NewDecoder(r).Decode(into)
	return int64(r.BytesRead()), err
}

// ReadFooter also returns where the footer starts.
func ReadFooter(file *io.SectionReader) (footer format.FileMetaData, start int64, err error) {
	var tail [8]byte
	if _, err := file.ReadAt(tail[:], file.Size()-8); err != nil || string(tail[4:]) != "PAR1" {
		return footer, 0, errors.New("it is cut short, encrypted, or not Parquet")
	}
	size := int64(binary.LittleEndian.Uint32(tail[:]))
	if start = file.Size() - 8 - size; size > maxFooter || start < 0 {
		return footer, 0, fmt.Errorf("its footer claims %d bytes", size)
	}
	if _, err := ReadThrift(file, start, size, &footer); err != nil {
		return footer, 0, fmt.Errorf("its footer is damaged: %w", err)
	}
	return footer, start, nil
}

// CheckParquetSizes returns an error if the file claims any size that it can't have, or
// that doesn't fit in memory. Otherwise it says how many rows may be read at once. It grows hold to what reading them takes.
func CheckParquetSizes(ctx context.Context, file *io.SectionReader, hold *memory.Hold) (batch int, err error) {
	footer, end, err := ReadFooter(file)
	if err != nil {
		return 0, err
	}
	leaves, rest, err := LeavesOf(nil, footer.Schema, Leaf{}, 0)
	if err != nil || len(rest) > 0 {
		return 0, errors.New("its schema is damaged, or nested too deeply")
	}
	pages := PageChecker{hold: hold}
	batch, unclaimed := maxBatch, end
	for _, group := range footer.RowGroups {
		if len(group.Columns) != len(leaves) {
			return 0, errors.New("its footer is damaged: a row group doesn't fit the schema")
		}
		var total footprint
		for i := range group.Columns {
			column := &group.Columns[i].MetaData
			if column.Codec != footer.RowGroups[0].Columns[i].MetaData.Codec { // the library takes the first for all
				return 0, fmt.Errorf("column %d: its compression differs between row groups", i+1)
			}
			need, err := pages.CheckColumn(ctx, file, end, column, leaves[i])
			if unclaimed -= min(column.TotalCompressedSize, end); err == nil && unclaimed < -end/8 { // some writers count a little too much
				err = errors.New("it overlaps others")
			}
			if err != nil {
				return 0, fmt.Errorf("column %d is damaged: %w", i+1, err)
			}
			total = footprint{total.Open + need.Open, total.rowBytes + need.rowBytes, total.rowValues + need.rowValues}
			if total.Open > maxOpenPages {
				return 0, fmt.Errorf("the pages of a row group need over %d MiB at once; write the file with smaller row groups", maxOpenPages>>20)
			} else if total.rowValues > maxRowValues {
				return 0, errors.New("its rows have more values than a record can hold")
			}
		}
		if err := pages.makeRoom(ctx, total.Open); err != nil {
			return 0, err
		}
		batch = min(batch, int(1+batchBytes/(1+total.rowBytes+valueBytes*total.rowValues)))
	}
	return batch, nil
}

// makeRoom waits for the memory of some pages, which are there both as they were read and decoded.
func (c *PageChecker) makeRoom(ctx context.Context, bytes int64) error {
	if c.hold == nil || bytes <= c.largest {
		return nil
	}
	c.largest = bytes
	return c.hold.Resize(ctx, 2*bytes)
}

// LeavesOf appends the columns under the schema's first element, and returns the elements after them.
func LeavesOf(leaves []Leaf, schema []format.SchemaElement, l Leaf, depth int) (_ []Leaf, rest []format.SchemaElement, err error) {
	if len(schema) == 0 || depth > MaxNesting {
		return nil, nil, io.ErrUnexpectedEOF
	}
	e, rest := schema[0], schema[1:]
	if depth > 0 && e.RepetitionType.V == format.Repeated {
		l.repeats++
	}
	if depth > 0 && (e.RepetitionType.V == format.Repeated || e.RepetitionType.V == format.Optional) {
		l.optionally++
	}
	if e.Type.Valid && e.NumChildren.V <= 0 {
		l.kind, l.width = e.Type.V, max(8, int64(e.TypeLength.V))
		return append(leaves, l), rest, nil
	}
	for i := int32(0); i < e.NumChildren.V && err == nil; i++ {
		leaves, rest, err = LeavesOf(leaves, rest, l, depth+1)
	}
	return leaves, rest, err
}

// A footprint is the most memory that reading a column takes.
type footprint struct {
	Open                int64 // its dictionary, and the pages that one row is in
	rowBytes, rowValues int64 // for each further row of a batch
}

// CheckColumn checks one column's pages, which must lie before limit.
func (c *PageChecker) CheckColumn(ctx context.Context, file io.ReaderAt, limit int64, column *format.ColumnMetaData, l Leaf) (need footprint, err error) {
	at := column.DataPageOffset
	if column.DictionaryPageOffset != 0 {
		at = column.DictionaryPageOffset
	}
	if at < 0 || column.TotalCompressedSize < 0 || at > limit {
		return need, errors.New("it lies outside the file")
	}
	var body []byte
	var dictionary, spanned, inRow int64
	for end := at + min(column.TotalCompressedSize, limit-at); at < end; {
		var h format.PageHeader
		n, err := ReadThrift(file, at, min(end-at, 1<<10), &h)
		if err != nil { // statistics can make a header long
			h = format.PageHeader{}
			n, err = ReadThrift(file, at, min(end-at, maxPageHeader), &h)
		}
		if err != nil {
			return need, err
		}
		values := int64(max(h.DataPageHeader.V.NumValues, h.DataPageHeaderV2.V.NumValues, h.DictionaryPageHeader.V.NumValues))
		if at += n + int64(h.CompressedPageSize); h.CompressedPageSize < 0 || at > end {
			return need, errors.New("a page runs past its end")
		}
		size := max(int64(h.CompressedPageSize), int64(h.UncompressedPageSize), values*l.width)
		// The library starts to read at this offset, so it must be that of a page that is checked.
		if start := at - n - int64(h.CompressedPageSize); start < column.DataPageOffset && column.DataPageOffset < at {
			return need, errors.New("its data starts within a page")
		}
		if size > MaxPage {
			return need, fmt.Errorf("a page claims %d MiB, and the most is %d", size>>20, MaxPage>>20)
		}
		if err := c.makeRoom(ctx, size); err != nil {
			return need, err
		}
		body = slices.Grow(body[:0], int(h.CompressedPageSize))[:h.CompressedPageSize]
		if _, err := io.ReadFull(io.NewSectionReader(file, at-int64(len(body)), int64(len(body))), body); err != nil {
			return need, err
		}
		repeats, size, err := c.check(&h, body, column.Codec, l)
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return need, err
		}
		if h.Type == format.DictionaryPage {
			dictionary += size
			continue
		}
		rows := values
		if l.repeats > 0 {
			rows = 0
			for _, level := range repeats {
				if level == 0 {
					rows, inRow = rows+1, 0
				}
				inRow++
				need.rowValues = max(need.rowValues, inRow)
			}
		}
		if len(repeats) > 0 && repeats[0] != 0 { // a row goes on from the pages before
			need.Open = max(need.Open, spanned+size)
		}
		if rows > 0 {
			spanned = 0
		}
		spanned += size
		need.Open, need.rowBytes = max(need.Open, spanned), max(need.rowBytes, spanned/max(rows, 1))
	}
	return footprint{need.Open + dictionary, need.rowBytes, max(need.rowValues, 1)}, nil
}
