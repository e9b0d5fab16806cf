package dwc

import (
	"strings"
	"testing"
)

func TestSplitRows_amongShortOnes(t *testing.T) {
	const table = "occurrenceID,scientificName,remarks,eventDate,decimalLatitude,individualCount,locality\n" +
		"h1,Cod,calm,2020-05-05,55.1,1,Oban\nh2,Cod,calm,2020-05-05,55.1\nh3,Cod,,2020-05-05\nh4,Cod,,2020-05-05,55.1,1\n"
	for _, split := range []string{
		"h5,Cod,net torn\nthen mended,2020-05-05,55.2,2,Oban\n",
		"h5,Cod,net torn\nthen mended,2020-05-05,55.2\n",
		"h5\nagain,Cod,calm,2020-05-05,55.2,2,Oban\n",
		"h5,Cod,net\ntorn\nthen mended,2020-05-05,55.2,2,Oban\n",
		"h5,Cod,,2020-05-05,55.2,2,North of\nOban\n",
	} {
		refused(t, "a.csv", table+split, Options{}, "line 6: this row seems to go on")
	}
	for _, short := range []string{"h5,Cod,calm\nh6,Cod,calm,2020-05-05,55.2\n", "h5,Cod\nh6,Cod,calm,spring\n", "h5,Cod\nh6\n"} {
		if got, _ := converted(t, writeFile(t, "a.csv", table+short), Options{}); len(got) != strings.Count(table+short, "\n")-1 {
			t.Errorf("%q gave %q", short, got)
		}
	}
}

func TestKnownBugASplitRowWhoseHalvesLookLikeRowsIsTwoRecords(t *testing.T) {
	const table = "scientificName,locality,recordedBy\nCod,Oban,Ann\nLing,Mull\nCod,Oban,Ann\nHake,Mull\nCod,Oban,Ann\nSole,North\nUist,Ann\n"
	expectBugs(t, map[string]fileCase{"only_names": {got: givenCSV(table).gives("#"), want: "6", wrong: "7", mayRefuse: true}})
}
