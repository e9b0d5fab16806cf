package attack

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/db/head"
)

// The other tests have their rogues welcomed. See journal/bugs/a-station-that-nobody-saw-join.md.
func TestAStationThatNobodySawJoinStopsNobodyAfterAPowerCut(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	first, boat := f.stations[0], f.join("boat")
	first.put("a")
	first.sync(first)
	for _, s := range f.stations {
		marker := filepath.Join(head.VolatileDir(), "witness-"+must(s.Status(patient)).Peer+"*")
		check(t, s.Close())
		for _, path := range must(filepath.Glob(marker)) {
			check(t, os.Remove(path))
		}
	}
	for _, s := range f.stations {
		s.adopt(tidewater.Open(s.dir, tidewater.Options{}))
		s.serve()
	}
	for _, s := range f.stations {
		s.holds("", "a") // so it has caught up
	}

	r := f.unjoined(must(first.Invite(patient, "station")))
	must(r.Rosters.Merge(must(r.Rosters.Roster().WithStation(r.Self, "127.0.0.1:1", "", time.Now()))))
	eventually(t, "a station listed the rogue", func() bool {
		return r.ShareRosterNews(patient, first.target()) == nil && r.ShareRoster(patient, first.target()) == nil
	})
	first.holds("", "a")
	boat.put("b")
	result := must(boat.Sync(patient, tidewater.SyncOptions{}))
	if boat.holds(result.Root, "a", "b"); !result.Settled || result.Fresh {
		t.Errorf("%+v should be settled, and not fresh while the stranger may know more", result)
	}
	for _, s := range must(first.Status(patient)).Stations {
		if s.Addr == "127.0.0.1:1" {
			check(t, first.Retire(patient, s.Peer))
		}
	}
	eventually(t, "a sync was fresh", func() bool { return must(boat.Sync(patient, tidewater.SyncOptions{})).Fresh })
}
