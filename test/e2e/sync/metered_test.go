package sync_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

var skua = Filter{Dataset: []string{"Skua"}}

// importSkua imports some sightings as that data set.
func importSkua(p *TestPeer, from, to int) {
	var rows strings.Builder
	for n := from; n < to; n++ {
		fmt.Fprintln(&rows, `{"datasetName":"Skua",`+Sighting(n)[1:])
	}
	Must(p.Import(Patient, strings.NewReader(rows.String()), ImportOptions{}))
}

// keeping returns a boat that keeps a filter of an atlas in which one record in five is the Skua's.
func keeping(t *testing.T, kept Filter) (f *Fleet, station, boat *TestPeer) {
	f = NewFleet(t, 2, 12)
	f.Load(8000)
	importSkua(f.Stations[0], 8000, 10000)
	f.Stations[0].MustSync()
	boat = f.Join("boat")
	Must(boat.Keep(Patient, kept))
	return f, f.Stations[0], boat
}

func answersAtSea(t *testing.T, f *Fleet, boat *TestPeer, filter Filter) {
	t.Helper()
	want := Must(f.Stations[0].Ask(Patient, Query{Filter: filter}))
	f.CutOff(true)
	defer f.CutOff(false)
	if got := Must(boat.Ask(Hasty, Query{Filter: filter})); !slices.Equal(got, want) {
		t.Errorf("at sea, the boat sees %d records, which are not the %d ashore", len(got), len(want))
	}
}

func TestRefresh_OfKeptMatchesCostsWhatOthersChanged(t *testing.T) {
	t.Parallel()
	f, station, boat := keeping(t, skua)
	importSkua(boat, 20000, 23000)
	importSkua(station, 30000, 30003)
	station.MustSync()
	if r := boat.MustSync(); r.ReceivedBytes > r.SentBytes/2 {
		t.Errorf("%d bytes came down for three records, and the boat's own 3,000 went up in %d", r.ReceivedBytes, r.SentBytes)
	}
	answersAtSea(t, f, boat, skua)
}

func TestDryRun_ComesNearAndChangesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kept Filter
		next *Filter
	}{"an area": {West, nil}, "a data set": {skua, nil}, "a query too": {West, &East}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, station, boat := keeping(t, c.kept)
			importSkua(boat, 20000, 22000)
			importSkua(station, 30000, 36000)
			newest, head := station.MustSync().Root, Must(boat.Status(Patient)).Root

			f.CutOff(true)
			atSea := Must(boat.Sync(Hasty, SyncOptions{DryRun: true}))
			f.CutOff(false)
			dry := Must(boat.Sync(Patient, SyncOptions{DryRun: true, Filter: c.next}))
			if atSea.DownBytes != nil || dry.HandedOver || dry.Edits != 2000 || dry.Root != head || Must(boat.Status(Patient)).Root != head ||
				station.MustSync().Root != newest {
				t.Errorf("at sea %+v, and in port %+v", atSea, dry)
			}
			done := Must(boat.Sync(Patient, SyncOptions{Filter: c.next}))
			for _, pair := range [][2]int64{{*atSea.UpBytes, done.SentBytes}, {*dry.UpBytes, done.SentBytes}, {*dry.DownBytes, done.ReceivedBytes}} {
				if said, took := pair[0], pair[1]; max(said-took, took-said) > took/5+20_000 {
					t.Errorf("%d bytes were foretold, and %d carried", said, took)
				}
			}
		})
	}
}

func TestDryRun_WeighsTheBoatsOwnEditsOfKeptMatches(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 14)
	f.Load(40000)
	importSkua(f.Stations[0], 40000, 45000)
	f.Stations[0].MustSync()
	boat := f.Join("boat")
	Must(boat.Keep(Patient, skua))
	var edits []string
	for n := 40000; n < 45000; n += 25 {
		edits = append(edits, Patch(n, `"sex":"male"`))
	}
	boat.MustCommit(edits...)
	said := *Must(boat.Sync(Patient, SyncOptions{DryRun: true})).DownBytes
	if took := boat.MustSync().ReceivedBytes; took-said > took/5+20_000 {
		t.Errorf("%d bytes were foretold, and %d carried", said, took)
	}
}

func TestDryRun_LeavesOutWhatIsAshore(t *testing.T) {
	t.Parallel()
	boat := NewFleet(t, 1, 8).Join("boat")
	importSkua(boat, 0, 3000)
	Must(boat.Sync(Patient, SyncOptions{NoWait: true}))
	if dry := Must(boat.Sync(Patient, SyncOptions{DryRun: true})); *dry.UpBytes > 10_000 {
		t.Errorf("%d bytes are to go up again", *dry.UpBytes)
	}
}

func TestMaxBytes_FinishesInSteps(t *testing.T) {
	t.Parallel()
	const limit, window = 30_000, 80_000 // on loopback, a whole window can come at once
	for name, kept := range map[string]Filter{"an area": West, "a data set": skua} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, station, boat := keeping(t, kept)
			importSkua(boat, 20000, 22000)
			importSkua(station, 30000, 33000)
			station.MustSync()
			for steps := 1; ; steps++ {
				boat.Reopen(Options{}) // as each command does
				_, err := boat.Sync(context.Background(), SyncOptions{MaxBytes: limit, Filter: &Filter{IDTo: "r0010000"}})
				sent, received := boat.Core().Node.Carried()
				if sent+received > limit+window || steps == 1 && received > limit/4 {
					t.Fatalf("step %d has sent %d bytes, and received %d", steps, sent, received)
				}
				if err == nil && steps > 3 {
					break
				} else if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "limit of 30000 bytes") || steps > 60 {
					t.Fatalf("step %d gives %v", steps, err)
				}
			}
			if status := Must(boat.Status(Patient)); !status.Settled {
				t.Errorf("%+v", status)
			}
			answersAtSea(t, f, boat, kept)
		})
	}
}
