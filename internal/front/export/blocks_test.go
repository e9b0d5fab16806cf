package export

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/object"
	"tidewater/test/corpus"
)

func FuzzParseRecord(f *testing.F) {
	for _, line := range []string{`{}`, `{"":1}`, `{"a":"x,}]","b":null,"c":-1e3,"d":{"e":[1,{}]},"f":true}`, `{"a":[],"b":[1],"c":[[],{}]}`,
		`{"m":[{"a":"]"},{"b":null},"x",null]}`, `{"m":[{"a":"\""},2],"\u0041":"\\"}`} {
		corpus.Add(f, line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if !gjson.Valid(line) || !strings.HasPrefix(line, "{") {
			return
		}
		line = object.Compact(line)
		want := object.Parse(nil, line)
		if got := parseRecord(nil, line); !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
		for _, field := range slices.DeleteFunc(want, func(f object.Field) bool { return f.Value[0] != '[' }) {
			got, items := slices.Collect(object.ItemsOf(field.Value)), gjson.Parse(field.Value).Array()
			if !slices.EqualFunc(got, items, func(a string, b gjson.Result) bool { return a == b.Raw }) {
				t.Fatalf("%s has the items %q", field.Value, got)
			}
		}
	})
}
