package attack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater"
	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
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

func TestASequencerThatDoesNothingIsReplaced(t *testing.T) {
	t.Parallel()
	station, boat, _ := followingAnIdler(t)
	for _, id := range names("r", 5) { // on a busy machine its heartbeats may be late, and another then leads for a moment
		boat.put(id)
		if _, err := boat.Sync(tidewater.WithTimeout(patient, 12*time.Second), tidewater.SyncOptions{Peer: station.addr}); err != nil {
			t.Fatalf("nothing settles: %v", err)
		}
	}
}

func TestASequencerThatStallsIsReplacedWhateverItSays(t *testing.T) {
	t.Parallel()
	for name, goesOnLeading := range map[string]bool{"that all lanes move": true, "that it leads no more": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 3)
			boat := f.join("boat")
			var resigned atomic.Bool
			var followers sync.Map
			rogue := f.usurp(func(ctx context.Context, s *link.Stream) (err error) {
				go func() {
					for up := new(epoch.Up); s.Recv(up) == nil; up = new(epoch.Up) {
						if up.Hello != nil {
							followers.Store(s.Peer().ID.String(), true)
						}
					}
				}()
				for ; err == nil; err = cmp.Or(err, op.Sleep(ctx, time.Second)) {
					says := epoch.Heartbeat{Sequencer: ctx.Value(usurperKey{}).(member.ID), Firm: true}
					if resigned.Load() {
						says = epoch.Heartbeat{}
					}
					err = cmp.Or(s.Send(epoch.Down{Heartbeat: &says}), s.Send(epoch.Down{Moved: &epoch.Lanes{Small: true, Large: true}}))
				}
				return err
			}).Self.ID().String()
			for _, s := range f.stations {
				id, _ := s.Member()
				eventually(t, "the stations followed the rogue", func() bool { _, follows := followers.Load(id); return follows })
			}
			resigned.Store(!goesOnLeading)
			boat.put("cod")
			ctx, cancel := context.WithTimeout(tidewater.WithTimeout(patient, time.Minute), 2*time.Minute)
			defer cancel()
			boat.holds(must(boat.Sync(ctx, tidewater.SyncOptions{Peer: f.stations[2].addr})).Root, "cod")
			eventually(t, "the stations, with calls or without, followed one honest sequencer", func() bool {
				leader := must(f.stations[0].Status(patient)).Sequencer
				return leader != "" && leader != rogue &&
					!slices.ContainsFunc(f.stations, func(s *peer) bool { return must(s.Status(patient)).Sequencer != leader })
			})
		})
	}
}

func TestASequencerThatReturnsEveryCallIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	boat := f.join("boat")
	var returned atomic.Bool
	rogue := f.usurp(func(ctx context.Context, s *link.Stream) (err error) {
		for err = errors.Join(lead(ctx, s), s.Send(epoch.Down{Live: new([]epoch.Name{})})); err == nil; {
			var up epoch.Up
			if err = s.Recv(&up); up.Offer != nil {
				returned.Store(true)
				err = s.Send(epoch.Down{Returned: &epoch.Returned{Call: up.Offer.Call, Why: "no second station has taken the root"}})
			}
		}
		return err
	}).Self.ID().String()
	for _, s := range f.stations {
		eventually(t, "the stations followed the rogue", func() bool { return must(s.Status(patient)).Sequencer == rogue })
	}
	boat.put("cod")
	promised := tidewater.WithTimeout(patient, 90*time.Second)
	boat.holds(must(boat.Sync(promised, tidewater.SyncOptions{Peer: f.stations[2].addr})).Root, "cod")
	if !returned.Load() {
		t.Error("the rogue was offered nothing")
	}
}

func TestRevokingAStationThatLeadsAndDoesNothingLetsCommitsSettle(t *testing.T) {
	t.Parallel()
	station, boat, idler := followingAnIdler(t)
	check(t, station.Revoke(patient, idler))
	boat.holds(must(boat.Sync(patient, tidewater.SyncOptions{Peer: station.addr})).Root, "cod")
}
