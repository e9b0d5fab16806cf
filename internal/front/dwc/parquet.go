package dwc

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"
	"github.com/paulmach/orb/encoding/wkt"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
)

// A parquetTable is a Parquet or GeoParquet file. Nested columns become nested JSON.
type parquetTable struct {
	ctx     context.Context // ends the check of its pages, which makes no rows
	file    string
	content *io.SectionReader
	rename  *renamer
	check   func(file string, cols []column) error
}

func (t parquetTable) each(sum *Summary, f func(row) error) (err error) {
	at := place{file: t.file, unit: "row"}
	defer func() { // the library panics on some damaged files
		if p := recover(); p != nil {
			err = op.BadInput("%s is damaged after row %d: %v", t.file, at.n, p)
		}
	}()
	batch, err := checkParquetSizes(t.ctx, t.content)
	if t.ctx.Err() != nil {
		return context.Cause(t.ctx)
	} else if err != nil {
		return op.BadInput("%s: %w", t.file, err)
	}
	file, err := parquet.OpenFile(t.content, t.content.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return op.BadInput("%s: %w", t.file, err)
	}
	top := file.Root().Columns()
	names := make([]string, len(top))
	for i, c := range top {
		names[i] = c.Name()
	}
	geo, _ := file.Lookup("geo")
	values := assembler{elements: schemaElements(file)}
	geometry := slices.Index(names, geometryColumn(geo))
	if geo == "" {
		geometry = slices.IndexFunc(top, func(c *parquet.Column) bool { return !c.Repeated() && isGeometry(values.elements[c]) })
	}
	cols, err := t.rename.columns(t.file, names, sum)
	if err != nil {
		return err
	}
	if err := t.check(t.file, cols); err != nil {
		return err
	}
	for i, c := range top {
		if kind := values.unreadable(c); kind != "" && cols[i].name != "" {
			return op.BadInput("%s: column %q holds %s, which can't be imported; write it as text, or leave it out with --map %[2]q=", t.file, clip(names[i], 80), kind)
		}
	}
	_, byArrow := file.Lookup("ARROW:schema")
	var r row
	var misread object
	return eachParquetRow(file, batch, &at, func(flat parquet.Row) error {
		r = row{at: at, fields: r.fields[:0]}
		misread = misread[:0]
		values.reset(flat)
		size := 0
		for i, c := range top {
			if i == geometry && c.Leaf() || cols[i].name == "" {
				continue
			}
			// Text is read as in a CSV file, and so is what a standard term holds as another type.
			values.size, values.was = 0, ""
			value := values.field(c)
			if c.Leaf() && !c.Repeated() && values.was != "" {
				misread = append(misread, field{cols[i].name, values.was})
			}
			switch size += values.size; {
			case values.size > maxCell || size > maxRow:
				return tooLarge(at)
			case value == "null" || value == "[]" && (!c.Leaf() || c.Repeated()): // in a column of JSON, that is a value
			case byArrow && cols[i].name == "eventDate" && isWhole(strings.TrimPrefix(value, "-")) && len(value) > len("20060102"):
				// Parquet has no type for Arrow's seconds, nor for its dates of 64 bits.
				return op.BadInput("%v: eventDate is the number %s; write the column as dates, or as timestamps in milliseconds", at, value)
			case value[0] == '"':
				if err := cols[i].add(&r, plain(value), false, sum); err != nil {
					return err
				}
			default:
				r.fields = append(r.fields, field{cols[i].name, value})
			}
		}
		if geometry >= 0 && top[geometry].Leaf() && cols[geometry].name != "" {
			shape := values.take(top[geometry]).ByteArray()
			if len(shape) > maxRow {
				return tooLarge(at)
			}
			placed := r.fields.has("decimalLongitude")
			r.fields = addGeometry(r.fields, shape)
			if _, _, deep := pointWithDepth(shape); !placed && r.fields.has("decimalLongitude") && (deep || geo == "") {
				misread = append(misread, field{"decimalLongitude", `""`}, field{"decimalLatitude", `""`})
			}
		}
		r.misread = misread
		return f(r)
	})
}

func eachParquetRow(file *parquet.File, atOnce int, at *place, f func(parquet.Row) error) error {
	rows := parquet.NewReader(file)
	defer rows.Close()
	batch := make([]parquet.Row, atOnce)
	for {
		n, err := rows.ReadRows(batch)
		for _, flat := range batch[:n] {
			at.n++
			if err := f(flat); err != nil {
				return err
			}
		}
		if err == io.EOF && at.n != file.NumRows() {
			err = fmt.Errorf("the file should have %d rows", file.NumRows())
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return op.BadInput("%s, after row %d: %w", at.file, at.n, err)
		}
	}
}

