package export

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/object"
	"tidewater/test/corpus"
)

func FuzzCSVRow(f *testing.F) {
	for _, value := range []string{`""`, `"a"`, `"a,b"`, `" a"`, "\"\u00a0a\"", `"\ta"`, `"a\"b"`, `"a\r"`, `"a\u000a"`, `"\u002c"`,
		`"\\."`, `"a\\b"`, `-1.5e3`, `true`, `[]`, `[1,2]`, `{"a":"b"}`} {
		corpus.Add(f, value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if !gjson.Valid(value) {
			value = object.Quoted(value)
		}
		value = object.Compact(value)
		var want strings.Builder
		_ = csv.NewWriter(&want).WriteAll([][]string{{object.Plain(value), "", object.Plain(value)}})
		if got := appendCSVRow(nil, []string{value, "", value}); string(got) != want.String() {
			t.Fatalf("got %q, want %q", got, want.String())
		}
	})
}
