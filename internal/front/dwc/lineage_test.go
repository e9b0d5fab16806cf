package dwc

import (
	"strings"
	"testing"

	"tidewater"
)

func TestHigherEventsLeaveAnOlderImportUnchanged(t *testing.T) {
	events := writeFile(t, "events.csv", "eventID,parentEventID\nhaul,station\nstation,cruise\ncruise,programme\n")
	var line strings.Builder
	_, err := Convert(t.Context(), writeFile(t, "a.csv", "occurrenceID,eventID\na,haul\n"), Options{Events: events, marked: true}, &line)
	must(t, err)
	if !strings.HasPrefix(line.String(), tidewater.WasPrefix+`{"higherEventIDs":null},`) ||
		!strings.Contains(line.String(), `"higherEventIDs":["cruise","programme"]`) {
		t.Errorf("the line is %s", &line)
	}
}
