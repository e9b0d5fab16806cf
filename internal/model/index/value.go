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
	return respelling{number: true}.append(dst, value)
}

// AppendKey is AppendValue for the key of a group, which has all that a condition takes for equal: so texts are normal.
func AppendKey(dst []byte, value record.Text) []byte {
	return respelling{number: true, text: true}.append(dst, value)
}

// SameValue reports whether two values decode alike. It tells 10 from 10.0, as a measurement's digits say how precise it is.
func SameValue(a, b record.Text) bool {
	return a.Equal(b) || bytes.Equal(respelling{}.append(nil, a), respelling{}.append(nil, b))
}

// A respelling says which kinds of value get their one form.
type respelling struct{ number, text bool }

// appendNumber appends any other text as it is.
func (r respelling) appendNumber(dst, text []byte) []byte {
	if d, ok := parseDecimal(text); r.number && ok && max(d.exponent, -d.exponent) <= maxFilterExponent {
		return d.append(dst)
	}
	return append(dst, text...)
}

func isNested(text []byte) bool { return len(text) > 0 && (text[0] == '[' || text[0] == '{') }

func (r respelling) append(dst []byte, value record.Text) []byte {
	if value.Quoted && r.text {
		return record.AppendString(dst, spelling.NormalBytes(value.Unescaped(nil)))
	} else if value.Quoted {
		return record.AppendString(dst, value.Unescaped(nil))
	} else if !isNested(value.Bytes) || !json.Valid(value.Bytes) {
		return r.appendNumber(dst, value.Bytes)
	}
	var nested any
	out, decoder := bytes.NewBuffer(dst), json.NewDecoder(bytes.NewReader(value.Bytes))
	decoder.UseNumber()
	_ = decoder.Decode(&nested) // it is valid
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(r.nested(nested))
	return bytes.TrimSuffix(out.Bytes(), []byte("\n"))
}

func (r respelling) nested(value any) any {
	switch v := value.(type) {
	case json.Number:
		return json.Number(r.appendNumber(nil, []byte(v)))
	case string:
		if r.text {
			return spelling.Normal(v)
		}
	case []any:
		for i := range v {
			v[i] = r.nested(v[i])
		}
	case map[string]any:
		for name := range v {
			v[name] = r.nested(v[name])
		}
	}
	return value
}
