package wire

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Unmarshal decodes CBOR into v, and fails unless its fields are exactly those of v's type. Left to
// itself, a decoder skips a field that it doesn't know and leaves a missing one empty, and so what
// another build wrote under another name would pass for nothing at all.
//
// Only a field that is tagged omitempty or omitzero may be missing: for it, that is how empty is written.
func Unmarshal(mode cbor.DecMode, b []byte, v any) error {
	if err := mode.Unmarshal(b, v); err != nil {
		return err
	}
	_, err := check(b, v)
	return err
}

// Room returns the memory that the lists and maps of v would take if b were decoded into it. One byte can stand for a whole struct.
func Room(mode cbor.DecMode, b []byte, v any) (bytes uint64, err error) {
	if err := mode.Wellformed(b); err != nil { // which bounds the nesting
		return 0, err
	}
	return check(b, v)
}

// A checker reads CBOR beside the type that it is for.
type checker struct {
	Reader
	room uint64
}

func check(b []byte, v any) (room uint64, err error) {
	r := checker{Reader: NewReader(b)}
	if err := checkFields(&r, reflect.TypeOf(v).Elem()); err != nil {
		return 0, err
	}
	return r.room, r.Close()
}

// CBOR's major types, and the head of null.
const (
	cborBytes, cborText, cborArray, cborMap, cborTag = 2, 3, 4, 5, 6
	cborNull                                         = 0xf6
)

// checkFields reads one item, which is well-formed, and for a t. If t is nil, it only skips it.
func checkFields(r *checker, t reflect.Type) error {
	head, n, err := readHead(&r.Reader)
	if err != nil {
		return err
	}
	var kind reflect.Kind
	for t != nil {
		if kind = t.Kind(); kind != reflect.Pointer || head == cborNull {
			break
		}
		t = t.Elem()
	}
	var fields []field
	if kind == reflect.Struct {
		fields = fieldsOf(t)
	}
	switch major := head >> 5; {
	case head == cborNull && (len(fields) > 0 || kind != reflect.Invalid && kind <= reflect.Array || kind == reflect.String):
		return fmt.Errorf("it has null for a %s", t)
	case major == cborBytes && kind == reflect.Array && n != uint64(t.Len()):
		return fmt.Errorf("it has %d bytes for a %s", n, t)
	case major == cborBytes || major == cborText:
		r.Take(int(n))
	case major == cborTag:
		return checkFields(r, t)
	case major == cborMap && kind == reflect.Struct:
		return checkStruct(r, n, t, fields)
	case major == cborMap || major == cborArray:
		var elem reflect.Type
		if kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array {
			elem = t.Elem()
			r.room += n * uint64(elem.Size())
		}
		for i := uint64(0); i < n && err == nil; i++ {
			if major == cborMap {
				err = checkFields(r, nil)
			} else if i < uint64(len(fields)) { // a struct as an array, whose length the decoder checks
				elem = fields[i].typ
			}
			if err == nil {
				err = checkFields(r, elem)
			}
		}
	}
	return err
}

func checkStruct(r *checker, n uint64, t reflect.Type, fields []field) error {
	seen := make([]bool, len(fields), max(len(fields), 32))
	for range n {
		head, number, err := readHead(&r.Reader)
		var name []byte
		if head>>5 == cborText {
			name = r.Take(int(number))
		} else if err != nil || head>>5 != 0 {
			return ErrMalformed
		}
		i := slices.IndexFunc(fields, func(f field) bool {
			return f.numbered == (head>>5 == 0) && (f.numbered && f.number == number || !f.numbered && f.name == string(name))
		})
		if i < 0 && head>>5 == 0 {
			return fmt.Errorf("%s has no field number %d in this version", t, number)
		} else if i < 0 {
			return fmt.Errorf("%s has no field %.40q in this version", t, name)
		}
		seen[i] = true
		if err := checkFields(r, fields[i].typ); err != nil {
			return err
		}
	}
	for i, f := range fields {
		if !seen[i] && !f.optional {
			return fmt.Errorf("field %s of %s is missing", f.name, t)
		}
	}
	return nil
}

// readHead returns an item's first byte, and its length or value. No encoder of ours leaves a length open.
func readHead(r *Reader) (head byte, n uint64, err error) {
	head = r.Byte()
	switch low := head & 31; {
	case low < 24:
		n = uint64(low)
	case low < 28:
		for _, b := range r.Take(1 << (low - 24)) {
			n = n<<8 | uint64(b)
		}
	default:
		return 0, 0, ErrMalformed
	}
	return head, n, r.Err()
}

type field struct {
	name               string
	number             uint64
	numbered, optional bool
	typ                reflect.Type
}

var structFields sync.Map // reflect.Type → []field

// fieldsOf lists what is encoded of a struct, with the fields of embedded ones in their place.
func fieldsOf(t reflect.Type) (fields []field) {
	if known, ok := structFields.Load(t); ok {
		return known.([]field)
	}
	for f := range t.Fields() {
		tag, ok := f.Tag.Lookup("cbor")
		if !ok {
			tag = f.Tag.Get("json")
		}
		name, options, _ := strings.Cut(tag, ",")
		switch {
		case f.Anonymous && name == "" && f.Type.Kind() == reflect.Struct:
			fields = append(fields, fieldsOf(f.Type)...)
		case f.Anonymous && name == "" && f.Type.Kind() == reflect.Pointer:
			for _, embedded := range fieldsOf(f.Type.Elem()) {
				embedded.optional = true // a nil one is written as none of its fields
				fields = append(fields, embedded)
			}
		case f.IsExported() && tag != "-":
			number, _ := strconv.ParseUint(name, 10, 64)
			numbered := strings.Contains(options, "keyasint")
			if name == "" || numbered {
				name = f.Name
			}
			fields = append(fields, field{name, number, numbered, strings.Contains(options, "omit"), f.Type})
		}
	}
	structFields.Store(t, fields)
	return fields
}
