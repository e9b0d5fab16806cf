package rules

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
	"tidewater/test/corpus"
)

const example = `
required: [scientificName]
ranges: {minimumDepthInMeters: [0, 11000], "measurement:length": [1, null]}
values: {sex: [male, female], individualCount: [1, 2]}
withhold:
  - {dataset: Skua 2026, until: 2029-01-01}
  - {fields: [recordedBy]}
generalize:
  - {taxon: Dipturus, degrees: 0.5}
`

var refusals = map[string]string{
	"":                                                    "is empty",
	"# nothing":                                           "is empty",
	"generalise: []":                                      `unknown key "generalise"`,
	"Withhold: []":                                        `unknown key "Withhold"`,
	"withhold: [{datset: a}]":                             `unknown key "datset"`,
	"withhold: [{dataset: Skua, 2026}]":                   `unknown key "2026"`,
	"withhold: [{dataset: a, dataset: b}]":                "already defined",
	"withhold: []\nwithhold: []":                          "already defined",
	"{}\n---\nwithhold: [{dataset: a}]":                   "second document",
	"withhold:\n  -\n":                                    "name a dataset",
	"withhold: [{until: 2029-01-01}]":                     "name a dataset",
	"withhold: [{dataset: a, fields: []}]":                "name a dataset",
	"withhold: [{dataset: a, until: 2029}]":               "not a date",
	"withhold: [{dataset: [a, b]}]":                       "cannot unmarshal",
	"withhold: [{fields: [recordedBy identifiedBy]}]":     "several fields",
	"withhold: [{fields: [recoredBy]}]":                   "recordedBy misspelt",
	"withhold: [{fields: [occurrenceID]}]":                "can't be withheld",
	"generalize: [{taxon: Dipturus}]":                     "give degrees",
	"generalize: [{taxon: Dipturus, degrees: .nan}]":      "give degrees",
	"generalize: [{degrees: 1}]":                          "name a taxon",
	"generalize: [{taxon: Dipturus, degrees: 0,5}]":       `unknown key "5"`,
	"generalize: [{<<: {taxa: a}, taxon: b, degrees: 1}]": `unknown key "taxa"`,
	"ranges: {depth: [5, 1]}":                             "the least and the greatest",
	"ranges: {depth: [5]}":                                "the least and the greatest",
	"values: {sex: []}":                                   "list those",
	"preset: gbif":                                        "no preset",
	"required: ['']":                                      "is empty",
}

func TestRefusals(t *testing.T) {
	for text, want := range refusals {
		if _, err := Parse([]byte(text)); !errors.Is(err, op.ErrBadInput) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestBreaches(t *testing.T) {
	r, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	put := func(fields string) string {
		return `{"op":"put","doc":{"occurrenceID":"a","scientificName":"x"` + fields + `}}`
	}
	for line, want := range map[string][]string{
		put(`,"sex":"male","individualCount":2,"minimumDepthInMeters":" 11000"`):       nil,
		put(`,"sex":"Male","individualCount":3`):                                       {"individualCount", "sex"},
		put(`,"minimumDepthInMeters":-0.1`):                                            {"minimumDepthInMeters"},
		put(`,"minimumDepthInMeters":"0x10"`):                                          {"minimumDepthInMeters"},
		put(`,"measurements":[{"measurementType":"age","measurementValue":0}]`):        nil,
		put(`,"measurements":[{"measurementType":"length","measurementValue":"Inf"}]`): {"measurement:length"},
		`{"op":"put","doc":{"occurrenceID":"a","scientificName":" "}}`:                 {"scientificName"},
		`{"op":"patch","id":"a","set":{"sex":"male"}}`:                                 nil,
		`{"op":"patch","id":"a","unset":["scientificName","sex"]}`:                     {"scientificName"},
		`{"op":"delete","id":"a"}`:                                                     nil,
	} {
		e, err := new(record.Parser).Edit([]byte(line))
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		if r.CheckEdit(e, func(b Breach) { got = append(got, b.Field) }); !slices.Equal(got, want) {
			t.Errorf("%s breaks %q, want %q", line, got, want)
		}
	}
}

func TestEmbargoEnds(t *testing.T) {
	w, end := Withholding{Until: "2029-01-01"}, time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC)
	if !w.HoldsAt(end.Add(-time.Second).In(time.FixedZone("", 12*3600))) || w.HoldsAt(end) {
		t.Error("an embargo must end at the start of its day, in UTC")
	}
}

func FuzzParse(f *testing.F) {
	corpus.Add(f, []byte(example))
	for text := range refusals {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := Parse(text)
		if err != nil && !errors.Is(err, op.ErrBadInput) {
			t.Fatal(err)
		}
		r.CheckJSON("a", func(string) string { return `"1"` }, func(b Breach) {
			if b.Problem == "" {
				t.Fatal("a breach says nothing")
			}
		})
	})
}
