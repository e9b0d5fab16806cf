package roundtrip_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
)

const idField, latitude, longitude = "occurrenceID", "decimalLatitude", "decimalLongitude"

// A doc is a record, or some of its fields. Its numbers are json.Number, and nil removes a field.
type doc = map[string]any

// A story is what people do in one round trip.
type story struct {
	odd     bool // the records have values that no tidy table has
	records []doc
	meant   map[string]doc // the cells that are changed in the sheet, by id
	later   map[string]doc // what others write after the export
}

// A column deals the values of one field.
type column struct {
	name     string
	ordinary func(r *rand.Rand) any
	odd      []any
}

func number(format string, a ...any) any { return json.Number(fmt.Sprintf(format, a...)) }

func oneOf(values ...any) func(*rand.Rand) any {
	return func(r *rand.Rand) any { return values[r.IntN(len(values))] }
}

func day(r *rand.Rand) any {
	return fmt.Sprintf("%d-%02d-%02d", 2015+r.IntN(8), 1+r.IntN(12), 1+r.IntN(28))
}

func clock(r *rand.Rand) any {
	return fmt.Sprintf("%02d:%02d:%02d", r.IntN(24), r.IntN(60), r.IntN(60))
}

var columns = []column{
	{"scientificName", oneOf("Gadus morhua", "Abra alba", "Molva molva"), []any{"Gadus morrhua ", "Abra  alba", "Abra\u00a0sp."}},
	{"eventDate", day, []any{"2021-03", "2019", "1965-07-04", "1887-05-06", "25/12/2020", "2020-05-05T10:11:42", "2020-05-05 10:11",
		"2020-05-05T10:11:42+02:00", "2020-05-05T00:00:00", "2021-03-04/2021-03-06", "spring", "14 Mar 2021"}},
	{latitude, func(r *rand.Rand) any { return number("%.5f", 50+10*r.Float64()) },
		[]any{number("55.123456789012345"), number("55.50"), number("55"), number("55.125")}},
	{longitude, func(r *rand.Rand) any { return number("%.5f", -5+10*r.Float64()) },
		[]any{number("0.30000000000000004"), number("0.00001"), number("-3.0")}},
	{"individualCount", func(r *rand.Rand) any { return number("%d", 1+r.IntN(2000)) }, []any{number("100000"), "+5", "many", "3"}},
	{"minimumDepthInMeters", func(r *rand.Rand) any { return number("%.1f", 200*r.Float64()) },
		[]any{number("1.125"), "12,5", number("1200"), "30 m"}},
	{"sex", oneOf("male", "female", "undetermined"), []any{"NA", "null", "F"}},
	{"eventTime", clock, []any{"10:30", "9:05", "22:30:15.25", "10:30Z", "dawn"}},
	{"catalogNumber", func(r *rand.Rand) any { return fmt.Sprint(100 + r.IntN(900)) },
		[]any{"007", "0012", "12345678901234567890", "37E5", "1.10"}},
	{"locality", oneOf("Tromsø", "Łeba", "Dogger Bank, north", `The "Hole"`, "Baía"), []any{"two\nlines", " Mull", "鱈場"}},
	{"water temp (°C)", func(r *rand.Rand) any { return number("%.2f", 20*r.Float64()) }, []any{"4.50", number("-1.5"), "cold"}},
	{"tagged", oneOf(true, false), []any{"true", "T", "yes"}},
	{"remarks", oneOf("net torn", "calm", "see log; page 3"), []any{"=1+1", "-dead", "25%", "1-2", "3/4", "+4712345678", "#N/A"}},
	{"countryCode", oneOf("NO", "GB", "PL"), []any{"NA"}},
	{"EW", nil, []any{"W", "E"}},
	{"Habitat", nil, []any{"mud", "sand"}},
	{"measurements", nil, []any{[]any{doc{"measurementType": "length", "measurementValue": number("41.50")}}}},
}

func newStory(seed uint64) story {
	r := rand.New(rand.NewPCG(seed, 0))
	s := story{odd: seed%2 == 1}
	for i := range 10 + r.IntN(15) {
		record := doc{idField: fmt.Sprintf("haul-%02d", i)}
		for _, c := range columns {
			placed := c.name == latitude || c.name == longitude
			if s.odd && r.IntN(3) == 0 {
				record[c.name] = oneOf(c.odd...)(r)
			} else if c.ordinary != nil && (placed || i == 0 || r.IntN(8) > 0) {
				record[c.name] = c.ordinary(r)
			}
		}
		s.records = append(s.records, record)
	}
	s.meant, s.later = s.edits(r, 3+r.IntN(8), false), s.edits(r, 10+r.IntN(20), true)
	return s
}

// edits falls on the first few records, so that the sheet's and the later ones often meet.
func (s story) edits(r *rand.Rand, n int, removes bool) map[string]doc {
	edits := map[string]doc{}
	usual := slices.DeleteFunc(slices.Clone(columns), func(c column) bool { return c.ordinary == nil })
	for range n {
		record, c := s.records[r.IntN(6)], usual[r.IntN(len(usual))]
		id, value := record[idField].(string), c.ordinary(r)
		if removes && c.name != latitude && c.name != longitude && r.IntN(5) == 0 {
			value = nil
		}
		if was := fmt.Sprint(record[c.name]); fmt.Sprint(value) == was || was == "T" && value == true {
			continue
		}
		if edits[id] == nil {
			edits[id] = doc{}
		}
		edits[id][c.name] = value
	}
	return edits
}
