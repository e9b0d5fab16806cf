package dwc

import (
	"strings"
	"testing"
)

func TestKnownBugARespeltExportsDatesStayText(t *testing.T) {
	expectBugs(t, map[string]fileCase{
		"in_doubt": {givenCSV("occurrenceID,eventDate,decimalLatitude,_root\n" + `a,3/4/2021,"55,5",` + strings.Repeat("ab", 32) + "\n").
			gives("0.eventDate"), "a refusal", "3/4/2021", true},
	})
}
