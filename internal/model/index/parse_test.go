package index

import (
	"math/big"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewater/test/corpus"
)

// smallNumber is the grammar of decimals, with exponents that big.Rat can afford.
const smallNumber = `[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]{1,2})?`

// checkDecimals holds two numbers against exact fractions.
func checkDecimals(t rapid.TB, a, b string) {
	x, okA := parseDecimal([]byte(a))
	y, okB := parseDecimal([]byte(b))
	exactX, _ := new(big.Rat).SetString(a)
	exactY, _ := new(big.Rat).SetString(b)
	if !okA || !okB || x.compare(&y) != exactX.Cmp(exactY) {
		t.Fatalf("%s and %s compare wrongly", a, b)
	}
	if new(big.Rat).Abs(exactX).Cmp(big.NewRat(1000, 1)) >= 0 {
		return
	}
	if want, _ := exactX.Float64(); x.float() != want {
		t.Fatalf("%s is %v as a float", a, x.float())
	}
	exactX.Mul(exactX, big.NewRat(1e6, 1))
	if n, exact := x.micro(); n != new(big.Int).Div(exactX.Num(), exactX.Denom()).Int64() || exact != exactX.IsInt() {
		t.Fatalf("%s is %d millionths, exact: %v", a, n, exact)
	}
}

func TestDecimalsAreExact(t *testing.T) {
	number := rapid.StringMatching(`-?[019]{1,3}(\.[019]{1,9})?(e-?[0-8])?`)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			checkDecimals(t, number.Draw(t, "a"), number.Draw(t, "b"))
		}
	})
}

func FuzzDecimal(f *testing.F) {
	corpus.Add(f, "-0.0", "0e5")
	corpus.Add(f, "+.50", "5.e-1")
	corpus.Add(f, "1e999", "1e")
	small, valid := regexp.MustCompile("^"+smallNumber+"$"), regexp.MustCompile("^"+strings.Replace(smallNumber, "{1,2}", "+", 1)+"$")
	f.Fuzz(func(t *testing.T, a, b string) {
		if _, ok := parseDecimal([]byte(a)); ok != valid.MatchString(a) {
			t.Fatalf("%q: readable is %v", a, ok)
		}
		if small.MatchString(a) && small.MatchString(b) {
			checkDecimals(t, a, b)
		}
	})
}

func formatInstant(t instant) string {
	text := time.Unix(t.second+epoch, 0).UTC().Format("2006-01-02T15:04:05")
	if t.leap {
		text += " leap"
	}
	return strings.TrimSuffix(text+"."+string(t.fraction), ".")
}

func TestInstants(t *testing.T) {
	for want, texts := range map[string][]string{
		"0001-01-01T00:00:00":      {"0001", "0001-01", "0001-001", "0001-W01"},
		"2020-02-29T00:00:00":      {"2020-02-29", "20200229", "2020-060", "2020060", "2020-W09-6", "2020W096", "2020-02-28T24:00", "2020-02-29Z", "2020-02-29T00"},
		"2020-02-28T22:00:00":      {"2020-02-29+02:00", "2020-02-29T03:30+0530", "2020-02-28 17-05", "20200228t220000z", "2020-02-28T22:00:00.000"},
		"2020-12-28T00:00:00":      {"2020-W53"},
		"1969-12-31T23:59:59.025":  {"1969-12-31T23:59:59.0250", "1970-01-01T00:59:59,025+01:00"},
		"2016-12-31T23:59:59 leap": {"2016-12-31T23:59:60Z"},
		"2007-01-01T00:00:00":      {"2007/2009", "2007-01/03", "2007-01-01/15", "2007/", "2007/..", "2007/P1Y", "2007-01-01T00:00Z/2008-05-11T15:30:00+01:00"},
		"": {
			"", "0000", "20", "20201", "202001", "2020-", "2020-1", "2020-13", "2020-00", "2020-01-00", "2021-02-29", "1900-02-29", "2020-04-31", "2021-366", "2021-W53",
			"2020T10", "2020-01T10", "2020-01-01T", "2020-01-01T25", "2020-01-01T24:01", "2020-01-01T10:60", "2020-01-01T10:00:61", "2020-01-01T10:00:00.",
			"2020-01-01T10:00+24:00", "2020-01-01T10:00+1", "2020-01-01x", " 2020", "-2020", "2020/03/04", "2020/03", "03/04/2020", "/2020", "2020-01-01/later",
		},
	} {
		for _, text := range texts {
			got := ""
			if instant, ok := parseInstant([]byte(text)); ok {
				got = formatInstant(instant)
			}
			if got != want {
				t.Errorf("%q reads as %q, want %q", text, got, want)
			}
		}
	}
}

func FuzzInstant(f *testing.F) {
	corpus.Add(f, "2020-02-29T03:30:07.25+05:30")
	corpus.Add(f, "2020-W09-6/P1D")
	// time.Parse is laxer than RFC 3339 about hours and offsets.
	strict := regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[-+]([01]\d|2[0-3]):[0-5]\d)$`)
	f.Fuzz(func(t *testing.T, text string) {
		got, ok := parseInstant([]byte(text))
		if ok && (got.second < 1 || got.tick() >= lastTick) {
			t.Fatalf("%q is outside what keys hold", text)
		}
		want, err := time.Parse(time.RFC3339, text)
		if err == nil && strict.MatchString(text) && text >= "0001" && (!ok || got.second+epoch != want.Unix()) {
			t.Fatalf("%q reads as %s, want %v", text, formatInstant(got), want)
		}
	})
}
