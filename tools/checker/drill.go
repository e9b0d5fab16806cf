//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/checker/traffic"
	"tidewater/tools/internal/fleet"
)

// A drill is a script with known answers, played on a new fleet while another boat writes and syncs.
// It makes the requests that the judge's model lacks, and the faults that need a fleet of a certain shape.
type drill struct {
	name      string
	stations  int
	needsRoot bool
	// forgetful gives the peers a short retention.
	forgetful bool
	play      func(*exercise)
}

func drills() []drill {
	return []drill{
		{"text", 3, false, false, (*exercise).text},
		{"imports", 5, false, false, (*exercise).imports},
		{"reverts", 5, false, false, (*exercise).reverts},
		{"reverts-at-sea", 3, true, false, (*exercise).revertsAtSea},
		{"resolves", 5, false, false, (*exercise).resolves},
		{"rescue", 3, false, false, (*exercise).rescue},
		{"lost-commit", 3, false, false, (*exercise).lostCommit},
		{"older-root", 3, true, false, (*exercise).olderRoot},
		{"foreign-parent", 3, true, false, (*exercise).foreignParent},
		{"failed-write", 3, false, false, (*exercise).failedWrite},
		{"full-boat", 3, true, false, (*exercise).fullBoat},
		{"shared-tag", 5, false, false, (*exercise).sharedTag},
		{"tags-outlast", 5, true, true, (*exercise).tagsOutlast},
		{"late-share", 6, false, true, (*exercise).lateShare},
		{"growth", 1, true, false, (*exercise).growth},
		{"restored-founder", 1, false, false, (*exercise).restoredFounder},
		{"restored-fleet", 3, false, false, (*exercise).restoredFleet},
		{"behind-and-alone", 5, true, false, (*exercise).behindAndAlone},
		{"builder-away", 6, false, false, (*exercise).builderAway},
		{"builder-lost", 6, true, false, (*exercise).builderLost},
		{"full-sequencer", 5, true, false, (*exercise).fullSequencer},
		{"undialable", 6, false, false, (*exercise).undialable},
		{"one-site-left", 6, false, false, (*exercise).oneSiteLeft},
		{"decay", 5, false, false, (*exercise).decay},
		{"one-silent", 5, false, false, (*exercise).oneSilent},
		{"last-copy", 6, false, false, (*exercise).lastCopy},
		{"lost-for-good", 6, false, false, (*exercise).lostForGood},
		{"timeouts", 3, false, false, (*exercise).timeouts},
		{"paused-boat", 3, false, false, (*exercise).pausedBoat},
		{"idle-boat", 3, false, false, (*exercise).idleBoat},
		{"random-reverts", 5, false, false, (*exercise).randomReverts},
		{"random-damage", 3, false, false, (*exercise).randomDamage},
		{"random-revocations", 4, false, false, (*exercise).randomRevocations},
	}
}

// playDrills plays and judges each drill by itself, so that one which fails hides no other.
func playDrills(ctx context.Context, o options) (err error) {
	all := newCampaign()
	for _, d := range drills() {
		if !(&rig{options: o}).allowed(d.name, d.needsRoot) || ctx.Err() != nil {
			continue
		}
		own, start := o, time.Now()
		own.dir, own.stations, own.boats = filepath.Join(o.dir, d.name), d.stations, 0
		recording := d.record(ctx, own)
		verdict, unreadable := checkRun(own.dir)
		all.add(verdict.Totals)
		result := "passed"
		if failure := errors.Join(recording, unreadable, complain(verdict)); failure != nil {
			result, err = "FAILED", errors.Join(err, fmt.Errorf("drill %s: %w", d.name, failure))
		}
		fmt.Fprintf(os.Stderr, "drill %s %s in %.0f s\n", d.name, result, time.Since(start).Seconds())
	}
	if all.runs == 0 {
		return errors.New("no drill was played; see --only")
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(all.totals))
}

// An exercise is one playing of a drill. It stops at the first call that exits as it must not.
type exercise struct {
	*blow
	// a and b are boats that sync only when told to. The stranger is one too, and has read nothing until the end.
	a, b, stranger *machine
	// ledger has the records under "d/", as they must be once all is settled. Each drill's other records are under "e/".
	ledger map[string]string
	// past has what the ledger was, by the roots and tags that must stay readable.
	past map[string][]string
	// printed counts the edits, imports and reverts that have printed each root.
	printed map[string]int
	// destroyed is true if some data has no copy left, so that the fleet can't heal.
	destroyed bool
	// killing is true once stations may be killed at any moment, and their commands with them.
	killing bool

	busy    sync.Mutex // held for each step of the load
	loaded  []string   // the records that it has written
	workers sync.WaitGroup
	over    chan struct{}
}

