//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"tidewater/tools/checker/history"
	"tidewater/tools/internal/fleet"
)

// This file has the drills whose commands and faults the seed draws, in --rounds rounds. In each, several peers
// work at once, on a cruise each.

func (x *exercise) threeBoats() []*machine { return []*machine{x.a, x.b, x.visitor(fleet.Boat)} }

// together deals the cruises out, and has all peers work at once.
func (x *exercise) together(peers []*machine, cruises []*cruise, work func(*machine, *cruise, *rand.Rand)) {
	x.dice.Shuffle(len(cruises), func(a, b int) { cruises[a], cruises[b] = cruises[b], cruises[a] })
	var wg sync.WaitGroup
	for i, m := range peers {
		dice := x.ownDice()
		wg.Go(func() { work(m, cruises[i], dice) })
	}
	wg.Wait()
}

// meet brings every peer's commits to the others, and demands exactly the cruises' records there.
func (x *exercise) meet(peers []*machine, promise int, why string, cruises []*cruise) {
	for _, m := range peers {
		x.settle(m)
	}
	for _, m := range peers {
		x.settle(m)
		x.holds(m, promise, why, cruises...)
	}
	x.do(peers[0], prints(promise, why+", and no two wrote a record at once"), "conflicts")
}

// passOn sends a peer's commits on their way: by a swap, a file or a hand-over.
func (x *exercise) passOn(from, to *machine, dice *rand.Rand, want history.Want) {
	switch draw := dice.IntN(3); {
	case from == to:
	case draw == 0 || from.client.Station:
		file := filepath.Join(x.dir, from.name+".commits")
		x.do(from, done(114, "a file needs no link"), "sync", "--json", "--to-file="+file)
		if to.client.Station && x.killing {
			want.Exits = append(slices.Clip(want.Exits), history.Unknown)
		}
		x.do(to, want, "sync", "--json", "--from-file="+file)
	case draw == 1 && to.client.Station:
		x.do(from, want, "sync", "--json", "--no-wait", "--peer="+to.server.Listen)
	case to.client.Station || !to.dialsOnly:
		x.do(from, want, "sync", "--json", "--peer="+to.server.Listen)
	}
}

func (x *exercise) randomReverts() {
	boats, cruises := x.threeBoats(), x.newCruises(3)
	x.unrest()
	for range x.rounds {
		x.together(boats, cruises, func(m *machine, c *cruise, dice *rand.Rand) {
			for range 3 {
				x.work(m, c, 3)
				x.passOn(m, shuffled(dice, append(boats[:3:3], x.machines[0]))[0], dice, exits(74, "stations are only down", 0, 3))
			}
		})
		x.meet(boats, 59, "each revert undid only its commit", cruises)
	}
}

// randomDamage harms the store of a peer whose pending commits are on no other disk.
func (x *exercise) randomDamage() {
	peers, cruises := []*machine{x.a, x.b, x.machines[1]}, x.newCruises(3)
	for round := 0; round < x.rounds && x.ctx.Err() == nil; round++ {
		x.together(peers, cruises, func(m *machine, c *cruise, _ *rand.Rand) { x.work(m, c, 5) })
		for _, m := range peers {
			harm := []harm{oneBit, oneByte, oneSector, wholeFile}[x.dice.IntN(4)]
			if m.client.Station { // it has no spares
				harm = oneBit
			}
			back := x.kill(m)
			where, err := m.disk.lose(harm, x.ownDice())
			x.must(err)
			x.note("%s loses %s of %s", m.name, harm, where)
			back()
			x.do(m, done(132, "each pending commit has a copy left"), "repair")
		}
		x.meet(peers, 38, "pending commits survive that damage", cruises)
	}
}

