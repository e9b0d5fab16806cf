package dwc

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/datum"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// An object is a JSON object whose values stay JSON text, so that no number is
// ever rounded on its way through.
type object []field

type field struct{ name, value string }

// parseObject splits a JSON object into its fields, reusing dst. Null fields
// are absent ones.
func parseObject(dst object, text string) object {
	dst = dst[:0]
	gjson.Parse(text).ForEach(func(name, value gjson.Result) bool {
		if value.Type != gjson.Null {
			dst = append(dst, field{name.Str, value.Raw})
		}
		return true
	})
	return dst
}

// get returns a field's JSON text, or "" if it is absent.
func (o object) get(name string) string {
	for i := range o {
		if o[i].name == name {
			return o[i].value
		}
	}
	return ""
}

func (o object) has(name string) bool { return o.get(name) != "" }

// text returns a field as a table's cell would show it.
func (o object) text(name string) string { return plain(o.get(name)) }

func (o object) set(name, value string) object {
	for i := range o {
		if o[i].name == name {
			o[i].value = value
			return o
		}
	}
	return append(o, field{name, value})
}

func (o object) without(name string) object {
	return slices.DeleteFunc(o, func(f field) bool { return f.name == name })
}

// sorted puts the fields in order of name, in place.
func (o object) sorted() object {
	slices.SortFunc(o, func(a, b field) int { return strings.Compare(a.name, b.name) })
	return o
}

func (o object) appendJSON(dst []byte) []byte {
	dst = append(dst, '{')
	for i, f := range o {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(appendQuoted(dst, f.name), ':')
		dst = append(dst, f.value...)
	}
	return append(dst, '}')
}

// position returns the record's coordinates, if a bounding box could match them.
func (o object) position() (lon, lat float64, ok bool) {
	lon, hasLon := o.number("decimalLongitude")
	lat, hasLat := o.number("decimalLatitude")
	return lon, lat, hasLon && hasLat && lon >= -180 && lon <= 180 && lat >= -90 && lat <= 90
}

// wgs84 is position for a geometry, which must be in WGS 84 whatever the record's datum.
func (o object) wgs84() (lon, lat float64, ok bool) {
	if lon, lat, ok = o.position(); ok {
		lon, lat = datum.ToWGS84(o.text(datum.Field), lon, lat)
	}
	return lon, lat, ok
}

// number returns a field that is a number, or a string that holds one.
func (o object) number(name string) (float64, bool) {
	text := o.text(name)
	if text == "" {
		return 0, false
	}
	n, err := strconv.ParseFloat(spelling.Decimal(text, false), 64)
	return n, err == nil && !strings.HasPrefix(text, "−") // a table's cell may have a typesetter's minus, but no filter reads one
}

// usableDate says whether a search by time could match this JSON value. It
// asks the database's own reader, so that a summary can't disagree with a query.
func usableDate(value string) bool { return index.IsDate(dateText(value)) }

func dateText(value string) record.Text {
	return record.Text{Bytes: []byte(strings.TrimSuffix(strings.TrimPrefix(value, `"`), `"`)), Quoted: strings.HasPrefix(value, `"`)}
}

// plain returns a JSON string's content, and any other value as it is.
func plain(value string) string {
	if !strings.HasPrefix(value, `"`) {
		return value
	}
	if len(value) > 1 && strings.IndexByte(value, '\\') < 0 && strings.IndexByte(value[1:], '"') == len(value)-2 {
		return value[1 : len(value)-1]
	}
	return gjson.Parse(value).Str
}

// quoted returns valid UTF-8 as a JSON string.
func quoted(s string) string {
	if plainPrefix(s) == len(s) {
		return `"` + s + `"`
	}
	var small [128]byte
	return string(appendQuoted(small[:0], s))
}

// appendQuoted escapes only what JSON demands. Values compare as bytes, so the
// "\u0026" of encoding/json would differ from the "&" that other writers send.
func appendQuoted(dst []byte, s string) []byte {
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

// A slab holds the JSON strings of many cells, which spares each an allocation. A nil one spares none.
type slab struct{ text strings.Builder }

const slabBytes = 16 << 10

// quoted is like the function of that name.
func (b *slab) quoted(s string) string {
	if b == nil || len(s) > slabBytes/8 || plainPrefix(s) < len(s) {
		return quoted(s)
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

// values returns o.get, for asking about many names: it doesn't go through a long object each time.
func (o object) values() func(name string) string {
	if len(o) < 256 {
		return o.get
	}
	byName := make(map[string]string, len(o))
	for _, f := range o {
		byName[f.name] = f.value
	}
	return func(name string) string { return byName[name] }
}
