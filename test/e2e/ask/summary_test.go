package ask_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestSummary(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	Must(f.Stations[0].Import(Patient, strings.NewReader(`
{"occurrenceID":"a","eventDate":"2020-12-31T23:30-02:00","decimalLongitude":0.3,"decimalLatitude":-0.01,"sex":"f","n":10,"datasetID":"x"}
{"occurrenceID":"b","eventDate":"2021-01","decimalLongitude":"0.39","decimalLatitude":-0.1,"sex":"\u0066","n":9,"datasetKey":7}
{"occurrenceID":"c","eventDate":"soon","year":1999,"decimalLongitude":200,"decimalLatitude":0,"n":"9","datasetName":"x"}`), ImportOptions{}))
	reader := f.Join("reader")
	for by, want := range map[string]string{
		"year":      `{"year":null,"records":1} {"year":2021,"records":2}`,
		"month,sex": `{"month":null,"sex":null,"records":1} {"month":"2021-01","sex":"f","records":2}`,
		"cell:0.1":  `{"cell":null,"records":1} {"cell":[0.3,-0.1],"records":2}`,
		"n":         `{"n":9,"records":1} {"n":10,"records":1} {"n":"9","records":1}`,
	} {
		var out strings.Builder
		Must(reader.Summary(Patient, SummaryQuery{By: strings.Split(by, ",")}, &out))
		if got := strings.Join(strings.Fields(out.String()), " "); got != want {
			t.Errorf("by %s: got %s, want %s", by, got, want)
		}
	}
	for _, by := range []string{"", "cell", "cell:0", "cell:x", "cell:400", "year,year", "cell:1,cell:2", "records", "_x"} {
		if _, err := reader.Summary(Patient, SummaryQuery{By: strings.Split(by, ",")}, io.Discard); !errors.Is(err, ErrBadInput) {
			t.Errorf("by %q: %v", by, err)
		}
	}
	finds(t, reader, Query{Filter: Filter{Dataset: []string{"x"}}}, "a", "c")
	finds(t, reader, Query{Filter: Filter{Dataset: []string{"7", "X"}}}, "b")
}
