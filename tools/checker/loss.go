//go:build linux

package main

import (
	"errors"
	"os"
	"sync"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/internal/fleet"
)

// totalLoss destroys every copy of some commits and segments, and lets the traffic go on. That is
// beyond what the fleet can recover from, so it comes after the run's end has been recorded. From
// then on any call may fail, but each must end, and no answer may be wrong.
//
// One boat keeps its store, and mostly one station too, so that some data is partly there.
func (b *blow) totalLoss() {
	b.traffic.Restart()
	stations, boats := b.draw(fleet.Station), b.draw(fleet.Boat)
	spared := map[*machine]bool{boats[0]: true}
	if b.dice.IntN(4) > 0 {
		spared[stations[0]] = true
	}
	// Each commit is by a new writer, and so has custodians of its own. The spared boat hears of
	// them all, but fetches only their markers. The station that takes a call keeps its commits for
	// a while too, so that must not be the spared one.
	for range 12 {
		b.traffic.Stretch(boats[1].client, b.empty, "--peer="+stations[1].server.Listen)
	}
	b.traffic.Must(boats[0].client, undisturbed, "sync", "--json")
	root := b.traffic.Survey(boats[0].client, undisturbed)

	b.history.Note(history.Destroyed, "%s of all stores but %d", b.fault, len(spared))
	for _, m := range b.machines {
		if !spared[m] {
			b.crash(m)
			b.must(errors.Join(os.RemoveAll(m.disk.store()), m.disk.flush()))
			m.losses++
		}
	}
	var wg sync.WaitGroup
	for _, m := range b.machines {
		if !spared[m] {
			wg.Go(func() { b.start(m) })
		}
	}
	wg.Wait()
	for _, m := range b.machines {
		b.traffic.Drive(m.client)
	}
	b.sleep(5 * time.Second)
	for _, m := range []*machine{boats[0], boats[1], stations[0], stations[1]} {
		wg.Go(func() {
			if whole := b.traffic.Salvage(m.client, root); whole {
				b.abort(errors.New("the stores were emptied, but " + m.name + " found every commit: nothing was lost"))
			}
		})
	}
	wg.Wait()
	b.traffic.Stop()
	b.noteDeaths()
}
