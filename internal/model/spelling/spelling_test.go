package spelling_test

import (
	"encoding/json"
	"testing"

	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	. "tidewater/internal/model/spelling"
	"tidewater/test/corpus"
)

func TestReadNumber(t *testing.T) {
	for text, want := range map[string]Number{
		"12": {"12", "12"}, "1.200": {"1.200", "1200"}, "-1,200": {"-1200", "-1.200"}, "0.200": {"0.200", ""}, "1234.567": {"1234.567", ""},
		"1’234.5": {"1234.5", ""}, "–1\u202f234,5": {"", "-1234.5"}, "1,5e3": {"", "1.5e3"}, "1.234.567": {"", "1234567"},
		"1,234,56": {}, "1.234,567.8": {}, "1 234.567,8": {}, "a,200": {}, "10²": {}, ",": {}, "": {},
	} {
		if got := ReadNumber(text); got != want {
			t.Errorf("%q is %q, want %q", text, got, want)
		}
	}
}

func TestReadDate(t *testing.T) {
	for text, want := range map[string]string{
		"2021-03-14 10:00:00 UTC": "2021-03-14T10:00:00Z", "2021-03-14 UTC": "2021-03-14", "2021-3-4T9:05Z": "2021-03-04T09:05Z",
		"2021-03-14 10:00:00.25 +0100": "2021-03-14T10:00:00.25+01:00", "2021/03/14 10:00 UTC+2": "2021-03-14T10:00+02:00",
		"2021-03-14 10:00 CET": "2021-03-14T10:00+01:00", "2021/03/14 10:00-05:00": "2021-03-14T10:00-05:00",
		"March 4th, 2021 12:30 a.m.": "2021-03-04T00:30", "3/14/2021 12:30 PM": "2021-03-14T12:30",
		"Sun Mar 14 10:00:00 GMT 2021": "2021-03-14T10:00:00Z", "04-Mar-2021": "2021-03-04", "04MAR2021": "2021-03-04",
		"2021-Mar-04": "2021-03-04", "4. März 2021": "2021-03-04", "4 de enero de 2021": "2021-01-04", "1er août 2021": "2021-08-01",
		"4.III.1921": "1921-03-04", "March 2021": "2021-03", "3/2021": "2021-03", "21121978": "1978-12-21",
		"2021/03/04/2021/03/20": "2021-03-04/2021-03-20", "04.03.2021 - 20.03.2021": "2021-03-04/2021-03-20",
		"2021-03-04 to 2021-03-20": "2021-03-04/2021-03-20",

		"2021/03/14 10:00-12:30": "", "2021/03/14 25:00": "", "29 Feb 2021": "", "4 jui 2021": "", "4 March": "", "2021.5": "",
		"2021/14/03": "", "before 4 March 2021": "", "4-6 March 2021": "", "03/04/2020": "", "": "", ":": "",
	} {
		if d := ReadDate(text, 0); d.In(d.Fits) != want {
			t.Errorf("%q is %+v, want %q", text, d, want)
		}
	}
}

func FuzzSpelling(f *testing.F) {
	for _, text := range []string{"1.234,5", "4 Mar 2021 10:00 pm UTC+1", "5530.2,N"} {
		corpus.Add(f, text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		n, a := ReadNumber(text), Latitude.Read(text)
		for _, value := range []string{n.WithPoint, n.WithComma, a.Degrees, a.GPS} {
			if value != "" && !json.Valid([]byte(value)) {
				t.Errorf("%q is the number %q", text, value)
			}
		}
		d := ReadDate(text, 20)
		if iso := d.In(d.Fits); iso != "" && !index.IsDate(record.Text{Bytes: []byte(iso), Quoted: true}) {
			t.Errorf("%q is the date %q", text, iso)
		}
	})
}