func (d drill) record(ctx context.Context, o options) error {
	if err := os.Mkdir(o.dir, 0o755); err != nil {
		return err
	}
	w, err := history.Create(filepath.Join(o.dir, "history.ndjson"))
	if err != nil {
		return err
	}
	w.Note(history.Drill, "%s", d.name)
	r := newRig(ctx, o, w)
	r.traffic.Forgetful = d.forgetful
	x := &exercise{blow: r.newBlow(d.name, nil), ledger: map[string]string{}, past: map[string][]string{}, printed: map[string]int{}, over: make(chan struct{})}
	r.found()
	x.a, x.b, x.stranger = x.visitor(fleet.Boat), x.visitor(fleet.Boat), x.visitor(fleet.Boat)
	x.load(x.visitor(fleet.Boat))
	x.write(x.a, 0, ledgerRecords)
	x.settle(x.a)
	x.settle(x.b)
	if x.note("begins"); x.ctx.Err() == nil {
		d.play(x)
	}
	close(x.over)
	if x.workers.Wait(); !x.destroyed {
		x.finish()
	}
	r.close()
	return errors.Join(context.Cause(r.ctx), w.Close())
}

// repeat takes a step over and over, until the script has ended.
func (x *exercise) repeat(step func()) {
	x.workers.Go(func() {
		for x.ctx.Err() == nil {
			select {
			case <-x.over:
				return
			case <-time.After(x.pace):
				step()
			}
		}
	})
}

// load has a boat, which no fault strikes, put records under "l/" and sync.
func (x *exercise) load(boat *machine) {
	x.repeat(func() {
		x.busy.Lock()
		defer x.busy.Unlock()
		doc := fmt.Sprintf(`{"occurrenceID":"l/%d"}`, len(x.loaded))
		x.loaded = append(x.loaded, doc)
		x.do(boat, done(76, "a put reads nothing"), "put", doc)
		x.traffic.Try(boat.client, traffic.Brief, "sync", "--json")
	})
}

// unrest kills or pauses one station after another, which may cost boats only time.
func (x *exercise) unrest() {
	x.killing = true
	b, stations := x.newBlow("unrest", nil), x.draw(fleet.Station)
	x.repeat(func() {
		if b.victim = stations[b.dice.IntN(len(stations))]; b.dice.IntN(2) == 0 {
			b.pause()
			return
		}
		b.note("%s killed", b.victim.name)
		b.crash(b.victim)
		b.last()
		b.start(b.victim)
	})
}

// rest holds the load until all has its three copies, and then until resume.
func (x *exercise) rest() (resume func()) {
	x.busy.Lock()
	if x.ctx.Err() == nil && !(x.traffic.Deliver() && x.traffic.AwaitCopies()) {
		x.abort(errors.New("the fleet didn't recover between faults"))
	}
	return x.busy.Unlock
}

// finish checks the healed fleet, on which no repair has been run.
func (x *exercise) finish() {
	const why = "every fault is over"
	x.noteDeaths()
	defer x.rest()()
	x.do(x.machines[0], done(58, "every station says that all has its copies"), "verify", "--json", "--all-copies")
	x.settle(x.stranger)
	x.read(x.stranger, 70, why)
	x.do(x.stranger, prints(70, why, x.loaded...), "query", "--id-from=l/", "--id-to=l0")
	x.readPast(x.stranger, 15, why)
	x.do(x.stranger, done(16, why), "verify", "--json", "--commits")
}

func done(promise int, why string) history.Want { return exits(promise, why, 0) }

func exits(promise int, why string, statuses ...int) history.Want {
	return history.Want{Promise: promise, Why: why, Exits: statuses}
}

func prints(promise int, why string, lines ...string) history.Want {
	return history.Want{Promise: promise, Why: why, Exits: []int{0}, Lines: append([]string{}, lines...)}
}

// stuck is wanted of a call that needs what is out of reach.
func stuck(promise int, why string) history.Want {
	return history.Want{Promise: promise, Why: why, Exits: []int{3}, Stuck: true}
}

func (x *exercise) do(m *machine, want history.Want, args ...string) *history.Call {
	return x.feed(m, want, nil, args...)
}

// feed makes a call. One that may exit 3 gets a brief timeout.
func (x *exercise) feed(m *machine, want history.Want, stdin []string, args ...string) *history.Call {
	if slices.Contains(want.Exits, 3) {
		return x.within(traffic.Brief, m, want, stdin, args...)
	}
	return x.within(traffic.Patient, m, want, stdin, args...)
}

