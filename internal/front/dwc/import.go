package dwc

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/merge/credit"
)

// Options say how to read a file. The zero value suits most.
// The switches that the command line has too are explained at their flags, in cmd/tidewater/import.go.
type Options struct {
	Format       string            // "ndjson", "csv", "tsv", "json", "geojson", "xlsx", "parquet" or "dwca"; guessed if empty
	Stdin        io.Reader         // read for the path "-"
	Name         string            // of the file that Stdin holds, if it has one
	Sheet        string            // of a workbook; the first by default
	Credit       tidewater.Credit  // its parts replace those of an archive's metadata, or of an export
	Events       string            // a table to join on eventID
	Measurements string            // a table to join on occurrenceID or eventID
	EventRecords bool              // make records of the events that have no occurrence under them
	NoMadeDates  bool              // don't make a missing eventDate from year, month and day
	Map          map[string]string // column to field; to "" leaves the column out
	Dataset      string            // scopes the ids that are made
	IDColumns    []string          // the fields that ids are made from
	IDPrefix     string            // goes before every id
	Memory       int               // bytes that joins may hold before they spill to disk; 0 for 64 MiB

	Spelling

	marked   bool // lines start with tidewater.RepeatPrefix and its like
	sheet    bool // and the first with the headings
	sample   bool
	backup   bool // the file is NDJSON that an export has written, or is restored as that is
	update   bool // the rows are parts of records that exist
	corrects bool // as in tidewater.ImportOptions

	origin *tidewater.Origin // of all the records, if they are a backup's
	watch  *ioWatch          // of all the import's files, or nil for one each
}

// changesRecords says whether NDJSON has to be rewritten.
func (o Options) changesRecords() bool {
	return o.Events != "" || o.Measurements != "" || len(o.Map) > 0 || o.IDPrefix != "" || o.makesIDs()
}

func (o Options) makesIDs() bool { return o.Dataset != "" || len(o.IDColumns) > 0 }

func (o *Options) validate() error {
	o.Format = cmp.Or(map[string]string{"tsv": formatText, "geojson": formatJSON}[o.Format], o.Format)
	if !slices.Contains([]string{"", formatNDJSON, formatText, formatJSON, formatWorkbook, formatParquet, formatArchive}, o.Format) {
		return op.BadInput("no format %q to import: choose ndjson, csv, tsv, json, geojson, xlsx, parquet or dwca", o.Format)
	}
	for from, to := range o.Map {
		if strings.HasPrefix(to, "_") {
			return op.BadInput("--map %s=%s: names that start with _ are reserved", from, to)
		}
	}
	if o.Memory == 0 {
		o.Memory = scratch.DefaultMemory
	}
	return o.Spelling.validate()
}

// Result describes a finished import.
type Result struct {
	tidewater.ImportResult
	Summary Summary `json:"summary"`
}

// Import adds the records of a file to db: all of them, or none if it fails.
func Import(ctx context.Context, db tidewater.DB, path string, how tidewater.ImportOptions, o Options) (Result, error) {
	if !how.Update && o.Name == "" && path != "-" && isFile(path+OriginsSuffix) {
		return importBackup(ctx, db, path, how, o)
	}
	return importFile(ctx, db, path, how, o)
}

func importFile(ctx context.Context, db tidewater.DB, path string, how tidewater.ImportOptions, o Options) (res Result, err error) {
	o.watch = new(ioWatch)
	defer func() { err = o.watch.or(err) }()
	o.update, o.corrects = how.Update, how.Corrects
	src, err := open(ctx, path, &o)
	if err != nil {
		return res, err
	}
	defer src.Close()
	var records io.Reader
	finish := func() error { return nil }
	sum := &Summary{Format: src.format, Credit: src.credit}
	message := how.Message
	if (src.data.events != nil || o.Events != "") && !src.data.occurrenceCore || o.origin != nil && o.origin.Events {
		how.Message = credit.MarkEvents(message)
	}
	how.Message, how.NamedAfter = src.credit.Message(how.Message), src.namedAfter(path, o)
	if o.update {
		o.NoMadeDates, sum.parts, sum.Credit = true, true, o.Credit // an export's credits are its records' already
		how.NamedAfter.File = sheetName(path, o)
		how.Message, how.Untyped = o.Credit.Message(message), src.format != formatNDJSON && src.format != formatJSON
	}
	if src.format == formatNDJSON && !o.changesRecords() && !how.DryRun && !o.update {
		records = newPassThrough(rawtable.DecodeBOM(src.in), src.name, o, sum)
	} else {
		o.marked, o.sample = !o.update, how.DryRun
		o.sheet = src.format != formatNDJSON && src.format != formatJSON && !src.data.described
		r, w := io.Pipe()
		done := make(chan error, 1)
		go func() {
			err := convert(ctx, src, path, o, sum, w)
			done <- err // before the database can see the failure
			w.CloseWithError(err)
		}()
		records, finish = r, func() error {
			r.Close()
			return <-done
		}
	}
	res.ImportResult, err = db.Import(ctx, records, how)
	if failed := finish(); failed != nil && (err == nil || !errors.Is(failed, io.ErrClosedPipe)) {
		return Result{}, failed // the cause, and not what the database made of it
	}
	if errors.Is(err, op.ErrBadInput) && !strings.Contains(err.Error(), src.name+":") {
		err = fmt.Errorf("%s: %w", src.name, err)
	}
	if err != nil {
		return Result{}, sum.withAdvice(err)
	}
	sum.noteUnwritten(res.Unwritten)
	sum.noteRows(repeatedID, res.Numbered)
	sum.noteRows(replacedRow, res.Replaced)
	sum.noteRows(goneRow, res.Gone)
	res.Summary = *sum
	return res, nil
}

