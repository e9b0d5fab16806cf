package dwc

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
	"tidewater/test/corpus"
)

// checkAnyInput holds that any input is refused as bad, or gives records that
// the database accepts.
func checkAnyInput(t *testing.T, format, content string) {
	var out bytes.Buffer
	_, err := Convert(t.Context(), "-", Options{Format: format, Dataset: "d", Stdin: strings.NewReader(content)}, &out)
	if err != nil {
		if !errors.Is(err, op.ErrBadInput) {
			t.Fatalf("not classed as bad input: %v", err)
		}
		return
	}
	var p record.Parser
	for line := range bytes.Lines(out.Bytes()) {
		// NDJSON's own values go on untouched, for the database to judge.
		if _, err := p.Doc(line); !json.Valid(line) || err != nil && format != formatNDJSON {
			t.Fatalf("%v: %q", err, line)
		}
	}
}

func FuzzText(f *testing.F) {
	corpus.Add(f, "occurrenceID,decimalLatitude,measurements,_x\n\"a\"\"\nb\",+.5,\"[{}]\",\xff\n")
	corpus.Add(f, "\ufeffscientificName\tyear\r\"a\t2020\r")
	corpus.Add(f, "*GLOBAL*,a,b\nyear,*SCALAR*,7i\nx,*DATA_TYPE*,char\nx,_FillValue,1\n*END_METADATA*\noccurrenceID,x\na,'\\t'\n*END_DATA*\n")
	f.Fuzz(func(t *testing.T, content string) { checkAnyInput(t, formatText, content) })
}

func FuzzNDJSON(f *testing.F) {
	corpus.Add(f, `{"occurrenceID":"a\u00e9","x":[1,null]}`+"\n{}")
	f.Fuzz(func(t *testing.T, content string) { checkAnyInput(t, formatNDJSON, content) })
}

func FuzzParquet(f *testing.F) {
	corpus.Add(f, parquetSample(f))
	f.Fuzz(func(t *testing.T, content string) { checkAnyInput(t, formatParquet, content) })
}

func FuzzArchive(f *testing.F) {
	seed := eventArchive()
	corpus.Add(f, eventMeta, seed["in/e.txt"], seed["in/m.txt"])
	f.Fuzz(func(t *testing.T, meta, events, measurements string) {
		files := eventArchive()
		files["in/meta.xml"], files["in/e.txt"], files["in/m.txt"] = meta, events, measurements
		checkAnyInput(t, formatArchive, zipped(t, files))
	})
}

func FuzzNumber(f *testing.F) {
	for _, s := range []string{"+07.", "-.50e+3", "1e", "0x10", "--1"} {
		corpus.Add(f, s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		n := spelling.Decimal(s, false)
		if n == "" || len(s) > 8 { // longer exponents take the check too long
			return
		}
		want, ok := new(big.Rat).SetString(strings.Replace(s, "−", "-", 1))
		got, _ := new(big.Rat).SetString(n)
		if !json.Valid([]byte(n)) || !ok || got.Cmp(want) != 0 {
			t.Fatalf("%q became %q", s, n)
		}
	})
}
