package sync_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestCollectedRoot_keptByABoatOfASilentStation(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 5, 5)
	f.Load(20)
	boat := f.Join("boat").MustServe(ServeOptions{ManualSync: true})
	boat.MustSync()
	Must(boat.Keep(Patient, Filter{}))
	f.Stations[0].Rewrite(20, 1)
	for _, s := range f.Stations {
		Eventually(t, "the root was collected", func() bool { s.CollectWith(Brief); return s.HasGivenUp(f.Loaded) })
	}
	attended := func(s *TestPeer) bool { return len(s.Core().Node.Attending()) > 0 }
	Eventually(t, "the boat attended", func() bool { return slices.ContainsFunc(f.Stations, attended) })
	i := slices.IndexFunc(f.Stations, attended)
	f.Stations[i].Gate.Paused.Lock()
	defer f.Stations[i].Gate.Paused.Unlock()
	got, err := f.Stations[(i+1)%5].Ask(WithTimeout(Patient, 10*time.Second), Query{Root: f.Loaded, Scan: true})
	if !errors.Is(err, ErrUnreachable) && (err != nil || !slices.Equal(got, boat.All(f.Loaded))) {
		t.Errorf("the read gave %d records, and ended with: %v", len(got), err)
	}
}

func TestAQueryLeavesASilentStationAlthoughItsLinkHasDropped(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 3, 8)
	f.Load(prefetchRecords)
	f.AwaitCopies()
	boat := f.Join("boat")
	boat.MustSync()
	for _, s := range f.Stations {
		s.Gate.SetMeter(&Meter{Ration: 40_000})
	}
	Must(boat.Ask(Patient, Query{Filter: West}))
	for _, s := range f.Stations {
		s.Gate.SetMeter(nil)
	}
	boat.MustSync()
	used := Must(boat.Core().Exchange.Nearest(Patient))
	gate := f.Stations[slices.IndexFunc(f.Stations, func(s *TestPeer) bool { return s.Core().Self.ID() == used })].Gate
	gate.Paused.Lock()
	defer gate.Paused.Unlock()
	if _, err := boat.Ask(WithTimeout(Patient, 45*time.Second), Query{Filter: East}); err != nil {
		t.Errorf("the query ended with: %v", err)
	}
}
