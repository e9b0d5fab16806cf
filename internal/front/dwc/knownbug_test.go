package dwc

import (
	"regexp"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/front/export"
	"tidewater/internal/front/terms"
	"tidewater/test/knownbug"
)

func expectBugs(t *testing.T, bugs map[string]fileCase) {
	for name, b := range bugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "it gives: .*"+regexp.QuoteMeta(b.wrong), b.check)
		})
	}
}

func TestKnownBugALastRowThatIsMendedInTwoThingsCountsTwice(t *testing.T) {
	knownbug.Expect(t, "has 4 records", func(t *testing.T) {
		d := newDesk(t)
		d.mustBring(logOfThree, Options{})
		_, _ = d.bring(strings.Replace(logOfThree, "alba,2020", "nitida,2021", 1), tidewater.ImportOptions{}, Options{})
		d.wantCount(tidewater.Filter{}, 3)
	})
}

func TestKnownBugSomeRowsDoNotGetTheNameOfTheirDataset(t *testing.T) {
	knownbug.Expect(t, "has 0 records", func(t *testing.T) {
		d, table := newDesk(t), "occurrenceID,datasetName,datasetID,datasetKey\na,,,\n"
		d.mustBring(table, Options{})
		d.mustBring(table+"b,x,y,z\n", Options{Dataset: "Skua"})
		d.wantCount(tidewater.Filter{Dataset: []string{"Skua"}}, 2)
	})
}

func TestKnownBugACSVExportGivesEachRecordEveryCredit(t *testing.T) {
	knownbug.Expect(t, "the licence is", func(t *testing.T) {
		d, again := newDesk(t), desk{newPeer(t), t}
		for id, licence := range map[string]string{"a": "CC0", "b": "CC-BY-NC"} {
			d.mustBring("occurrenceID\n"+id+"\n", Options{Credit: tidewater.Credit{Licence: licence}})
		}
		sheet, _ := d.export(export.CSV)
		again.mustBring(sheet, Options{})
		if _, origins := again.backUp(tidewater.Filter{IDTo: "b"}); origins[0].Licence != "CC0" {
			t.Errorf("the licence is %q", origins[0].Licence)
		}
	})
}

func TestKnownBugAMovedRecordComesBackFromAnArchiveWithoutItsOldMeasurement(t *testing.T) {
	knownbug.Expect(t, "the catch is in 1 records, and was in 2", func(t *testing.T) {
		d, again := newDesk(t), desk{newPeer(t), t}
		_, err := Import(t.Context(), d, writeFile(t, "o.csv", "occurrenceID,eventID\na,H1\nb,H1\n"), tidewater.ImportOptions{}, Options{
			Measurements: writeFile(t, "m.csv", "eventID,measurementValue\nH1,500\n"),
		})
		must(t, err)
		d.commit(`{"op":"patch","id":"a","set":{"eventID":"H9"}}`)
		path, _, _ := archived(t, d.Peer, export.Publication{})
		_, err = Import(t.Context(), again, path, tidewater.ImportOptions{}, Options{})
		must(t, err)
		catches := func(d desk) int { return strings.Count(d.values(terms.MeasurementsField), `"measurementValue":500`) }
		if catches(again) != catches(d) {
			t.Errorf("the catch is in %d records, and was in %d", catches(again), catches(d))
		}
	})
}
