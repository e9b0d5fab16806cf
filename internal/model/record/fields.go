package record

import (
	"bytes"
	"encoding/binary"
	"iter"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/op"
	"tidewater/internal/base/wire"
)

// A Name is a field's name as stored: a term's one-byte code, or the byte
// spelled followed by the name's length and UTF-8. Fields sort by these bytes.
type Name []byte

const spelled = 0xFF

// NameOf returns the stored form of a field's name.
func NameOf(name string) Name { return appendName(nil, name) }

func appendName[S string | []byte](dst []byte, name S) []byte {
	if code, ok := termCodes[string(name)]; ok {
		return append(dst, code)
	}
	return wire.AppendBytes(append(dst, spelled), name)
}

// Compare gives the order of fields in an Edit and a State.
func (n Name) Compare(o Name) int {
	if len(n) == 1 && len(o) == 1 {
		return int(n[0]) - int(o[0])
	}
	return bytes.Compare(n, o)
}

func (n Name) String() string {
	if len(n) == 1 && int(n[0]) < len(terms) {
		return terms[n[0]]
	}
	return string(n.spelling())
}

func (n Name) spelling() []byte {
	r := wire.NewReader(n)
	r.Byte()
	return r.Bytes()
}

func (n Name) appendJSON(dst []byte) []byte {
	if len(n) == 1 {
		return append(append(append(dst, '"'), terms[n[0]]...), '"')
	}
	return appendQuoted(dst, n.spelling())
}

func (n Name) jsonSize() int {
	if len(n) == 1 {
		return len(terms[n[0]]) + 2
	}
	return quotedSize(n.spelling())
}

// Text is a value's JSON text, except that a string lacks its quotes.
// The zero Text is null, which also stands for an absent field.
type Text struct {
	Bytes  []byte // of a string, with its escapes as they were given
	Quoted bool   // it is a string
}

// IsNull reports whether the field is absent or unset.
func (t Text) IsNull() bool { return len(t.Bytes) == 0 && !t.Quoted }

// Equal compares values as bytes: 1.0 is not 1.
func (t Text) Equal(o Text) bool { return t.Quoted == o.Quoted && bytes.Equal(t.Bytes, o.Bytes) }

// AppendJSON appends the value as it was given.
func (t Text) AppendJSON(dst []byte) []byte {
	switch {
	case t.Quoted:
		return append(append(append(dst, '"'), t.Bytes...), '"')
	case len(t.Bytes) == 0:
		return append(dst, "null"...)
	}
	return append(dst, t.Bytes...)
}

// Unescaped returns a string's content. That is t.Bytes itself unless the
// string has escapes; then it is appended to scratch[:0]. Half a surrogate
// pair becomes U+FFFD.
func (t Text) Unescaped(scratch []byte) []byte {
	if !t.Quoted || bytes.IndexByte(t.Bytes, '\\') < 0 {
		return t.Bytes
	}
	content, _ := unescape(scratch[:0], t.Bytes)
	return content
}

func (t Text) jsonSize() int {
	switch {
	case t.Quoted:
		return len(t.Bytes) + 2
	case len(t.Bytes) == 0:
		return len("null")
	}
	return len(t.Bytes)
}

// AppendField adds a field to a list such as Edit.Fields. The caller adds
// fields in ascending order of name.
func AppendField(list []byte, name Name, value Text) []byte {
	head := uint64(len(value.Bytes)) << 1
	if value.Quoted {
		head |= 1
	}
	if len(name) == 1 && head < 0x80 {
		return append(append(list, name[0], byte(head)), value.Bytes...)
	}
	return append(binary.AppendUvarint(append(list, name...), head), value.Bytes...)
}

// CutField splits the first field off a list such as Edit.Fields, without
// copying. The name is nil if the list is empty or malformed; rest is then list.
func CutField(list []byte) (name Name, value Text, rest []byte) {
	if len(list) >= 2 && int(list[0]) < len(terms) && list[1] < 0x80 {
		if end := 2 + int(list[1]>>1); end <= len(list) {
			return list[:1:1], Text{list[2:end:end], list[1]&1 != 0}, list[end:]
		}
	}
	return cutLongField(list)
}

func cutLongField(list []byte) (name Name, value Text, rest []byte) {
	start, ok := 1, len(list) > 0
	if ok && list[0] == spelled {
		size, n := uvarint(list[1:])
		start, ok = 1+n+int(size), n > 0 && size <= uint64(len(list)-1-n)
	} else if ok {
		ok = int(list[0]) < len(terms)
	}
	if !ok {
		return nil, Text{}, list
	}
	head, n := uvarint(list[start:])
	body := list[start+n:]
	if n == 0 || head>>1 > uint64(len(body)) {
		return nil, Text{}, list
	}
	end := int(head >> 1)
	return list[:start:start], Text{body[:end:end], head&1 != 0}, body[end:]
}

// uvarint reads an integer in its shortest form; n is 0 if there is none.
func uvarint(b []byte) (v uint64, n int) {
	v, n = binary.Uvarint(b)
	if n <= 0 || n > 1 && b[n-1] == 0 {
		return 0, 0
	}
	return v, n
}

