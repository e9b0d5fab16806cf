package record_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

func brackets(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func TestValidJSON(t *testing.T) {
	for text, want := range map[string]bool{
		`{"op":"put","doc":{"a":` + brackets(record.MaxDepth) + `}}`:    true,
		"[" + strings.Repeat("[],", 1000) + "{}]":                       true,
		`["\\","\"` + brackets(1000) + `"]`:                             true,
		`["\\",` + brackets(1000) + `]`:                                 false,
		strings.Repeat("]", 1000) + brackets(1000):                      false,
		strings.Repeat(`{"a":`, 1000) + "1" + strings.Repeat("}", 1000): false,
		strings.Repeat("[", 16<<20):                                     false,
		"[1,]":                                                          false,
		"":                                                              false,
	} {
		if record.ValidJSON(text) != want || record.ValidJSONBytes([]byte(text)) != want {
			t.Errorf("%.40s, of %d bytes, is valid: %v", text, len(text), !want)
		}
	}
}

// deepest goes by the standard library's tokens.
func deepest(text []byte) (most int) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	for depth := 0; ; most = max(most, depth) {
		switch token, err := d.Token(); {
		case err != nil:
			return most
		case token == json.Delim('[') || token == json.Delim('{'):
			depth++
		case token == json.Delim(']') || token == json.Delim('}'):
			depth--
		}
	}
}

func FuzzCheckDepth(f *testing.F) {
	corpus.Add(f, []byte(`{"a":["[\"",`+brackets(record.MaxDepth-2)+`,"\\"]}`))
	corpus.Add(f, []byte(`["]]]",`+brackets(2*record.MaxDepth)+`]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		depth, refused := deepest(text), record.CheckDepth(string(text)) != nil
		if refused && json.Valid(text) && depth <= record.MaxDepth || !refused && depth >= 2*record.MaxDepth {
			t.Errorf("a depth of %d is refused: %v", depth, refused)
		}
	})
}
