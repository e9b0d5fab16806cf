package sync_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

// scribbles set a field of every nth of some records to something that doesn't compress.
func scribbles(records, nth, seed int) (edits []string) {
	for n := seed % nth; n < records; n += nth {
		edits = append(edits, Patch(n, fmt.Sprintf(`"note":"%x"`, Noise(seed*records+n, 40))))
	}
	return edits
}

// syncBetween repeats a limited sync until it is done, and calls between after each that is not.
func syncBetween(t *testing.T, boat *TestPeer, o SyncOptions, most int, between func(try int)) {
	t.Helper()
	for try := 1; ; try++ {
		if _, err := boat.Sync(Patient, o); err == nil && try == 1 {
			t.Fatal("one sync was enough")
		} else if err == nil {
			return
		} else if !errors.Is(err, ErrUnreachable) || try == most {
			t.Fatalf("sync number %d ended with: %v", try, err)
		}
		between(try)
	}
}

func TestLimitedSyncsFinishARefresh(t *testing.T) {
	t.Parallel()
	const records = 6000
	for name, between := range map[string]func(boat, station *TestPeer, try int){
		"though the boat collects": func(boat, _ *TestPeer, _ int) { boat.MustCollect() },
		"though the atlas moves on": func(_, station *TestPeer, try int) {
			station.MustCommit(scribbles(records, 150, try)...)
			station.MustSync()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 9)
			f.Load(records)
			boat, station := f.Join("boat"), f.Stations[0]
			Must(boat.Keep(Patient, Filter{}))
			station.MustCommit(scribbles(records, 1, 0)...)
			station.MustSync()
			syncBetween(t, boat, SyncOptions{MaxBytes: 100_000}, 15, func(try int) { between(boat, station, try) })
			answersOffline(f, boat, Filter{}, station.MustSync().Root)
		})
	}
}

func TestLimitedSyncsGetPastTheLogOfManyWriters(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat := f.Join("boat")
	f.AddWriters(600)
	syncBetween(t, boat, SyncOptions{MaxBytes: 20_000}, 15, func(int) { boat.MustCollect() })
}

func TestLimitedSyncsFinishAnUploadThoughTheStationCollects(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 8)
	boat, station := f.Join("boat"), f.Stations[0]
	const records = 150_000 // in several blocks
	Must(boat.Import(Patient, Sightings(0, records), ImportOptions{}))
	_, parts, err := boat.Core().DB.Commits.Outgoing(Patient)
	Check(t, err)
	held := func() (chunks int) {
		for _, p := range parts {
			Check(t, boat.Core().DB.Commits.EachRunChunk(Patient, p.Info, func(c chunk.Chunk) error {
				if station.Core().Store.Has(c.Hash) {
					chunks++
				}
				return nil
			}))
		}
		return chunks
	}
	syncBetween(t, boat, SyncOptions{MaxBytes: records * NoiseBytes / 4, NoWait: true}, 12, func(int) {
		time.Sleep(time.Second) // or the call may still be under way ashore, which would spare its chunks anyway
		before := held()
		if station.CollectWith(Brief); before == 0 || held() < before {
			t.Errorf("the station had %d chunks of the upload, and has %d after its collection", before, held())
		}
	})
}

func TestLimitedSyncsGetPastLeavesThatAreOverTheLimit(t *testing.T) {
	t.Parallel()
	for name, edits := range map[string][]string{
		"one large record": {Photo(2000, 150_000)},
		"long notes": func() (edits []string) {
			for n := range 600 {
				edits = append(edits, Photo(2000+n, 300))
			}
			return edits
		}(),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := NewFleet(t, 1, 14)
			f.Load(1000)
			boat := f.Join("boat")
			Must(boat.Keep(Patient, Filter{}))
			settleAshore(f, edits...)
			syncBetween(t, boat, SyncOptions{MaxBytes: 30_000}, 40, func(int) { boat.Reopen(Options{}) })
			answersOffline(f, boat, Filter{}, f.Stations[0].MustSync().Root)
		})
	}
}

// boatBehindOnTags returns a boat that has yet to hear of some shared tags.
func boatBehindOnTags(t *testing.T, tags int) *TestPeer {
	f := NewFleet(t, 1, 8)
	f.Load(10)
	boat := f.Join("boat")
	boat.MustSync()
	for n := range tags {
		Must(f.Stations[0].ShareTag(Patient, fmt.Sprint("release-", n), ""))
	}
	return boat
}

func TestLimitedSyncsBringManySharedTags(t *testing.T) {
	t.Parallel()
	boat := boatBehindOnTags(t, 80)
	syncBetween(t, boat, SyncOptions{MaxBytes: 25_000}, 30, func(int) { boat.Reopen(Options{}) })
	if got := len(boat.Core().Directory.Tags()); got != 80 {
		t.Errorf("the boat has %d shared tags", got)
	}
}

func TestDryRun_WeighsSharedTagsWithoutFetchingThem(t *testing.T) {
	t.Parallel()
	boat := boatBehindOnTags(t, 80)
	dry := Must(boat.Sync(Patient, SyncOptions{DryRun: true}))
	tags, took := len(boat.Core().Directory.Tags()), boat.MustSync().ReceivedBytes
	if said := *dry.DownBytes; tags > 0 || dry.ReceivedBytes > took/3 || max(said-took, took-said) > took/5 {
		t.Errorf("the dry run has fetched %d tags in %d bytes, and foretold %d of %d", tags, dry.ReceivedBytes, said, took)
	}
}
