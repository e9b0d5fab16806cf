package tally

import (
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// Absent is the key that says whether a record is an absence.
const Absent = "_absent"

const maxKeys = 8

// A key appends what a record has for it as JSON, or nothing if it lacks that.
type key func(dst, id []byte, s record.State) []byte

// NameOf returns the name under which a key's values are given.
func NameOf(key string) string {
	if strings.HasPrefix(key, "cell:") {
		return "cell"
	}
	return key
}

func isField(key string) bool {
	return !slices.Contains([]string{"year", "month", "cell", Absent, record.IDField}, NameOf(key))
}

func parseKeys(texts []string) (keys []key, fields []index.Field, err error) {
	if len(texts) > maxKeys {
		return nil, nil, op.BadInput("a summary may have %d keys at most", maxKeys)
	}
	names := []string{"records"}
	for _, text := range texts {
		if slices.Contains(names, NameOf(text)) {
			return nil, nil, op.BadInput("by %q: each line would have %q twice; leave this key out", text, NameOf(text))
		}
		k, err := parseKey(text)
		if err != nil {
			return nil, nil, err
		}
		if field, _ := index.ParseField(text); isField(text) { // parseKey has checked it
			fields = append(fields, field)
		}
		keys, names = append(keys, k), append(names, NameOf(text))
	}
	return keys, fields, nil
}

func parseKey(text string) (key, error) {
	switch NameOf(text) {
	case "year":
		return ofDate(appendYear), nil
	case "month":
		return ofDate(appendMonth), nil
	case "cell":
		return parseCell(text)
	case Absent:
		return func(dst, _ []byte, s record.State) []byte { return strconv.AppendBool(dst, index.IsAbsence(s)) }, nil
	case record.IDField:
		return func(dst, id []byte, _ record.State) []byte { return record.AppendString(dst, id) }, nil
	}
	if text == "" || text[0] == '_' {
		return nil, op.BadInput("by %q: a key is year, month, cell:DEGREES, measurement:TYPE or a field's name", text)
	}
	field, err := index.ParseField(text)
	if field.IsMeasured() {
		return func(dst, _ []byte, s record.State) []byte { return appendMeasured(dst, &field, s) }, nil
	}
	return func(dst, _ []byte, s record.State) []byte { return index.AppendKey(dst, field.Own(s)) }, err
}

// appendMeasured appends the value of a record's measurements of one type, or a list if they have different ones.
func appendMeasured(dst []byte, field *index.Field, s record.State) []byte {
	var values dictionary
	field.Each(s, func(r index.Reading) { values.number(index.AppendKey(nil, r.Value)) })
	if values.len() < 2 {
		return append(dst, values.text...)
	}
	opening := byte('[')
	for _, id := range asJSON(&values) {
		dst, opening = append(append(dst, opening), values.at(id)...), ','
	}
	return append(dst, ']')
}

// ofDate saves a key that reads only eventDate from parsing that again, as the records of a haul lie side by side.
func ofDate(k key) key {
	var last record.Text
	var value []byte
	return func(dst, id []byte, s record.State) []byte {
		if _, _, _, date := s.Indexed(); !date.Equal(last) {
			last, value = record.Text{Bytes: append(last.Bytes[:0], date.Bytes...), Quoted: date.Quoted}, k(value[:0], id, s)
		}
		return append(dst, value...)
	}
}

func appendYear(dst, _ []byte, s record.State) []byte {
	if t, ok := index.Start(s); ok {
		return strconv.AppendInt(dst, int64(t.Year()), 10)
	}
	return dst
}

func appendMonth(dst, _ []byte, s record.State) []byte {
	if t, ok := index.Start(s); ok {
		return t.AppendFormat(dst, `"2006-01"`)
	}
	return dst
}

// million is the microdegrees in a degree.
const million = 1e6

func parseCell(text string) (key, error) {
	width, ok := index.ParseMicrodegrees(strings.TrimPrefix(text, "cell:"))
	if !ok || width < 1 || width > 360*million {
		return nil, op.BadInput("by %q: give a cell's width in degrees, up to 360 and with at most six decimals, such as cell:0.5", text)
	}
	edge := func(dst []byte, at int64) []byte {
		at -= (at%width + width) % width
		return strconv.AppendFloat(dst, float64(at)/million, 'f', -1, 64)
	}
	return func(dst, _ []byte, s record.State) []byte {
		if x, y, ok := index.Microdegrees(s); ok {
			return append(edge(append(edge(append(dst, '['), x), ','), y), ']')
		}
		return dst
	}, nil
}
