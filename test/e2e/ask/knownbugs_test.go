package ask_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	. "tidewater"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// stationWith returns one whose records have the ids 0, 1 and so on, and the given fields.
func stationWith(t *testing.T, records ...string) *TestPeer {
	station := NewFleet(t, 1, 4).Stations[0]
	for i, fields := range records {
		station.MustCommit(fmt.Sprintf(`{"op":"put","doc":{"occurrenceID":"%d",%s}}`, i, fields))
	}
	return station
}

// searchIsWrong expects a search neither to be refused nor to find just the ids that it should.
func searchIsWrong(t *testing.T, filter Filter, want string, records ...string) {
	t.Parallel()
	knownbug.Expect(t, "it finds", func(t *testing.T) {
		lines, err := stationWith(t, records...).Ask(Patient, Query{Filter: filter})
		if errors.Is(err, ErrBadInput) {
			return
		}
		var ids []string
		for _, line := range Must(lines, err) {
			ids = append(ids, gjson.Get(line, "occurrenceID").Str)
		}
		if slices.Sort(ids); strings.Join(ids, " ") != want {
			t.Errorf("it finds %q, and not %q", ids, want)
		}
	})
}

// summaryIsWrong expects a summary neither to be refused nor to be one line with the right value at a path.
func summaryIsWrong(t *testing.T, q SummaryQuery, path, want string, records ...string) {
	t.Parallel()
	knownbug.Expect(t, "the summary is", func(t *testing.T) {
		var out bytes.Buffer
		_, err := stationWith(t, records...).Summary(Patient, q, &out)
		if errors.Is(err, ErrBadInput) {
			return
		}
		Check(t, err)
		if strings.Count(out.String(), "\n") != 1 || gjson.Get(out.String(), path).String() != want {
			t.Errorf("the summary is %s", &out)
		}
	})
}

func TestKnownBugASummarySplitsANameThatFiltersJoin(t *testing.T) {
	summaryIsWrong(t, SummaryQuery{By: []string{"scientificName"}}, "records", "2",
		`"scientificName":"Gadus morhua"`, `"scientificName":"Gadus\u00a0morhua"`)
}

func TestKnownBugASpeciesMissesALetterWithOneOfTwoAccentsLoose(t *testing.T) {
	searchIsWrong(t, Filter{Species: []string{"Mola nova Nguy\u1ec5n"}}, "0 1",
		`"scientificName":"Mola nova Nguy\u1ec5n"`, `"scientificName":"Mola nova Nguy\u00ea\u0303n"`)
}

func TestKnownBugNoMarginLeavesOutNamesWithOddSpaces(t *testing.T) {
	searchIsWrong(t, Filter{Species: []string{"Gadus morhua"}, Where: []string{"_margin=none"}}, "0 1",
		`"scientificName":"Gadus morhua"`, `"scientificName":"Gadus\u00a0morhua"`)
}
