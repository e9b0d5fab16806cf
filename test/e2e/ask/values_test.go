package ask_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
)

// spelt returns a station whose records a, b, ... each have one spelling of a field's value.
func spelt(t *testing.T, field string, spellings ...string) *TestPeer {
	station := NewFleet(t, 1, 4).Stations[0]
	for i, value := range spellings {
		station.MustCommit(putOf(string(rune('a'+i)), `"`+field+`":`+value))
	}
	station.MustSync()
	return station
}

func TestWhere_equalDates(t *testing.T) {
	t.Parallel()
	station := spelt(t, "eventDate", `"2020-03-04T10:00:00Z"`, `"2020-03-04T10:00Z"`, `"2020-03-04T12:00:00+02:00"`, `"2020-03-05"`)
	where := func(operator string) []string {
		return idsOf(Must(station.Ask(Patient, Query{Filter: Filter{Where: []string{"eventDate" + operator + "2020-03-04T10:00:00Z"}}})))
	}
	if same, other := where("="), where("!="); !slices.Equal(same, []string{"a", "b", "c"}) || !slices.Equal(other, []string{"d"}) {
		t.Errorf("= finds %v, and != finds %v, though only d is of another instant", same, other)
	}
}

func TestSummary_equalNumbers(t *testing.T) {
	t.Parallel()
	var groups strings.Builder
	Must(spelt(t, "depth", "10", "10.0", "10.00").Summary(Patient, SummaryQuery{By: []string{"depth"}}, &groups))
	if got := gjson.Get(groups.String(), "..#.records").Raw; got != "[3]" {
		t.Errorf("the groups have %s records, want [3]", got)
	}
}

func TestDiff_otherEscapes(t *testing.T) {
	t.Parallel()
	station := spelt(t, "locality", `"a/b"`)
	before, after := station.MustSync().Root, station.MustCommit(putOf("a", `"locality":"a\/b"`))
	var lines strings.Builder
	Check(t, station.Diff(Patient, before, after, &lines))
	if stat := Must(station.DiffWith(Patient, DiffQuery{From: before, To: after, Stat: true}, &lines)); stat.Changed > 0 || lines.Len() > 0 {
		t.Errorf("the diff counts %d changes, and lists %s; want none", stat.Changed, gjson.Get(lines.String(), "..#.id").Raw)
	}
}
