package dwc

import (
	"fmt"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
)

func TestUpdateOfEvents(t *testing.T) {
	const event, station, cruise = "eventID", "parentEventID", "higherEventIDs"
	hauled := func(id string, haul, n int) string {
		return fmt.Sprintf(`{"occurrenceID":%q,"eventID":"H%d","parentEventID":"S%d","higherEventIDs":["C%[3]d"]}`, id, haul, n)
	}
	start := func(t *testing.T) (desk, string) {
		d := newDesk(t, hauled("a", 1, 1), hauled("b", 2, 2))
		sheet, _ := d.export(export.CSV)
		return d, sheet
	}
	t.Run("renumbered", func(t *testing.T) {
		d, sheet := start(t)
		for range 2 {
			d.update("a.csv", sheet, "H1", "H2", "H2", "H3")
			d.want(event, `"H2"|"H3"`)
			d.want(station, `"S1"|"S2"`)
			d.want(cruise, `["C1"]|["C2"]`)
		}
	})
	for name, content := range map[string]string{"a.ndjson": hauled("a", 2, 1), "a.csv": "occurrenceID,eventID,parentEventID\na,H2,S1\n"} {
		t.Run("given_by_"+name, func(t *testing.T) {
			d, _ := start(t)
			d.update(name, content)
			d.want(station, `"S1"|"S2"`)
			d.want(cruise, `["C1"]|["C2"]`)
		})
	}
	t.Run("moved_and_then_renamed", func(t *testing.T) {
		d, sheet := start(t)
		if r := d.update("a.csv", sheet, "H1", "H2"); !strings.Contains(r.Summary.String(), "it follows the event") {
			t.Error(r.Summary)
		}
		d.want(cruise, `["C2"]|["C2"]`)
		d.update("a.csv", sheet, "H1", "H9")
		d.want(cruise, `["C1"]|["C2"]`)
		d.wantConflicts("")
	})
	t.Run("moved_among_imported_records", func(t *testing.T) {
		d := newDesk(t, `{"occurrenceID":"c"}`)
		_, err := Import(t.Context(), d, writeFile(t, "a.ndjson", hauled("a", 1, 1)+"\n"+hauled("b", 2, 2)), tidewater.ImportOptions{}, Options{})
		must(t, err)
		d.update("b.csv", "occurrenceID,sex\nb,male\n")
		sheet, _ := d.export(export.CSV)
		d.update("a.csv", sheet, "H1", "H2")
		d.want(cruise, `["C2"]|["C2"]|`)
	})
	t.Run("moved_back", func(t *testing.T) {
		d, sheet := start(t)
		d.update("a.csv", sheet, "H1", "H2")
		_, err := d.try("a.csv", sheet, tidewater.ImportOptions{Edited: event}, Options{})
		must(t, err)
		d.want(station, `"S1"|"S2"`)
		d.want(cruise, `["C1"]|["C2"]`)
	})
	t.Run("station_renamed", func(t *testing.T) {
		d, sheet := start(t)
		d.update("a.csv", sheet, "S1", "S9")
		d.want(station, `"S9"|"S2"`)
		d.want(cruise, `["C1"]|["C2"]`)
	})
	t.Run("into_a_renamed_station", func(t *testing.T) {
		d, sheet := start(t)
		d.update("a.csv", sheet, "S2", "S9", "H1", "H2")
		d.want(station, `"S9"|"S9"`)
		d.want(cruise, `["C2"]|["C2"]`)
	})
	t.Run("that_are_numbers", func(t *testing.T) {
		d := newDesk(t, `{"occurrenceID":"a","eventID":1,"parentEventID":10}`, `{"occurrenceID":"b","eventID":2,"parentEventID":20}`)
		d.update("a.csv", "occurrenceID,eventID\na,2\n")
		d.want(station, "20|20")
	})
	t.Run("again_after_a_rename", func(t *testing.T) {
		d, sheet := start(t)
		d.update("a.csv", sheet, "S1", "S2")
		d.patch("a", `"eventID":"H9"`)
		d.update("a.csv", sheet, "S1", "S8")
		d.want(event, `"H9"|"H2"`)
		d.want(station, `"S8"|"S2"`)
		d.wantConflicts("")
	})
	t.Run("after_a_later_move", func(t *testing.T) {
		d, sheet := start(t)
		d.patch("a", `"parentEventID":"S3","higherEventIDs":["C3"]`)
		if r := d.update("a.csv", sheet, "H1", "H2"); r.Contested != 1 || strings.Contains(r.Summary.String(), "later edit stays") {
			t.Errorf("it counts %+v, and says %s", r.ImportCounts, r.Summary)
		}
		d.wantConflicts(station + " " + cruise)
	})
}