// Convert writes the records of a file to w as NDJSON, and checks every one.
// With io.Discard for w, it is a dry run that needs no database.
func Convert(ctx context.Context, path string, o Options, w io.Writer) (Summary, error) {
	src, err := open(ctx, path, &o)
	if err != nil {
		return Summary{}, err
	}
	defer src.Close()
	sum := Summary{Format: src.format, Credit: src.credit}
	err = convert(ctx, src, path, o, &sum, w)
	return sum, err
}

// An input is a source whose tables and credit are known, and whose rows are still unread.
type input struct {
	*source
	data   dataset
	rename *renamer
	credit tidewater.Credit
}

func open(ctx context.Context, path string, o *Options) (*input, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	src, err := openSource(ctx, path, o.Name, o.Format, o.Stdin, o.watch)
	if err != nil {
		return nil, err
	}
	o.backup = src.format == formatNDJSON && (o.NoMadeDates || o.origin != nil || src.named && isFile(src.name+CreditsSuffix))
	src.sheet, src.datasetName = o.Sheet, o.Dataset
	rename := newRenamer(o.Map)
	if rename.updates = o.update; o.update {
		rename.root = rootBeside(path)
	}
	data, err := src.dataset(rename, o.Measurements != "")
	if book, ok := data.occurrences.(workbookTable); ok && err == nil {
		err = book.joinLaterSheets(&data, *o)
	}
	if err == nil && data.unreadable != nil && (o.Dataset == "" || o.Credit.Licence == "") {
		err = op.BadInput("%s: %w; that file has the data set's name and licence, so get a sound copy, or give both --dataset and --licence "+
			"(if this copy was imported before and got ids made, their part before the colon is the name to give)", src.name, data.unreadable)
	}
	if err != nil {
		return nil, errors.Join(err, src.Close())
	}
	if o.origin != nil {
		data.credit = o.origin.Credit
	}
	return &input{src, data, rename, tidewater.Credit{
		Title: cmp.Or(o.Credit.Title, data.credit.Title), Licence: cmp.Or(o.Credit.Licence, data.credit.Licence),
		Citation: cmp.Or(o.Credit.Citation, data.credit.Citation),
	}}, nil
}

func convert(ctx context.Context, src *input, path string, o Options, sum *Summary, w io.Writer) error {
	data, rename := src.data, src.rename
	if err := addTables(ctx, &data, src.source, o, rename); err != nil {
		return err
	}
	for _, name := range src.unread {
		sum.note(otherTable, object.Clip(name, 80))
	}
	memory := scratch.NewMap(o.Memory)
	defer memory.Close()
	fileName, _ := nameFromPath(cmp.Or(o.Name, path), o.Name != "")
	out := &recordWriter{
		ctx: ctx, w: bufio.NewWriterSize(w, 256<<10), sum: sum,
		ids: identifier{
			options: o, metadata: data.name, fileName: fileName, scratch: memory, sum: sum, formerly: rename.formerly,
			seen: map[[16]byte]uint32{}, found: map[string]bool{}, scopes: &scopes{named: rename.named},
		},
		verbatim: src.format == formatNDJSON, keyed: data.occurrenceCore, checker: startChecker(sum), blank: map[string]bool{},
	}
	defer out.checker.finish(sum)
	if o.sheet {
		out.headings = rename.named
	}
	var orphan func(row) error
	if o.EventRecords {
		orphan = out.event
	}
	j := newJoin(data, o, memory, sum)
	if o.marked {
		j.outliner = newOutliner(cmp.Or(o.Dataset, data.name, fileName), data, sum)
	}
	if err := j.run(out.occurrence, orphan); err != nil {
		return err
	}
	for _, from := range slices.Sorted(maps.Keys(o.Map)) {
		if !rename.used[from] {
			return op.BadInput("--map: %s has no column %q", src.name, from)
		}
	}
	if err := out.ids.checkColumns(src.name, rename.named); err != nil {
		return err
	}
	j.outliner.write(out.w)
	return out.w.Flush()
}

// addTables adds the tables that the options name. They are closed with src.
func addTables(ctx context.Context, data *dataset, src *source, o Options, rename *renamer) error {
	if events, ok := data.events.(addedTable); ok {
		data.events = addedTable{events.table, o.IDColumns}
	}
	for _, given := range []struct {
		role
		path string
	}{{ofEvents, o.Events}, {ofMeasurements, o.Measurements}} {
		if given.path == "" {
			continue
		}
		s, err := openSource(ctx, given.path, "", "", o.Stdin, o.watch)
		if err != nil {
			return err
		}
		src.close = append(src.close, s.Close)
		t, err := s.table(rename, checkLinked, true)
		if book, ok := t.(workbookTable); ok && err == nil {
			t, err = book.sheetFor(given.role)
		}
		if err != nil {
			return err
		} else if data.described || !data.join(given.role, t) {
			return op.BadInput("%s is an archive, which brings its own events and measurements", src.name)
		}
	}
	return nil
}
