package object

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/datum"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// ItemsOf yields the items of a list in such a line.
func ItemsOf(list string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if strings.IndexByte(list, '\\') >= 0 {
			gjson.Parse(list).ForEach(func(_, item gjson.Result) bool { return yield(item.Raw) })
			return
		}
		for end := 0; len(list) > len("[]"); list = list[end:] {
			if end = 1 + PlainValueEnd(list[1:]); !yield(list[1:end]) {
				return
			}
		}
	}
}

// PlainValueEnd returns the length of the value that starts the rest of an object or a list without escapes.
func PlainValueEnd(text string) (end int) {
	if text[0] == '"' {
		return len(`""`) + strings.IndexByte(text[1:], '"')
	}
	for depth := 0; ; end++ {
		switch text[end] {
		case '"':
			end += 1 + strings.IndexByte(text[end+1:], '"')
		case '[', '{':
			depth++
		case ']', '}':
			if depth--; depth < 0 {
				return end
			}
		case ',':
			if depth == 0 {
				return end
			}
		}
	}
}

// FreeName notes in taken the last number that each name has been tried with.
func FreeName(name string, index int, taken map[string]int) string {
	switch {
	case name == "":
		name = fmt.Sprintf("column%d", index+1)
	case name[0] == '_': // reserved
		name = "source" + name
	}
	free := name
	for taken[free] > 0 {
		taken[name]++
		free = fmt.Sprintf("%s_%d", name, taken[name])
	}
	taken[free] = 1
	return free
}

// An Object is a JSON object whose values stay JSON text, so that no number is
// ever rounded on its way through.
type Object []Field

type Field struct{ Name, Value string }

// Parse splits a JSON object into its fields, reusing dst. Null fields
// are absent ones.
func Parse(dst Object, text string) Object {
	dst = dst[:0]
	gjson.Parse(text).ForEach(func(name, value gjson.Result) bool {
		if value.Type != gjson.Null {
			dst = append(dst, Field{name.Str, value.Raw})
		}
		return true
	})
	return dst
}

// Get returns a field's JSON text, or "" if it is absent.
func (o Object) Get(name string) string {
	for i := range o {
		if o[i].Name == name {
			return o[i].Value
		}
	}
	return ""
}

func (o Object) Has(name string) bool { return o.Get(name) != "" }

// Text returns a field as a table's cell would show it.
func (o Object) Text(name string) string { return Plain(o.Get(name)) }

func (o Object) Set(name, value string) Object {
	for i := range o {
		if o[i].Name == name {
			o[i].Value = value
			return o
		}
	}
	return append(o, Field{name, value})
}

func (o Object) Without(name string) Object {
	return slices.DeleteFunc(o, func(f Field) bool { return f.Name == name })
}

// Sorted puts the fields in order of name, in place.
func (o Object) Sorted() Object {
	slices.SortFunc(o, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	return o
}

func (o Object) AppendJSON(dst []byte) []byte {
	dst = append(dst, '{')
	for i, f := range o {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(AppendQuoted(dst, f.Name), ':')
		dst = append(dst, f.Value...)
	}
	return append(dst, '}')
}

// Position returns the record's coordinates, if a bounding box could match them.
func (o Object) Position() (lon, lat float64, ok bool) {
	lon, hasLon := o.Number("decimalLongitude")
	lat, hasLat := o.Number("decimalLatitude")
	return lon, lat, hasLon && hasLat && lon >= -180 && lon <= 180 && lat >= -90 && lat <= 90
}

// WGS84 is position for a geometry, which must be in WGS 84 whatever the record's datum.
func (o Object) WGS84() (lon, lat float64, ok bool) {
	if lon, lat, ok = o.Position(); ok {
		lon, lat = datum.ToWGS84(o.Text(datum.Field), lon, lat)
	}
	return lon, lat, ok
}

// Number returns a field that is a number, or a string that holds one.
func (o Object) Number(name string) (float64, bool) {
	text := o.Text(name)
	if text == "" {
		return 0, false
	}
	n, err := strconv.ParseFloat(spelling.Decimal(text, false), 64)
	return n, err == nil && !strings.HasPrefix(text, "−") // a table's cell may have a typesetter's minus, but no filter reads one
}

// UsableDate says whether a search by time could match this JSON value. It
// asks the database's own reader, so that a summary can't disagree with a query.
func UsableDate(value string) bool { return index.IsDate(dateText(value)) }

func dateText(value string) record.Text {
	return record.Text{Bytes: []byte(strings.TrimSuffix(strings.TrimPrefix(value, `"`), `"`)), Quoted: strings.HasPrefix(value, `"`)}
}

// Plain returns a JSON string's content, and any other value as it is.
func Plain(value string) string {
	if !strings.HasPrefix(value, `"`) {
		return value
	}
	if len(value) > 1 && strings.IndexByte(value, '\\') < 0 && strings.IndexByte(value[1:], '"') == len(value)-2 {
		return value[1 : len(value)-1]
	}
	return gjson.Parse(value).Str
}

// Quoted returns valid UTF-8 as a JSON string.
func Quoted(s string) string {
	if plainPrefix(s) == len(s) {
		return `"` + s + `"`
	}
	var small [128]byte
	return string(AppendQuoted(small[:0], s))
}

// AppendQuoted escapes only what JSON demands. Values compare as bytes, so the
// "\u0026" of encoding/json would differ from the "&" that other writers send.
func AppendQuoted(dst []byte, s string) []byte {
	const hex = "0123456789abcdef"
	dst = append(dst, '"')
	start := 0
	for i := plainPrefix(s); i < len(s); i += 1 + plainPrefix(s[i+1:]) {
		c := s[i]
		dst = append(dst, s[start:i]...)
		start = i + 1
		if k := strings.IndexByte("\"\\\n\r\t", c); k >= 0 {
			dst = append(dst, '\\', `"\nrt`[k])
		} else {
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(append(dst, s[start:]...), '"')
}

// plainPrefix returns how many bytes at the start of s need no escape.
func plainPrefix(s string) int {
	n := record.SkipPlain([]byte(s), 0)
	for n < len(s) && s[n] >= ' ' && s[n] != '"' && s[n] != '\\' { // as that stops at what is not ASCII
		n++
	}
	return n
}

// A Slab holds the JSON strings of many cells, which spares each an allocation. A nil one spares none.
type Slab struct{ text strings.Builder }

const slabBytes = 16 << 10

// Quoted is like the function of that name.
func (b *Slab) Quoted(s string) string {
	if b == nil || len(s) > slabBytes/8 || plainPrefix(s) < len(s) {
		return Quoted(s)
	}
	if b.text.Cap()-b.text.Len() < len(s)+len(`""`) {
		b.text.Reset() // which leaves the strings that were cut from it as they are
		b.text.Grow(slabBytes)
	}
	start := b.text.Len()
	b.text.WriteByte('"')
	b.text.WriteString(s)
	b.text.WriteByte('"')
	return b.text.String()[start:]
}

// Values returns o.get, for asking about many names: it doesn't go through a long object each time.
func (o Object) Values() func(name string) string {
	if len(o) < 256 {
		return o.Get
	}
	byName := make(map[string]string, len(o))
	for _, f := range o {
		byName[f.Name] = f.Value
	}
	return func(name string) string { return byName[name] }
}
