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
