package dwc

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/test/corpus"
)

// FuzzCutItems holds that a list has the same items, and the same errors, as by a Decoder alone.
func FuzzCutItems(f *testing.F) {
	many := strings.Repeat(`{"a":"]\"}","b":[{}]} ,`, scratch.BlockBytes/10)
	deep := `{"a":` + strings.Repeat("[", 10_000) + strings.Repeat("]", 10_000) + "}"
	for _, rest := range []string{``, `]`, `{}`, `{}]`, `,{}]`, `{},]`, `{},,{}]`, `{} {}]`, `{}:{}]`, `{},1,{}]`, "{},\v{}]",
		`{"a":01}]`, `{}],"b":[{}]}`, many + `{}]`, many + `{"a"}]`, `{},` + deep + `,{}]`} {
		corpus.Add(f, rest, false)
		corpus.Add(f, rest, true)
	}
	f.Fuzz(func(t *testing.T, rest string, fails bool) {
		for _, features := range []bool{false, true} {
			if got, want := readList(rest, fails, features, true), readList(rest, fails, features, false); !slices.Equal(got, want) {
				t.Fatalf("got %.500q, want %.500q", fmt.Sprint(got), fmt.Sprint(want))
			}
		}
	})
}

// readList returns a list's items, then what follows them, and then the error.
func readList(rest string, fails, features, cut bool) (seen []string) {
	lead := map[bool]string{false: "[", true: `{"features":[`}[features]
	limited := &io.LimitedReader{R: strings.NewReader(lead + rest), N: rawtable.MaxRow}
	if fails {
		limited.R = io.MultiReader(limited.R, iotest.ErrReader(errors.New("a bad checksum")))
	}
	d := json.NewDecoder(limited)
	_, err := findArray(d, featureList, nil)
	if cut && err == nil {
		d, err = cutItems(d, limited, features, func(item string) error { seen = append(seen, item); return nil })
	}
	for err == nil && d.More() {
		var item json.RawMessage
		err = d.Decode(&item)
		seen = append(seen, string(item))
	}
	for err == nil {
		var token json.Token
		token, err = d.Token()
		seen = append(seen, fmt.Sprint(token))
	}
	return append(seen, err.Error())
}
