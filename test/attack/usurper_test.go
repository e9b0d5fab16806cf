package attack

import (
	"context"
	"errors"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/net/link"
	"tidewater/test/knownbug"
)

// followingAnIdler returns a station and a boat with a commit. A rogue is first in line, says that it leads, and does nothing.
func followingAnIdler(t *testing.T) (station, boat *peer, idler string) {
	f := startFleet(t, 2)
	station, boat = f.stations[0], f.join("boat")
	idler = f.usurp(func(ctx context.Context, s *link.Stream) error { return errors.Join(lead(ctx, s), swallow(ctx, s)) }).Self.ID().String()
	for _, s := range f.stations {
		eventually(t, "the stations followed the rogue", func() bool { return must(s.Status(patient)).Sequencer == idler })
	}
	boat.put("cod")
	return station, boat, idler
}

func TestKnownBugAHostileStationThatLeadsCanKeepCommitsFromSettling(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "nothing settles", func(t *testing.T) {
		station, boat, _ := followingAnIdler(t)
		for _, id := range names("r", 5) { // on a busy machine its heartbeats may be late, and another then leads for a moment
			boat.put(id)
			if _, err := boat.Sync(tidewater.WithTimeout(patient, 12*time.Second), tidewater.SyncOptions{Peer: station.addr}); err != nil {
				t.Fatalf("nothing settles: %v", err)
			}
		}
	})
}

func TestRevokingAStationThatLeadsAndDoesNothingLetsCommitsSettle(t *testing.T) {
	t.Parallel()
	station, boat, idler := followingAnIdler(t)
	check(t, station.Revoke(patient, idler))
	boat.holds(must(boat.Sync(patient, tidewater.SyncOptions{Peer: station.addr})).Root, "cod")
}
