package undo_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	. "tidewater"
	. "tidewater/test/harness"
)

func TestSheet(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) (*Fleet, *TestPeer) {
		t.Parallel()
		f := NewFleet(t, 1, 5)
		f.Load(400)
		return f, f.Join("boat")
	}
	named := FileName{File: "sheet"}
	update := func(ctx context.Context, p *TestPeer, root string, count int) (ImportResult, error) {
		row := fmt.Sprintf(`{"_root":%q,"occurrenceID":%q,"count":%d}`, root, IDOf(0), count)
		return p.Import(ctx, strings.NewReader(row), ImportOptions{Update: true, NamedAfter: named})
	}
	wantWayOn := func(t *testing.T, err, class error) {
		t.Helper()
		if !errors.Is(err, class) || !strings.Contains(err.Error(), "give --root") {
			t.Fatalf("it ended with: %v", err)
		}
	}
	t.Run("again_at_sea_and_in_port", func(t *testing.T) {
		f, boat := start(t)
		Must(boat.Keep(Patient, West))
		for count := range 3 {
			f.CutOff(true)
			Must(update(Hasty, boat, f.Loaded, 100+count))
			Must(update(Hasty, boat, f.Loaded, 200+count))
			f.CutOff(false)
			boat.MustSync()
		}
		if done := Must(update(Patient, boat, f.Loaded, 7)); done.Changed != 1 || conflictCount(boat) != 0 {
			t.Fatalf("it did %+v, with %d conflicts", done.ImportCounts, conflictCount(boat))
		}
	})
	t.Run("before_or_after_a_sync", func(t *testing.T) {
		f, boat := start(t)
		late := f.Join("boat")
		f.Stations[0].MustCommit(Patch(0, `"count":108`))
		f.Stations[0].MustSync()
		late.MustSync()
		for _, p := range []*TestPeer{late, boat} {
			Must(update(Patient, p, f.Loaded, 109))
		}
		if boat.MustSync(); conflictCount(boat) != 1 || conflictCount(late) != 1 {
			t.Fatalf("they have %d and %d conflicts", conflictCount(boat), conflictCount(late))
		}
	})
	t.Run("of_a_root_ahead_of_the_head", func(t *testing.T) {
		f, boat := start(t)
		f.Stations[0].MustCommit(Patch(0, `"count":108`))
		ahead := f.Stations[0].MustSync().Root
		_, err := update(Patient, boat, ahead, 109)
		wantWayOn(t, err, ErrBadInput)
		row := fmt.Sprintf(`{"_root":%q,"occurrenceID":%q,"count":109}`, ahead, IDOf(0))
		done := Must(boat.Import(Patient, strings.NewReader(row), ImportOptions{Update: true, Parent: ahead, NamedAfter: named}))
		if boat.MustSync(); done.Changed != 1 || conflictCount(boat) != 0 {
			t.Fatalf("it did %+v, with %d conflicts", done.ImportCounts, conflictCount(boat))
		}
		boat.MustCommit(Patch(0, `"count":110`))
		if again := Must(boat.Import(Patient, strings.NewReader(row), ImportOptions{Update: true, NamedAfter: named})); again.Changed != 0 {
			t.Fatalf("after a correction the same sheet did %+v", again.ImportCounts)
		}
	})
	t.Run("of_a_root_out_of_reach", func(t *testing.T) {
		f, boat := start(t)
		f.Stations[0].Rewrite(400, 1)
		boat.MustSync()
		Must(boat.Keep(Patient, West))
		f.CutOff(true)
		_, err := update(Hasty, boat, f.Loaded, 109)
		wantWayOn(t, err, ErrUnreachable)
	})
	t.Run("of_a_collected_root", func(t *testing.T) {
		f, _ := start(t)
		station := f.Stations[0]
		station.Rewrite(400, 1)
		Eventually(t, "the root was collected", func() bool { station.CollectWith(Brief); return station.HasGivenUp(f.Loaded) })
		_, err := update(Patient, station, f.Loaded, 109)
		wantWayOn(t, err, ErrCollected)
	})
}
