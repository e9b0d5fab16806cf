package rules

import (
	"errors"
	"slices"
	"strings"
	"testing"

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
	if w := (Withholding{Until: "2029-01-01"}); !w.HoldsOn("2028-12-31") || w.HoldsOn("2029-01-01") || !w.HoldsOn("") {
		t.Error("an embargo must end at the start of its day")
	}
}

func TestRulesAreReadAsTyped(t *testing.T) {
	for text, ok := range map[string]bool{
		"generalize:\n  - taxon: Dipturus, Squatina\n    degrees: 1":                    false,
		"generalize: [{taxon: Dipturus; Squatina, degrees: 1}]":                         false,
		"generalize: [{taxon: Dipturus | Squatina, degrees: 1}]":                        false,
		"generalize: [{taxon: Dipturus & Squatina, degrees: 1}]":                        false,
		"generalize: [{taxon: Dipturus batis Squatina, degrees: 1}]":                    false,
		"generalize: [{taxon: 'Dipturus Rafinesque, 1810 Squatina', degrees: 1}]":       false,
		"generalize: [{taxon: 'urn:lsid:a:1, urn:lsid:a:2', degrees: 1}]":               false,
		"withhold:\n  - dataset: Cruise #12":                                            false,
		"generalize: [{taxon: Dipturus batis (Raja batis), degrees: 1}]":                false,
		"generalize: [{taxon: Dipturus spp. & Squatina spp., degrees: 1}]":              false,
		"generalize: [{taxon: Raja (Dipturus) batis, degrees: 1}]":                      true,
		"withhold: [{fields: [recordedBy, null]}]":                                      false,
		"values: {sex: [male, NULL]}":                                                   false,
		"public: [sex lifeStage]":                                                       false,
		"withhold:\n  - dataset: Cruise # 12 is next":                                   true,
		"ranges: {n: [null, 1]}":                                                        true,
		"generalize: [{taxon: 'Dipturus batis (Linnaeus, 1758)', degrees: 1}]":          true,
		"generalize: [{taxon: Limonium binervosum subsp. cantianum, degrees: 1}]":       true,
		"generalize: [{taxon: 'https://example.org/a?id=1', degrees: 1, unseen: true}]": true,
	} {
		if err := CheckTyping([]byte(text)); ok != (err == nil) || !ok && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s: %v", text, err)
		}
	}
	r, err := Parse([]byte("ranges: {bearing: [045, 0135]}\ngeneralize: [{taxon: Raja, degrees: 010}]"))
	if err != nil || r.Generalize[0].Degrees != 10 {
		t.Fatal(r, err)
	}
	for value, want := range map[string]int64{"40": 1, "45": 0, "135": 0, "136": 1} {
		var found Breaches
		if r.CheckJSON("a", func(string) string { return value }, found.Add); found.Count != want {
			t.Errorf("%s: %+v", value, found)
		}
	}
}

func TestMeasurementsAreReadAsFiltersReadThem(t *testing.T) {
	r, err := Parse([]byte("required: ['measurement:length']\nranges: {'measurement:length': [0, 200]}"))
	if err != nil {
		t.Fatal(err)
	}
	for fields, want := range map[string]int64{
		`"measurementType":"length","measurementValue":41`:                         0,
		`"measurementType":"length","measurementValue":4100`:                       1,
		`"measurementType":"weight","measurementValue":41`:                         1,
		`"measurements":[{"measurementTypeID":"length","measurementValue":41}]`:    0,
		`"measurements":[{"measurementType":" length ","measurementValue":"410"}]`: 1,
	} {
		e, err := new(record.Parser).Doc([]byte(`{"occurrenceID":"a",` + fields + `}`))
		var found Breaches
		if r.CheckEdit(e, found.Add); err != nil || found.Count != want {
			t.Errorf("%s: %+v, %v", fields, found, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	corpus.Add(f, []byte(example))
	for text := range refusals {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		r, _ := Parse(text)
		if err := CheckTyping(text); err != nil && !errors.Is(err, op.ErrBadInput) {
			t.Fatal(err)
		}
		r.CheckJSON("a", func(string) string { return `"1"` }, func(b Breach) {
			if b.Problem == "" {
				t.Fatal("a breach says nothing")
			}
		})
	})
}
