package dwc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// A parquetTable is a Parquet or GeoParquet file. Nested columns become nested JSON.
type parquetTable struct {
	ctx     context.Context // ends the check of its pages, which makes no rows
	file    string
	content *io.SectionReader
	rename  *renamer
	check   tableCheck
}

// parquetPages is the share of the process's budget for the files that are being read.
var parquetPages memory.Share

func (t parquetTable) each(sum *Summary, f func(row) error) (err error) {
	at := rawtable.Place{File: t.file, Unit: "row"}
	defer func() { // the library panics on some damaged files
		if p := recover(); p != nil {
			err = op.BadInput("%s is damaged after row %d: %v", t.file, at.N, p)
		}
	}()
	hold := parquetPages.Hold()
	defer hold.Release()
	batch, err := rawtable.CheckParquetSizes(t.ctx, t.content, hold)
	if t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	} else if err != nil {
		return op.BadInput("%s: %w", t.file, err)
	}
	file, err := parquet.OpenFile(t.content, t.content.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return op.BadInput("%s: %w", t.file, err)
	}
	reader, err := t.newReader(file, sum)
	if err != nil {
		return err
	}
	var r row
	return eachParquetRow(file, batch, &at, func(flat parquet.Row) error {
		r.next(at, reader.header)
		if err := reader.read(&r, flat, sum); err != nil {
			return err
		}
		return f(r)
	})
}

// A parquetReader makes rows of a file's columns.
type parquetReader struct {
	*header
	top     []*parquet.Column // with the members of opened groups
	twins   map[string]string // see openGroups
	values  rawtable.Assembler
	shapes  geometry
	byArrow bool
	mixed   []string // as in a citation
}

func (t parquetTable) newReader(file *parquet.File, sum *Summary) (p *parquetReader, err error) {
	p = &parquetReader{header: new(header), values: rawtable.Assembler{Elements: rawtable.SchemaElements(file)}}
	_, p.byArrow = file.Lookup("ARROW:schema")
	var names []string
	if p.top, names, p.twins, err = t.openGroups(file.Root().Columns()); err != nil {
		return nil, err
	}
	cited, exported := file.Lookup(terms.CitationKey)
	if p.cols, err = t.rename.columns(t.file, names, sum); err == nil && !exported {
		err = t.rename.nameTerms(t.file, p.cols, sum)
	}
	if err != nil {
		return nil, err
	} else if err := t.check(rawtable.Place{File: t.file}, p.cols); err != nil {
		return nil, err
	}
	for i, c := range p.top {
		if kind := p.values.Unreadable(c); kind != "" && p.cols[i].name != "" {
			return nil, op.BadInput("%s: column %q holds %s, which can't be imported; write it as text, or leave it out with --map %[2]q=",
				t.file, object.Clip(names[i], 80), kind)
		}
	}
	p.exported, p.root = exported || hasRootColumn(p.cols), citedRoot(terms.CitationKey, []byte(cited))
	if exported && p.root != "" && !t.rename.updates {
		p.takeAsStored(names, cited)
	}
	geo, _ := file.Lookup("geo")
	p.shapes = findGeometry(geo, p.top, p.values.Elements)
	if geo == "" && p.shapes.column < 0 && p.exported {
		p.shapes = exportedGeometry(p.top, p.values.Elements)
	}
	return p, p.shapes.check(t.file, p.cols)
}

// takeAsStored has an export's names and values come back as they left.
func (p *parquetReader) takeAsStored(names []string, cited string) {
	var c terms.Citation
	_ = json.Unmarshal([]byte(cited), &c) // it has given a root
	p.typed, p.mixed = true, c.Mixed
	if slices.ContainsFunc(p.cols, func(c column) bool { return c.mapped && c.name != "" }) {
		return // one may have taken another's name
	}
	for i, name := range names {
		if p.cols[i].name != "" && name != "" && name[0] != '_' && utf8.ValidString(name) {
			p.cols[i].name = name
		}
	}
}

