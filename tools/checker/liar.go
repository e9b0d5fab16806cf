//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/lie"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// A liar is the one station of a fleet that runs a build of its own. It has no client, and is no fault's victim.
type liar struct {
	*machine
	plan lie.Plan
	// caller is a boat with no client at work, whose calls at the liar therefore never wait for others.
	caller *machine
}

func locateLiar(ctx context.Context, binary, dir string) (string, error) {
	if binary == "" {
		return buildEdited(ctx, filepath.Join(dir, "tidewater-liar"), liarEdits()...)
	}
	return fleet.Locate(ctx, binary, dir)
}

// liarsPlace counts from 1 in the order of joining. The first station is the sequencer, and the next are likely partners and feeders.
func (r *rig) liarsPlace() int { return []int{1, 2, 1, 3, r.stations}[r.seed%5] }

func (r *rig) planFile() string { return filepath.Join(r.dir, "lies") }

func (r *rig) cast(m *machine) {
	r.liar = &liar{machine: m}
	m.server.Binary, m.server.Env = r.liarBinary, append(m.server.Env, lie.Variable+"="+r.planFile())
}

// setLiarApart waits until the fleet is founded, as an only station is believed.
func (r *rig) setLiarApart() {
	r.liar.caller = r.newMachine(fleet.Boat, "")
	r.liar.caller.server.Manual = true
	r.join(r.liar.caller)
	r.traffic.Deliver()
	r.traffic.AwaitCopies()
	r.traffic.Remove(r.liar.client)
	r.machines = slices.DeleteFunc(r.machines, func(m *machine) bool { return m == r.liar.machine })
}

// tell has the liar follow a plan from now on, and returns the one before.
func (r *rig) tell(p lie.Plan) (before lie.Plan) {
	before, r.liar.plan = r.liar.plan, p
	r.must(os.WriteFile(r.planFile(), []byte(p.String()), 0o644))
	return before
}

// hush keeps any liar honest until resume. No fleet has all_copies while a station says that it has other heads.
func (r *rig) hush() (resume func()) {
	if r.liar == nil {
		return func() {}
	}
	before := r.tell(nil)
	return func() { r.tell(before) }
}

// playLies gives each round some kinds of lie, so that all have had their turn after six. Port calls must succeed
// beside them. They then go on through a split, or through mixed faults.
func (r *rig) playLies() {
	kinds := slices.DeleteFunc(lie.All(), func(k lie.Kind) bool {
		return r.lies != "" && !slices.Contains(strings.Split(r.lies, ","), string(k))
	})
	r.rng.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
	for round := 0; round < r.rounds && r.ctx.Err() == nil; round++ {
		b, plan := r.newBlow("lies", nil), lie.Plan{}
		for i := range 3 {
			plan[kinds[(3*round+i)%len(kinds)]] = []int{100, 100, 50, 10}[b.dice.IntN(4)]
		}
		b.withLies(plan, round%3 == 2 && r.allowed("astride", true))
	}
	r.tell(nil)
	r.newBlow("lies", nil).tallyLies()
}

// reinstate restarts the liar, which would otherwise get no work once it has been outvoted. If it is first in line it must
// lead again, so all the stations restart together: any one that ran on would tell the others that it is deposed.
func (b *blow) reinstate() {
	if b.liarsPlace() > 1 {
		b.crash(b.liar.machine)
		b.start(b.liar.machine)
		b.mend()
		return
	}
	b.tell(nil)
	defer b.calm()()
	stations := append([]*machine{b.liar.machine}, b.draw(fleet.Station)...)
	b.note("are forgotten, as all stations restart")
	for _, m := range stations {
		b.crash(m)
	}
	for _, m := range stations {
		b.start(m)
	}
	for end := time.Now().Add(traffic.Patient); b.ctx.Err() == nil && b.leaderAmong(b.liar.machine) == nil; b.sleep(time.Second) {
		if time.Now().After(end) {
			b.abort(fmt.Errorf("%s is first in line, and has not got the lead back", b.liar.name))
		}
	}
	b.history.Note(history.Count, "1 rounds that began with the liar in the lead")
}

func (b *blow) withLies(plan lie.Plan, split bool) {
	b.noteDeaths()
	b.reinstate()
	b.note("by %s: %v", b.liar.name, plan)
	b.tell(plan)
	defer b.callAtLiar()()
	b.sleep(3 * time.Second)
	b.portCalls("only one station lies")
	if split {
		b.newBlow("astride", nil).astride()
	} else {
		b.mix(b.allowedFaults(faults()), nil)
	}
}

// callAtLiar has two boats call there until stop. One of them seldom has commits, and so can be given its old root back.
func (b *blow) callAtLiar() (stop func()) {
	var stopped atomic.Bool
	var wg sync.WaitGroup
	for _, boat := range []*machine{b.liar.caller, b.draw(fleet.Boat)[0]} {
		wg.Go(func() {
			for ; !stopped.Load() && b.ctx.Err() == nil; b.sleep(2 * b.pace) {
				b.traffic.SyncAt(boat.client, b.liar.server.Listen)
			}
		})
	}
	return func() { stopped.Store(true); wg.Wait() }
}

// astride parts the honest stations and the boats in two. The liar reaches both halves, and agrees with each.
func (b *blow) astride() {
	plan := maps.Clone(b.liar.plan)
	plan[lie.Ayes], plan[lie.Fresh] = 100, 100
	b.tell(plan)
	stations, boats := b.draw(fleet.Station), b.draw(fleet.Boat)
	inside := addresses(append(stations[:len(stations)/2], boats[0]))
	b.note("%d stations and %s from the rest", len(stations)/2, boats[0].name)
	defer b.lose(func(from, to netip.Addr) bool {
		return inside[from] != inside[to] && from != b.liar.addr && to != b.liar.addr
	})()
	b.sleep(between(b.dice, 10_000, 15_000))
}

// tallyLies reads the liar's log. Every peer is then asked for a few of the roots that it has forged.
func (b *blow) tallyLies() {
	log, err := os.ReadFile(b.liar.server.LogPath())
	b.must(err)
	told, forged := map[string]int{}, map[string]bool{}
	for line := range strings.SplitSeq(string(log), "\n") {
		if what, ok := strings.CutPrefix(line, lie.ToldPrefix); ok {
			told[what]++
		} else if root, ok := strings.CutPrefix(line, lie.ForgedPrefix); ok && !forged[root] {
			forged[root] = true
			b.history.Note(history.FalseRoot, "%s", root)
		}
	}
	for what, n := range told {
		b.history.Note(history.Count, "%d lies told: %s", n, what)
	}
	if len(told) == 0 {
		b.abort(fmt.Errorf("%s told no lie, so the run has tested nothing", b.liar.name))
	}
	var wg sync.WaitGroup
	for _, m := range b.machines {
		roots := slices.Sorted(maps.Keys(forged))
		b.dice.Shuffle(len(roots), func(i, k int) { roots[i], roots[k] = roots[k], roots[i] })
		wg.Go(func() {
			for _, root := range roots[:min(len(roots), 2)] {
				b.traffic.Try(m.client, traffic.Brief, "query", "--root="+root, "--limit=1")
			}
		})
	}
	wg.Wait()
}
