//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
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

// extras are faults of which a mixed round may have one, on top of those above.
func extras() []fault {
	return []fault{
		{"hostile", false, false, func(b *blow) { b.misbehave() }},
		{"two-faced", false, false, func(b *blow) { b.misbehave("--two-faced") }},
		{"rewind", false, true, (*blow).rewind},
		{"lost-index", false, false, (*blow).lostIndex},
		{"halves", true, false, (*blow).halves},
	}
}

func (r *rig) allowed(name string, needsRoot bool) bool {
	in := func(list string) bool { return slices.Contains(strings.Split(list, ","), name) }
	return !(needsRoot && r.plain) && (r.only == "" || in(r.only)) && !in(r.without)
}

func (r *rig) allowedFaults(all []fault) []fault {
	return slices.DeleteFunc(all, func(f fault) bool { return !r.allowed(f.name, f.needsRoot) })
}

func (r *rig) allowedScenarios(all []scenario) []scenario {
	return slices.DeleteFunc(all, func(s scenario) bool { return !r.allowed(s.name, s.needsRoot) })
}

// play runs the rounds, in some seeds a recomputation, then the seed's trials and windows, and then the visits.
func (r *rig) play() {
	r.playRounds()
	var rest []scenario
	if r.allowed("recompute", false) && (r.only != "" || r.seed%13%3 == 0) {
		rest = append(rest, scenario{"recompute", false, (*blow).recompute})
	}
	for i, all := 0, r.allowedScenarios(trials()); i < r.trials && len(all) > 0; i++ {
		rest = append(rest, all[(int(r.seed)+i)%len(all)])
	}
	r.playScenarios(rest)
	r.playWindows()
	r.playScenarios(r.allowedScenarios(visits()))
	if r.only != "" || r.seed%4 == 2 {
		r.playScenarios(r.allowedScenarios(sequencerFaults()))
	}
	r.playSlowFaults()
}

func (r *rig) playScenarios(all []scenario) {
	for _, s := range all {
		if r.noteDeaths(); r.ctx.Err() == nil {
			s.play(r.newBlow(s.name, nil))
			r.history.Note(history.Healed, "%s", s.name)
		}
	}
}

// playRounds makes every third round a scenario, and the rest mixed faults.
func (r *rig) playRounds() {
	mixed, extra, scripted := r.allowedFaults(faults()), r.allowedFaults(extras()), r.allowedScenarios(scenarios())
	r.rng.Shuffle(len(scripted), func(a, b int) { scripted[a], scripted[b] = scripted[b], scripted[a] })
	for round, played := 0, 0; round < r.rounds; round++ {
		if r.sleep(between(r.rng, 300, 1500)); r.ctx.Err() != nil {
			return
		}
		r.noteDeaths()
		if len(scripted) > 0 && (round%3 == 2 || len(mixed)+len(extra) == 0) {
			s := scripted[played%len(scripted)]
			s.play(r.newBlow(s.name, nil))
			played++
		} else {
			r.mix(mixed, extra)
		}
	}
}

func (r *rig) newBlow(name string, victim *machine) *blow {
	return &blow{r, name, rand.New(rand.NewPCG(r.rng.Uint64(), 0)), victim}
}

func between(rng *rand.Rand, lowMillis, highMillis int) time.Duration {
	return time.Duration(lowMillis+rng.IntN(highMillis-lowMillis)) * time.Millisecond
}

// mix runs up to four faults at once, and half the time an extra one. What is acknowledged is on two stations, so only one
// may lose data until all has its copies again.
func (r *rig) mix(choices, extra []fault) {
	victims := shuffled(r.rng, r.machines)
	if r.rng.IntN(2) == 0 {
		i := slices.Index(victims, r.coordinator())
		victims[0], victims[i] = victims[i], victims[0]
	}
	var blows []func()
	lossy := false
	add := func(f fault, b *blow) {
		if f.loses && b.victim.client.Station {
			if lossy {
				return
			}
			r.mend()
			lossy = true
		}
		r.flipped = r.flipped || f.name == "flipped-bits"
		blows = append(blows, func() {
			r.sleep(between(b.dice, 0, 800))
			f.strike(b)
			r.history.Note(history.Healed, "%s %s", f.name, b.victim.name)
		})
	}
	count := min(1+r.rng.IntN(4), 4*len(choices))
	for _, victim := range victims[:count] {
		f := choices[r.rng.IntN(len(choices))]
		add(f, r.newBlow(f.name, victim))
	}
	if len(extra) > 0 && (count == 0 || r.spare.IntN(2) == 0) {
		f := extra[r.spare.IntN(len(extra))]
		add(f, &blow{r, f.name, rand.New(rand.NewPCG(r.spare.Uint64(), 0)), victims[count]})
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
func (r *rig) coordinator() *machine { return cmp.Or(r.leaderAmong(r.machines...), r.machines[0]) }

// leaderAmong returns the one that the first honest station follows, or nil.
func (r *rig) leaderAmong(machines ...*machine) *machine {
	id := r.traffic.Try(r.machines[0].client, traffic.Brief, "status", "--json").Report().Coordinator
	for _, m := range machines {
		if id != "" && (m.id == id || m.server.Listen == id) {
			return m
		}
	}
	return nil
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
	r.must(forgetVotes(m.id))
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

// lostIndex deletes the store's index, which loses nothing.
func (b *blow) lostIndex() {
	b.inTheAct(b.crash)
	b.must(errors.Join(os.RemoveAll(filepath.Join(b.victim.disk.store(), "index")), b.victim.disk.flush()))
	b.start(b.victim)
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
