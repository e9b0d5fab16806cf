//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// This file has the drills of the stations.

func (x *exercise) share(name, root string) {
	x.do(x.a, done(61, "the name is free"), "tag", "--share", x.remember(name), root)
}

// sharedTag gives a name while two witnesses are down. They then come back beside one that has lost its disk.
func (x *exercise) sharedTag() {
	other := x.settle(x.b)
	root := x.voyage(10)
	defer x.rest()()
	stations := x.draw(fleet.Station)
	absent := x.kill(stations[:2]...)
	x.share("paper", root)
	knowing, forgetful := x.kill(stations[2:4]...), x.kill(stations[4])
	x.rewind(stations[4], "")
	forgetful()
	absent()
	x.sleep(3 * time.Second)
	x.do(x.b, exits(61, "the name is another root's", 2, 3), "tag", "--share", "paper", other)
	want := prints(73, "the tag exists", x.past["paper"]...)
	want.Exits = []int{0, 3}
	x.do(x.stranger, want, ledgerQuery("--root=paper")...)
	knowing()
	x.readPast(x.b, 61, "every station is up")
}

// tagsOutlast has the stations collect while one of them has an empty disk, and others are out of reach.
func (x *exercise) tagsOutlast() {
	untagged := x.voyage(500)
	x.share("paper", x.voyage(500))
	x.do(x.a, done(30, "the root is the newest"), "tag", "own", x.remember(x.voyage(500)))
	x.voyage(ledgerRecords)
	resume, stations := x.rest(), x.draw(fleet.Station)
	heal := x.part(addresses(stations[:2]))
	back := x.kill(stations[2])
	x.rewind(stations[2], "")
	back()
	resume()
	x.sleep(2 * x.retention())
	for _, m := range stations {
		x.traffic.Try(m.client, traffic.Brief, "gc")
	}
	heal()
	x.rest()()
	for range 3 {
		x.sleep(x.retention())
		x.traffic.Collect()
	}
	gone := history.Want{Promise: 46, Why: "no peer retains the root", Exits: []int{1}, Says: "collected"}
	x.do(x.stranger, gone, ledgerQuery("--root="+untagged)...)
}

// lateShare has a boat share its root after the stations have collected that: while two of them are silent, and then with all up.
func (x *exercise) lateShare() {
	x.b.server.Retention = 0 // the default, or the boat itself would give the root up
	x.kill(x.b)()
	old := x.settle(x.b)
	x.voyage(ledgerRecords)
	x.rest()()
	for range 3 {
		x.sleep(x.retention())
		x.traffic.Collect()
	}
	gone := history.Want{Promise: 46, Why: "no peer retains the root", Exits: []int{1}, Says: "collected"}
	x.do(x.machines[0], gone, ledgerQuery("--root="+old)...)
	thaw := x.pause(x.machines[2], x.machines[5])
	x.do(x.b, exits(61, "the root has been collected", 1, 3), "tag", "--share", "paper", old)
	thaw()
	x.do(x.b, exits(61, "the root has been collected", 1), "tag", "--share", "paper", old)
	x.share("paper", x.voyage(1))
}

// growth hands the atlas on from its only station to new ones over a slow link, and then does that again.
func (x *exercise) growth() {
	for i := range 12 {
		x.share(fmt.Sprint("cruise-", i), x.voyage(1))
	}
	founder := x.machines[0]
	heirs := []*machine{x.enrol(fleet.Station, "site1"), x.enrol(fleet.Station, "site2"), x.enrol(fleet.Station, "site0")}
	for _, m := range x.draw(fleet.Boat) {
		x.settle(m) // or it would know of no other station
	}
	defer x.network.impose(func(_, _ netip.Addr) time.Duration { return 50 * time.Millisecond })()
	for _, m := range []*machine{founder, heirs[0], heirs[1]} {
		x.note("%s retires", m.name)
		x.do(m, done(84, "every other station is up"), "retire")
		x.discard(m)
		x.voyage(20)
	}
	x.do(heirs[2], exits(103, "it is the last station", 1, 2), "retire")
}

