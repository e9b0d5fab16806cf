package index

import (
	"bytes"
	"encoding/json"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// Values are stored as they were written. Conditions, groups and diffs all compare them as they are decoded here: whatever
// the escapes of their strings, their spaces, and the order of their objects' members.

// AppendValue appends a value as JSON, in the one spelling that all equal values get. 10.0 becomes 10.
func AppendValue(dst []byte, value record.Text) []byte {
	return appendDecoded(dst, value, appendNumber)
}

// AppendKey is AppendValue for the key of a group, which has all that a condition takes for equal: so a text is normal.
func AppendKey(dst []byte, value record.Text) []byte {
	if value.Quoted {
		return record.AppendString(dst, spelling.NormalBytes(value.Unescaped(nil)))
	}
	value.Bytes = spelling.NormalBytes(value.Bytes)
	return AppendValue(dst, value)
}

// SameValue reports whether two values decode alike. It tells 10 from 10.0, as a measurement's digits say how precise it is.
func SameValue(a, b record.Text) bool {
	asWritten := func(dst, text []byte) []byte { return append(dst, text...) }
	return a.Equal(b) || bytes.Equal(appendDecoded(nil, a, asWritten), appendDecoded(nil, b, asWritten))
}

// appendNumber appends any other text as it is.
func appendNumber(dst, text []byte) []byte {
	if d, ok := parseDecimal(text); ok && max(d.exponent, -d.exponent) <= maxFilterExponent {
		return d.append(dst)
	}
	return append(dst, text...)
}

func isNested(text []byte) bool { return len(text) > 0 && (text[0] == '[' || text[0] == '{') }

func appendDecoded(dst []byte, value record.Text, number func(dst, text []byte) []byte) []byte {
	if value.Quoted {
		return record.AppendString(dst, value.Unescaped(nil))
	} else if !isNested(value.Bytes) || !json.Valid(value.Bytes) {
		return number(dst, value.Bytes)
	}
	var nested any
	out, decoder := bytes.NewBuffer(dst), json.NewDecoder(bytes.NewReader(value.Bytes))
	decoder.UseNumber()
	_ = decoder.Decode(&nested) // it is valid
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(respellNumbers(nested, number))
	return bytes.TrimSuffix(out.Bytes(), []byte("\n"))
}

func respellNumbers(value any, number func(dst, text []byte) []byte) any {
	switch v := value.(type) {
	case json.Number:
		return json.Number(number(nil, []byte(v)))
	case []any:
		for i := range v {
			v[i] = respellNumbers(v[i], number)
		}
	case map[string]any:
		for name := range v {
			v[name] = respellNumbers(v[name], number)
		}
	}
	return value
}
