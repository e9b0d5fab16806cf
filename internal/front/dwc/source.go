package dwc

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"

	"tidewater/internal/base/op"
)

// The formats that can be imported.
const (
	formatNDJSON   = "ndjson"
	formatText     = "csv"
	formatParquet  = "parquet"
	formatArchive  = "dwca"
	formatWorkbook = "xlsx"
	formatJSON     = "json" // an array of records, or GeoJSON
)

// A source is an open input, its gzip layer removed.
type source struct {
	ctx    context.Context
	name   string
	format string
	file   *os.File // if the content is this file's own bytes, at any offset
	in     *bufio.Reader
	close  []func() error
	sheet  string // of a workbook
}

// openSource opens a file, an unpacked archive, or stdin for "-". An empty
// format is guessed. A name, if given, is that of the file that stdin holds.
func openSource(ctx context.Context, path, name, format string, stdin io.Reader) (*source, error) {
	s := &source{ctx: ctx, name: path}
	in := &meter{Reader: stdin, ctx: ctx, misread: misreadOf(ctx), progress: op.Progress{Stage: "reading", Unit: "bytes"}}
	if path == "-" {
		s.name, path = cmp.Or(name, "stdin"), cmp.Or(name, path)
	} else {
		f, err := os.Open(path)
		if err != nil {
			return nil, op.BadInput("%w", err)
		}
		s.close, in.Reader = append(s.close, f.Close), f
		if info, err := f.Stat(); err == nil && info.IsDir() {
			s.format = formatArchive
			return s, nil
		} else if err == nil && info.Mode().IsRegular() {
			s.file, in.progress.Total = f, info.Size()
		}
	}
	s.in = bufio.NewReader(in) // small, so that large reads bypass it
	if head, _ := s.in.Peek(2); string(head) == "\x1f\x8b" {
		z, err := gzip.NewReader(s.in)
		if err != nil {
			return nil, errors.Join(op.BadInput("%s: %w", s.name, err), s.Close())
		}
		s.in, s.file = bufio.NewReader(z), nil
	}
	s.format = cmp.Or(format, s.guessFormat(path))
	in.on = true
	return s, nil
}

// A meter reports how far a stream has been read, once it is on: a peek at a
// file that is then read at random is no progress.
type meter struct {
	io.Reader
	ctx      context.Context
	progress op.Progress
	on       bool
	misread  *misread
}

func (m *meter) Read(b []byte) (int, error) {
	n, err := m.misread.read(func() (int, error) { return m.Reader.Read(b) })
	if m.progress.Done += int64(n); m.on {
		op.Report(m.ctx, m.progress)
	}
	return n, err
}

// guessFormat trusts a file's first bytes, then its name.
func (s *source) guessFormat(path string) string {
	head, _ := s.in.Peek(4)
	ext := filepath.Ext(strings.TrimSuffix(strings.ToLower(path), ".gz"))
	switch {
	case ext == ".xlsx" || ext == ".xlsm" || ext == ".xls":
		return formatWorkbook
	case string(head) == "PK\x03\x04" || ext == ".zip":
		return formatArchive
	case string(head) == "PAR1" || ext == ".parquet":
		return formatParquet
	case ext == ".ndjson" || ext == ".jsonl":
		return formatNDJSON
	case ext == ".geojson":
		return formatJSON
	case ext == ".csv" || ext == ".tsv":
		return formatText
	}
	head, _ = s.in.Peek(512)
	start := string(bytes.TrimLeft(head, "\ufeff \t\r\n"))
	switch {
	case startsJSONTable(start):
		return formatJSON
	case start == "" || start[0] == '{' || path == "-" || ext == ".json":
		return formatNDJSON
	}
	return formatText
}

func (s *source) Close() error {
	var errs []error
	for _, f := range s.close {
		errs = append(errs, f())
	}
	return errors.Join(errs...)
}

