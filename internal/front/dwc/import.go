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
	"strconv"
	"strings"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

// The limits of a record, checked here so that the error can name the row.
const (
	maxRecord = 1 << 20
	maxID     = 1024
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

	markRepeats bool // with tidewater.RepeatPrefix, and lines with the other prefixes
	sample      bool
	renamed     *renamed // nil unless ids may have changed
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
	targets := map[string]bool{}
	for from, to := range o.Map {
		if strings.HasPrefix(to, "_") {
			return op.BadInput("--map %s=%s: names that start with _ are reserved", from, to)
		}
		if to != "" && targets[to] {
			return op.BadInput("--map gives two columns the name %q", to)
		}
		targets[to] = true
	}
	if o.Memory == 0 {
		o.Memory = defaultMemory
	}
	return nil
}

// Result describes a finished import.
type Result struct {
	tidewater.ImportResult
	Summary Summary `json:"summary"`
}

// Import adds the records of a file to db: all of them, or none if it fails.
func Import(ctx context.Context, db tidewater.DB, path string, how tidewater.ImportOptions, o Options) (res Result, err error) {
	failure := new(misread)
	ctx = context.WithValue(ctx, misreadKey{}, failure)
	defer func() { err = failure.or(err) }()
	src, err := open(ctx, path, &o)
	if err != nil {
		return res, err
	}
	defer src.Close()
	var records io.Reader
	finish := func() error { return nil }
	sum := &Summary{Format: src.format, Credit: src.credit}
	how.Message, how.NamedAfter = src.credit.Message(how.Message), src.namedAfter(path, o)
	if src.format == formatNDJSON && !o.changesRecords() && !how.DryRun {
		records = newPassThrough(decodeBOM(src.in), src.name, o, sum)
	} else {
		o.markRepeats, o.sample = true, how.DryRun
		if o.namesADate() {
			o.renamed = new(renamed)
			o.renamed.checkRows = func() error { return o.renamed.check(ctx, db) }
		}
		r, w := io.Pipe()
		done := make(chan error, 1)
		go func() {
			err := convert(ctx, src, path, o, sum, w)
			if err == nil && o.renamed != nil { // the database is still reading, and holds no lock
				err = o.renamed.flush()
			}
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
		return Result{}, err
	}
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
	src, err := openSource(ctx, path, o.Name, o.Format, o.Stdin)
	if err != nil {
		return nil, err
	}
	src.sheet = o.Sheet
	rename := &renamer{mapping: o.Map, used: map[string]bool{}, named: map[string]bool{}}
	exported, err := src.exportedCredit(path)
	if err != nil {
		return nil, errors.Join(err, src.Close())
	}
	data, err := src.dataset(rename, o.Measurements != "")
	if t, ok := data.occurrences.(parquetTable); ok && err == nil {
		exported = t.credit()
	}
	data.credit = cmp.Or(data.credit, exported)
	if err == nil && data.unreadable != nil && (o.Dataset == "" || o.Credit.Licence == "") {
		err = op.BadInput("%s: %w; that file has the data set's name and licence, so get a sound copy, or give both --dataset and --licence "+
			"(if this copy was imported before and got ids made, their part before the colon is the name to give)", src.name, data.unreadable)
	}
	if err != nil {
		return nil, errors.Join(err, src.Close())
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
	memory := newScratch(o.Memory)
	defer memory.close()
	fileName, _ := nameFromPath(cmp.Or(o.Name, path), o.Name != "")
	out := &recordWriter{
		ctx: ctx, w: bufio.NewWriterSize(w, 256<<10), sum: sum,
		ids:      identifier{options: o, metadata: data.name, fileName: fileName, scratch: memory, sum: sum, found: map[string]bool{}},
		verbatim: src.format == formatNDJSON, keyed: data.occurrenceCore,
	}
	var orphan func(row) error
	if o.EventRecords {
		orphan = out.event
	}
	j := join{dataset: data, scratch: memory, sum: sum, oldest: o.renamed != nil && data.events != nil}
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
	return out.w.Flush()
}

// addTables adds the tables that the options name. They are closed with src.
func addTables(ctx context.Context, data *dataset, src *source, o Options, rename *renamer) error {
	if src.format == formatArchive && (o.Events != "" || o.Measurements != "") {
		return op.BadInput("%s is an archive, which brings its own events and measurements", src.name)
	}
	side := func(path string) (table, error) {
		s, err := openSource(ctx, path, "", "", o.Stdin)
		if err != nil {
			return nil, err
		}
		src.close = append(src.close, s.Close)
		return s.table(rename, checkLinked, true)
	}
	var err error
	if o.Events != "" {
		data.events, err = side(o.Events)
	}
	if o.Measurements != "" && err == nil {
		x := extension{field: measurementsField}
		x.table, err = side(o.Measurements)
		data.extensions = append(data.extensions, x)
	}
	return err
}

// A recordWriter turns complete rows into lines of NDJSON.
type recordWriter struct {
	ctx      context.Context
	w        *bufio.Writer
	sum      *Summary
	ids      identifier
	verbatim bool // the rows are records already: only a date is added unasked
	keyed    bool // a row's link is its publisher's key for it
	line     []byte
}

func (rw *recordWriter) occurrence(r row) error {
	date := rw.ids.options.madeDate(r.fields, rw.sum.Format, wholeNumber)
	if r.fields.text(idField) == "" {
		switch was := rw.ids.options.madeDate(r.joinedAsBefore(), rw.sum.Format, strconv.Atoi); {
		case r.inherited != nil && was != "":
			r.inherited = r.inherited.set("eventDate", quoted(was))
		case r.inherited == nil && was != date:
			r.misread = append(slices.Clip(r.misread), field{"eventDate", quoted(was)})
		}
	}
	if date != "" {
		r.fields = r.fields.set("eventDate", quoted(date))
		rw.sum.noteAt(madeDate, r.at, "eventDate", date)
	}
	if rw.verbatim {
		return rw.record(r)
	}
	if !rw.keyed {
		r.link = ""
	}
	return rw.identified(r, r.link)
}

// record writes a row of NDJSON. As in a plain import, it must bring its own id
// unless the options say how to make one, and a later use of an id wins.
func (rw *recordWriter) record(r row) error {
	if !r.fields.has(idField) && rw.ids.options.makesIDs() {
		return rw.identified(r, "")
	}
	id := r.fields.text(idField)
	if id == "" || id == r.fields.get(idField) && !rw.ids.options.changesRecords() {
		return op.BadInput("%v: occurrenceID must be a string that isn't empty; --dataset NAME makes ids for records without", r.at)
	}
	if rw.ids.unique(id) != id {
		rw.sum.noteAt(replacedID, r.at, idField, id)
	}
	return errors.Join(rw.ids.scratch.err, rw.write(r, rw.ids.options.IDPrefix+id, false))
}

// event writes an event as a record of its own.
func (rw *recordWriter) event(r row) error {
	r.fields = r.fields.without(idField).set("basisOfRecord", `"Event"`)
	ids := rw.ids
	ids.options.IDColumns = nil // they name columns of occurrences
	id, repeat, err := ids.identify(r, "event:"+r.link)
	if err != nil {
		return err
	}
	return rw.write(r, id, repeat)
}

func (rw *recordWriter) identified(r row, key string) error {
	id, repeat, err := rw.ids.identify(r, key)
	if err != nil {
		return err
	}
	rw.noteRenamed(r, id)
	return rw.write(r, id, repeat)
}

func (rw *recordWriter) write(r row, id string, repeat bool) error {
	if len(id) > maxID {
		return op.BadInput("%v: the id has %d bytes, and may have %d", r.at, len(id), maxID)
	}
	made := r.fields.text(idField) == "" && rw.ids.options.Dataset == "" && rw.ids.metadata == ""
	fields := r.fields.set(idField, quoted(toUTF8(id)))
	if rw.line = fields.appendJSON(rw.line[:0]); len(rw.line) > maxRecord && !restorable(fields, id) {
		return op.BadInput("%v: the record has %d bytes, and may have 1 MiB; --map COLUMN= leaves a column out", r.at, len(rw.line))
	}
	if rw.ids.options.sample && len(rw.sum.Sample) < sampleSize {
		rw.sum.Sample = append(rw.sum.Sample, slices.Clone(rw.line))
	}
	if rw.sum.check(fields, r.at); rw.sum.Checked%1024 == 0 {
		if rw.ctx.Err() != nil {
			return context.Cause(rw.ctx)
		}
		if rw.sum.Format == formatArchive || rw.sum.Format == formatParquet { // others report their bytes
			op.Report(rw.ctx, op.Progress{Stage: "reading", Unit: "records", Done: rw.sum.Checked})
		}
	}
	if rw.line = append(rw.line, '\n'); rw.ids.options.markRepeats {
		if made {
			rw.line = slices.Replace(rw.line, 0, 1, []byte(tidewater.MadePrefix)...)
		}
		if repeat {
			rw.line = slices.Replace(rw.line, 0, 1, []byte(tidewater.RepeatPrefix)...)
		}
	}
	_, err := rw.w.Write(rw.line)
	return err
}

// restorable reports whether a record that is too large for one edit could have been merged from several.
func restorable(fields object, id string) bool {
	size := 0
	for _, f := range fields {
		if size += len(f.name) + len(f.value); size > record.MaxShown+maxRecord || len(f.value) > maxRecord/2 &&
			len(object{{idField, quoted(id)}, f}.appendJSON(nil)) > maxRecord {
			return false
		}
	}
	return true
}

// madeDate returns the eventDate to give a record that lacks one, if any. A record
// of NDJSON is expected back as it went in, so it gets one only if it names the very day.
func (o *Options) madeDate(fields object, format string, read func(string) (int, error)) string {
	date := dateFromParts(fields, read)
	if o.NoMadeDates || format == formatNDJSON && len(date) < len(time.DateOnly) {
		return ""
	}
	return date
}

// dateFromParts spells year, month and day as a date, as far as they go, if there is no eventDate.
func dateFromParts(o object, read func(string) (int, error)) string {
	year, err := read(o.text("year"))
	if err != nil || year < 1000 || o.has("eventDate") { // "98" is no year of the first century
		return ""
	}
	date := strconv.Itoa(year)
	for _, name := range []string{"month", "day"} {
		n, err := read(o.text(name))
		if err != nil || n < 1 {
			break
		}
		date += fmt.Sprintf("-%02d", n)
	}
	if !usableDate(quoted(date)) {
		return ""
	}
	return date
}

// wholeNumber reads "3", and also "3.0", as pandas writes it in a column that has an empty cell.
func wholeNumber(text string) (int, error) {
	if whole, fraction, _ := strings.Cut(text, "."); strings.Trim(fraction, "0") == "" {
		text = whole
	}
	return strconv.Atoi(text)
}
