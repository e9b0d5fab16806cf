package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
)

// sighting returns the fields of a record in the east, which the boats don't hold.
func sighting(name string, latitude float64, day int) string {
	return fmt.Sprintf(`"scientificName":%q,"decimalLatitude":%g,"decimalLongitude":100,"eventDate":"2020-03-%02d"`, name, latitude, day)
}

// counted returns a table whose ids count from a number.
func counted(from int, fields ...string) (docs []string) {
	for i, f := range fields {
		docs = append(docs, Doc(strconv.Itoa(from+i), f))
	}
	return docs
}

// templated returns a table whose ids are a format's for 1, 2, 3 and so on.
func templated(format string, fields ...string) (docs []string) {
	for i, f := range fields {
		docs = append(docs, Doc(fmt.Sprintf(format, i+1), f))
	}
	return docs
}

// varied returns a table with a row for each of some values, which a function makes into its fields.
func varied(format string, row func(int) string, values []int) []string {
	var fields []string
	for _, v := range values {
		fields = append(fields, row(v))
	}
	return templated(format, fields...)
}

// drawn returns n values, each one of so many kinds.
func drawn(seed uint64, n, kinds int) (values []int) {
	for dice := rand.New(rand.NewPCG(seed, 0)); len(values) < n; {
		values = append(values, dice.IntN(kinds))
	}
	return values
}

func species(v int) string { return sighting(fmt.Sprint("Species ", v), 60, 1) }
func site(v int) string    { return sighting("Cod", 1+float64(v)/1e5, 1) }
func day(v int) string     { return sighting("Cod", 60, 1+v) }

const longID = "north-sea-demersal-trawl-survey-sample-%d"

