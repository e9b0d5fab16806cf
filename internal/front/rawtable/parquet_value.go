package rawtable

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"tidewater/internal/front/object"
	"tidewater/internal/model/record"
)

// An Assembler rebuilds nested values from a row's columns, by their
// definition and repetition levels. The library's own way goes through Go
// values, which lose the logical types and the order of fields.
type Assembler struct {
	Rest [][]parquet.Value // by leaf: the values not yet taken
	Size int               // of the field so far. One value of a dictionary may be in it any number of times
	Was  string            // how ids see the last value, if otherwise

	Elements map[*parquet.Column]Element
}

func (a *Assembler) Reset(flat parquet.Row) {
	a.Rest = a.Rest[:0]
	for _, values := range flat.Range {
		a.Rest = append(a.Rest, values)
	}
}

func (a *Assembler) take(leaf *parquet.Column) parquet.Value {
	v := a.Rest[leaf.Index()][0]
	a.Rest[leaf.Index()] = a.Rest[leaf.Index()][1:]
	return v
}

// skip takes the one null that each leaf has for an absent value.
func (a *Assembler) skip(c *parquet.Column) {
	if c.Leaf() {
		a.take(c)
	}
	for _, child := range c.Columns() {
		a.skip(child)
	}
}

// Field returns the column's next value as JSON.
func (a *Assembler) Field(c *parquet.Column) string {
	leaf := c
	for !leaf.Leaf() {
		leaf = leaf.Columns()[0]
	}
	rest := &a.Rest[leaf.Index()]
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

func (a *Assembler) item(c *parquet.Column) string {
	if a.Size += len(c.Name()); c.Leaf() {
		v := a.take(c)
		if kind := v.Kind(); (kind == parquet.ByteArray || kind == parquet.FixedLenByteArray) && len(v.ByteArray()) > MaxCell {
			a.Size += len(v.ByteArray())
		}
		if a.Size > MaxCell {
			return "null"
		}
		value := scalar(v, c.Type().LogicalType())
		if better := special(v, c, a.Elements[c]); better != "" {
			if value, a.Was = better, value; a.Was == "null" {
				a.Was = `""`
			}
		}
		a.Size += len(value)
		return value
	}
	// A list is a group around a repeated group around its element; a map is one around repeated pairs.
	children := c.Columns()
	if len(children) == 1 && a.Elements[c].wrapper {
		return a.Field(children[0])
	}
	var o object.Object
	for _, child := range children {
		if value := a.Field(child); value != "null" {
			o = append(o, object.Field{Name: object.ToUTF8(child.Name()), Value: value})
		}
	}
	return string(o.AppendJSON(nil))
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
		return object.Quoted(time.Unix(day*86400, int64(binary.LittleEndian.Uint64(b))).UTC().Format(time.RFC3339Nano))
	case parquet.Float:
		return object.Float(float64(v.Float()), 32)
	case parquet.Double:
		return object.Float(v.Double(), 64)
	}
	if !utf8.Valid(v.ByteArray()) {
		return object.Quoted(base64.StdEncoding.EncodeToString(v.ByteArray()))
	}
	return object.Quoted(string(v.ByteArray()))
}

// logicalScalar returns "" where the physical value says it all.
func logicalScalar(v parquet.Value, logical format.LogicalTypeValue) string {
	switch t := logical.(type) {
	case *format.DateType:
		return object.Quoted(time.Unix(integer(v)*86400, 0).UTC().Format(time.DateOnly))
	case *format.TimeType:
		return object.Quoted(instant(integer(v), t.Unit).Format("15:04:05.999999999"))
	case *format.TimestampType:
		if t.IsAdjustedToUTC {
			return object.Quoted(instant(integer(v), t.Unit).Format(time.RFC3339Nano))
		}
		return object.Quoted(instant(integer(v), t.Unit).Format("2006-01-02T15:04:05.999999999"))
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
			return object.Quoted(id.String())
		}
	case *format.JsonType:
		if text := string(v.ByteArray()); record.ValidJSON(text) && utf8.ValidString(text) {
			return object.Compact(text)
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