// restoredFounder takes the founder back to when it was the only station, while the others are down.
func (x *exercise) restoredFounder() {
	founder, resume := x.machines[0], x.rest()
	alone := x.snapshot(founder)
	resume()
	others := []*machine{x.enrol(fleet.Station, "site1"), x.enrol(fleet.Station, "site2")}
	x.share("paper", x.voyage(100))
	resume = x.rest()
	rest, first := x.kill(others...), x.kill(founder)
	x.rewind(founder, alone)
	first()
	x.write(x.b, 0, 5)
	x.do(x.b, exits(11, "only one disk is in reach", 3), "sync", "--json", "--no-wait")
	stale := exits(10, "the station has lost a fresh root", 0, 3)
	stale.Never = `"fresh":true`
	x.do(x.stranger, stale, "sync", "--json")
	resume()
	rest()
}

// restoredFleet takes all stations back to a backup. All that was written since is on boats that are in port.
func (x *exercise) restoredFleet() {
	x.share("paper", x.voyage(100))
	resume, stations, backups := x.rest(), x.draw(fleet.Station), map[*machine]string{}
	back := x.kill(stations...)
	for _, m := range stations {
		backups[m] = x.snapshot(m)
	}
	back()
	resume()
	for i, m := range []*machine{x.a, x.b, x.a} {
		x.settle(m)
		x.write(m, 100*i, 150)
		x.settle(m)
	}
	back = x.kill(stations...)
	for _, m := range stations {
		x.rewind(m, backups[m])
	}
	back()
	x.do(x.b, done(51, "the boats that wrote the lost commits are up"), "sync", "--json")
}

// behindAndAlone asks a station that has an old disk, and then one with an empty disk, while it hears nobody.
func (x *exercise) behindAndAlone() {
	for i, m := range x.draw(fleet.Station)[:2] {
		old := ""
		if i == 0 {
			old = x.snapshot(m)
		}
		x.voyage(ledgerRecords)
		resume := x.rest()
		heal, back := x.cut(m), x.kill(m)
		x.rewind(m, old)
		resume()
		for _, serving := range []bool{false, true} {
			if m.open(); serving {
				back()
			}
			for _, args := range [][]string{ledgerQuery(), {"get", "d/0001"}, {"patch", "d/0001", "m=1"}, {"checklist"}, {"conflicts"}, {"log"}, {"sync", "--json"}} {
				x.do(m, stuck(19, "the station has not caught up"), args...)
			}
			x.do(m, done(19, "status goes on"), "status", "--json")
		}
		x.write(m, ledgerRecords+i, 1)
		heal()
		x.read(m, 19, "a station catches up before it answers")
		x.settle(m)
	}
}

// strand leaves new segments on one disk, which it returns. Two stations are down while they are built, and the builder is
// paused the moment that the last root is returned. The small commits in between make roots that share those segments.
func (x *exercise) strand() (builder *machine) {
	x.rest()()
	builder, back := x.machines[3], x.kill(x.machines[4:6]...)
	x.voyage(ledgerRecords)
	for range 15 {
		x.voyage(1)
	}
	x.voyage(ledgerRecords)
	x.pause(builder)
	back()
	return builder
}

// builderAway restarts all other stations before they have copied its new segments.
func (x *exercise) builderAway() {
	builder := x.strand()
	defer x.kill(builder)()
	x.kill(x.stationsBut(builder)...)()
	x.readPast(x.stranger, 57, "only one station is down")
	x.voyage(10)
}

// builderLost cuts their power instead, and the builder never returns.
func (x *exercise) builderLost() {
	builder := x.strand()
	x.discard(builder)
	for _, m := range x.draw(fleet.Station) {
		x.note("%s loses power", m.name)
		x.blackOut(m)
	}
	for _, m := range x.draw(fleet.Station) {
		m.port.Cut(false)
		x.start(m)
	}
	x.do(x.machines[0], done(103, "this peer holds the atlas key"), "retire", builder.id)
	x.readPast(x.stranger, 57, "the lost station has been retired")
	x.voyage(10)
}