// geometryColumn names a GeoParquet file's geometry, if that is WKB in degrees.
// Any other stays a plain column.
func geometryColumn(geo string) string {
	name := gjson.Get(geo, "primary_column").Str
	about := gjson.Get(geo, "columns").Map()[name]
	crs := about.Get("crs")
	if code := crs.Get("id.code").String(); about.Get("encoding").Str != "WKB" || crs.Exists() && code != "CRS84" && code != "4326" {
		return ""
	}
	return name
}

const maxCollections = 1000

// addGeometry fills in the position or the footprint, if the record has none.
func addGeometry(o object, data []byte) object {
	// The library recurses into each collection, and makes room for members that it may not have.
	shape, err := orb.Geometry(nil), wkb.ErrNotWKB
	if bytes.Count(data, []byte("\x01\x07\x00\x00"))+bytes.Count(data, []byte("\x00\x00\x00\x07")) <= maxCollections {
		shape, err = wkb.Unmarshal(data)
	}
	if lon, lat, ok := pointWithDepth(data); ok && err != nil && !o.has("decimalLongitude") && !o.has("decimalLatitude") {
		o = o.set("decimalLongitude", lon).set("decimalLatitude", lat) // and the footprint keeps the rest
	}
	point, isPoint := shape.(orb.Point)
	switch {
	case len(data) == 0:
	case err != nil && !o.has("footprintWKB"):
		return o.set("footprintWKB", quoted(base64.StdEncoding.EncodeToString(data)))
	case isPoint && !o.has("decimalLongitude") && !o.has("decimalLatitude"):
		if lon, lat := float(point.Lon(), 64), float(point.Lat(), 64); lon != "null" && lat != "null" {
			return o.set("decimalLongitude", lon).set("decimalLatitude", lat)
		}
	case err == nil && !isPoint && !o.has("footprintWKT"):
		return o.set("footprintWKT", quoted(wkt.MarshalString(shape)))
	}
	return o
}

// pointWithDepth reads a WKB point that has a Z or an M as well, which the library doesn't.
func pointWithDepth(data []byte) (lon, lat string, ok bool) {
	if len(data) < 29 || data[0] > 1 {
		return "", "", false
	}
	order := []binary.ByteOrder{binary.BigEndian, binary.LittleEndian}[data[0]]
	coordinate := func(at int) string { return float(math.Float64frombits(order.Uint64(data[at:])), 64) }
	lon, lat = coordinate(5), coordinate(13)
	return lon, lat, slices.Contains([]uint32{1001, 2001, 3001}, order.Uint32(data[1:])) && lon != "null" && lat != "null"
}

// An assembler rebuilds nested values from a row's columns, by their
// definition and repetition levels. The library's own way goes through Go
// values, which lose the logical types and the order of fields.
type assembler struct {
	rest [][]parquet.Value // by leaf: the values not yet taken
	size int               // of the field so far. One value of a dictionary may be in it any number of times
	was  string            // how earlier builds read the last value, if otherwise

	elements map[*parquet.Column]element
}

func (a *assembler) reset(flat parquet.Row) {
	a.rest = a.rest[:0]
	for _, values := range flat.Range {
		a.rest = append(a.rest, values)
	}
}

func (a *assembler) take(leaf *parquet.Column) parquet.Value {
	v := a.rest[leaf.Index()][0]
	a.rest[leaf.Index()] = a.rest[leaf.Index()][1:]
	return v
}

// skip takes the one null that each leaf has for an absent value.
func (a *assembler) skip(c *parquet.Column) {
	if c.Leaf() {
		a.take(c)
	}
	for _, child := range c.Columns() {
		a.skip(child)
	}
}

// field returns the column's next value as JSON.
func (a *assembler) field(c *parquet.Column) string {
	leaf := c
	for !leaf.Leaf() {
		leaf = leaf.Columns()[0]
	}
	rest := &a.rest[leaf.Index()]
	if (*rest)[0].DefinitionLevel() < c.MaxDefinitionLevel() {
		if a.skip(c); c.Repeated() {
			return "[]"
		}
		return "null"
	}
	if !c.Repeated() {
		return a.item(c)
	}
	items := []string{a.item(c)}
	for len(*rest) > 0 && (*rest)[0].RepetitionLevel() == c.MaxRepetitionLevel() {
		items = append(items, a.item(c))
	}
	return "[" + strings.Join(items, ",") + "]"
}

