//go:build linux

package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// The large profile strikes while commits are settling that take seconds to. It can't see the
// stages of that work, and must not depend on them, so it goes by the stations' CPU time: a first
// round measures what settling takes, and each fault then comes after some fraction of that.
// The fractions of a seed's rounds are spread evenly, so every stage gets its turn.
// Only the sequencer's faults go by the stations' logs, as they must find an epoch half done.

// largeFaults are dealt out to the rounds in turn. Their victim is the station that is busiest at that
// moment, but not the sequencer, which has two faults of its own.
func largeFaults() []fault {
	straggler := fault{"straggler", false, false, (*blow).straggler}
	return []fault{
		straggler, {"stop-and-go", false, false, (*blow).stopAndGo},
		straggler, {"crash", false, false, (*blow).crashBusy},
		straggler, {"join", false, false, (*blow).joinAndCollect},
		straggler, {"retire", false, false, (*blow).retireSelf},
		straggler, {"empty-disk", false, true, (*blow).emptyDisk},
		{"sequencer-crash", false, false, func(b *blow) { b.midEpoch(b.bounce) }},
		{"sequencer-stop", false, false, func(b *blow) { b.midEpoch(b.stopLong) }},
	}
}

func (r *rig) playLarge() {
	r.load()
	if r.ctx.Err() != nil {
		return
	}
	work := r.newBlow("", nil).voyages(0, nil)
	choices := r.allowedFaults(largeFaults())
	if len(choices) == 0 {
		return
	}
	// Each kind of fault has its rounds spread over the whole of the work.
	rounds, played := map[string]int{}, map[string]int{}
	for round := range r.rounds {
		rounds[choices[round%len(choices)].name]++
	}
	for _, round := range r.rng.Perm(r.rounds) {
		f := choices[round%len(choices)]
		if r.noteDeaths(); f.loses {
			r.fragile = true // so that all has its copies first
		}
		if r.mend(); r.ctx.Err() != nil {
			return
		}
		fraction := (float64(played[f.name]) + r.rng.Float64()) / float64(rounds[f.name])
		if played[f.name]++; strings.HasPrefix(f.name, "sequencer") {
			fraction = 0 // it finds its own moment
		}
		r.newBlow(f.name, nil).voyages(time.Duration(fraction*float64(work)), f.strike)
		r.fragile = f.loses
	}
}

// load has the boats commit the records between them, all at once.
func (r *rig) load() {
	var next atomic.Int64
	r.newBlow("", nil).eachBoat(func(p *traffic.Peer, _ string) {
		for r.ctx.Err() == nil {
			first := int(next.Add(1)-1) * r.edits
			if first >= r.records {
				return
			}
			if !r.traffic.Load(p, first, min(first+r.edits, r.records)) {
				r.abort(errors.New("the atlas could not be loaded"))
			}
		}
	}, "")
}

// voyages has two boats commit edits that overlap, and hand them over together. It strikes
// once the stations have worked on them for so long, and returns how long they did in all.
func (b *blow) voyages(after time.Duration, strike func(*blow)) (work time.Duration) {
	const why = "the fault is over"
	boats := b.draw(fleet.Boat)[:2]
	var wg sync.WaitGroup
	start := b.dice.IntN(b.records - b.edits)
	for i, m := range boats {
		defer b.traffic.Alone(m.client)()
		wg.Go(func() { b.traffic.Voyage(m.client, b.edits, start+i*b.edits/3) })
	}
	wg.Wait()

	var calling atomic.Int64
	coordinator, before := b.coordinator(), b.cpuTimes()
	for _, m := range boats {
		calling.Add(1)
		wg.Go(func() { b.traffic.Try(m.client, traffic.Patient, "sync", "--json"); calling.Add(-1) })
	}
	for calling.Load() > 0 && b.ctx.Err() == nil && (strike == nil || work < after) {
		b.sleep(20 * time.Millisecond)
		work = total(b.cpuSince(before))
	}
	if strike != nil && b.ctx.Err() == nil {
		b.victim = b.busiest(coordinator)
		strike(b)
		b.history.Note(history.Healed, "%s, which struck after %v of work", b.fault, work)
	}
	wg.Wait()
	for _, m := range boats {
		wg.Go(func() { b.traffic.Must(m.client, why, "sync", "--json") })
	}
	wg.Wait()
	b.traffic.Sample(boats[0].client, why)
	return work
}

