package rawtable

import (
	"encoding/binary"
	"math"
	"time"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"tidewater/internal/front/object"
)

// An Element is what a file says of a column. The library leaves out the types that it doesn't know.
type Element struct {
	format.SchemaElement
	wrapper bool // a group that only stands for its one child, as those of a list do
}

func (e Element) is(old deprecated.ConvertedType) bool {
	return e.ConvertedType.Valid && e.ConvertedType.V == old
}

func hasType[T format.LogicalTypeValue](e Element) bool {
	_, ok := e.LogicalType.Value.(T)
	return ok
}

func (e Element) isList() bool { return hasType[*format.ListType](e) || e.is(deprecated.List) }

func SchemaElements(file *parquet.File) map[*parquet.Column]Element {
	all, rest := map[*parquet.Column]Element{}, file.Metadata().Schema
	var walk func(c *parquet.Column, parent Element)
	walk = func(c *parquet.Column, parent Element) {
		e, children := Element{SchemaElement: rest[0]}, c.Columns()
		switch rest = rest[1:]; {
		case len(children) != 1:
		case children[0].Repeated() && (e.isList() || hasType[*format.MapType](e) || e.is(deprecated.Map) || e.is(deprecated.MapKeyValue)):
			e.wrapper = true
		case c.Repeated() && parent.isList(): // under these two names, old writers repeat the element itself
			e.wrapper = e.Name != "array" && e.Name != parent.Name+"_tuple"
		}
		all[c] = e
		for _, child := range children {
			walk(child, e)
		}
	}
	walk(file.Root(), Element{})
	return all
}

// Unreadable names a type within a column whose bytes would mean nothing as text, if there is one.
func (a *Assembler) Unreadable(c *parquet.Column) string {
	switch e := a.Elements[c]; {
	case e.is(deprecated.Interval):
		return "intervals"
	case e.is(deprecated.Bson) || hasType[*format.BsonType](e):
		return "BSON"
	case hasType[*format.VariantType](e):
		return "variants"
	}
	for _, child := range c.Columns() {
		if kind := a.Unreadable(child); kind != "" {
			return kind
		}
	}
	return ""
}

// special returns "" unless a value is one that scalar misreads. Ids go by that reading (literal.go).
func special(v parquet.Value, c *parquet.Column, e Element) string {
	sign := func(negative bool) string {
		if negative {
			return `"-Infinity"`
		}
		return `"Infinity"`
	}
	if logical := c.Type().LogicalType(); logical != nil && (v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64) {
		if t, ok := logical.Value.(*format.TimeType); ok && instant(integer(v), t.Unit).Equal(time.Unix(86400, 0)) {
			return `"24:00:00"`
		}
	}
	var f float64
	switch v.Kind() {
	case parquet.Float:
		f = float64(v.Float())
	case parquet.Double:
		f = v.Double()
	case parquet.Int32: // DuckDB and PostgreSQL have infinite dates
		if n := v.Int32(); (n == math.MaxInt32 || n <= -math.MaxInt32) && (hasType[*format.DateType](e) || e.is(deprecated.Date)) {
			return sign(n < 0)
		}
	case parquet.Int64:
		if n := v.Int64(); (n == math.MaxInt64 || n <= -math.MaxInt64) && (hasType[*format.TimestampType](e) || e.is(deprecated.TimestampMillis) || e.is(deprecated.TimestampMicros)) {
			return sign(n < 0)
		}
	case parquet.ByteArray, parquet.FixedLenByteArray:
		switch b := v.ByteArray(); {
		case hasType[*format.Float16Type](e) && len(b) == 2:
			if f = float64(float16.Frombits(binary.LittleEndian.Uint16(b)).Float32()); !math.IsInf(f, 0) {
				return object.Float(f, 64)
			}
		case e.is(deprecated.Decimal) && c.Type().LogicalType() == nil: // its scale is left out
			return decimal(v, 0)
		case (hasType[*format.StringType](e) || e.is(deprecated.UTF8)) && !utf8.Valid(b):
			return object.Quoted(object.ToUTF8(string(b)))
		}
	}
	if math.IsInf(f, 0) {
		return sign(f < 0)
	}
	return ""
}