func (a *assembler) item(c *parquet.Column) string {
	if a.size += len(c.Name()); c.Leaf() {
		v := a.take(c)
		if kind := v.Kind(); (kind == parquet.ByteArray || kind == parquet.FixedLenByteArray) && len(v.ByteArray()) > maxCell {
			a.size += len(v.ByteArray())
		}
		if a.size > maxCell {
			return "null"
		}
		value := scalar(v, c.Type().LogicalType())
		if better := special(v, c, a.elements[c]); better != "" {
			if value, a.was = better, value; a.was == "null" {
				a.was = `""`
			}
		}
		a.size += len(value)
		return value
	}
	// A list is a group around a repeated group around its element; a map is one around repeated pairs.
	children := c.Columns()
	if len(children) == 1 && a.elements[c].wrapper {
		return a.field(children[0])
	}
	var o object
	for _, child := range children {
		if value := a.field(child); value != "null" {
			o = append(o, field{toUTF8(child.Name()), value})
		}
	}
	return string(o.appendJSON(nil))
}

func scalar(v parquet.Value, logical *format.LogicalType) string {
	if logical != nil {
		if value := logicalScalar(v, logical.Value); value != "" {
			return value
		}
	}
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.FormatBool(v.Boolean())
	case parquet.Int32, parquet.Int64:
		return strconv.FormatInt(integer(v), 10)
	case parquet.Int96: // Spark's old timestamp: nanoseconds into a Julian day
		const unixEpochDay = 2440588
		b := v.Bytes()
		day := int64(binary.LittleEndian.Uint32(b[8:])) - unixEpochDay
		return quoted(time.Unix(day*86400, int64(binary.LittleEndian.Uint64(b))).UTC().Format(time.RFC3339Nano))
	case parquet.Float:
		return float(float64(v.Float()), 32)
	case parquet.Double:
		return float(v.Double(), 64)
	}
	if !utf8.Valid(v.ByteArray()) {
		return quoted(base64.StdEncoding.EncodeToString(v.ByteArray()))
	}
	return quoted(string(v.ByteArray()))
}

// logicalScalar returns "" where the physical value says it all.
func logicalScalar(v parquet.Value, logical format.LogicalTypeValue) string {
	switch t := logical.(type) {
	case *format.DateType:
		return quoted(time.Unix(integer(v)*86400, 0).UTC().Format(time.DateOnly))
	case *format.TimeType:
		return quoted(instant(integer(v), t.Unit).Format("15:04:05.999999999"))
	case *format.TimestampType:
		if t.IsAdjustedToUTC {
			return quoted(instant(integer(v), t.Unit).Format(time.RFC3339Nano))
		}
		return quoted(instant(integer(v), t.Unit).Format("2006-01-02T15:04:05.999999999"))
	case *format.DecimalType:
		return decimal(v, int(t.Scale))
	case *format.IntType:
		if !t.IsSigned && v.Kind() == parquet.Int32 {
			return strconv.FormatUint(uint64(v.Uint32()), 10)
		} else if !t.IsSigned {
			return strconv.FormatUint(v.Uint64(), 10)
		}
	case *format.UUIDType:
		if id, err := uuid.FromBytes(v.ByteArray()); err == nil {
			return quoted(id.String())
		}
	case *format.JsonType:
		if text := string(v.ByteArray()); gjson.Valid(text) && utf8.ValidString(text) {
			return compact(text)
		}
	}
	return ""
}

func integer(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

func instant(n int64, unit format.TimeUnit) time.Time {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli(n).UTC()
	case *format.MicroSeconds:
		return time.UnixMicro(n).UTC()
	}
	return time.Unix(0, n).UTC()
}

// float spells a number with the fewest digits that give it back. JSON has no NaN.
func float(f float64, bits int) string {
	switch size := math.Abs(f); {
	case math.IsNaN(f) || math.IsInf(f, 0):
		return "null"
	case size != 0 && (size < 1e-9 || size >= 1e21):
		return strconv.FormatFloat(f, 'e', -1, bits)
	}
	return strconv.FormatFloat(f, 'f', -1, bits)
}

func decimal(v parquet.Value, scale int) string {
	n := new(big.Int)
	if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
		n.SetInt64(integer(v))
	} else if b := v.ByteArray(); n.SetBytes(b).Sign() > 0 && b[0] >= 0x80 { // two's complement
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	if scale < 0 || scale > 100 {
		return fmt.Sprintf("%ve%d", n, -scale)
	}
	return new(big.Rat).SetFrac(n, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)).FloatString(scale)
}