// A FieldIter steps through a list such as Edit.Fields without allocating:
//
//	for it := record.Iterate(e.Fields); it.Next(); { use(it.Name, it.Value) }
type FieldIter struct {
	Name  Name
	Value Text
	rest  []byte
}

// Iterate returns an iterator that stands before the first field of list.
func Iterate(list []byte) FieldIter { return FieldIter{rest: list} }

// Next moves to the next field. It returns false at the end, or at malformed bytes.
func (it *FieldIter) Next() bool {
	it.Name, it.Value, it.rest = CutField(it.rest)
	return it.Name != nil
}

// lookup finds a field in a sorted list.
func lookup(list []byte, want Name) Text {
	for {
		name, value, rest := CutField(skipShort(list, want[0]))
		if name == nil || name[0] > want[0] {
			return Text{}
		}
		if name.Compare(want) == 0 {
			return value
		}
		list = rest
	}
}

// skipShort passes over the first fields of a list, as long as they are short ones of terms before a code.
func skipShort(list []byte, code byte) []byte {
	at, limit := 0, min(int(code), len(terms))
	for at+1 < len(list) && int(list[at]) < limit && list[at+1] < 0x80 {
		at += 2 + int(list[at+1]>>1)
	}
	return list[min(at, len(list)):]
}

// appendIf appends those fields of a list that keep accepts.
func appendIf(dst, list []byte, keep func(Name, Text) bool) []byte {
	for it := Iterate(list); it.Next(); {
		if keep(it.Name, it.Value) {
			dst = AppendField(dst, it.Name, it.Value)
		}
	}
	return dst
}

// appendNamed appends those fields of a sorted list whose names another has, or else those whose names it lacks.
func appendNamed(dst, list, names []byte, has bool) []byte {
	other := Iterate(names)
	other.Next()
	return appendIf(dst, list, func(name Name, _ Text) bool {
		for other.Name != nil && other.Name.Compare(name) < 0 {
			other.Next()
		}
		return bytes.Equal(other.Name, name) == has
	})
}

// overlay returns the fields of two sorted lists. Where both have a name, the value is the newer one's.
func overlay(older, newer []byte) []byte {
	fields := make([]byte, 0, len(older)+len(newer))
	old := Iterate(older)
	old.Next()
	for it := Iterate(newer); it.Next(); {
		for ; old.Name != nil && old.Name.Compare(it.Name) <= 0; old.Next() {
			if old.Name.Compare(it.Name) < 0 {
				fields = AppendField(fields, old.Name, old.Value)
			}
		}
		fields = AppendField(fields, it.Name, it.Value)
	}
	for ; old.Name != nil; old.Next() {
		fields = AppendField(fields, old.Name, old.Value)
	}
	return fields
}

// checkField reports why a Parser could not have produced this field.
func checkField(name Name, value Text) error {
	if len(name) > 1 {
		spelling := name.spelling()
		if _, coded := termCodes[string(spelling)]; coded || string(spelling) == IDField || !utf8.Valid(spelling) {
			return op.BadInput("field name %q is not in its canonical form", clip(spelling))
		}
		if err := checkUnreserved(spelling); err != nil {
			return err
		}
	}
	if !value.valid() {
		return op.BadInput("the value of field %q is not compact JSON", clip([]byte(name.String())))
	}
	return nil
}

func checkUnreserved(name []byte) error {
	if len(name) > 0 && name[0] == '_' {
		return op.BadInput("field name %q is reserved, as it starts with an underscore; rename it", clip(name))
	}
	return nil
}

func (t Text) valid() bool {
	switch {
	case t.Quoted:
		end, ok := scanString(t.Bytes, 0)
		return ok && end == len(t.Bytes)
	case len(t.Bytes) == 0:
		return true
	}
	s := scanner{in: t.Bytes}
	first := t.Bytes[0]
	return first != '"' && first != 'n' && s.skipValue(0) && s.at == len(s.in) && !s.spaced
}

// clip shortens input that an error message quotes.
func clip(b []byte) string {
	const most = 80
	if len(b) > most {
		return strings.ToValidUTF8(string(b[:most]), "") + "..."
	}
	return string(b)
}

// Patched returns a record's fields after a patch with the given ones.
func Patched(fields, patch []byte) []byte { return appendSet(nil, overlay(fields, patch)) }

// Differing yields the names that have other values in two lists. A null is the same as no value.
func Differing(a, b []byte) iter.Seq[Name] {
	return func(yield func(Name) bool) {
		for len(a)+len(b) > 0 {
			name, value, restA := CutField(a)
			nameB, valueB, restB := CutField(b)
			switch {
			case name == nil && nameB == nil:
				return
			case nameB == nil || name != nil && name.Compare(nameB) < 0:
				a, valueB = restA, Text{}
			case name == nil || name.Compare(nameB) > 0:
				name, b, value = nameB, restB, Text{}
			default:
				a, b = restA, restB
			}
			if !value.Equal(valueB) && !yield(name) {
				return
			}
		}
	}
}

// Differing yields the names of the fields that two records show otherwise.
func (s State) Differing(o State) iter.Seq[Name] { return Differing(s.visible(), o.visible()) }