// seekable returns the content for random access, spooling it if it is a stream.
func (s *source) seekable() (*io.SectionReader, error) {
	if s.file != nil {
		info, err := s.file.Stat()
		if err != nil {
			return nil, err
		}
		return io.NewSectionReader(watchedFile{s.file, misreadOf(s.ctx)}, 0, info.Size()), nil
	}
	held := new(Spool)
	s.close = append(s.close, held.Close)
	if _, err := io.Copy(held, s.in); held.err != nil {
		return nil, held.err
	} else if err != nil {
		return nil, op.BadInput("%s: %w", s.name, err)
	}
	return held.Reader()
}

// dataset describes the tables in the source. Unless again is set, they may be good for only one reading.
func (s *source) dataset(rename *renamer, again bool) (dataset, error) {
	if s.format != formatArchive {
		t, err := s.table(rename, checkOccurrences, again)
		return dataset{occurrences: t}, err
	}
	if s.in == nil {
		return openArchive(s.name, os.DirFS(s.name), rename)
	}
	files, err := s.unzip("was the download cut short?")
	if err != nil {
		return dataset{}, err
	}
	if exists(files, workbookFile) {
		return dataset{occurrences: workbookTable{s.name, files, s.sheet, rename, checkOccurrences}}, nil
	}
	return openArchive(s.name, files, rename)
}

func (s *source) unzip(advice string) (*zip.Reader, error) {
	content, err := s.seekable()
	if err != nil {
		return nil, err
	}
	files, err := zip.NewReader(content, content.Size())
	if err != nil {
		return nil, op.BadInput("%s: %w; %s", s.name, err, advice)
	}
	for _, f := range files.File {
		if !namedAlike(content, f) {
			return nil, op.BadInput("%s is damaged: its list of files doesn't match %q; get another copy", s.name, clip(f.Name, 80))
		}
	}
	return files, nil
}

// namedAlike reports whether a file of a zip has the same name in its own header as in the zip's directory.
// No checksum covers names, and a file that may be missing, such as eml.xml, would seem so if its name were damaged.
func namedAlike(content io.ReaderAt, f *zip.File) bool {
	const fixed, lengthsAt = 30, 26 // a header is so many bytes, then the name, then extras
	end, err := f.DataOffset()
	for _, extras := range []int{256, math.MaxUint16} {
		before := make([]byte, max(0, min(end, int64(fixed+len(f.Name)+extras))))
		if err == nil {
			_, err = content.ReadAt(before, end-int64(len(before)))
		}
		for at := len(before) - fixed - len(f.Name); at >= 0 && err == nil; at-- {
			h := before[at:]
			name, rest := int(binary.LittleEndian.Uint16(h[lengthsAt:])), int(binary.LittleEndian.Uint16(h[lengthsAt+2:]))
			if string(h[:4]) == "PK\x03\x04" && fixed+name+rest == len(h) {
				return string(h[fixed:][:name]) == f.Name
			}
		}
	}
	return false
}

// table returns the source as one table. Unless again is set, that may be good
// for only one reading.
func (s *source) table(rename *renamer, check func(string, []column) error, again bool) (table, error) {
	if s.format == formatArchive {
		return nil, op.BadInput("%s is an archive, where a single table is needed", s.name)
	}
	if s.format == formatWorkbook {
		files, err := s.unzip("save it as .xlsx without a password, or as CSV")
		return workbookTable{s.name, files, s.sheet, rename, check}, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(s.in), nil }
	if again || s.format == formatParquet {
		content, err := s.seekable()
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", s.name, err)
		}
		if s.format == formatParquet {
			return parquetTable{s.ctx, s.name, content, rename, check}, nil
		}
		open = func() (io.ReadCloser, error) {
			return io.NopCloser(io.NewSectionReader(content, 0, content.Size())), nil
		}
	}
	switch s.format {
	case formatNDJSON:
		return ndjsonTable{s.name, open, rename}, nil
	case formatJSON:
		return jsonTable{ndjsonTable{s.name, open, rename}}, nil
	}
	return textTable{s.name, open, rename, check}, nil
}
