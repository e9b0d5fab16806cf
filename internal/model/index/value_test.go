package index

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	"tidewater/internal/model/record"
)

func TestAppendValue(t *testing.T) {
	for text, want := range map[string]string{
		"10.00": "10", "1e1": "10", "-0.0": "0", "0.0250": "0.025", "-12.50": "-12.5", "15e99": "1.5e100", "1E-40": "1e-40",
		"12345678901234567890123": "12345678901234567890123", "true": "true", `"1\u0030.0"`: `"10.0"`,
		`[ {"b": 1.0, "a": "<\/"} ]`: `[{"a":"</","b":1}]`,
	} {
		if got := string(AppendValue(nil, record.TextOfJSON([]byte(text)))); got != want {
			t.Errorf("%s becomes %s, want %s", text, got, want)
		}
	}
}

func TestSameValue(t *testing.T) {
	for pair, want := range map[string]bool{`["ø"]|["\u00f8"]`: true, `10|10.0`: false, `[10]|[10.0]`: false, `10|"10"`: false, `""|null`: false} {
		a, b, _ := strings.Cut(pair, "|")
		if SameValue(record.TextOfJSON([]byte(a)), record.TextOfJSON([]byte(b))) != want {
			t.Errorf("%s and %s: want %v", a, b, want)
		}
	}
}

func TestCondition_equality(t *testing.T) {
	for pair, want := range map[string]bool{
		"eventDate=2020-03-04|20200304": true, "eventDate=2020-03-04|2020-03-04T10:00Z": false, "eventDate=spring|spring": true,
		`eventDate="2020-03-04"|20200304`: false, "hauled=2020-03-04T10:00Z|2020-03-04T12:00:00+02:00": true,
		"catalogNumber=2020|2020-001": false, "fieldNumber=2020-03-04/1|2020-03-04/2": false, "fieldNumber=2020-03-04|2020-03-04/2": false,
		"eventID=2020-03-04|2020-03-04T00:00": false,

		"eventDate=2020-03-04/09|2020-03-04/2020-03-09": true, "eventDate=2020-03-04/2021-03-09|2020-03-04/2020-03-09": false,
		"eventDate=2020-03-04/09|2020-03-04": false, "eventDate=2020-03-04|2020-03-04/09": false, "eventDate!=2020/2021|2020/2022": true,
		"eventDate=2020-03-04/01|2020-03-04/02": false, "eventDate=2020-03-04/01|2020-03-04/01": true, "eventDate=2020/|2020/..": true,
	} {
		text, value, _ := strings.Cut(pair, "|")
		if c, err := parseCondition(text); err != nil || c.holdsOf([]byte(value), true) != want {
			t.Errorf("%s of %q: %v; want %v", text, value, err, want)
		}
	}
}

func TestCheckSlips(t *testing.T) {
	for text, isSlip := range map[string]bool{"n!=": true, "n != ": true, "n!=5,6": true, `n!=""`: false, `n!="5,6"`: false, "n!=a,b": false} {
		if err := CheckSlips(Filter{Where: []string{text}}); errors.Is(err, op.ErrBadInput) != isSlip {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestAppendKey_makesTheTextsOfAListNormal(t *testing.T) {
	for list, want := range map[string]string{`["a\u00a0b",1.0]`: `["a b",1]`, "[\"\\n\u0301\"]": "[\"\\n\u0301\"]"} {
		if got := AppendKey(nil, record.Text{Bytes: []byte(list)}); string(got) != want {
			t.Errorf("%s becomes %s", list, got)
		}
	}
}
