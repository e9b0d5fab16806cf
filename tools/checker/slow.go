//go:build linux

package main

import (
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/slow"
)

const slowDisk = "slow-disk"

// slowFaults leave a station running and in reach, but far slower than the others.
func slowFaults() []scenario {
	slowing := func(how func(*machine) (heal func())) func(*blow) {
		return func(b *blow) { b.slowStation(how) }
	}
	return []scenario{
		{"slow-cpu", false, slowing(func(m *machine) func() { return slow.CPU(m.server.PID) })},
		{slowDisk, false, slowing(func(m *machine) func() { return m.flushes.Slow() })},
		{"thin-link", true, slowing(func(m *machine) func() { return m.port.Throttle(1) })},
	}
}

// slowFaultsOfSeed returns the one whose turn it is, or all that --only names.
func (r *rig) slowFaultsOfSeed() []scenario {
	all := r.allowedScenarios(slowFaults())
	if r.only != "" || len(all) == 0 {
		return all
	}
	turn := r.seed + r.seed/3 // the remainder by 3 alone decides the segment bits
	return all[turn%uint64(len(all)):][:1]
}

// playSlowFaults has dice of its own, so that it leaves a seed's other faults as they are.
func (r *rig) playSlowFaults() {
	dice := rand.New(rand.NewPCG(r.seed, 3))
	for _, s := range r.slowFaultsOfSeed() {
		if r.noteDeaths(); r.ctx.Err() == nil {
			s.play(&blow{rig: r, fault: s.name, dice: dice})
			r.history.Note(history.Healed, "%s", s.name)
		}
	}
}

// slowStation has two boats bring large commits while a station is slow, for long enough that the others may take
// its work away. Half the time it then crashes, and otherwise it goes on with that work at full speed.
func (b *blow) slowStation(how func(*machine) (heal func())) {
	const length = 10 * time.Second
	b.mend()
	b.victim = b.coordinatorFirst()[0]
	b.note("%s", b.victim.name)
	heal, end := how(b.victim), time.Now().Add(length)
	boats := b.draw(fleet.Boat)
	var calls sync.WaitGroup
	for _, boat := range boats[:min(2, len(boats))] {
		calls.Go(func() {
			defer b.traffic.Alone(boat.client)()
			for going := true; going; going = time.Now().Before(end) && b.ctx.Err() == nil {
				b.traffic.Batch(boat.client)
				b.traffic.PortCall(boat.client, "only one station is slow")
			}
		})
	}
	calls.Wait()
	if heal(); b.dice.IntN(2) == 0 {
		b.bounce()
	}
}
