package dwc

import (
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"

	"tidewater/internal/op"
)

// The formats that can be imported.
const (
	formatNDJSON  = "ndjson"
	formatText    = "csv"
	formatParquet = "parquet"
	formatArchive = "dwca"
)

// A source is an open input, its gzip layer removed.
type source struct {
	name   string
	format string
	file   *os.File // if the content is this file's own bytes, at any offset
	in     *bufio.Reader
	close  []func() error
}

// openSource opens a file, an unpacked archive, or stdin for "-". An empty
// format is guessed.
func openSource(ctx context.Context, path, format string, stdin io.Reader) (*source, error) {
	s := &source{name: path}
	in := &meter{Reader: stdin, ctx: ctx, progress: op.Progress{Stage: "reading", Unit: "bytes"}}
	if path == "-" {
		s.name = "stdin"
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
}

func (m *meter) Read(b []byte) (int, error) {
	n, err := m.Reader.Read(b)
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
	case string(head) == "PK\x03\x04" || ext == ".zip":
		return formatArchive
	case string(head) == "PAR1" || ext == ".parquet":
		return formatParquet
	case path == "-" || ext == ".ndjson" || ext == ".jsonl" || ext == ".json":
		return formatNDJSON
	case ext == ".csv" || ext == ".tsv":
		return formatText
	}
	head, _ = s.in.Peek(512)
	if head = bytes.TrimLeft(head, "\ufeff \t\r\n"); len(head) == 0 || head[0] == '{' {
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
		return io.NewSectionReader(s.file, 0, info.Size()), nil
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

// dataset describes the tables in the source.
func (s *source) dataset(rename *renamer) (dataset, error) {
	if s.format != formatArchive {
		t, err := s.table(rename, checkOccurrences, false)
		return dataset{occurrences: t}, err
	}
	if s.in == nil {
		return openArchive(s.name, os.DirFS(s.name), rename)
	}
	content, err := s.seekable()
	if err != nil {
		return dataset{}, err
	}
	files, err := zip.NewReader(content, content.Size())
	if err != nil {
		return dataset{}, op.BadInput("%s: %w; was the download cut short?", s.name, err)
	}
	return openArchive(s.name, files, rename)
}

// table returns the source as one table. Unless again is set, that may be good
// for only one reading.
func (s *source) table(rename *renamer, check func(string, []column) error, again bool) (table, error) {
	if s.format == formatArchive {
		return nil, op.BadInput("%s is an archive, where a single table is needed", s.name)
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(s.in), nil }
	if again || s.format == formatParquet {
		content, err := s.seekable()
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", s.name, err)
		}
		if s.format == formatParquet {
			return parquetTable{s.name, content, rename, check}, nil
		}
		open = func() (io.ReadCloser, error) {
			return io.NopCloser(io.NewSectionReader(content, 0, content.Size())), nil
		}
	}
	if s.format == formatNDJSON {
		return ndjsonTable{s.name, open, rename}, nil
	}
	return textTable{s.name, open, rename, check}, nil
}
