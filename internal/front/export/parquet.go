package export

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/terms"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

const (
	// rowGroupBytes bounds the records that the Parquet writer holds at once.
	rowGroupBytes = 64 << 20
	// rowGroupCopies allows for each page's least and greatest value, which it keeps whole until the group ends.
	rowGroupCopies = 4
	// handedBytes is about the most that it is handed at once, which it copies several times.
	handedBytes = 1 << 20
	// pagesBytes is what the columns' unfinished pages share.
	pagesBytes = 16 << 20
	// columnBytes is about what it takes for each column besides.
	columnBytes = 32 << 10
)

// writeGeoParquet writes GeoParquet 1.1 (https://geoparquet.org/releases/v1.1.0/):
// one typed column a field, and a WKB point in the default CRS, which is WGS 84.
func (a *Answer) writeGeoParquet(w io.Writer, l Layout) error {
	columns, shapes, err := a.columns()
	if err != nil {
		return err
	} else if len(columns) > rawtable.MaxColumns {
		return op.BadInput("the records have %d different fields, and GeoParquet may have %d; choose some with --fields, or another format",
			len(columns), rawtable.MaxColumns)
	}
	if lossy, err := a.doublesLoseDigits(shapes); err != nil {
		return err
	} else if lossy {
		columns = append(columns, terms.DigitsColumn)
	}
	if l.Room != nil {
		if err := l.Room(rowGroupCopies*min(a.lines.Size, rowGroupBytes) + columnBytes*int64(len(columns))); err != nil {
			return err
		}
	}
	if l.RootColumn {
		columns = append(columns, terms.RootColumn)
	}
	geometry := "geometry"
	for slices.Contains(columns, geometry) {
		geometry += "_"
	}
	nodes := parquet.Group{geometry: parquet.Optional(parquet.Leaf(parquet.ByteArrayType))}
	types := make([]shape, len(columns))
	var mixed []string
	for i, name := range columns {
		types[i] = columnType(shapes[name])
		if types[i] == hasString && shapes[name]&(hasInteger|hasDecimal|hasBool) != 0 {
			if shapes[name]&hasLookalike != 0 {
				types[i] = hasOther
			} else {
				mixed = append(mixed, name)
			}
		}
		nodes[name] = parquet.Optional(parquetNode(types[i]))
	}
	geo := `{"version":"1.1.0","primary_column":` + object.Quoted(geometry) +
		`,"columns":{` + object.Quoted(geometry) + `:{"encoding":"WKB","geometry_types":["Point"]}}}`
	page := min(pagesBytes/len(nodes), parquet.DefaultPageBufferSize)
	file := &footerTrimmer{w}
	out := parquet.NewWriter(file, parquet.PageBufferSize(page), parquet.ColumnPageBuffers(parquet.NewChunkBufferPool(min(page, 32<<10))),
		parquet.NewSchema("occurrence", orderedGroup{nodes, append(slices.Clone(columns), geometry)}),
		parquet.DataPageStatistics(false), // which repeat long values whole; the column index has them
		parquet.Compression(&parquet.Zstd), parquet.DataPageVersion(1),
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain), // which every reader knows
		parquet.KeyValueMetadata("geo", geo), parquet.KeyValueMetadata(terms.CitationKey, a.citation(mixed...)))
	if err := a.writeParquetRows(out, newGrid(columns), types); err != nil {
		return err // without a footer, what was written is no Parquet file
	}
	return file.close(out)
}

type rowGroupWriter interface {
	parquet.RowWriter
	Flush() error
	Close() error
}

// writeParquetRows hands over some rows at a time, as the writer's cost is mostly for each call and column.
func (a *Answer) writeParquetRows(out rowGroupWriter, g *grid, types []shape) error {
	rows, n, held, handed := make([]parquet.Row, 32), 0, 0, 0
	root, hasColumn := object.Quoted(a.Root), slices.Contains(g.columns, terms.DigitsColumn)
	write := func() error {
		_, err := out.WriteRows(rows[:n])
		n, handed = 0, held
		return err
	}
	err := a.Objects(func(o object.Object) error {
		row := rows[n][:0]
		var digits []string
		for i, value := range g.values(o) {
			if g.columns[i] == terms.RootColumn {
				value = root
			} else if hasColumn && types[i] == hasDecimal && losesDigits(value) {
				digits = append(digits, object.Quoted(g.columns[i])+":"+value)
			} else if g.columns[i] == terms.DigitsColumn && digits != nil { // it follows all fields
				value = object.Quoted("{" + strings.Join(digits, ",") + "}")
			}
			row = appendCell(row, parquetValue(value, types[i]))
			held += len(value) + 1
		}
		rows[n] = appendCell(row, pointValue(o))
		if n++; held >= rowGroupBytes {
			held = 0
			return cmp.Or(write(), out.Flush())
		} else if n == len(rows) || held-handed >= handedBytes {
			return write()
		}
		return nil
	})
	return cmp.Or(err, write())
}

