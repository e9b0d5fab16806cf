package dwc

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

// nccsvOf returns the rows of a table with some metadata.
func nccsvOf(metadata string, table ...string) []string {
	return slices.Concat([]string{"*GLOBAL*|Conventions|NCCSV-1.2"}, strings.Split(metadata, "\n"), []string{"*END_METADATA*"}, table, []string{"*END_DATA*"})
}

func TestNCCSV(t *testing.T) {
	for name, c := range map[string][4]string{ // metadata, headings, cells, fields
		"ranges": {"decimalLatitude|actual_range|55.5d|56d", "year|decimalLatitude", "2020|55.5", `"year":2020,"eventDate":"2020","decimalLatitude":55.5`},
		"long":   {strings.Repeat("sex|comment|x\n", 2*maxAbove) + "sex|long_name|Sex", "sex", "male", `"sex":"male"`},
		"units": {"maximumDepthInMeters|units|ft\ndecimalLongitude|units|degrees_west\ndecimalLatitude|units|degrees_north",
			"maximumDepthInMeters|decimalLongitude|decimalLatitude", "100|3.5|55", `"maximumDepthInMeters":30.48,"decimalLongitude":-3.5,"decimalLatitude":55`},
		"elapsed": {"eventDate|*DATA_TYPE*|double\neventDate|units|seconds since 1970-01-01T00:00:00Z\neventDate|calendar|gregorian",
			"eventDate", "1.615716E9", `"eventDate":"2021-03-14T10:00:00Z"`},
		"iso":     {"eventDate|*DATA_TYPE*|String\neventDate|units|yyyy-MM-dd'T'HH:mm:ssZ", "eventDate", "2021-03-04T10:00:00Z", `"eventDate":"2021-03-04T10:00:00Z"`},
		"pattern": {"eventDate|*DATA_TYPE*|String\neventDate|units|M/d/yyyy", "eventDate", "3/4/2021", `"eventDate":"2021-03-04"`},
		"zone":    {"eventDate|*DATA_TYPE*|String\neventDate|time_zone|Zulu", "eventDate", "2020-12-31T20:00:00", `"eventDate":"2020-12-31T20:00:00"`},
		"another_zone": {"eventDate|*DATA_TYPE*|String\neventDate|time_zone|America/Los_Angeles", "eventDate", "2020-12-31T20:00:00",
			`"eventDate":"2020-12-31T20:00:00-08:00"`},
		"upwards": {"minimumDepthInMeters|positive|up\nmaximumDepthInMeters|positive|down", "minimumDepthInMeters|maximumDepthInMeters", "-30|40",
			`"minimumDepthInMeters":30,"maximumDepthInMeters":40`},
		"scalars": {"scientificName|*SCALAR*|Gadus morhua\nminimumDepthInMeters|*SCALAR*|10.0f\nminimumDepthInMeters|units|fathoms", "sex", "male",
			`"sex":"male","scientificName":"Gadus morhua","minimumDepthInMeters":18.288`},
		"missing": {"individualCount|*DATA_TYPE*|byte\nindividualCount|_FillValue|127b\nsst|*DATA_TYPE*|float\nsst|missing_value|-9f|99f\npH|*DATA_TYPE*|double",
			"individualCount|sst|pH|sex", "127|99.0|NaN|male", `"sex":"male"`},
		"longs": {"individualCount|*DATA_TYPE*|long\ntag|*DATA_TYPE*|ulong\ntag|_FillValue|18446744073709551615uL\nsize|*DATA_TYPE*|String",
			"individualCount|tag|size", "12L|18446744073709551614uL|12L", `"individualCount":12,"tag":"18446744073709551614","size":"12L"`},
		"escapes": {"locality|*DATA_TYPE*|String\nflag|*DATA_TYPE*|char", "locality|flag|path", `Troms\u00F8|'\u20AC'|c:\data`,
			`"locality":"Tromsø","flag":"€","path":"c:\\data"`},
	} {
		t.Run(name, func(t *testing.T) {
			rows := append(nccsvOf(c[0], "occurrenceID|"+c[1], "a|"+c[2]), "Checked by the mate")
			wantInEachTable(t, rows, `{"occurrenceID":"a",`+c[3]+`}`)
		})
	}
	for want, rows := range map[string][]string{
		"packed by scale_factor":      nccsvOf("depth|scale_factor|0.1f", "occurrenceID|depth", "a|55"),
		"leaves its unit unclear":     nccsvOf("depth|units|dbar", "occurrenceID|depth", "a|55"),
		"can't be read as days":       nccsvOf("eventDate|units|days since 2015-01-01\neventDate|calendar|360_day", "occurrenceID|eventDate", "a|55"),
		"comes after *END_DATA*":      append(nccsvOf("year|units|1", "occurrenceID|year", "a|2020"), "b|2021"),
		"without the line *END_DATA*": nccsvOf("year|units|1", "occurrenceID|year", "a|2020")[:5],
		`the time_zone "Ship"`:        nccsvOf("eventDate|time_zone|Ship", "occurrenceID|eventDate", "a|2020-12-31T20:00:00"),
		"no line *END_METADATA*":      {"*GLOBAL*|Conventions|NCCSV-1.2", "occurrenceID|year", "a|2020"},
	} {
		for file, content := range tablesOf(t, rows...) {
			refused(t, file, content, Options{}, want)
		}
	}
}

func TestNCCSV_ChangesNoMadeID(t *testing.T) {
	id := func(rows ...string) string {
		got, _ := converted(t, writeFile(t, "a.csv", tablesOf(t, rows...)["a.csv"]), Options{})
		return gjson.Get(got[0], "occurrenceID").Str
	}
	table := []string{"scientificName|decimalLatitude", `Gadus m\u00F8rhua|99`}
	const metadata = "eventDate|*SCALAR*|2020-05-01\nscientificName|*DATA_TYPE*|String\ndecimalLatitude|*DATA_TYPE*|double\ndecimalLatitude|_FillValue|99d"
	if got, want := id(nccsvOf(metadata, table...)...), id(table...); got != want {
		t.Errorf("the id is %q, and without the metadata %q", got, want)
	}
}
