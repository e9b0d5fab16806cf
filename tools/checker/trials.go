//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// trials are scenarios that take too long for a run to play many. Seeds take them in turn;
// their number shares no factor with 3, 4 or 5, by which seeds choose their settings.
func trials() []scenario {
	return []scenario{
		{"hostile-station", false, (*blow).hostileStation},
		{"hostile-boat", false, (*blow).hostileBoat},
		{"clone", false, (*blow).clone},
		{"clone-split", true, (*blow).cloneSplit},
		{"amnesia", true, (*blow).amnesia},
		{"two-old", false, (*blow).twoOld},
		{"pile-up", false, (*blow).pileUp},
	}
}

// meanwhile runs a round of mixed faults that lose no data.
func (b *blow) meanwhile() {
	if harmless := slices.DeleteFunc(faults(), func(f fault) bool { return f.loses || b.plain && f.needsRoot }); b.ctx.Err() == nil {
		b.mix(harmless, nil)
	}
}

// witnesses draws the stations that the founder takes for witnesses.
func (b *blow) witnesses() []*machine {
	status := b.traffic.Must(b.machines[0].client, "a peer can always tell its status", "status", "--json").Report()
	witnesses := slices.DeleteFunc(b.coordinatorFirst(), func(m *machine) bool { return !status.HasWitness(m.server.Listen) })
	if len(witnesses) < 3 {
		b.abort(fmt.Errorf("status names only %d of the stations as witnesses", len(witnesses)))
		return nil
	}
	return witnesses
}

// snapshot copies a folder as a file system would, without restarting its peer.
func (b *blow) snapshot(m *machine) (path string) {
	defer m.freeze()()
	b.sleep(100 * time.Millisecond) // for its threads to stop
	path = m.disk.mount + ".snapshot"
	b.must(command("cp", "-a", m.disk.folder(), path))
	return path
}

// forget takes stations down together, and returns a function that brings each back with its
// snapshot or, one time in four, an empty store. Copies are in different sites, so stores are
// emptied in all sites but one at most: nothing is promised once every copy is destroyed.
func (b *blow) forget(snapshots map[*machine]string) (back func()) {
	for m := range snapshots {
		b.crash(m)
	}
	intact := map[string]bool{} // the sites in which no store has been emptied
	for _, m := range b.machines {
		if m.server.Role == fleet.Station {
			intact[m.server.Site] = true
		}
	}
	for _, m := range b.machines {
		if path, ok := snapshots[m]; ok {
			b.note("%s", m.name)
			b.must(errors.Join(m.disk.restore(path), os.RemoveAll(path)))
			if last := len(intact) == 1 && intact[m.server.Site]; b.dice.IntN(4) == 0 && !last {
				delete(intact, m.server.Site)
				b.must(errors.Join(os.RemoveAll(m.disk.store()), m.disk.flush()))
			}
			m.losses++
		}
	}
	b.fragile = true
	return func() {
		var wg sync.WaitGroup
		for m := range snapshots {
			wg.Go(func() { b.start(m) })
		}
		wg.Wait()
	}
}

// twoOld gives two witnesses old disks at once, when all has three copies and so one survives.
func (b *blow) twoOld() {
	witnesses, snapshots := b.witnesses(), map[*machine]string{}
	for _, m := range witnesses[:min(2, len(witnesses))] {
		snapshots[m] = b.snapshot(m)
	}
	b.sleep(2 * time.Second)
	resume := b.calm()
	back := b.forget(snapshots)
	resume()
	back()
	b.meanwhile()
	b.portCalls("one copy of everything survived")
}

// amnesia has a bare majority of the witnesses, or one more, save a fresh root behind a
// partition. All of them but one, the keeper, then forget it and rejoin the rest of the fleet,
// while the keeper stays out of reach. No root that the rest settle may be called fresh.
func (b *blow) amnesia() {
	resume := sync.OnceFunc(b.calm())
	defer resume()
	witnesses, boats := b.witnesses(), b.draw(fleet.Boat)
	if witnesses == nil {
		return
	}
	count := min(max(len(witnesses)/2, 2)+b.dice.IntN(3)/2, len(witnesses)-1)
	forgetful, keeper, snapshots := witnesses[:count], witnesses[count], map[*machine]string{}
	// The stations that aren't witnesses stay with the keeper. At most two are then on the other
	// side, so every segment has a custodian on this one, and the commit can settle.
	keepers := slices.DeleteFunc(b.draw(fleet.Station), func(m *machine) bool { return slices.Contains(witnesses, m) })
	keepers = append(keepers, keeper, boats[0])
	// Nothing but the one commit may be acknowledged on this side, or it might have no copy left.
	var idle []func()
	for _, m := range slices.Concat(forgetful, keepers) {
		idle = append(idle, b.traffic.Alone(m.client))
	}
	for _, m := range forgetful {
		snapshots[m] = b.snapshot(m)
	}
	join := b.part(addresses(slices.Concat(forgetful, keepers)))
	resume()
	b.traffic.Put(boats[0].client, "a put needs no link")
	if !b.traffic.Witness(boats[0].client, keeper.client) {
		b.abort(errors.New("most witnesses were in reach, but settled no fresh root"))
	}
	heal := b.part(addresses(keepers))
	back := b.forget(snapshots)
	join()
	back()
	for _, release := range idle {
		release()
	}
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end) && b.ctx.Err() == nil; b.sleep(300 * time.Millisecond) {
		b.traffic.Try(boats[1].client, traffic.Brief, "sync", "--json")
	}
	heal()
	if count > len(witnesses)/2 { // they might have made a root fresh without the keeper. The judge still demands the one that it has
		b.traffic.Must(keeper.client, "every station is in reach", "repair", "--accept-loss")
	}
	b.portCalls("the partition has healed")
}

// pileUp has the boats write so many large values to one record, none knowing of another,
// that no leaf could hold them all. Other faults strike while they are handed over.
func (b *blow) pileUp() {
	const why = "the record is only large"
	boats := b.draw(fleet.Boat)
	b.note("from %d boats", len(boats))
	var wg sync.WaitGroup
	for _, m := range boats {
		wg.Go(func() { b.traffic.Pile(m.client, b.empty, (traffic.PileHeight+len(boats)-1)/len(boats)) })
	}
	wg.Wait()
	b.meanwhile()
	b.portCalls(why)
	b.traffic.Level(boats[0].client, why)
}
