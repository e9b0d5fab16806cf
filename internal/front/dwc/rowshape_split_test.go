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
		"h5,Cod,calm\nh6,Cod,calm,2020-05-05,55.2\n", // which may be sound
	} {
		refused(t, "a.csv", table+split, Options{}, "line 6: this row seems to go on")
	}
	const names = "scientificName,locality,recordedBy\nCod,Oban,Ann\nLing,Mull\nCod,Oban,Ann\nHake,Mull\nCod,Oban,Ann\n"
	refused(t, "a.csv", names+"Sole,North\nUist,Ann\n", Options{}, "line 7: this row seems to go on")
	for _, sound := range []string{table, names, table + "h5,Cod,,2020-05-05\nh6,Cod\n"} {
		if got, _ := converted(t, writeFile(t, "a.csv", sound), Options{}); len(got) != strings.Count(sound, "\n")-1 {
			t.Errorf("%q gave %q", sound, got)
		}
	}
}
