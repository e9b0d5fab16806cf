//go:build linux

package main

import (
	"slices"

	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// retireSelf has a station hand its data on under load, half the time dying on the way, and
// destroys it the moment it says that it may be switched off.
func (b *blow) retireSelf() {
	b.mend()
	station := slices.DeleteFunc(b.draw(fleet.Station), func(m *machine) bool { return m == b.machines[0] })[0]
	b.note("%s", station.name)
	if b.dice.IntN(2) == 0 {
		stop := b.traffic.Repeat(station.client, "retire")
		b.sleep(between(b.dice, 50, 1000))
		b.crash(station)
		stop()
		b.start(station)
	}
	b.traffic.Must(station.client, "every other station is up", "retire")
	b.discard(station)
	b.portCalls("a station has only retired")
	b.traffic.Drive(b.enrol(fleet.Station, station.server.Site).client)
}

// revoke shuts out a boat, which goes on trying. The boat is a new one, as a copy of its folder
// would be shut out too. A revocation holds only where it has arrived, and may strand commits
// that are under way, so the traffic waits until all have heard.
func (b *blow) revoke() {
	boat := b.enrol(fleet.Boat, "")
	b.traffic.Drive(boat.client)
	b.traffic.PortCall(boat.client, "the boat is still a member")
	resume := b.calm()
	b.note("%s", boat.name)
	b.traffic.Must(b.machines[0].client, "this peer holds the atlas key", "revoke", boat.id)
	boat.client.Revoked.Store(true)
	b.traffic.Deliver()
	resume()
	for _, m := range b.machines {
		if m != boat {
			b.traffic.Put(boat.client, "")
			b.traffic.Try(boat.client, traffic.Brief/4, "sync", "--json", "--peer="+m.server.Listen)
		}
	}
	b.discard(boat)
	b.portCalls("only one boat is revoked")
}