// straggler slows the victim to a crawl, though not to silence, so that others may take over
// its work. Once they have had time to finish their own, one dies with whatever it held for the rest.
func (b *blow) straggler() {
	slow, coordinator := b.victim, b.coordinator()
	killed := slices.DeleteFunc(b.draw(fleet.Station), func(m *machine) bool { return m == slow || m == coordinator })[0]
	end, pause := time.Now().Add(between(b.dice, 5000, 7000)), between(b.dice, 200, 800)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ; time.Now().Before(end) && b.ctx.Err() == nil; b.sleep(20 * time.Millisecond) {
			thaw := slow.freeze()
			b.sleep(pause)
			thaw()
		}
	})
	b.sleep(between(b.dice, 1000, 2000))
	b.crash(killed)
	b.note("%s, and %s killed", slow.name, killed.name)
	wg.Wait()
	b.start(killed)
}

// stopAndGo pauses the victim and two other stations over and over, each in its own time.
func (b *blow) stopAndGo() {
	others := slices.DeleteFunc(b.draw(fleet.Station), func(m *machine) bool { return m == b.victim })
	var wg sync.WaitGroup
	end := time.Now().Add(8 * time.Second)
	for _, m := range append(others[:2], b.victim) {
		own := b.newBlow(b.fault, m)
		wg.Go(func() {
			for ; time.Now().Before(end) && b.ctx.Err() == nil; b.sleep(between(own.dice, 100, 1500)) {
				own.pause()
			}
		})
	}
	wg.Wait()
}

// crashBusy cuts the power of the victim or, half the time, of the coordinator.
func (b *blow) crashBusy() {
	if b.dice.IntN(2) == 0 {
		b.victim = b.coordinator()
	}
	b.note("%s", b.victim.name)
	b.bounce()
}

// midEpoch strikes the sequencer once a few jobs of a large epoch are done. Small calls are settling
// all the while, so the next sequencer inherits an epoch whose base lacks some of the tip.
func (b *blow) midEpoch(strike func()) {
	before := b.jobsBuilt()
	b.victim = b.coordinator()
	for _, m := range b.draw(fleet.Station)[:2] {
		defer b.traffic.Burst(m.client)()
	}
	enough := before + 1 + b.dice.IntN(b.stations)
	for end := time.Now().Add(traffic.Patient); b.jobsBuilt() < enough && b.ctx.Err() == nil; b.sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			b.abort(errors.New("the stations logged too few jobs of a large epoch"))
		}
	}
	b.note("%s, after %d jobs", b.victim.name, b.jobsBuilt()-before)
	strike()
}

// stopLong pauses the victim, mostly for longer than it takes to replace a silent sequencer.
func (b *blow) stopLong() {
	defer b.victim.freeze()()
	b.sleep(between(b.dice, 8000, 20000))
}

// jobsBuilt counts the jobs of large epochs that the stations have logged as done.
func (r *rig) jobsBuilt() (n int) {
	for _, m := range r.machines {
		log, _ := os.ReadFile(m.server.LogPath()) // one that can't be read has none
		n += bytes.Count(log, []byte(" pulled_rows="))
	}
	return n
}

// joinAndCollect adds a station, which changes who keeps what, while all the others collect.
func (b *blow) joinAndCollect() {
	var wg sync.WaitGroup
	wg.Go(b.traffic.Collect)
	m := b.enrol(fleet.Station, b.victim.server.Site)
	b.note("%s", m.name)
	b.traffic.Drive(m.client)
	wg.Wait()
}

// cpuTimes returns the CPU time that each station's process has used.
func (r *rig) cpuTimes() map[*machine]time.Duration {
	const tick = 10 * time.Millisecond
	times := map[*machine]time.Duration{}
	for _, m := range r.machines {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", m.server.PID)) // a dead process has used none
		_, rest, _ := strings.Cut(string(stat), ") ")
		var user, system time.Duration
		if fields := strings.Fields(rest); len(fields) > 12 {
			fmt.Sscan(fields[11]+" "+fields[12], &user, &system)
		}
		if m.client.Station {
			times[m] = (user + system) * tick
		}
	}
	return times
}

func (r *rig) cpuSince(before map[*machine]time.Duration) map[*machine]time.Duration {
	times := r.cpuTimes()
	for m := range times {
		times[m] -= before[m]
	}
	return times
}

// busiest returns the station that is busiest now, but for one.
func (r *rig) busiest(except *machine) *machine {
	before := r.cpuTimes()
	r.sleep(60 * time.Millisecond)
	times := r.cpuSince(before)
	delete(times, except)
	return slices.MaxFunc(slices.Collect(maps.Keys(times)), func(a, b *machine) int { return cmp.Compare(times[a], times[b]) })
}

func total(times map[*machine]time.Duration) (sum time.Duration) {
	for _, t := range times {
		sum += t
	}
	return sum
}
