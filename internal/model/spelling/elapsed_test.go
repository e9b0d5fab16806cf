package spelling_test

import (
	"testing"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	. "tidewater/internal/model/spelling"
	"tidewater/test/corpus"
)

func TestFindElapsed(t *testing.T) {
	for text, want := range map[string]string{
		"days since 2015-01-01": "2015-01-03", "time (Hours since 2015-1-1 0:0:0.0 UTC)": "2015-01-01T02:00:00Z",
		"seconds since 1992-10-8 15:15:42.5 -6:00": "1992-10-08T21:15:45Z", "d @ 2015-01-01T12:00+0100": "2015-01-03T11:00:00Z",
		"days since 2015-02-30": "", "days since 2015-01-011": "", "years since 2015-01-01": "", "days since 1-1-1": "",
	} {
		if e, found := FindElapsed(text); !found || e.After(2) != want {
			t.Errorf("2 %s is %q, want %q", text, e.After(2), want)
		}
	}
	for _, text := range []string{"Date from", "date from log", "UTC", "Dates from 2015 on"} {
		if _, found := FindElapsed(text); found {
			t.Errorf("%q counts time", text)
		}
	}
}

func FuzzFindElapsed(f *testing.F) {
	for _, text := range []string{"days since 2015-01-01", "s @ 1992-10-8 15:15:42.5 -6:00"} {
		corpus.Add(f, text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		e, _ := FindElapsed(text)
		for _, n := range []float64{0, -1.5, 1985, 9.97e36} {
			if date := e.After(n); date != "" && !index.IsDate(record.Text{Bytes: []byte(date), Quoted: true}) {
				t.Errorf("%v %s is %q", n, text, date)
			}
		}
	})
}