func TestTablesThatShareIDs(t *testing.T) {
	cod, krill := sighting("Cod", 60, 1), sighting("Krill", -60, 2)
	times := func(n int, fields string) []string { return slices.Repeat([]string{fields}, n) }
	under := func(id, fields string) []string { return []string{Doc(id, fields)} }
	const uuid = "0b5e6a1c-7d0e-4c57-9d53-0d1f6f1a2b3c"
	stories := map[string]story{}
	for name, c := range map[string]struct {
		first, second []string
		as            options
		differsIn     string // if it is refused
	}{
		"all_differs": {first: counted(1, cod), second: counted(1, krill), differsIn: "name, position and date"},
		"one_species": {first: counted(1, cod), second: counted(1, sighting("Cod", 61, 2)), differsIn: "position and date"},
		"one_day":     {first: under("obs-1", cod), second: under("obs-1", sighting("Ling", 61, 1)), differsIn: "name and position"},
		"two_samples": {first: counted(1, cod+`,"individualCount":1`), differsIn: "name and count",
			second: counted(1, sighting("Ling", 60, 1)+`,"individualCount":2`)},
		"one_institution": {first: one(cod + `,"institutionCode":"a"`), second: one(krill + `,"institutionCode":"a"`), differsIn: "name"},
		"name_added":      {first: one(cod), second: one(krill + `,"datasetID":"a"`), differsIn: "name"},
		"unmapped_columns": {first: counted(1, `"scientificName":"Cod","lat":"60"`), second: counted(1, `"scientificName":"Krill","lat":"-60"`),
			differsIn: "name and other fields"},
		"one_site_in_another_year": {first: counted(1, times(10, cod)...), differsIn: `"9" differs in name and date`,
			second: counted(1, append(times(8, sighting("Cod", 60, 2)), times(2, sighting("Ling", 60, 2))...)...)},
		"one_row_alike_by_chance": {first: counted(1, cod, cod, cod), second: counted(1, cod, krill, krill), differsIn: "(2 records"},

		"long_ids_that_count": {first: templated(longID, cod, cod), second: templated(longID, krill, krill), differsIn: "(2 records"},
		"urns_that_count": {first: templated("urn:a:%012d:fish", cod, cod, cod), differsIn: "position and date",
			second: templated("urn:a:%012d:fish", times(3, sighting("Cod", 61, 2))...)},
		"other_names": {first: varied("%d", species, drawn(1, 40, 12)), second: varied("%d", species, drawn(2, 40, 12)),
			differsIn: `"scientificName" in most`},
		"other_sites": {first: varied(longID, site, drawn(1, 3000, 200)), second: varied(longID, site, drawn(2, 3000, 200)),
			differsIn: `"decimalLatitude" in most`},
		"other_days": {first: varied("a%d", day, slices.Sorted(slices.Values(drawn(1, 60, 10)))), differsIn: `"eventDate" in most of the 60`,
			second: varied("a%d", func(v int) string { return day(v + 10) }, slices.Sorted(slices.Values(drawn(2, 60, 10))))},

		"long_ids_of_a_tiny_file": {first: templated(longID, cod, cod), second: templated(longID, times(2, sighting("Cod", 61, 2))...),
			differsIn: `"decimalLatitude", "eventDate"`},

		"long_ids_with_signs_and_names": {first: templated(longID, times(8, cod)...),
			second: templated(longID, append(times(5, sighting("Cod", -60, 1)), krill, krill, krill)...)},
		"uuids": {first: templated(uuid[:35]+"%d", cod, cod, cod), second: templated(uuid[:35]+"%d", krill, krill, krill)},
		"every_name_renamed": {differsIn: "in most", first: varied("%d", species, drawn(1, 40, 12)),
			second: varied("%d", func(v int) string { return species(v + 1) }, drawn(1, 40, 12))},
		"every_site_rounded": {differsIn: "in most", first: varied("%d", site, drawn(1, 60, 30)),
			second: varied("%d", func(v int) string { return site(100 + v/5) }, drawn(1, 60, 30))},
		"every_day_filled_in":   {differsIn: "in most", first: counted(1, times(40, day(20))...), second: varied("%d", day, drawn(1, 40, 10))},
		"every_fix_taken_again": {differsIn: "in most", first: varied("%d", site, drawn(1, 3000, 1e6)), second: varied("%d", site, drawn(2, 3000, 1e6))},
		"column_sorted_alone": {differsIn: "in most", first: varied("%d", species, slices.Sorted(slices.Values(drawn(1, 60, 12)))),
			second: varied("%d", species, drawn(1, 60, 12))},
		"column_a_row_too_low": {differsIn: "in most", first: varied("%d", species, drawn(1, 60, 12)), second: varied("%d", species, drawn(1, 61, 12)[1:])},
		"few_names_retyped":    {differsIn: "in most", first: varied("%d", species, drawn(1, 15, 6)), second: varied("%d", species, drawn(2, 15, 6))},
		"half_the_names_retyped": {first: varied("%d", species, drawn(1, 80, 12)),
			second: varied("%d", species, append(drawn(1, 40, 12), drawn(2, 40, 12)...))},

		"names":              {first: counted(1, cod, cod), second: counted(1, times(2, sighting("Gadus", 60, 1)+`,"n":1`)...)},
		"signs":              {first: counted(1, cod, cod), second: counted(1, times(2, sighting("Cod", -60, 1))...)},
		"one_thing_in_each":  {first: counted(1, cod, cod), second: counted(1, sighting("Cod", 60, 2), sighting("Ling", 60, 1))},
		"position_and_count": {first: counted(1, cod+`,"individualCount":1`), second: counted(1, sighting("Cod", 61, 1)+`,"individualCount":2`)},
		"one_row_wholly":     {first: counted(1, cod, cod), second: counted(1, cod, krill)},
		"signs_and_one_name": {first: counted(1, times(12, cod)...), second: counted(1, append(times(11, sighting("Cod", -60, 1)), krill)...)},
		"filled_in":          {first: one(`"scientificName":"Cod"`), second: one(krill)},
		"uuid":               {first: under(uuid, cod), second: under(uuid, krill)},
		"urn":                {first: under("urn:catalog:a:b:1", cod), second: under("urn:catalog:a:b:1", krill)},
		"same_dataset_id":    {first: one(cod + `,"datasetID":"a"`), second: one(krill + `,"datasetID":"a"`)},
		"same_given_name":    {first: one(cod), second: one(krill), as: named("a")},
		"saved_by_a_spreadsheet": {second: one(sighting("cod", 60, 2)),
			first: one(`"scientificName":"Cod","decimalLatitude":60.00,"decimalLongitude":100.0,"eventDate":"2020-03-01"`)},
		"read_at_last": {second: one(cod),
			first: one(`"scientificName":"Cod","decimalLatitude":"60°N","decimalLongitude":100,"eventDate":"1/3/2020"`)},
	} {
		stories[name] = func(h *harbour) {
			h.afterABackup(func() { h.bring(h.a, c.as, c.first...) }) // so the commit itself must tell
			o := c.as
			if o.Corrects = c.differsIn != ""; o.Corrects {
				h.refuses(h.a, c.as, op.ErrBadInput, c.differsIn, c.second...)
			}
			h.bring(h.a, o, c.second...)
			shown := h.station.All(h.station.Head())
			for _, doc := range c.second {
				if e := parsed(`{"op":"put","doc":` + doc + `}`); !slices.Equal(e.Fields, parsed(`{"op":"put","doc":`+shown[string(e.ID)]+`}`).Fields) {
					h.Errorf("the atlas shows %s for %s", shown[string(e.ID)], doc)
				}
			}
		}
	}
	stories["table_that_grows_into_anothers_ids"] = func(h *harbour) {
		h.bring(h.a, plain, counted(1, cod, cod, cod)...)
		h.bring(h.a, plain, counted(4, krill)...)
		h.refuses(h.a, plain, op.ErrBadInput, "--id-prefix", counted(1, cod, cod, cod, cod)...)
	}
	stories["row_that_was_corrected_before"] = func(h *harbour) {
		h.bring(h.a, plain, counted(1, cod, cod)...)
		h.bring(h.a, plain, counted(1, cod, cod+`,"n":1`)...)
		h.bring(h.a, plain, counted(1, cod, krill)...)
	}
	stories["row_that_was_only_seen"] = func(h *harbour) {
		named := `,"datasetKey":"a","datasetID":"a","datasetName":"a","institutionID":"a","institutionCode":"a","collectionID":"a","collectionCode":"a"`
		named += `,"individualCount":1` // for the longest fingerprint
		h.correct(Put("1", cod), Put("2", cod+named))
		h.afterABackup(func() { h.bring(h.a, plain, counted(1, cod, cod+named)...) })
		h.refuses(h.a, plain, op.ErrBadInput, "--corrects", counted(1, krill)...)
	}
	stories["joined_end_to_end"] = func(h *harbour) {
		h.bring(h.a, plain, Doc("h1", `"n":1`), Doc("h2", `"n":2`), Doc("h1", `"n":3`), Doc("h2", `"n":4`))
		h.shows([]string{Doc("h1", `"n":1`), Doc("h1#2", `"n":3`), Doc("h2", `"n":2`), Doc("h2#2", `"n":4`)})
	}
	inBothPlaces(t, stories)
}

func TestTablesThatShareIDsWithAnOlderBuilds(t *testing.T) {
	h, cod := newHarbour(t), sighting("Cod", 60, 1)
	h.upgradeWith(held|apart, map[string]string{"h1": cod, "h2": cod, "h3": cod})
	krill := sighting("Krill", -60, 2)
	h.refuses(h.a, plain, op.ErrBadInput, "name, position and date", rows(krill, krill)...)
	h.bring(h.a, plain, rows(cod, krill, sighting("Ling", 60, 1))...)
}
