package index

import (
	"errors"
	"testing"

	"tidewater/internal/base/op"
)

func TestDuring(t *testing.T) {
	// Each date overlaps the time from the first instant on, and not that from the second on.
	for date, ends := range map[string][2]string{
		"2020":                               {"2020-12-31T23:59:59.9", "2021"},
		"2020-02":                            {"2020-02-29T23:59:59", "2020-03"},
		"2020-W01":                           {"2020-01-05T23:00", "2020-01-06"},
		"2020-060":                           {"2020-02-29T23:00", "2020-03"},
		"2020-05-02+02:00":                   {"2020-05-02T21:59", "2020-05-02T22:00"},
		"2020-05-02T10:00":                   {"2020-05-02T10:00", "2020-05-02T10:00:00.1"},
		"2020-01-01/2020-03-01":              {"2020-03-01T23:59", "2020-03-02"},
		"1900/1909":                          {"1909-12-31", "1910"},
		"2007-11-13/15":                      {"2007-11-15T12:00", "2007-11-16"},
		"2008-02-15/03-14":                   {"2008-03-14", "2008-03-15"},
		"2008-02/04":                         {"2008-04-30", "2008-05"},
		"2008-02-15/2009":                    {"2009-12-31", "2010"},
		"2008-02-15/2008-04":                 {"2008-04-30", "2008-05"},
		"2008-02/2008-04-03":                 {"2008-04-03", "2008-04-04"},
		"20071113/1115":                      {"2007-11-15", "2007-11-16"},
		"2007-12-14T13:30+01:00/15:30":       {"2007-12-14T14:30", "2007-12-14T14:30:01"},
		"2007-11-13T09:00-05:00/15T17:00Z":   {"2007-11-15T17:00", "2007-11-15T17:01"},
		"2007-11-13T09:00Z/2008":             {"2008-12-31", "2009"},
		"2007-03-01 13:00Z/2008-05-11 15:30": {"2008-05-11T15:30", "2008-05-11T15:31"},
		"2020-01-01/P1M":                     {"2020-01-31T23:59", "2020-02"},
		"2020-01-01T12:00/P1DT1,5H":          {"2020-01-02T13:29", "2020-01-02T13:30"},
		"2020-05-02/2019-01-01":              {"2020-05-02T12:00", "2020-05-03"},
		"2020-05-02/..":                      {"9999"},
	} {
		s := stateOf(t, on(date))
		matches := func(from, to string) bool { return compile(t, having(During(from, to))).Match([]byte("a"), s) }
		if !matches(ends[0], "") || ends[1] != "" && matches(ends[1], "") {
			t.Errorf("%s does not end between %q", date, ends)
		}
		if !matches("", "2022") || matches("", "1900") {
			t.Errorf("%s starts at the wrong time", date)
		}
	}
}

func TestDuringWithoutADate(t *testing.T) {
	for _, member := range []string{"", on("spring"), `"eventDate":true`} {
		if !compile(t, having(During("2020", "2021"))).Match([]byte("a"), stateOf(t, member)) {
			t.Errorf("a record with %q is left out", member)
		}
	}
}

func TestDuringRefuses(t *testing.T) {
	for _, text := range []string{"_during=2020", During("2021", "2020"), During("May", ""), During("", "2020/2021/x")} {
		if _, err := Compile(having(text)); !errors.Is(err, op.ErrBadInput) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
