package dwc

import (
	"io"
	"strings"
	"testing"

	"tidewater/test/knownbug"
)

const (
	threeFish    = "occurrenceID|scientificName|individualCount a|Cod|4 b|Ling|7 c|Hake|12 "
	threeSpecies = "scientificName|individualCount Cod|4 Ling|7 Hake|12 "
	threeWhales  = "occurrenceID|eventDate|individualCount Moby|2020-01-01|4 Flo|2020-01-02|7 Bo|2020-01-03|12 "
)

func TestStatistics(t *testing.T) {
	for name, c := range map[string]struct{ rows, refused string }{
		"before_a_record":     {threeFish + "SD||4.04 d|Cod|1", "SD"},
		"before_all_records":  {"occurrenceID|scientificName|individualCount Max||4 a|Cod|4", "Max"},
		"among_names":         {threeSpecies + "SD|4.0 Sole|1", "SD"},
		"no_names":            {threeWhales + "SD||4.04 Jo|2020-01-04|1", "SD"},
		"no_names_and_a_date": {threeWhales + "Max|2020-01-03|12", "Max"},
		"only_ids":            {"occurrenceID|individualCount Moby|1 Max|1", "Max"},
		"unknown_sum":         {threeFish + "Yhteensä||23 d|Cod|1", "Yhteensä"},
		"unknown_mean":        {threeFish + "Keskiarvo||7.7", "Keskiarvo"},
		"finnish_median":      {threeSpecies + "Mediaani|7", "Mediaani"},
		"unknown_and_undated": {"scientificName|eventDate|individualCount Cod|2020|4 Ling|2020|7 Hake|2020|12 Miðgildi||7", "Miðgildi"},
		"unknown_among_names": {threeSpecies + "合計|23", "合計"},
		"unknown_among_codes": {"occurrenceID|scientificName|individualCount h1|Cod|4 h2|Ling|7 Skew||0.1 h3|Cod|1", "Skew"},

		"unnamed_record":      {threeFish + "d||5", ""},
		"unnamed_code":        {"occurrenceID|scientificName|individualCount h1|Cod|4 h2|Ling|7 h3||11", ""},
		"sum_by_chance":       {threeSpecies + "Sole|23 Dab|1", ""},
		"small_sum_by_chance": {"scientificName|individualCount Cod|1 Ling|1 Hake|1 Sole|3", ""},
		"code_of_a_species":   {threeSpecies + "MAX|5 Sole|1", ""},
		"whale_called_max":    {threeWhales + "Max|2020-01-04|1", ""},
		"said_to_be_a_record": {"occurrenceID|individualCount|basisOfRecord Moby|1| Max|1|HumanObservation", ""},
	} {
		rows := strings.Fields(c.rows)
		for file, content := range tablesOf(t, rows...) {
			t.Run(name+"/"+file, func(t *testing.T) {
				if c.refused != "" {
					refused(t, file, content, Options{}, `"`+c.refused+`" may be a record, or a statistic`)
				} else if got, _ := converted(t, writeFile(t, file, content), Options{}); len(got) != len(rows)-1 {
					t.Errorf("got %s", got)
				}
			})
		}
	}
}

func TestStatistics_last_species_is_the_sum_by_chance(t *testing.T) {
	text := "scientificName,individualCount\nGadus morhua,4\nMolva molva,7\nAbra alba,12\nSolea solea,23\n"
	if got, _ := converted(t, writeFile(t, "a.csv", text), Options{}); len(got) != 4 {
		t.Errorf("got %s", got)
	}
}

func TestKnownBugAStatisticThatLooksLikeAnyRowIsARecord(t *testing.T) {
	knownbug.Expect(t, "the median is a record", func(t *testing.T) {
		text := tablesOf(t, strings.Fields(threeSpecies+"Miðgildi|7")...)["a.csv"]
		if sum, err := Convert(t.Context(), writeFile(t, "a.csv", text), Options{}, io.Discard); err == nil && sum.Checked != 3 {
			t.Error("the median is a record")
		}
	})
}
