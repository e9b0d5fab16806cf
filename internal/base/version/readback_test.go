package version_test

import (
	"bytes"
	"fmt"
	"go/types"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/model/history"
)

// tooLong is one more than a CBOR decoder takes by default.
const tooLong = 1<<17 + 1

// likeness returns a type that is encoded as t is. Most notes' own types are not exported.
func likeness(t types.Type, depth int) reflect.Type {
	if t.String() == "time.Time" {
		return reflect.TypeFor[time.Time]()
	} else if depth > 12 { // it holds itself
		return reflect.TypeFor[string]()
	}
	switch u := t.Underlying().(type) {
	case *types.Pointer:
		return reflect.PointerTo(likeness(u.Elem(), depth+1))
	case *types.Slice:
		return reflect.SliceOf(likeness(u.Elem(), depth+1))
	case *types.Array:
		return reflect.ArrayOf(int(u.Len()), likeness(u.Elem(), depth+1))
	case *types.Map:
		return reflect.MapOf(likeness(u.Key(), depth+1), likeness(u.Elem(), depth+1))
	case *types.Struct:
		var fields []reflect.StructField
		for i := range u.NumFields() {
			f, tag := u.Field(i), reflect.StructTag(u.Tag(i))
			if f.Name() == "_" {
				fields = append(fields, reflect.StructField{Name: "_", PkgPath: "test", Type: reflect.TypeFor[struct{}](), Tag: tag})
			} else if (f.Exported() || f.Embedded()) && tag.Get("cbor") != "-" && tag.Get("json") != "-" {
				fields = append(fields, reflect.StructField{Name: "F" + f.Name(), Type: likeness(f.Type(), depth+1), Tag: tag})
			}
		}
		return reflect.StructOf(fields)
	case *types.Basic:
		switch {
		case u.Kind() == types.Uint8:
			return reflect.TypeFor[byte]()
		case u.Info()&types.IsUnsigned != 0:
			return reflect.TypeFor[uint64]()
		case u.Info()&types.IsNumeric != 0:
			return reflect.TypeFor[int64]()
		case u.Info()&types.IsBoolean != 0:
			return reflect.TypeFor[bool]()
		}
	}
	return reflect.TypeFor[string]()
}

// A filler makes up values with any bytes in their texts. One list or map, counted down by long, is tooLong.
type filler struct {
	*rand.Rand
	long int
}

func (f *filler) length() int {
	if f.long--; f.long == -1 {
		return tooLong
	}
	return 1
}

func (f *filler) fill(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		f.fill(v.Elem())
	case reflect.Slice:
		n := f.length()
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		f.fill(v.Index(0))
	case reflect.Array:
		for i := range v.Len() {
			f.fill(v.Index(i))
		}
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		key, value, n := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem(), f.length()
		for f.fill(value); n > 0; n-- {
			f.fill(key)
			v.SetMapIndex(key, value)
			value.SetZero()
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				f.fill(v.Field(i))
			}
		}
	case reflect.String:
		v.SetString(fmt.Sprintf("Bj\xf8rn\x00%s%x", []byte{byte(f.Uint32()), byte(f.Uint32())}, f.Uint64()))
	case reflect.Bool:
		v.SetBool(f.IntN(2) == 0)
	case reflect.Int64:
		v.SetInt(int64(f.Uint64()))
	default:
		v.SetUint(f.Uint64())
	}
}

// The types are found in the source, so a new note is tested without being listed.
func TestEveryNoteAndMessageReadsBack(t *testing.T) {
	t.Parallel()
	found := scan(t, "../../..")
	if len(found.types) < 50 {
		t.Fatalf("only %d types were found", len(found.types))
	}
	for text, typ := range found.types {
		like := likeness(typ, 0)
		_, isNote := found.description["folder"][text]
		// First no list is long, and then, in a note, each in turn.
		for long := -1; ; long++ {
			f := filler{rand.New(rand.NewPCG(1, uint64(long))), long}
			wrote, read := reflect.New(like), reflect.New(like)
			f.fill(wrote.Elem())
			b := history.Marshal(wrote.Interface())
			if err := history.Unmarshal(b, read.Interface()); err != nil {
				t.Errorf("%s, with long list number %d: %v", typ, long, err)
			} else if !bytes.Equal(history.Marshal(read.Interface()), b) && !reflect.DeepEqual(read.Interface(), wrote.Interface()) {
				t.Errorf("%s, with long list number %d, came back changed", typ, long)
			}
			if f.long >= 0 || !isNote {
				break
			}
		}
	}
}
