package dwc

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"

	"tidewater/internal/base/op"
	"tidewater/internal/front/scratch"
	"tidewater/internal/front/terms"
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
	file   *os.File // if it is a regular one
	in     *bufio.Reader
	close  []func() error
	sheet  string   // of a workbook
	unread []string // files in it that are named like tables
	named  bool     // name is a path
	depth  int      // how many zips it is inside
	quota  *quota   // shared with those
	watch  *ioWatch

	datasetName string // that the user has given

	// For another reading than that of in:
	raw     func() (io.ReadCloser, error) // the bytes from their start
	gzipped bool
	replay  *replay // nil unless they come from a stream
	started bool    // in has been handed out
}

// openSource opens a file, an unpacked archive, or stdin for "-". An empty
// format is guessed. A name, if given, is that of the file that stdin holds.
func openSource(ctx context.Context, path, name, format string, stdin io.Reader, watch *ioWatch) (*source, error) {
	if strings.EqualFold(filepath.Base(path), terms.MetaFile) || filepath.Base(path) == packageFile { // stands for its folder
		path = filepath.Dir(path)
	}
	s := &source{ctx: ctx, name: path, named: path != "-", quota: new(quota), watch: cmp.Or(watch, new(ioWatch))}
	in := &meter{Reader: stdin, ctx: ctx, watch: s.watch, progress: op.Progress{Stage: "reading", Unit: "bytes"}}
	if s.quota.input = &in.progress; path == "-" {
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
	if s.file != nil {
		s.raw = func() (io.ReadCloser, error) {
			return io.NopCloser(io.NewSectionReader(watchedFile{s.file, in.watch}, 0, math.MaxInt64)), nil
		}
	} else {
		s.replay = &replay{in: in.Reader}
		in.Reader, s.raw, s.close = s.replay, s.replay.again, append(s.close, s.replay.held.Close)
	}
	if err := s.start(in, path, format); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	in.on = true
	return s, nil
}

// start takes a gzip layer off the bytes, and finds out their format.
func (s *source) start(in io.Reader, path, format string) error {
	var err error
	if s.in, s.gzipped, err = gunzip(in); err != nil {
		return op.BadInput("%s: %w", s.name, err)
	}
	if s.format = cmp.Or(format, s.guessFormat(path)); format == "" && s.format != formatJSON {
		return s.checkNotFeatures()
	}
	return nil
}

func gunzip(in io.Reader) (_ *bufio.Reader, gzipped bool, err error) {
	r := bufio.NewReader(in) // small, so that large reads bypass it
	if head, _ := r.Peek(2); string(head) != "\x1f\x8b" {
		return r, false, nil
	}
	z, err := gzip.NewReader(r)
	return bufio.NewReader(z), true, err
}

// open returns the content from its start.
func (s *source) open() (io.ReadCloser, error) {
	if !s.started {
		s.started = true
		return io.NopCloser(s.in), nil
	}
	raw, err := s.raw()
	if err != nil {
		return nil, fmt.Errorf("reading %s again: %w", s.name, err)
	}
	content, _, err := gunzip(raw)
	if err != nil {
		return nil, errors.Join(op.BadInput("%s: %w", s.name, err), raw.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{content, raw}, nil
}

// A replay keeps what is read of a stream, in case it has to be read again.
type replay struct {
	in    io.Reader
	held  scratch.Spool
	whole *io.SectionReader // once the stream has been read to its end
	off   bool
}

func (r *replay) Read(b []byte) (int, error) {
	n, err := r.in.Read(b)
	if !r.off {
		_, _ = r.held.Write(b[:n]) // a failure sticks, and matters only to again
	}
	return n, err
}

// stop says that one reading will do. r may be nil.
func (r *replay) stop() {
	if r != nil {
		r.off = true
	}
}

// again returns the stream from its start. The first reading goes on from where it is.
func (r *replay) again() (io.ReadCloser, error) {
	if r.whole == nil {
		read := r.held.Size
		if _, err := io.Copy(&r.held, r.in); err != nil {
			return nil, err
		}
		whole, err := r.held.Reader()
		if err != nil {
			return nil, err
		}
		r.whole, r.in, r.off = whole, io.NewSectionReader(whole, read, whole.Size()-read), true
	}
	return io.NopCloser(io.NewSectionReader(r.whole, 0, r.whole.Size())), nil
}

// A meter reports how far a stream has been read, once it is on: a peek at a
// file that is then read at random is no progress.
type meter struct {
	io.Reader
	ctx      context.Context
	progress op.Progress
	on       bool
	watch    *ioWatch
}

func (m *meter) Read(b []byte) (int, error) {
	n, err := m.watch.read(func() (int, error) { return m.Reader.Read(b) })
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
	case string(head) == "PK\x03\x04" || ext == ".zip" || s.isTar():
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
	case startsJSONTable(start), strings.HasPrefix(start, "{") && s.startsWrapper(start):
		return formatJSON
	case start == "" || start[0] == '{' || path == "-" && !namesATerm(start) || ext == ".json":
		return formatNDJSON
	}
	return formatText
}

// namesATerm tells a table in a pipe from NDJSON that is damaged.
func namesATerm(start string) bool {
	first, _, _ := strings.Cut(strings.ToLower(start), "\n")
	return !strings.Contains(first, "{") && !strings.Contains(first, `":`) &&
		(strings.Contains(first, "occurrenceid") || strings.Contains(first, "scientificname"))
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
	if s.replay.stop(); s.file != nil && !s.gzipped {
		info, err := s.file.Stat()
		if err != nil {
			return nil, err
		}
		return io.NewSectionReader(watchedFile{s.file, s.watch}, 0, info.Size()), nil
	}
	held := new(scratch.Spool)
	s.close = append(s.close, held.Close)
	if _, err := io.Copy(s.quota.limit(held, s.name), s.in); held.Err != nil || s.quota.err != nil {
		return nil, cmp.Or(held.Err, s.quota.err)
	} else if err != nil {
		return nil, op.BadInput("%s: %w", s.name, err)
	}
	return held.Reader()
}

// dataset describes the tables in the source, and their credit. Unless again is set, JSON may be good for only one reading.
func (s *source) dataset(rename *renamer, again bool) (dataset, error) {
	if s.format == formatArchive {
		files, err := s.unpack()
		if err != nil {
			return dataset{}, err
		} else if exists(files, "mimetype") && exists(files, "content.xml") {
			return dataset{}, op.BadInput("%s is an OpenDocument file, which can't be read; save it as .xlsx or as CSV", s.name)
		} else if s.in != nil && mainPart(files) != "" {
			return dataset{occurrences: s.workbook(files, rename, checkOccurrences)}, nil
		}
		return s.openArchive(files, rename)
	}
	credit, err := s.exportedCredit()
	if err != nil {
		return dataset{}, err
	}
	t, err := s.table(rename, checkOccurrences, again)
	if t, ok := t.(parquetTable); ok {
		credit = t.credit()
	}
	return dataset{occurrences: t, credit: credit}, err
}

func (s *source) workbook(files fs.FS, rename *renamer, check tableCheck) workbookTable {
	return workbookTable{file: s.name, files: files, sheet: s.sheet, rename: rename, check: check}
}

// baseName is the file's name without its folders, or the zip that holds it.
func (s *source) baseName() string {
	name := s.name
	if i := strings.LastIndex(name, ": "); s.depth > 0 && i >= 0 {
		name = name[i+len(": "):]
	}
	return filepath.Base(name)
}

// table returns the source as one table. Unless again is set, JSON may be good for only one reading.
func (s *source) table(rename *renamer, check tableCheck, again bool) (table, error) {
	rename = rename.forTable(s.baseName())
	switch s.format {
	case formatArchive:
		return s.onlyTable(rename, check)
	case formatWorkbook:
		files, err := s.unzip("save it as .xlsx without a password, or as CSV")
		return s.workbook(files, rename, check), err
	case formatParquet:
		content, err := s.seekable()
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", s.name, err)
		}
		return parquetTable{s.ctx, s.name, content, rename, check}, nil
	case formatText:
		return textTable{s.name, s.open, rename, check}, nil
	}
	if !again && !(rename.updates && s.format == formatJSON) {
		s.replay.stop()
	}
	if s.format == formatJSON {
		return jsonTable{ndjsonTable{s.name, s.open, rename, true}}, nil
	}
	return ndjsonTable{s.name, s.open, rename, rename.updates}, nil
}