// fullSequencer leaves its disk less than the reserve, and then that of whoever leads next nothing at all.
func (x *exercise) fullSequencer() {
	const why = "only one disk is full"
	for _, spare := range []int64{8 << 20, 0} {
		resume, sequencer := x.rest(), x.coordinator()
		x.note("%s, but for %d bytes", sequencer.name, spare)
		mend := x.fill(sequencer, spare)
		resume()
		for _, count := range []int{3, ledgerRecords, ledgerRecords, 3, ledgerRecords, ledgerRecords, ledgerRecords, 3} {
			x.write(x.a, 0, count)
			x.remember(x.do(x.a, done(106, why), "sync", "--json").Report().Root)
		}
		x.readPast(x.stranger, 106, why)
		mend()
	}
}

// undialable has a station advertise an address at which nothing listens, and then move back.
func (x *exercise) undialable() {
	m := x.stationsBut(x.machines[0])[0]
	advertise := func(addr string) {
		defer x.kill(m)()
		m.server.Advertise = addr
	}
	x.rest()()
	advertise(m.addr.String() + ":7401")
	defer advertise(m.server.Listen)
	x.sleep(10 * time.Second)
	for range 3 {
		x.voyage(50)
		x.readPast(x.stranger, 57, "only one station can't be dialled")
	}
}

// oneSiteLeft reads a new root from each site alone. No station is told to sync, so each must have been sent that root.
func (x *exercise) oneSiteLeft() {
	x.rest()()
	x.busy.Lock()
	defer x.busy.Unlock()
	for site := range 3 {
		root := x.voyage(ledgerRecords)
		if x.ctx.Err() != nil || !x.traffic.AwaitCopies() {
			return
		}
		for _, m := range x.draw(fleet.Station) {
			x.do(m, prints(65, "all has its copies", x.ledger["d/0001"]), "get", "d/0001")
		}
		back := x.kill(slices.DeleteFunc(x.draw(fleet.Station), func(m *machine) bool { return m.server.Site == fmt.Sprint("site", site) })...)
		x.do(x.stranger, prints(28, "each of three sites holds a whole copy", x.past[root]...), ledgerQuery("--root="+root)...)
		back()
	}
}

// decay overwrites parts of a serving station's packs. It must serve none of that, and mend it once verify has looked.
func (x *exercise) decay() {
	x.voyage(ledgerRecords)
	defer x.rest()()
	m := x.draw(fleet.Station)[0]
	x.note("%s", m.name)
	paths, err := filepath.Glob(filepath.Join(m.disk.store(), "*.pack"))
	x.must(err)
	for _, path := range paths {
		x.must(scribble(path))
	}
	verify := []string{"verify", "--json", "--all-copies"}
	for end := time.Now().Add(traffic.Patient); time.Now().Before(end) && x.ctx.Err() == nil; x.sleep(time.Second) {
		call := x.do(x.b, exits(45, "a copy is damaged or mended", 0, 1, 3), verify...)
		if call.Exit == 0 {
			break
		}
		x.history.Note(history.Count, "1 calls of verify noticed damage")
	}
	x.do(x.b, done(48, "the station has had time to mend its copies"), verify...)
	x.readPast(m, 20, "the other copies are sound")
}

// scribble overwrites 16 bytes in every 20 kB of a file.
func scribble(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	for at := int64(10_000); at+16 < size && err == nil; at += 20_000 {
		_, err = file.WriteAt([]byte("0123456789abcdef"), at)
	}
	return errors.Join(err, file.Close())
}

// oneSilent pauses each station in turn. It must be passed over: within 8 s if it is the sequencer, and 10 s more for its jobs.
func (x *exercise) oneSilent() {
	x.edit(x.a, "put", record("e/a", `"n":1`))
	x.edit(x.b, "put", record("e/a", `"n":2`))
	x.settle(x.a)
	for _, m := range x.draw(fleet.Station) {
		x.voyage(ledgerRecords / 4)
		resume := x.rest()
		thaw := x.pause(m)
		resume()
		x.do(x.b, prints(91, "only one station is silent", "e/a n 1 2"), "conflicts")
		for _, args := range [][]string{{"log"}, {"history", "d/0001"}, {"members"}} {
			x.do(x.b, done(91, "only one station is silent"), args...)
		}
		x.write(x.a, 0, 3)
		x.do(x.a, history.Want{Promise: 62, Why: "only one station is silent", Exits: []int{0}, Within: 20 * time.Second}, "sync", "--json")
		thaw()
	}
}

