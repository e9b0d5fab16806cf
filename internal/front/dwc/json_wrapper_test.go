package dwc

import (
	"strings"
	"testing"
)

func TestWrappers(t *testing.T) {
	const a, b = `{"occurrenceID":"a","scientificName":"Mola mola"}`, `{"occurrenceID":"b","year":2019,"eventDate":"2019"}`
	const list = "[" + a + ", " + b + "]"
	for name, text := range map[string]string{
		"obis":        `{"total":2,"results":` + list + `}`,
		"gbif":        `{"offset":0,"limit":20,"endOfRecords":true,"count":2,"results":` + list + `,"facets":[]}`,
		"other_words": "\ufeff{\n  \"type\": \"answer\",\n  \"links\": [{\"rel\": \"self\"}],\n  \"data\": " + list + "\n}\n",
		"late_list":   `{"query":"` + strings.Repeat("x", 5000) + `","records":` + list + `}`,
	} {
		t.Run(name, func(t *testing.T) {
			for _, o := range []Options{{}, {Dataset: "d"}, {Format: "json"}} {
				got, _ := converted(t, writeFile(t, "a.json", text), o)
				wantRecords(t, got, a, b)
			}
			got, sum := converted(t, "-", Options{Stdin: strings.NewReader(gzipped(t, text))})
			if wantRecords(t, got, a, b); noted(sum, "not_data") == 0 {
				t.Errorf("the other members are not noted:\n%v", sum)
			}
		})
	}
	page := `{"total":2,"results":` + list + "}\n"
	for _, c := range [][3]string{
		{"a.json", page + page, "more follows its end"},
		{"a.ndjson", page + page, `has a list of them in "results"`},
		{"a.json", "[" + page + "]", `has a list of them in "results"`},
		{"a.json", `{"eventID":"h1","occurrences":` + list + `}`, `has a list of them in "occurrences"`},
		{"a.json", `{"datasetID":"x","results":[{"decimalLatitude":5}]}`, `has a list of them in "results"`},
		{"a.json", `{"fish":` + list + `,"birds":` + list + `}`, `it has "birds"`},
		{"a.json", `{"total":0,"results":[]}`, "no column is occurrenceID"},
		{"a.json", `{"data":{"results":` + list + `}}`, `has a list of them in "data.results"`},
		{"a.json", `{"year":2019,"data":{"results":` + list + `}}`, `has a list of them in "data.results"`},
		{"a.json", `{"scientificName":["Cod","Ling"]}`, "is a whole column"},
		{"a.json", `{"scientificName":{"0":"Cod","1":"Ling"}}`, "is a whole column"},
		{"a.ndjson", `{"species":"Mola mola"}`, "--map species=scientificName"},
	} {
		refused(t, c[0], c[1], Options{Dataset: "d"}, c[2])
	}
	record := `{"identification":` + list + `,"occurrenceID":"c"}`
	got, _ := converted(t, writeFile(t, "a.json", record), Options{})
	wantRecords(t, got, record)
}
