//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
)

// A fault strikes, lasts a while and heals. Several run at once, on different victims.
type fault struct {
	name      string
	needsRoot bool
	// loses is true if the victim loses data.
	loses  bool
	strike func(*blow)
}

// A blow is one strike of a fault.
type blow struct {
	*rig
	fault  string
	dice   *rand.Rand
	victim *machine
}

func faults() []fault {
	return []fault{
		{"kill", false, false, (*blow).kill},
		{"restart", false, false, (*blow).restart},
		{"pause", false, false, (*blow).pause},
		{"power-loss", true, false, (*blow).powerLoss},
		{"mid-gc", false, false, func(b *blow) { b.interrupt("gc") }},
		{"mid-repair", false, false, func(b *blow) { b.interrupt("repair") }},
		{"full-disk", true, false, (*blow).fullDisk},
		{"partition", true, false, (*blow).partition},
		{"one-way", true, false, (*blow).oneWay},
		{"cut-off", true, false, (*blow).cutOff},
		{"loss", true, false, (*blow).loss},
		{"stall", true, false, (*blow).stall},
		{"old-disk", false, true, (*blow).oldDisk},
		{"empty-disk", false, true, (*blow).emptyDisk},
		{"mid-refill", false, true, (*blow).midRefill},
		{"flipped-bits", false, true, (*blow).flippedBits},
	}
}

func (r *rig) allowed(name string, needsRoot bool) bool {
	return !(needsRoot && r.plain) && (r.only == "" || slices.Contains(strings.Split(r.only, ","), name))
}

// play runs the rounds. Every third is a scenario, and the rest are mixed faults.
func (r *rig) play() {
	mixed := slices.DeleteFunc(faults(), func(f fault) bool { return !r.allowed(f.name, f.needsRoot) })
	scripted := slices.DeleteFunc(scenarios(), func(s scenario) bool { return !r.allowed(s.name, s.needsRoot) })
	r.rng.Shuffle(len(scripted), func(a, b int) { scripted[a], scripted[b] = scripted[b], scripted[a] })
	for round, played := 0, 0; round < r.rounds; round++ {
		if r.sleep(between(r.rng, 300, 1500)); r.ctx.Err() != nil {
			return
		}
		r.noteDeaths()
		if len(scripted) > 0 && (round%3 == 2 || len(mixed) == 0) {
			s := scripted[played%len(scripted)]
			s.play(r.newBlow(s.name, nil))
			played++
		} else if len(mixed) > 0 {
			r.mix(mixed)
		}
	}
}

func (r *rig) newBlow(name string, victim *machine) *blow {
	return &blow{r, name, rand.New(rand.NewPCG(r.rng.Uint64(), 0)), victim}
}

func between(rng *rand.Rand, lowMillis, highMillis int) time.Duration {
	return time.Duration(lowMillis+rng.IntN(highMillis-lowMillis)) * time.Millisecond
}

// mix runs up to four faults at once. What is acknowledged is on two stations, so only one
// may lose data until all has its copies again.
func (r *rig) mix(choices []fault) {
	victims := shuffled(r.rng, r.machines)
	if r.rng.IntN(2) == 0 {
		i := slices.Index(victims, r.coordinator())
		victims[0], victims[i] = victims[i], victims[0]
	}
	var blows []func()
	lossy := false
	for _, victim := range victims[:1+r.rng.IntN(4)] {
		f := choices[r.rng.IntN(len(choices))]
		b := r.newBlow(f.name, victim)
		if f.loses && victim.client.Station {
			if lossy {
				continue
			}
			r.mend()
			lossy = true
		}
		r.flipped = r.flipped || f.name == "flipped-bits"
		blows = append(blows, func() {
			r.sleep(between(b.dice, 0, 800))
			f.strike(b)
			r.history.Note(history.Healed, "%s %s", f.name, victim.name)
		})
	}
	r.fragile = r.fragile || lossy
	for i := 0; r.clocks && i < 3; i++ {
		b := r.newBlow("clock-jump", victims[i])
		blows = append(blows, func() { r.sleep(between(b.dice, 0, 2000)); b.clockJump() })
	}
	var wg sync.WaitGroup
	for _, strike := range blows {
		wg.Go(strike)
	}
	wg.Wait()
}

func shuffled(rng *rand.Rand, machines []*machine) []*machine {
	machines = slices.Clone(machines)
	rng.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	return machines
}

// coordinator returns the station that the founder takes for it, or else the founder.
func (r *rig) coordinator() *machine {
	id := r.traffic.Try(r.machines[0].client, traffic.Brief, "status", "--json").Report().Coordinator
	for _, m := range r.machines {
		if id != "" && (m.id == id || m.server.Listen == id) {
			return m
		}
	}
	return r.machines[0]
}

func (b *blow) note(format string, args ...any) {
	b.history.Note(history.Fault, "%s %s", b.fault, fmt.Sprintf(format, args...))
}

// last waits out the fault: mostly less than a call's timeout, sometimes far more.
func (b *blow) last() {
	if b.dice.IntN(5) == 0 {
		b.sleep(between(b.dice, 3000, 7000))
	} else {
		b.sleep(between(b.dice, 100, 2500))
	}
}

// inTheAct strikes while the victim is committing and syncing.
func (b *blow) inTheAct(strike func(*machine)) {
	defer b.traffic.Burst(b.victim.client)()
	b.sleep(between(b.dice, 20, 200))
	b.note("%s", b.victim.name)
	strike(b.victim)
}

// kill leaves a boat's client at work, so that its commands open the folder themselves.
func (b *blow) kill() {
	b.inTheAct(b.crash)
	if !b.victim.client.Station {
		b.victim.open()
	}
	b.last()
	b.start(b.victim)
}

