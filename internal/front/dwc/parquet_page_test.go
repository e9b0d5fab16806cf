package dwc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/delta"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"tidewater/internal/front/rawtable"
)

type encodedRow struct {
	ID     string   `parquet:"occurrenceID,dict"`
	Name   string   `parquet:"scientificName,delta"`
	Count  int64    `parquet:"individualCount,delta"`
	Remark *string  `parquet:"remark"`
	Alive  bool     `parquet:"alive"`
	Tags   []string `parquet:"tags,list"`
}

func encodedFile(t *testing.T, n int, options ...parquet.WriterOption) []byte {
	var rows []encodedRow
	for i := range n {
		rows = append(rows, encodedRow{fmt.Sprint(i), fmt.Sprint("Gadus ", i*i), int64(i * i % 1000), nil, i%3 == 0, strings.Split("abcd"[:i%5], "")})
	}
	var out bytes.Buffer
	must(t, parquet.Write(&out, rows, options...))
	return out.Bytes()
}

func TestEveryCodecAndVersionOfPageIsRead(t *testing.T) {
	want, _ := converted(t, writeFile(t, "a.parquet", string(encodedFile(t, 700))), Options{})
	for _, codec := range []compress.Codec{&parquet.Uncompressed, &parquet.Snappy, &parquet.Gzip, &parquet.Brotli, &parquet.Zstd, &parquet.Lz4Raw} {
		for version := 1; version <= 2; version++ {
			file := encodedFile(t, 700, parquet.Compression(codec), parquet.DataPageVersion(version), parquet.PageBufferSize(1024), parquet.MaxRowsPerRowGroup(400))
			got, _ := converted(t, writeFile(t, "a.parquet", string(file)), Options{})
			wantRecords(t, got, want...)
		}
	}
}

// overwritePage replaces the start of a column's first page of data, and drops its checksum, as many writers do.
func overwritePage(t *testing.T, data []byte, column int, start []byte) string {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	must(t, err)
	page := data[file.Metadata().RowGroups[0].Columns[column].MetaData.DataPageOffset:]
	var h format.PageHeader
	n, err := rawtable.ReadThrift(bytes.NewReader(page), 0, int64(len(page)), &h)
	must(t, err)
	body, sum := page[n:][:h.CompressedPageSize], binary.AppendVarint(nil, int64(h.CRC))
	clear(body)
	copy(body, start)
	copy(page[bytes.Index(page[:n], sum):], strings.Repeat("\x80", len(sum)-1)+"\x00")
	return string(data)
}

func refusedCheaply(t *testing.T, name, content, want string) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	refused(t, name, content, Options{}, want)
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 150<<20 {
		t.Errorf("%d bytes that are refused with %q took %d MiB", len(content), want, (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}

func TestAPageCannotHoldMoreThanItClaims(t *testing.T) {
	const many = 200_000_000
	run, deltas := binary.AppendUvarint(nil, many<<1), binary.AppendUvarint([]byte{0x80, 1, 4}, many)
	for column, start := range map[int][]byte{0: append([]byte{5}, run...), 1: deltas, 2: deltas, 5: append([]byte{6, 0, 0, 0}, run...)} {
		refusedCheaply(t, "a.parquet", overwritePage(t, encodedFile(t, 30, parquet.DataPageVersion(1)), column, start), "more than it claims")
	}
}

func TestAnLZ4PageThatCannotBeUnpackedIsRefused(t *testing.T) {
	file := encodedFile(t, 30, parquet.DataPageVersion(1), parquet.Compression(&parquet.Lz4Raw))
	refusedCheaply(t, "a.parquet", overwritePage(t, file, 0, []byte{0x0f, 0xff, 0xff}), "can't be unpacked")
}

func TestLengthsThatOverflowAreRefused(t *testing.T) {
	lengths := func(each int32) []byte {
		b, err := new(delta.BinaryPackedEncoding).EncodeInt32(nil, slices.Repeat([]int32{each}, 16))
		must(t, err)
		return b
	}
	page := append(lengths(0), lengths(1<<28+1)...)
	refusedCheaply(t, "a.parquet", overwritePage(t, encodedFile(t, 30, parquet.DataPageVersion(1)), 1, page), "more than it claims")
}

func TestAFooterCannotLeadPastTheCheckOfPages(t *testing.T) {
	data := encodedFile(t, 30, parquet.MaxRowsPerRowGroup(20))
	start := len(data) - 8 - int(binary.LittleEndian.Uint32(data[len(data)-8:]))
	for want, change := range map[string]func(*format.ColumnMetaData){
		"starts within a page": func(c *format.ColumnMetaData) { c.DataPageOffset++ },
		"compression differs":  func(c *format.ColumnMetaData) { c.Codec = format.Lz4Raw },
	} {
		var footer format.FileMetaData
		_, err := rawtable.ReadThrift(bytes.NewReader(data), int64(start), int64(len(data)-8-start), &footer)
		must(t, err)
		change(&footer.RowGroups[1].Columns[0].MetaData)
		encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &footer)
		must(t, err)
		file := binary.LittleEndian.AppendUint32(slices.Concat(data[:start], encoded), uint32(len(encoded)))
		refusedCheaply(t, "a.parquet", string(file)+"PAR1", want)
	}
}

func TestAnUnknownFieldOfAHeaderIsPassedOver(t *testing.T) {
	const header = "\x15\x00\x15\x02\x15\x02" + "\xf8\x03\x00\x00\x00" + "\x00" // three numbers, three unknown bytes, the end
	if n, err := rawtable.ReadThrift(strings.NewReader(header), 0, int64(len(header)), new(format.PageHeader)); err != nil || n != int64(len(header)) {
		t.Errorf("read %d of %d bytes, %v", n, len(header), err)
	}
}

// A table of many columns that are mostly empty, with one page for each, is what DuckDB makes of a wide download.
func TestEmptyCellsOfAPageTakeLittleRoom(t *testing.T) {
	const rows = 10_000
	for version := 1; version <= 2; version++ {
		var out bytes.Buffer
		type sparse struct {
			Remark *string `parquet:"remark"`
			Sex    string  `parquet:"sex,dict"`
		}
		must(t, parquet.Write(&out, make([]sparse, rows), parquet.DataPageVersion(version), parquet.PageBufferSize(1<<20)))
		file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
		must(t, err)
		leaves, _, err := rawtable.LeavesOf(nil, file.Metadata().Schema, rawtable.Leaf{}, 0)
		must(t, err)
		for i, want := range []int64{rows, 4 * rows} { // a level for each row, or an index
			need, err := new(rawtable.PageChecker).CheckColumn(t.Context(), file, file.Size(), &file.Metadata().RowGroups[0].Columns[i].MetaData, leaves[i])
			if err != nil || need.Open < want || need.Open > want+100 {
				t.Errorf("version %d, column %d is said to need %d bytes, and needs %d; %v", version, i, need.Open, want, err)
			}
		}
	}
}
