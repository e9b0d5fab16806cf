package tags_test

import (
	"errors"
	"testing"
	"time"

	. "tidewater"
	"tidewater/internal/store/chunk"
	. "tidewater/test/harness"
)

func TestTag_is_not_moved(t *testing.T) {
	t.Parallel()
	t.Run("by_sharing_it", func(t *testing.T) {
		t.Parallel()
		f := NewFleet(t, 1, 5)
		f.Load(20)
		boat := f.Join("boat")
		cited := Must(boat.Tag(Patient, "paper", boat.MustSync().Root))
		if _, err := boat.ShareTag(Patient, "paper", boat.Rewrite(20, 1)); !errors.Is(err, ErrBadInput) {
			t.Errorf("sharing another root under its name gave %v", err)
		}
		Must(boat.ShareTag(Patient, "paper", ""))
		if s := Must(boat.Status(Patient)); s.Tags["paper"] != cited || s.SharedTags["paper"] != cited {
			t.Errorf("it is on %s, and shared as %s, want %s", s.Tags["paper"], s.SharedTags["paper"], cited)
		}
	})
	t.Run("to_a_collected_root", func(t *testing.T) {
		t.Parallel()
		f := NewFleet(t, 2, 5)
		f.Load(20)
		boat := f.Join("boat")
		old := boat.MustSync().Root
		cited := Must(boat.Tag(Patient, "paper", boat.Rewrite(20, 1)))
		f.Reopen(Options{Retention: Brief})
		f.AwaitCollected(old)
		boat.SyncWith(f.Stations[0].Addr())
		if _, err := boat.Tag(Patient, "paper", old); !errors.Is(err, ErrCollected) {
			t.Errorf("the move gave %v", err)
		}
		if got := Must(boat.Status(Patient)).Tags["paper"]; got != cited {
			t.Errorf("it is on %s, want %s", got, cited)
		}
	})
}

func TestUntag_renews_the_root_on_an_only_station(t *testing.T) {
	t.Parallel()
	f := NewFleet(t, 1, 5)
	f.Load(20)
	station := f.Stations[0]
	cited := station.Rewrite(20, 1)
	station.Rewrite(20, 2)
	Stop(station)
	station.OpenAtRest()
	Must(station.Tag(Patient, "paper", cited))
	station.LastHeadAt(Must(chunk.ParseHash(cited)), time.Now().AddDate(-1, 0, 0))
	Check(t, station.Untag(Patient, "paper"))
	Must(station.Collect(Patient))
	if _, err := station.Ask(Patient, Query{Root: cited}); err != nil {
		t.Errorf("just after its tag was deleted: %v", err)
	}
}