// lastCopy has a station read a root that only a boat in port has, while another station is silent.
func (x *exercise) lastCopy() {
	for _, m := range x.stationsBut(x.machines[0])[:3] {
		x.rest()()
		root := x.remember(x.write(x.a, 0, 3))
		thaw := x.pause(m)
		want := prints(29, "the boat that has the root is up", x.past[root]...)
		want.Exits, want.Within = []int{0, 3}, traffic.Brief+1500*time.Millisecond
		x.do(x.machines[0], want, ledgerQuery("--root="+root)...)
		thaw()
		x.do(x.machines[0], prints(29, want.Why, want.Lines...), ledgerQuery("--root="+root)...)
	}
}

// lostForGood destroys every copy of most segments and of their commits. Calls that need them can only hand over.
func (x *exercise) lostForGood() {
	boats := []*machine{x.b, x.stranger}
	for len(boats) < 8 {
		boats = append(boats, x.visitor(fleet.Boat))
	}
	for i := range 12 { // each by a new writer, whose commits have custodians of their own
		writer := x.visitor(fleet.Boat)
		x.write(writer, i*ledgerRecords/12, ledgerRecords/12)
		x.do(writer, done(15, undisturbed), "sync", "--json", "--peer="+x.machines[0].server.Listen)
		x.discard(writer)
	}
	defer x.rest()()
	x.destroyed = true
	x.discard(x.a)
	back := x.kill(x.machines[:5]...)
	for _, m := range x.machines[:5] {
		x.rewind(m, "")
	}
	back()
	x.sleep(5 * time.Second)
	want := exits(14, "nothing can be settled", 3)
	want.Within = 2*traffic.Brief + 1500*time.Millisecond // handing over is progress, and has a timeout of its own
	for range 3 {
		var wg sync.WaitGroup
		for _, m := range boats {
			var edits []string
			for i := 0; i < ledgerRecords; i += 50 {
				edits = append(edits, puts(x.rows(i, 1))...)
			}
			x.feed(m, done(76, "a put reads nothing"), edits, "commit", "-", "--json")
			wg.Go(func() { x.do(m, want, "sync", "--json") })
		}
		wg.Wait()
	}
}

// timeouts times each kind of call that needs a station while all are paused, and while all are down.
// Last, it pauses the boat's own serving process.
func (x *exercise) timeouts() {
	before := x.settle(x.a)
	commit := x.write(x.a, 0, 500)
	root := x.settle(x.a)
	x.share("paper", root)
	x.settle(x.b)
	x.edit(x.b, "put", record("e/a", `"n":1`))
	for _, silence := range []func(...*machine) func(){x.pause, x.kill} {
		end := silence(x.draw(fleet.Station)...)
		for _, args := range [][]string{
			ledgerQuery(), ledgerQuery("--root=" + before), {"get", "d/0001"}, {"checklist"}, {"export", "-", "--format=csv"}, {"keep", "--json", "--species=Gadus 1"},
			{"patch", "d/0001", "m=1"}, {"revert", commit}, {"diff", before, root}, {"history", "d/0001", "--root=" + root}, {"log", "--root=" + root},
			{"sync", "--json"}, {"sync", "--json", "--no-wait"}, {"tag", "--share", "other", root}, {"query", "--root=unheard-of"},
			{"verify", "--json"}, {"verify", "--json", "--ashore"}, {"verify", "--json", "--commits"},
		} {
			x.do(x.b, stuck(74, "no station answers"), args...)
		}
		end()
	}
	defer x.pause(x.b)()
	x.do(x.b, stuck(14, "the serving process is paused"), "status", "--json")
}