func (b *blow) restart() {
	b.note("%s", b.victim.name)
	b.noteDeath(b.victim)
	if err := b.victim.server.Stop(); err != nil {
		b.history.Note(history.Trouble, "%v", err)
	}
	b.start(b.victim)
}

func (b *blow) pause() {
	b.note("%s", b.victim.name)
	defer b.victim.freeze()()
	b.last()
}

func (m *machine) freeze() (thaw func()) {
	signal := func(s syscall.Signal) {
		if m.server.Running() {
			syscall.Kill(m.server.PID, s) // a death is noted after the round
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}

// powerLoss cuts the link first, as a machine without power closes no connections.
func (b *blow) powerLoss() {
	b.inTheAct(b.blackOut)
	b.last()
	b.victim.port.Cut(false)
	b.start(b.victim)
}

func (r *rig) blackOut(m *machine) {
	m.port.Cut(true)
	r.crash(m)
	r.must(m.disk.losePower())
}

// interrupt strikes while the victim runs a command of upkeep.
func (b *blow) interrupt(command string) {
	defer b.traffic.Repeat(b.victim.client, command)()
	b.sleep(between(b.dice, 50, 1000))
	b.note("%s", b.victim.name)
	b.bounce()
}

// midRefill strikes again while a wiped peer gets its data back.
func (b *blow) midRefill() {
	b.emptyDisk()
	b.sleep(between(b.dice, 50, 2000))
	b.bounce()
}

// bounce cuts the victim's power, or without root kills it, and starts it again.
func (b *blow) bounce() {
	if b.plain {
		b.crash(b.victim)
	} else {
		b.blackOut(b.victim)
		b.victim.port.Cut(false)
	}
	b.start(b.victim)
}

func (b *blow) fullDisk() {
	spare := int64(b.dice.IntN(3) * b.dice.IntN(200_000))
	b.note("%s, but for %d bytes", b.victim.name, spare)
	free, err := b.victim.disk.fill(spare)
	if b.must(err); err == nil {
		b.last()
		b.must(free())
	}
}

// side draws some machines, the victim among them: its whole site, or any.
func (b *blow) side() (inside map[netip.Addr]bool, names []string) {
	inside = map[netip.Addr]bool{}
	bySite := b.dice.IntN(3) == 0 && b.victim.client.Station
	for _, m := range b.machines {
		in := b.dice.IntN(5) < 2
		if bySite && m.client.Station {
			in = m.server.Site == b.victim.server.Site
		}
		if in || m == b.victim {
			inside[m.addr], names = true, append(names, m.name)
		}
	}
	return inside, names
}

// drop loses the packets that pass the test, for a while.
func (b *blow) drop(test func(from, to netip.Addr) bool) {
	defer b.network.impose(func(from, to netip.Addr) time.Duration {
		if test(from, to) {
			return lost
		}
		return 0
	})()
	b.last()
	b.last()
}

func (b *blow) partition() {
	inside, names := b.side()
	b.note("%v from the rest", names)
	b.drop(func(from, to netip.Addr) bool { return inside[from] != inside[to] })
}

func (b *blow) oneWay() {
	inside, names := b.side()
	b.note("%v hear the rest, but aren't heard", names)
	b.drop(func(from, to netip.Addr) bool { return inside[from] && !inside[to] })
}

// cutOff parts the victim from some others, while third parties still reach both.
func (b *blow) cutOff() {
	inside, names := b.side()
	b.note("%s reaches only %v", b.victim.name, names)
	b.drop(func(from, to netip.Addr) bool {
		return from == b.victim.addr && !inside[to] || to == b.victim.addr && !inside[from]
	})
}

func (b *blow) loss() {
	inside, names := b.side()
	percent := 2 + b.dice.IntN(30)
	b.note("of %d%% at %v", percent, names)
	b.drop(func(from, to netip.Addr) bool { return (inside[from] || inside[to]) && rand.IntN(100) < percent })
}

// stall holds the victim's packets, and delivers them all at once, long out of date.
func (b *blow) stall() {
	length := between(b.dice, 1000, 6000)
	b.note("%s for %v", b.victim.name, length)
	end := time.Now().Add(length)
	defer b.network.impose(func(from, to netip.Addr) time.Duration {
		if from == b.victim.addr || to == b.victim.addr {
			return max(0, time.Until(end))
		}
		return 0
	})()
	b.sleep(length)
}

// oldDisk restores a backup, which it first takes if there is none.
func (b *blow) oldDisk() {
	m := b.victim
	if m.backup == "" {
		m.backup = m.disk.mount + ".backup"
		b.crash(m)
		b.must(command("cp", "-a", m.disk.folder(), m.backup))
		b.start(m)
		b.sleep(between(b.dice, 2000, 4000))
	}
	b.note("%s", m.name)
	b.damage(func() error { return m.disk.restore(m.backup) })
}

func (b *blow) emptyDisk() {
	b.note("%s", b.victim.name)
	b.damage(func() error { return os.RemoveAll(b.victim.disk.store()) })
}

// flippedBits first hands the victim's commits over, as nothing protects an only copy.
func (b *blow) flippedBits() {
	if !b.traffic.Unload(b.victim.client) {
		return
	}
	b.damage(func() error {
		places, err := b.victim.disk.flipBits(b.dice, 1+b.dice.IntN(12))
		b.note("%s %v", b.victim.name, places)
		return err
	})
}

// damage harms the victim's disk while it is down. From then on the disk has a new name.
func (b *blow) damage(harm func() error) {
	b.crash(b.victim)
	b.must(harm())
	b.must(b.victim.disk.flush())
	b.victim.losses++
	b.start(b.victim)
}
