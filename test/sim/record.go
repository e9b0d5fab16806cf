package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
)

// A recorder writes each fault, event and action as a line of text, and keeps a digest of the lines.
type recorder struct {
	out    io.Writer // may be nil
	line   []byte
	digest uint64
}

func (st *station) name() string { return "s" + strconv.Itoa(st.number) }

func (w *world) record(st *station, sign string, what any) {
	if !w.digest {
		return
	}
	r, v := &w.history, reflect.ValueOf(what)
	r.line = strconv.AppendFloat(r.line[:0], w.now.Seconds(), 'f', 4, 64)
	if r.line = append(r.line, " "+st.name()+" "+sign+" "...); v.Kind() == reflect.Struct {
		r.line = append(r.line, v.Type().Name()...)
	}
	r.line = appendValue(r.line, v)
	if r.digest = xxh3.HashSeed(r.line, r.digest); r.out != nil {
		fmt.Fprintf(r.out, "%s\n", r.line)
	}
}

var (
	idType   = reflect.TypeFor[member.ID]()
	rootType = reflect.TypeFor[history.Root]()
	infoType = reflect.TypeFor[history.Info]()
)

// appendValue is like %+v, but follows pointers, leaves out empty fields, and shortens hashes.
func appendValue(text []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case v.Type() == idType:
		return strconv.AppendUint(append(text, 's'), v.Index(v.Len()-2).Uint()<<8|v.Index(v.Len()-1).Uint(), 10)
	case v.Type() == rootType || v.Type() == infoType:
		return appendValue(text, v.Field(0))
	case kind == reflect.Pointer || kind == reflect.Interface:
		return appendValue(text, v.Elem())
	case kind == reflect.Array && v.Type().Elem().Kind() == reflect.Uint8:
		return hex.AppendEncode(text, []byte{byte(v.Index(0).Uint()), byte(v.Index(1).Uint()), byte(v.Index(2).Uint()), byte(v.Index(3).Uint())})
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		if v.Len() > 4 {
			return strconv.AppendUint(append(text, '#'), xxh3.Hash(v.Bytes())>>40, 16)
		}
		return hex.AppendEncode(text, v.Bytes())
	case kind == reflect.Slice || kind == reflect.Array:
		text = append(text, '[')
		for i := range v.Len() {
			if !v.Index(i).IsZero() || v.Index(i).Kind() != reflect.Slice {
				text = append(appendValue(text, v.Index(i)), ' ')
			}
		}
		return closeWith(text, ']')
	case kind == reflect.Map:
		var pairs []string
		for key, value := range v.Seq2() {
			pairs = append(pairs, string(appendValue(append(appendValue(nil, key), ':'), value)))
		}
		slices.Sort(pairs)
		return fmt.Append(text, pairs)
	case kind == reflect.Struct:
		text = append(text, '{')
		for i, name := range fieldNames(v.Type()) {
			if field := v.Field(i); !field.IsZero() {
				text = append(appendValue(append(append(text, name...), ':'), field), ' ')
			}
		}
		return closeWith(text, '}')
	case v.CanInt():
		return strconv.AppendInt(text, v.Int(), 10)
	case v.CanUint():
		return strconv.AppendUint(text, v.Uint(), 10)
	case kind == reflect.Bool:
		return strconv.AppendBool(text, v.Bool())
	}
	return append(text, v.String()...)
}

func closeWith(text []byte, bracket byte) []byte {
	if text[len(text)-1] == ' ' {
		text = text[:len(text)-1]
	}
	return append(text, bracket)
}

// knownFields saves asking package reflect for the same names millions of times.
var knownFields sync.Map

func fieldNames(t reflect.Type) []string {
	if names, ok := knownFields.Load(t); ok {
		return names.([]string)
	}
	var names []string
	for field := range t.Fields() {
		names = append(names, field.Name)
	}
	knownFields.Store(t, names)
	return names
}
