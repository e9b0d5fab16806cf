package ask_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestSummary_joinsWhatFiltersJoin(t *testing.T) {
	t.Parallel()
	fields := func(text string) string {
		return fmt.Sprintf(`"scientificName":"%s","measurements":[{"measurementType":"prey","measurementValue":"%[1]s"}]`, text)
	}
	boat, station := boatWithout(t, fields(`Alo\u00eb vera`), fields(`Aloe\u0308\u00a0vera`), fields("Alo\u00eb ve\u00adra"))
	for _, key := range []string{"scientificName", "measurement:prey"} {
		for _, p := range []*TestPeer{boat, station} {
			var out bytes.Buffer
			Must(p.Summary(Patient, SummaryQuery{By: []string{key}}, &out))
			if want := `{"` + key + "\":\"Alo\u00eb vera\",\"records\":3}\n"; out.String() != want {
				t.Errorf("the summary is %+q", &out)
			}
		}
	}
}

func TestSpecies_isFoundInEverySpelling(t *testing.T) {
	t.Parallel()
	var edits, want []string
	for i, name := range []string{"Nguy\u1ec5n", "Nguy\u00ea\u0303n", "Nguye\u0302\u0303n", "Nguye\u0302\u00ad\u0303n\u200b"} {
		for j, space := range []string{" ", "\u00a0"} {
			want = append(want, fmt.Sprint("name", i, j))
			edits = append(edits, putOf(want[len(want)-1], `"scientificName":"Mola`+space+`nova `+name+`"`))
		}
	}
	others := []string{"Nguyen", "Nguyf", "Nguy\u00ean", "Nguy\u00eb", "Nguye\u0303\u0302n"}
	for i := range 300 * len(others) { // which set those apart
		edits = append(edits, putOf(fmt.Sprint(i), `"scientificName":"Mola nova `+others[i%len(others)]+`"`))
	}
	f := fleetWith(t, edits...)
	for _, where := range [][]string{nil, {"_margin=none"}} {
		findsEverywhere(t, f, Filter{Species: []string{"Mola nova Nguy\u1ec5n"}, Where: where}, want...)
	}
}

func TestASpeciesIsFetchedWithoutItsGenus(t *testing.T) {
	t.Parallel()
	const genus = 20_000
	records := slices.Repeat([]string{`"scientificName":"Gadus morhua"`, `"scientificName":"Gadus\u00a0morhua"`}, genus/2)
	records[7] = `"scientificName":"Gadus ogac"`
	boat, _ := boatWithout(t, records...)
	for _, f := range []Filter{{Taxon: []string{"gadus ogac"}}, {Species: []string{"Gadus ogac"}}} {
		if r := Must(boat.Query(Patient, Query{Filter: f}, io.Discard)); r.Records != 1 || r.Plan.Entries > genus/5 {
			t.Errorf("%v finds %d, of %d entries that the boat has read", f, r.Records, r.Plan.Entries)
		}
	}
}
