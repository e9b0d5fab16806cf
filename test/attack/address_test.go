package attack

import (
	"testing"

	"tidewater"
)

func TestBugABoatAtAStationsAddressPassesForIt(t *testing.T) {
	f := newFleet(t, 1)
	station, boat, impostor := f.stations[0], f.join("boat"), f.join("boat")
	boat.sync(station) // its roster and its aliases both have the station at this address
	check(t, station.Close())
	impostor.addr = station.addr
	impostor.serve()

	boat.put("own")
	for _, noWait := range []bool{false, true} {
		if r, err := boat.Sync(brief, tidewater.SyncOptions{Peer: station.addr, NoWait: noWait}); err == nil {
			t.Errorf("sync --peer STATION (no-wait: %v) succeeded with no station up: handed over %v, settled %v", noWait, r.HandedOver, r.Settled)
		}
	}
}

func TestNoWaitIsRefusedWithABoat(t *testing.T) {
	f := newFleet(t, 1)
	boat, other := f.join("boat"), f.join("boat").serve()
	boat.put("own")
	if r, err := boat.Sync(patient, tidewater.SyncOptions{Peer: other.addr, NoWait: true}); err == nil {
		t.Errorf("a swap passed for a hand-over: %+v", r)
	}
}

func TestABoatAtAStationsFormerAddressIsSwappedWith(t *testing.T) {
	f := newFleet(t, 2)
	moved, boat, other := f.stations[0], f.join("boat"), f.join("boat")
	other.addr, moved.addr = moved.addr, ""
	moved.reopen().serve().sync(f.stations[1])
	other.serve().put("other")
	boat.sync(f.stations[1])
	for range 2 {
		must(boat.Sync(patient, tidewater.SyncOptions{Peer: other.addr}))
		boat.reopen().holds("", "other")
	}
}
