package sync_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
	"tidewater/test/knownbug"
)

const (
	// atlasRecords have about 500 leaves.
	atlasRecords = 16_000
	atlasBytes   = atlasRecords * NoiseBytes
)

// sailedEarlier returns a boat with new rows all over the atlas, which has since moved on.
func sailedEarlier(t *testing.T) (*Fleet, *TestPeer) {
	f := NewFleet(t, 1, 8)
	f.Load(atlasRecords)
	boat := f.Join("boat")
	Must(boat.Import(Patient, Sightings(atlasRecords, atlasRecords+1000), ImportOptions{}))
	f.Stations[0].MustCommit(Patch(0, `"sex":"male"`))
	f.Stations[0].MustSync()
	boat.MustCollect()
	return f, boat
}

func TestQuick_WaitsForItsRootIfThatSavesFetchingTheAtlas(t *testing.T) {
	t.Parallel()
	_, boat := sailedEarlier(t)
	boat.Reopen(Options{CacheBytes: 1})
	boat.MustCollect()
	if r := Must(boat.Sync(Patient, SyncOptions{Quick: true})); !r.Settled || r.Edits != 1000 || r.ReceivedBytes > atlasBytes/4 {
		t.Errorf("%+v", r)
	}
}

func TestAManualBoatFetchesNothingForAnothersSwap(t *testing.T) {
	t.Parallel()
	f, sailed := sailedEarlier(t)
	manual := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	before := manual.Core().Node.ReceivedFrom(f.Stations[0].Core().Self.ID())
	sailed.SyncWith(manual.Addr())
	if got := manual.Core().Node.ReceivedFrom(f.Stations[0].Core().Self.ID()) - before; got > atlasBytes/20 {
		t.Errorf("it has received %d bytes from the shore", got)
	}
	if manual.MustSync(); !f.Stations[0].Has(IDOf(atlasRecords)) {
		t.Error("it has not carried the commit ashore")
	}
}

func TestAKeptAreaStaysReadableAtATagMadeAfterASwap(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(4000)
	boat, other := f.Join("boat"), f.Join("boat")
	Must(boat.Keep(Patient, West))
	Must(other.Keep(Patient, East))
	var id string
	_, err := fmt.Sscanf(Must(other.Ask(Patient, Query{Filter: East}))[0], `{"occurrenceID":%q`, &id)
	Check(t, err)
	f.CutOff(true)
	other.MustCommit(fmt.Sprintf(`{"op":"patch","id":%q,"set":{"sex":"male"}}`, id))
	boat.SyncWith(other.MustServe(ServeOptions{ManualSync: true}).Addr())
	Check(t, other.Close())
	Must(boat.Tag(Hasty, "leg", ""))
	want := Must(boat.Ask(Hasty, Query{Filter: West, Root: "leg"}))
	f.CutOff(false)
	boat.MustSync()
	boat.Reopen(Options{CacheBytes: 1})
	boat.MustCollect()
	f.CutOff(true)
	if got, err := boat.Ask(Hasty, Query{Filter: West, Root: "leg"}); err != nil || !slices.Equal(got, want) {
		t.Errorf("at sea there are %d of %d records, and %v", len(got), len(want), err)
	}
}

func TestRepairFetchesTheKeptAreasOfTaggedRoots(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(1000)
	boat, station := f.Join("boat"), f.Stations[0]
	root := Must(boat.Tag(Patient, "before", ""))
	station.Rewrite(1000, 1)
	boat.MustSync()
	Must(boat.Keep(Patient, West)) // so that it lacks the area at the tag, as after damage
	Must(boat.Repair(Patient))
	answersOffline(f, boat, West, root)
}

func TestKeepAfterASwapAsksOnlyForTheCommitsThatAreNotAboard(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	writer := f.Join("boat")
	writer.MustCommit(Put(1))
	writer.MustSync()
	boat := f.Join("boat")
	writer.MustCommit(Put(2))
	boat.SyncWith(writer.MustServe(ServeOptions{ManualSync: true}).Addr())
	Check(t, writer.Close())
	before := f.Stations[0].Served("runs")
	Must(boat.Keep(Patient, Filter{}))
	if asked := f.Stations[0].Served("runs") - before; asked > 2 {
		t.Errorf("it has asked %d times", asked)
	}
}

func TestADryRunWeighsTheFiltersData(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(atlasRecords)
	boat := f.Join("boat")
	boat.MustCommit(Put(atlasRecords))
	foretold := *Must(boat.Sync(Patient, SyncOptions{Filter: &East, NoWait: true, DryRun: true})).DownBytes
	if got := Must(boat.Sync(Patient, SyncOptions{Filter: &East, NoWait: true})).ReceivedBytes; got > 2*foretold {
		t.Errorf("%d bytes were foretold, and %d came", foretold, got)
	}
}