// asStored returns the value that an export's cell was written from.
func (p *parquetReader) asStored(name, value string) string {
	if slices.Contains(p.mixed, name) && terms.PassesForOther(value) {
		return object.Plain(value)
	}
	return value
}

func (p *parquetReader) read(r *row, flat parquet.Row, sum *Summary) error {
	p.values.Reset(flat)
	size, g := 0, p.shapes
	var shape, digits []byte
	for i, c := range p.top {
		col := p.cols[i]
		if col.name == "" {
			if col.heading == terms.DigitsColumn && c.Leaf() && c.Type().Kind() == parquet.ByteArray {
				digits = p.values.Rest[c.Index()][0].ByteArray()
			}
			continue
		}
		if i == g.column && c.Leaf() {
			if shape = p.values.Rest[c.Index()][0].ByteArray(); len(shape) > rawtable.MaxRow {
				return rawtable.TooLarge(r.at)
			} else if g.literal {
				continue
			}
		}
		p.values.Size, p.values.Was = 0, ""
		value := p.values.Field(c)
		if c.Leaf() && !c.Repeated() && p.values.Was != "" {
			r.idCells = append(r.idCells, object.Field{Name: col.name, Value: p.values.Was})
		}
		switch size += p.values.Size; {
		case p.values.Size > rawtable.MaxCell || size > rawtable.MaxRow:
			return rawtable.TooLarge(r.at)
		case value == "null" || value == "[]" && (!c.Leaf() || c.Repeated()): // in a column of JSON, that is a value
		case p.typed && !col.mapped:
			r.fields = append(r.fields, object.Field{Name: col.name, Value: p.asStored(col.name, value)})
		case p.byArrow && col.name == "eventDate" && isWhole(strings.TrimPrefix(value, "-")) && len(value) > len("20060102"):
			// Parquet has no type for Arrow's seconds, nor for its dates of 64 bits.
			return op.BadInput("%v: eventDate is the number %s; write the column as dates, or as timestamps in milliseconds", r.at, value)
		case value[0] == '"': // text is read as in a CSV file, and so is what a standard term holds as another type
			if err := col.add(r, object.Plain(value), false, sum); err != nil {
				return err
			}
		default:
			if col.kind == terms.Dated && spelling.Digits(value) && len(value) > len("2006") { // as 20210314
				r.cells = append(r.cells, cell{len(r.fields), value, terms.Dated})
			}
			r.fields = append(r.fields, object.Field{Name: col.name, Value: value})
		}
	}
	if g.column >= 0 && p.cols[g.column].name != "" {
		g.place(r, p.cols[g.column].name, shape)
	}
	r.restoreDigits(digits)
	p.dropRepeats(r)
	return p.liftMeasurements(r)
}

// restoreDigits gives a row's numbers the digits that an export had to set apart, unless they have been changed since.
func (r *row) restoreDigits(digits []byte) {
	if len(digits) == 0 || !record.ValidJSONBytes(digits) {
		return
	}
	exact := gjson.ParseBytes(digits).Map()
	for i, f := range r.fields {
		if was, now := exact[f.Name], gjson.Parse(f.Value); was.Type == gjson.Number && now.Type == gjson.Number && was.Num == now.Num {
			r.fields[i].Value = was.Raw
		}
	}
}

func eachParquetRow(file *parquet.File, atOnce int, at *rawtable.Place, f func(parquet.Row) error) error {
	rows := parquet.NewReader(file)
	defer rows.Close()
	batch := make([]parquet.Row, atOnce)
	for {
		n, err := rows.ReadRows(batch)
		for _, flat := range batch[:n] {
			at.N++
			if err := f(flat); err != nil {
				return err
			}
		}
		if err == io.EOF && at.N != file.NumRows() {
			err = fmt.Errorf("the file should have %d rows", file.NumRows())
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return op.BadInput("%s, after row %d: %w", at.File, at.N, err)
		}
	}
}
