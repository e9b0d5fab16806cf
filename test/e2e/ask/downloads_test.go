package ask_test

import (
	"fmt"
	"io"
	"testing"

	. "tidewater"
	"tidewater/internal/db/core"
	. "tidewater/test/harness"
)

// settleDataSet settles n records of 2020, each with so many bytes that no codec can shrink. Their ids start with its name.
func settleDataSet(f *Fleet, name string, n, noise int) {
	edits := make([]string, n)
	for i := range edits {
		edits[i] = putOf(fmt.Sprintf("%s-%05d", name, i), fmt.Sprintf(`"datasetName":%q,"eventDate":"2020-06-01","tag":"%x"`, name, Noise(i, noise)))
	}
	f.Stations[0].MustCommit(edits...)
	f.Stations[0].MustSync()
}

func TestADryRunBoundsTheDownload(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ stations, bits, records, noise int }{
		"genes": {1, 8, 500, 1000}, "tiny": {1, 14, 5000, 1}, "huge": {1, 8, 8, 400_000}, "one": {1, 8, 1, 10},
		"shared_out": {5, 5, 2000, 300},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, c.stations, c.bits)
			settleDataSet(f, "genes", c.records, c.noise)
			settleDataSet(f, "small", 500, 1)
			for _, filter := range []Filter{{From: "2020"}, {}, {Dataset: []string{"genes"}}, {BBox: "1,1,3,3", From: "2020"}} {
				boat := f.Join("boat")
				boat.MustSync()
				said := Must(boat.Measure(Patient, filter)).Bytes
				got := boat.Received(func() { Must(boat.Query(Patient, Query{Filter: filter}, io.Discard)) })
				if t.Logf("%d of %d bytes", got, said); got > said || said > 10*got+200_000 {
					t.Errorf("the dry run of %+v said at most %d bytes, and the boat received %d", filter, said, got)
				}
			}
		})
	}
}

func TestADryRunFetchesNoRecordsFromALoneCustodian(t *testing.T) {
	t.Parallel()
	const others = 2000
	f := NewFleet(t, 2, 8)
	settleDataSet(f, "ours", 20, NoiseBytes)
	settleDataSet(f, "theirs", others, NoiseBytes)
	f.AwaitAllCopies()
	boat, ours := callsOnly(f, f.Stations[0]), Filter{Dataset: []string{"ours"}}
	Stop(f.Stations[1])
	var size Size
	if got := boat.Received(func() { size = Must(boat.Measure(Patient, ours)) }); got > others*NoiseBytes/4 || size.Aboard {
		t.Errorf("the dry run received %d bytes, and said %+v", got, size)
	}
	if got := boat.Received(func() { Must(boat.Ask(Patient, Query{Filter: ours})) }); got > size.Bytes {
		t.Errorf("the dry run said %+v, and the boat received %d bytes", size, got)
	}
}

func TestADryRunCountsTheClassificationOfAKeptTaxon(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	keeperOfAMussel(t, f, withOtherTaxa(20_000), West)
	boat := f.Join("boat")
	boat.MustSync()
	if size := Must(boat.Measure(Patient, West)); size.TaxaBytes != 0 {
		t.Errorf("an area takes %+v", size)
	}
	size := Must(boat.Measure(Patient, ofTaxon("Mollusca")))
	if got := boat.Received(func() { Must(boat.Keep(Patient, ofTaxon("Mollusca"))) }); got > size.Bytes+size.TaxaBytes {
		t.Errorf("the dry run said %+v, and the boat received %d bytes", size, got)
	}
}

func TestASmallKeepStaysSmallAsTheAtlasGrows(t *testing.T) {
	t.Parallel()
	const others = 12_000 // a keep that was made among so many would hold only its matches
	f := NewFleet(t, 1, 10)
	settleDataSet(f, "ours", 20, NoiseBytes)
	boat := f.Join("boat")
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{Dataset: []string{"ours"}, From: "2020"}))
	settleDataSet(f, "theirs", others, NoiseBytes)
	if got := boat.Received(func() { boat.MustSync() }); got > others*NoiseBytes/2 {
		t.Errorf("the sync received %d bytes, though no kept record has changed", got)
	}
	dropCache(boat)
	if lines, err := boat.Ask(core.Offline(Patient), Query{Filter: Filter{Dataset: []string{"ours"}, From: "2020-02"}}); len(lines) != 20 {
		t.Errorf("at sea it has %d records, %v", len(lines), err)
	}
}

func TestATagAndAKeepLeaveTheCacheBounded(t *testing.T) {
	t.Parallel()
	f, theirs := NewFleet(t, 1, 6), Query{Filter: Filter{IDFrom: "theirs", IDTo: "u"}}
	settleDataSet(f, "ours", 20, NoiseBytes)
	settleDataSet(f, "theirs", 2000, NoiseBytes)
	boat := f.Join("boat")
	Must(boat.Tag(Patient, "paper", boat.MustSync().Root))
	boat.All("")
	settleDataSet(f, "later", 1, NoiseBytes)
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{Dataset: []string{"ours"}}))
	read := Must(boat.Ask(Patient, theirs))
	dropCache(boat)
	if left, _ := boat.Ask(core.Offline(Patient), theirs); len(left) == len(read) {
		t.Errorf("with a cache of one byte, %d records that are not kept are still aboard", len(left))
	}
	if lines, err := boat.Ask(core.Offline(Patient), Query{Filter: Filter{Dataset: []string{"ours"}}, Root: "paper"}); len(lines) != 20 {
		t.Errorf("at the tag, the kept search has %d records, %v", len(lines), err)
	}
}