func TestADryRunWeighsTheLeavesOfASelectiveFilter(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	f.Load(atlasRecords)
	boat, station := f.Join("boat"), f.Stations[0]
	var marks []string
	for n := 0; n < atlasRecords; n += 10 {
		marks = append(marks, Patch(n, `"sex":"male"`))
	}
	station.MustCommit(marks...)
	station.MustSync()
	males := Filter{Where: []string{"sex=male"}}
	Must(boat.Sync(Patient, SyncOptions{Filter: &males}))
	station.MustCommit(scribbles(atlasRecords, 40, 1)...)
	station.MustSync()
	foretold := *Must(boat.Sync(Patient, SyncOptions{Filter: &males, DryRun: true})).DownBytes
	if got := Must(boat.Sync(Patient, SyncOptions{Filter: &males})).ReceivedBytes; got > 2*foretold {
		t.Errorf("%d bytes were foretold, and %d came", foretold, got)
	}
}

func TestASwapBringsTheCreditsOfARecordThatItMovesIntoAKeptArea(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	const skate = `{"occurrenceID":"skate","decimalLatitude":10,"decimalLongitude":10}`
	Must(f.Stations[0].Import(Patient, strings.NewReader(skate), ImportOptions{Message: Credit{Title: "Skates"}.Message("")}))
	f.Stations[0].MustSync()
	boat, other, area := f.Join("boat"), f.Join("boat"), Filter{BBox: "19,19,21,21"}
	Must(boat.Keep(Patient, area))
	Must(other.Keep(Patient, Filter{BBox: "9,9,11,11"}))
	f.CutOff(true)
	other.MustCommit(`{"op":"patch","id":"skate","set":{"decimalLatitude":20,"decimalLongitude":20}}`)
	boat.SyncWith(other.MustServe(ServeOptions{ManualSync: true}).Addr())
	Check(t, other.Close())
	got := Must(boat.Query(Hasty, Query{Filter: area, Credits: true}, io.Discard)).Credits
	if got.Incomplete || len(got.Datasets) != 1 || got.Datasets[0].Title != "Skates" {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

// The two stand on different roots, so the boat has the record only because it once looked at it, or at one beside it.
func TestASwapBetweenTwoRootsBringsTheCreditsOfAMovedRecord(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	const skate = `{"occurrenceID":"skate","decimalLatitude":10,"decimalLongitude":10}`
	Must(f.Stations[0].Import(Patient, strings.NewReader(skate), ImportOptions{Message: Credit{Title: "Skates"}.Message("")}))
	f.Stations[0].MustSync()
	other, area := f.Join("boat"), Filter{BBox: "19,19,21,21"}
	Must(other.Keep(Patient, Filter{BBox: "9,9,11,11"}))
	f.Stations[0].MustCommit(Put(1))
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, area))
	Must(boat.Get(Patient, "skate", ""))
	f.CutOff(true)
	other.MustCommit(`{"op":"patch","id":"skate","set":{"decimalLatitude":20,"decimalLongitude":20}}`)
	boat.SyncWith(other.MustServe(ServeOptions{ManualSync: true}).Addr())
	other.MustCommit(Put(2))
	next := Must(other.Core().DB.Pack(Patient, boat.Core().DB.Commits.Holdings(), func(chunk.Chunk) error { return nil }))
	if len(next.Runs) != 1 || len(next.Credits) > 0 {
		t.Errorf("the next swap has %d runs, and looks up %d credits again", len(next.Runs), len(next.Credits))
	}
	Check(t, other.Close())
	got := Must(boat.Query(Hasty, Query{Filter: area, Credits: true}, io.Discard)).Credits
	if got.Incomplete || len(got.Datasets) != 1 || got.Datasets[0].Title != "Skates" {
		t.Errorf("at sea, the credits are %+v", got)
	}
}

// See journal/bugs/a-relayed-correction-ends-exports.md.
func TestKnownBugACorrectionByWayOfAThirdBoatLacksItsCredit(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the credits are incomplete", func(t *testing.T) {
		f := NewFleet(t, 1, 8)
		const skate = `{"occurrenceID":"skate","decimalLatitude":10,"decimalLongitude":10}`
		Must(f.Stations[0].Import(Patient, strings.NewReader(skate), ImportOptions{Message: Credit{Title: "Skates"}.Message("")}))
		f.Stations[0].MustSync()
		other, area := f.Join("boat"), Filter{BBox: "19,19,21,21"}
		Must(other.Keep(Patient, Filter{BBox: "9,9,11,11"}))
		f.Stations[0].MustCommit(Put(1))
		f.Stations[0].MustSync()
		carrier, boat := f.Join("boat"), f.Join("boat")
		carrier.MustSync()
		Must(boat.Keep(Patient, area))
		Must(boat.Get(Patient, "skate", ""))
		f.CutOff(true)
		other.MustCommit(`{"op":"patch","id":"skate","set":{"decimalLatitude":20,"decimalLongitude":20}}`)
		carrier.SyncWith(other.MustServe(ServeOptions{ManualSync: true}).Addr())
		Check(t, other.Close())
		boat.SyncWith(carrier.MustServe(ServeOptions{ManualSync: true}).Addr())
		Check(t, carrier.Close())
		got := Must(boat.Query(Hasty, Query{Filter: area, Credits: true}, io.Discard))
		if got.Records != 1 {
			t.Fatalf("the area has %d records", got.Records)
		} else if got.Credits.Incomplete {
			t.Error("the credits are incomplete")
		}
	})
}
