package ask_test

import (
	"io"
	"slices"
	"testing"

	. "tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/importer/importertest"
	"tidewater/internal/model/record"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

// Up to folder version 5, an import stored only each record's event and that event's parent.
// withOldImport returns a station with rows that name only their event and its parent, as folder version 5 wrote them.
func withOldImport(t *testing.T) *TestPeer {
	station := NewFleet(t, 1, 4).Stations[0]
	row := func(doc string) record.Edit {
		e := Must(new(record.Parser).Doc([]byte(doc)))
		e.Op = record.Import
		return e
	}
	importertest.OldCommit(t, station.Core().DB, head.NewMarkedWriter,
		row(`{"occurrenceID":"of-haul","eventID":"haul","parentEventID":"station"}`),
		row(`{"occurrenceID":"of-station","eventID":"station","parentEventID":"cruise"}`))
	station.MustSync()
	return station
}

func TestEvent_tellsOfOlderImportsUnderIt(t *testing.T) {
	t.Parallel()
	r := Must(withOldImport(t).Query(Patient, Query{Filter: Filter{Event: "cruise"}}, io.Discard))
	if got := unjudgedOf(r.Unjudged); got != "split_event 1 [station]" {
		t.Errorf("it says %q", got)
	}
}

func TestKnownBugAHigherEventMissesOlderImports(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the cruise has \[of-station\],`, func(t *testing.T) {
		got, want := idsOf(Must(withOldImport(t).Ask(Patient, Query{Filter: Filter{Event: "cruise"}}))), []string{"of-haul", "of-station"}
		if !slices.Equal(got, want) {
			t.Errorf("the cruise has %v, want %v", got, want)
		}
	})
}
