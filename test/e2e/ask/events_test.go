package ask_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/importer/importertest"
	"tidewater/internal/model/record"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

const ofHaul, ofStation = `"eventID":"haul","parentEventID":"station"`, `"eventID":"station","parentEventID":"cruise"`

var ofCruise = Filter{Event: "cruise"}

// importAsOfOld commits records as folder version 5 imported them, with only each one's event and that
// event's parent. Their ids count from 0.
func importAsOfOld(t *testing.T, p *TestPeer, records ...string) {
	var rows []record.Edit
	for i, fields := range records {
		rows = append(rows, Must(new(record.Parser).Doc(fmt.Appendf(nil, `{"occurrenceID":"%d",%s}`, i, fields))))
		rows[i].Op = record.Import
	}
	importertest.OldCommit(t, p.Core().DB, atlas.NewMarkedWriter, rows...)
}

func fleetWithAnOlderImport(t *testing.T, records ...string) *Fleet {
	f := NewFleet(t, 1, 4)
	importAsOfOld(t, f.Stations[0], records...)
	f.Stations[0].MustSync()
	return f
}

func TestHigherEvent_isWholeOrRefused(t *testing.T) {
	t.Parallel()
	const linked = `"eventID":"tow","parentEventID":"station","higherEventIDs":["cruise"]`
	for name, c := range map[string]struct {
		want    int
		records []string
	}{
		"by_the_stations_record": {refused, []string{ofHaul, ofStation}},
		"by_another_haul":        {refused, []string{ofHaul, linked}},
		"by_numbers":             {refused, []string{`"eventID":71,"parentEventID":7`, `"eventID":"7","parentEventID":"cruise"`}},
		"in_a_data_set":          {refused, []string{ofHaul + `,"datasetID":"a"`, ofStation + `,"datasetID":"a"`}},
		"all_linked":             {2, []string{linked, ofStation}},
		"another_data_set":       {1, []string{ofHaul + `,"datasetID":"b"`, ofStation + `,"datasetID":"a"`}},
		"another_cruise":         {1, []string{ofHaul + `,"higherEventIDs":["other"]`, ofStation}},
		"a_like_station":         {1, []string{`"eventID":"station","parentEventID":"other"`, ofStation}},
	} {
		t.Run(name, func(t *testing.T) {
			f := fleetWithAnOlderImport(t, c.records...)
			boat := f.Join("boat")
			boat.MustSync()
			for _, p := range []*TestPeer{boat, f.Stations[0]} {
				lines, err := p.Ask(Patient, Query{Filter: ofCruise})
				if c.want == refused && !refusesAPart(err) || c.want != refused && (err != nil || len(lines) != c.want) {
					t.Errorf("it finds %q, %v; want %d", idsOf(lines), err, c.want)
				}
			}
		})
	}
}

func TestEvent_whoseHaulsAreNumberedLikeStations(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	writer, reader, q := f.Join("boat"), f.Join("boat"), Query{Filter: Filter{Event: "1"}}
	Must(writer.Import(Patient, strings.NewReader(`{"occurrenceID":"a","eventID":"2","parentEventID":"1"}
{"occurrenceID":"b","eventID":"3","parentEventID":"2"}`), ImportOptions{}))
	writer.MustCommit(putOf("c", `"eventID":"4","parentEventID":"2"`))
	finds(t, writer, q, "a")
	writer.MustSync()
	reader.MustSync()
	finds(t, reader, q, "a")
	finds(t, f.Stations[0], q, "a")
}

func TestHigherEvent_inEveryCommand(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 4)
	boat := f.Join("boat")
	before := boat.MustSync().Root
	Must(boat.Keep(Patient, ofCruise))
	importAsOfOld(t, boat, ofHaul, ofStation)
	for name, count := range everyCount(boat, before) {
		if n, err := count(ofCruise); !refusesAPart(err) || !strings.Contains(err.Error(), `"station"`) {
			t.Errorf("%s has %d records, %v; want a refusal", name, n, err)
		}
		if n, err := count(Filter{Event: "cruise", StatedOnly: true}); n != 1 || err != nil {
			t.Errorf("%s has %d records that name the cruise, %v", name, n, err)
		}
	}
	f.CutOff(true)
	findsAtSea(t, "as it is kept", boat, ofCruise, "1")
	boat.MustCommit(`{"op":"patch","id":"0","set":{"higherEventIDs":["cruise"]}}`)
	f.CutOff(false)
	finds(t, boat, Query{Filter: ofCruise}, "0", "1")
}

func TestKnownBugAHigherEventMissesOlderImports(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `the cruise has \[1\],`, func(t *testing.T) {
		station := fleetWithAnOlderImport(t, ofHaul, `"eventID":"cruise"`).Stations[0] // whose station has no record of its own
		got, want := idsOf(Must(station.Ask(Patient, Query{Filter: ofCruise}))), []string{"0", "1"}
		if !slices.Equal(got, want) {
			t.Errorf("the cruise has %v, want %v", got, want)
		}
	})
}