func (x *exercise) within(timeout time.Duration, m *machine, want history.Want, stdin []string, args ...string) *history.Call {
	call := &history.Call{Args: args, Stdin: stdin, Want: &want, Exit: history.Unknown}
	if x.ctx.Err() != nil {
		return call
	}
	if x.traffic.Ask(m.client, call, timeout); !slices.Contains(want.Exits, call.Exit) {
		x.abort(fmt.Errorf("stopped, as %s on %s exited %d", args[0], m.name, call.Exit))
	}
	return call
}

const ledgerRecords = 2000

// rows makes new values for some of the ledger's records, and enters them.
func (x *exercise) rows(first, count int) (docs []string) {
	for i := first; i < first+count; i++ {
		id := fmt.Sprintf("d/%04d", i)
		x.ledger[id] = fmt.Sprintf(`{"occurrenceID":%q,"scientificName":"Gadus %d","decimalLatitude":%d,"decimalLongitude":%d,"eventDate":"%d","n":%d}`,
			id, x.dice.IntN(9), x.dice.IntN(90), x.dice.IntN(180), 1990+x.dice.IntN(30), x.dice.IntN(1e9))
		docs = append(docs, x.ledger[id])
	}
	return docs
}

func puts(docs []string) (edits []string) {
	for _, doc := range docs {
		edits = append(edits, `{"op":"put","doc":`+doc+`}`)
	}
	return edits
}

// write commits such rows on a peer whose head has their last values.
func (x *exercise) write(m *machine, first, count int) (root string) {
	return x.feed(m, done(76, "a put reads nothing"), puts(x.rows(first, count)), "commit", "-", "--json").Report().Root
}

func (x *exercise) settle(m *machine) (root string) {
	return x.do(m, done(15, "enough stations are up"), "sync", "--json").Report().Root
}

// remember notes that a root or a tag stands for the ledger as it is now.
func (x *exercise) remember(name string) string {
	x.past[name] = slices.Collect(maps.Values(x.ledger))
	return name
}

// voyage has boat a write some of the ledger, and returns the settled root.
func (x *exercise) voyage(count int) (root string) {
	x.write(x.a, x.dice.IntN(ledgerRecords-count+1), count)
	if root = x.settle(x.a); !x.traffic.Forgetful {
		x.remember(root)
	}
	return root
}

func ledgerQuery(flags ...string) []string {
	return append([]string{"query", "--id-from=d/", "--id-to=d0"}, flags...)
}

// read holds a peer's head against the ledger.
func (x *exercise) read(m *machine, promise int, why string) {
	x.do(m, prints(promise, why, slices.Collect(maps.Values(x.ledger))...), ledgerQuery()...)
}

// readPast reads each root that was remembered, by the documents and by an index.
func (x *exercise) readPast(m *machine, promise int, why string) {
	for _, name := range slices.Sorted(maps.Keys(x.past)) {
		want := prints(promise, why, x.past[name]...)
		x.do(m, want, ledgerQuery("--root="+name)...)
		want.Lines = slices.DeleteFunc(slices.Clone(want.Lines), func(doc string) bool { return !strings.Contains(doc, `"Gadus 1"`) })
		x.do(m, want, "query", "--species=Gadus 1", "--root="+name)
	}
}

// kill kills peers, until back.
func (x *exercise) kill(machines ...*machine) (back func()) {
	for _, m := range machines {
		x.note("%s killed", m.name)
		x.crash(m)
	}
	return func() {
		for _, m := range machines {
			x.start(m)
		}
	}
}

func (x *exercise) pause(machines ...*machine) (thaw func()) {
	var thaws []func()
	for _, m := range machines {
		x.note("%s paused", m.name)
		thaws = append(thaws, m.freeze())
	}
	return func() {
		for _, thaw := range thaws {
			thaw()
		}
	}
}

func (x *exercise) cut(m *machine) (heal func()) {
	x.note("%s cut off", m.name)
	m.port.Cut(true)
	return func() { m.port.Cut(false) }
}

// rewind gives a stopped peer an old folder or, without one, an empty store. Its machine has been
// rebooted, and has lost its spare roster, so a founder that goes back to when it was alone takes itself for that.
func (x *exercise) rewind(m *machine, snapshot string) {
	if x.note("%s loses its disk", m.name); snapshot != "" {
		x.must(errors.Join(m.disk.restore(snapshot), os.RemoveAll(snapshot)))
	} else {
		x.must(os.RemoveAll(m.disk.store()))
	}
	x.must(errors.Join(os.RemoveAll(m.server.Cache()), m.disk.flush(), forgetVotes(m.id)))
	m.losses++
}