// randomRevocations revokes a boat and a station in turn, while its commits and others' travel in every way.
func (x *exercise) randomRevocations() {
	boats := x.threeBoats()
	cruises := x.newCruises(len(boats) + 1)
	for round := 0; round < x.rounds && x.ctx.Err() == nil; round++ {
		var doomed *machine
		if round%2 == 0 {
			doomed = x.visitor(fleet.Boat)
		} else {
			doomed = x.enrol(fleet.Station, fmt.Sprint("site", x.dice.IntN(3)))
			x.rest()()
		}
		x.settle(doomed)
		x.revokeAmidWork(boats, doomed, cruises)
		x.meet(boats, 102, "their writers are current members", cruises[:len(boats)])
		x.rescueShutOut(boats, doomed, cruises[len(boats)])
		x.meet(boats, 80, "the revoked member's commits have settled or were rescued", cruises)
	}
}

// revokeAmidWork leaves the doomed member's cruise last.
func (x *exercise) revokeAmidWork(boats []*machine, doomed *machine, cruises []*cruise) {
	const legs = 6
	peers, fatal := append(slices.Clone(boats), doomed), x.dice.IntN(legs)
	ports := append(slices.Clone(peers), doomed, x.machines[1], x.machines[2])
	var revoking sync.WaitGroup
	defer revoking.Wait()
	x.together(peers, cruises, func(m *machine, c *cruise, dice *rand.Rand) {
		for leg := range legs {
			if m != doomed || leg <= fatal {
				x.work(m, c, 2)
			} else {
				x.putNew(m, c) // it can no longer read ashore
			}
			if m == doomed && leg == fatal {
				revoking.Go(func() {
					x.note("%s revoked", m.name)
					x.do(x.machines[0], done(124, "every station is up"), "revoke", m.id)
				})
			}
			want := exits(74, "a member has only been revoked", 0, 1, 2, 3)
			want.UnlessUnreachable = "revoked"
			x.passOn(m, ports[dice.IntN(len(ports))], dice, want)
		}
	})
}

// putNew adds a record without reading any, and returns its id.
func (x *exercise) putNew(m *machine, c *cruise) (id string) {
	id, s := fmt.Sprint(c.prefix, "/", c.next()), c.fresh()
	c.enter(x.do(m, done(76, "a put reads nothing"), "put", s.doc(id), "--json").Report().Root, map[string]sighting{id: s})
	return id
}

// rescueShutOut demands that a member whom all know to be revoked gets nothing more in, but by a rescue.
// That is then repeated by another boat, or undone and redone.
func (x *exercise) rescueShutOut(boats []*machine, doomed *machine, c *cruise) {
	const why = "every member knows of the revocation"
	boats = shuffled(x.dice, boats)
	late, file := x.putNew(doomed, c), filepath.Join(x.dir, "late.commits")
	x.do(doomed, exits(26, why, 1, 3), "sync", "--json")
	x.do(doomed, done(114, "a file needs no link"), "sync", "--json", "--to-file="+file)
	x.do(boats[0], exits(26, why, 0, 2), "sync", "--json", "--from-file="+file)
	x.settle(boats[0])
	x.do(boats[0], prints(26, why), "query", "--id-from="+late, "--id-to="+late+"!")

	edits := x.do(doomed, done(80, "the edits are aboard"), "pending", "--edits").Stdout
	x.discard(doomed)
	root := x.feed(boats[0], done(80, "pending printed the edits"), edits, "commit", "-", "--json").Report().Root
	c.undoable = nil // the copies have roots of their own
	x.settle(boats[0])
	x.holds(boats[0], 80, "the revoked member's commits were rescued", c)
	x.settle(boats[1])
	if x.dice.IntN(2) == 0 {
		x.feed(boats[1], done(80, "a rescue may be repeated"), edits, "commit", "-", "--json")
		return
	}
	root = x.do(boats[1], done(59, "one revert undoes a rescue"), "revert", root, "--json").Report().Root
	x.do(boats[1], prints(59, "the rescue was undone"), "query", "--id-from="+late, "--id-to="+late+"!")
	x.do(boats[1], done(59, "reverting a revert redoes"), "revert", root, "--json")
}