// doublesLoseDigits reads the answer through again if its columns show that one of doubles may.
func (a *Answer) doublesLoseDigits(shapes schema) (lossy bool, err error) {
	doubtful := map[string]bool{}
	for name, s := range shapes {
		if s&hasDigits != 0 && columnType(s) == hasDecimal {
			doubtful[name] = true
		}
	}
	if len(doubtful) == 0 {
		return false, nil
	}
	err = mapBlocks(a, func(lines string, _ bool) bool {
		for _, o := range recordsOf(lines) {
			if slices.ContainsFunc(o, func(f object.Field) bool { return doubtful[f.Name] && losesDigits(f.Value) }) {
				return true
			}
		}
		return false
	}, func(found bool) error { lossy = lossy || found; return nil })
	return lossy, err
}

func mayLoseDigits(number string) bool {
	const surelyKept = 15
	return len(number) > surelyKept || strings.IndexByte(number, 'e') >= 0 || strings.IndexByte(number, 'E') >= 0
}

// losesDigits reports whether a number would come back from a double as another.
func losesDigits(number string) bool {
	if !mayLoseDigits(number) {
		return false
	}
	f, _ := strconv.ParseFloat(number, 64)
	value := func(text string) []byte { return index.AppendValue(nil, record.Text{Bytes: []byte(text)}) }
	shortest := object.Float(f, 64)
	return shortest != number && !bytes.Equal(value(shortest), value(number))
}

// columnType picks the one type that holds all of a column's values.
func columnType(s shape) shape {
	switch s &^= hasFormula | hasDigits; {
	case s&hasOther != 0:
		return hasOther
	case s == hasInteger || s == hasBool:
		return s
	case s != 0 && s&^(hasInteger|hasDecimal) == 0:
		return hasDecimal
	}
	return hasString
}

func parquetNode(t shape) parquet.Node {
	switch t {
	case hasInteger:
		return parquet.Int(64)
	case hasDecimal:
		return parquet.Leaf(parquet.DoubleType)
	case hasBool:
		return parquet.Leaf(parquet.BooleanType)
	case hasOther:
		return parquet.JSON()
	}
	return parquet.String()
}

// parquetValue converts a value whose column was given its type by columnType,
// so that parsing can't fail.
func parquetValue(value string, t shape) parquet.Value {
	switch {
	case value == "":
		return parquet.NullValue()
	case t == hasInteger:
		n, _ := strconv.ParseInt(value, 10, 64)
		return parquet.Int64Value(n)
	case t == hasDecimal:
		f, _ := strconv.ParseFloat(value, 64)
		return parquet.DoubleValue(f)
	case t == hasBool:
		return parquet.BooleanValue(value == "true")
	case t == hasString:
		value = object.Plain(value)
	}
	return parquet.ByteArrayValue([]byte(value))
}

func pointValue(o object.Object) parquet.Value {
	lon, lat, ok := o.WGS84()
	if !ok {
		return parquet.NullValue()
	}
	return parquet.ByteArrayValue(wkb.MustMarshal(orb.Point{lon, lat}))
}

// appendCell appends the value of the next optional column.
func appendCell(row parquet.Row, v parquet.Value) parquet.Row {
	if v.IsNull() {
		return append(row, v.Level(0, 0, len(row)))
	}
	return append(row, v.Level(0, 1, len(row)))
}

// An orderedGroup keeps its columns in the order given, where a Group sorts them.
type orderedGroup struct {
	parquet.Group
	order []string
}

func (g orderedGroup) Fields() []parquet.Field {
	fields := g.Group.Fields()
	places := newGrid(g.order).index
	slices.SortFunc(fields, func(a, b parquet.Field) int { return cmp.Compare(places[a.Name()], places[b.Name()]) })
	return fields
}
