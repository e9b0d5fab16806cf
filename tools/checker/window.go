//go:build linux

package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/tools/checker/history"
	"tidewater/tools/internal/fleet"
)

// A window is the time after a sync has returned in which the root's new segments are on their
// builders' disks only. The faults here strike a builder in it, while the usual traffic goes on.
type window struct {
	*blow
	boat, sequencer *machine
	snapshot        string // of the victim, from before it built anything here
	root            string // that was returned just before the fault
	roots           func() []string
}

// A mishap is one fault in a window. It is called with the victim paused, and leaves the fleet whole.
type mishap struct {
	name      string
	needsRoot bool
	strike    func(w *window, thaw func())
}

// mishaps are taken in turn. Their number is a prime, so that each meets all of the seeds' settings.
func mishaps() []mishap {
	return []mishap{
		{"window-lost", false, (*window).lost},
		{"window-paused", false, (*window).paused},
		{"window-wiped", false, (*window).wiped},
		{"window-collect", false, (*window).collect},
		{"window-cut-off", true, (*window).cutOff},
		{"window-blackout", false, (*window).blackout},
		{"window-damaged", false, (*window).damaged},
		{"window-retire", false, (*window).retire},
		{"window-rolled-back", false, (*window).rolledBack},
		{"window-full", true, (*window).full},
		{"window-join", false, (*window).join},
		{"window-recompute", false, (*window).paused},
		{"window-site", false, (*window).site},
	}
}

func (r *rig) playWindows() {
	all := slices.DeleteFunc(mishaps(), func(m mishap) bool { return !r.allowed(m.name, m.needsRoot) })
	for i := 0; i < r.windows && len(all) > 0; i++ {
		if r.noteDeaths(); r.ctx.Err() == nil {
			m := all[(int(r.seed)*r.windows+i)%len(all)]
			(&window{blow: &blow{r, m.name, rand.New(rand.NewPCG(r.spare.Uint64(), 0)), nil}}).play(m)
			r.history.Note(history.Healed, "%s", m.name)
		}
	}
}

func (w *window) play(m mishap) {
	w.mend()
	w.boat, w.sequencer = w.draw(fleet.Boat)[0], w.coordinator()
	w.victim = slices.DeleteFunc(w.draw(fleet.Station), func(s *machine) bool { return s == w.machines[0] })[0]
	if leaves := m.name == "window-lost" || m.name == "window-retire"; w.dice.IntN(3) == 0 && !(leaves && w.sequencer == w.machines[0]) {
		w.victim = w.sequencer
	}
	switch m.name {
	case "window-rolled-back":
		w.snapshot = w.blow.snapshot(w.victim)
	case "window-damaged":
		if !w.traffic.Unload(w.victim.client) { // nothing protects the only copy of a commit
			return
		}
	}
	w.roots = w.traffic.Watch()
	before := w.logs()
	thaw := w.open()
	if w.root == "" {
		return
	}
	w.note("%s, with %s as the sequencer, after root %.8s", w.victim.name, w.sequencer.name, w.root)
	struck, returned := w.logs(), w.roots()
	stop := w.traffic.Pester(w.draw(fleet.Boat)[0].client, returned)
	m.strike(w, thaw)
	if stop(); w.ctx.Err() != nil {
		return
	}
	w.portCalls("the fault is over")
	w.read("the fault is over")
	resume := w.calm()
	w.must(w.traffic.CheckCopies(w.draw(fleet.Station)[0].client, returned))
	resume()
	w.count(before, struck)
}

// open settles a large commit, and pauses the victim the moment that its root is returned.
func (w *window) open() (thaw func()) {
	if w.fault == "window-recompute" {
		station := w.stationsBut(w.victim)[0]
		w.traffic.Batch(station.client)
		w.root = w.traffic.Recompute(station.client, undisturbed, func() { thaw = w.victim.freeze() })
		return thaw
	}
	w.traffic.Batch(w.boat.client)
	if w.root = w.traffic.Must(w.boat.client, undisturbed, "sync", "--json").Report().Root; w.root != "" {
		thaw = w.victim.freeze()
	}
	return thaw
}

// read reads every root that the shore has returned since just before the fault, and the boat's in every way.
func (w *window) read(why string) {
	w.traffic.ReadReturned(w.stationsBut(w.victim)[0].client, w.draw(fleet.Boat)[0].client, why, w.root, w.roots())
}

// withoutVictim demands that all work goes on while the victim is away. Two times in three the sequencer is first
// restarted, so that no station remembers the epochs. Commits are on two disks, so nothing is demanded until it is back.
func (w *window) withoutVictim() {
	w.restartSequencer()
	w.carryOn("only one station is down")
}

func (w *window) carryOn(why string) {
	var wg sync.WaitGroup
	wg.Go(func() { w.portCalls(why) })
	w.must(w.traffic.ReadRoot(w.boat.client, why, w.root)) // the run ends, as each later call would wait as long
	wg.Wait()
}

func (w *window) restartSequencer() {
	if w.victim == w.sequencer || w.dice.IntN(3) == 0 {
		return
	}
	w.history.Note(history.Count, "1 windows in which the sequencer was killed too")
	(&blow{w.rig, w.fault, w.dice, w.sequencer}).bounce()
}

func (w *window) lost(func()) {
	w.discard(w.victim)
	w.withoutVictim()
	w.replace(w.victim)
}

func (w *window) paused(thaw func()) {
	defer thaw()
	w.withoutVictim()
}

// site pauses the victim's whole site. Commits are promised to be in two sites.
func (w *window) site(thaw func()) {
	defer thaw()
	for _, m := range w.stationsBut(w.victim) {
		if m.server.Site == w.victim.server.Site {
			defer m.freeze()()
		}
	}
	w.carryOn("only one site is down")
}

func (w *window) cutOff(thaw func()) {
	w.victim.port.Cut(true)
	defer w.victim.port.Cut(false)
	thaw()
	w.withoutVictim()
}

// harm changes the victim's disk while it is down, and perhaps the sequencer restarts meanwhile.
func (w *window) harm(change func() error) {
	w.fragile = true
	w.damage(func() error { w.restartSequencer(); return change() })
}

func (w *window) wipe() error { return os.RemoveAll(w.victim.disk.store()) }

func (w *window) wiped(func()) { w.harm(w.wipe) }

func (w *window) rolledBack(func()) {
	w.harm(func() error { return errors.Join(w.victim.disk.restore(w.snapshot), os.RemoveAll(w.snapshot)) })
}

func (w *window) damaged(func()) {
	w.flipped = true
	w.harm(func() error { return w.victim.disk.flipNewest(w.dice, 40) })
}

func (w *window) full(thaw func()) {
	free, err := w.victim.disk.fill(0)
	thaw()
	if w.must(err); err == nil {
		w.restartSequencer()
		w.must(w.traffic.ReadRoot(w.boat.client, "a query needs no room on the disk", w.root))
		w.must(free())
	}
}

// blackout takes all stations down at once, with their power if it can, and the victim comes back empty.
func (w *window) blackout(func()) {
	stations := w.draw(fleet.Station)
	all := func(step func(*machine)) {
		var wg sync.WaitGroup
		for _, m := range stations {
			wg.Go(func() { step(m) })
		}
		wg.Wait()
	}
	if w.plain {
		all(w.crash)
	} else {
		all(w.blackOut)
		all(func(m *machine) { m.port.Cut(false) })
	}
	w.must(errors.Join(w.wipe(), w.victim.disk.flush()))
	w.victim.losses++
	w.fragile = true
	all(w.start)
}

// collecting has every station collect over and over, until stop.
func (w *window) collecting() (stop func()) {
	var stops []func()
	for _, m := range w.draw(fleet.Station) {
		if m != w.victim && m != w.sequencer { // a restart would end theirs
			stops = append(stops, w.traffic.Repeat(m.client, "gc"))
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// collect wipes the victim amid collections, and tags the root, which must then outlast the retention.
func (w *window) collect(func()) {
	defer w.collecting()()
	w.harm(w.wipe)
	tagged := w.traffic.TagLate(w.boat.client, w.root)
	w.traffic.Collect()
	if w.traffic.Forgetful {
		w.sleep(w.retention() + time.Second)
		w.traffic.Collect()
	}
	tagged()
}

// retire destroys the victim the moment that it says it may be switched off. Then nobody can build its share again from memory.
func (w *window) retire(thaw func()) {
	thaw()
	stop := w.collecting()
	w.traffic.Must(w.victim.client, "every other station is up", "retire")
	w.discard(w.victim)
	stop()
	w.restartSequencer()
	w.traffic.Drive(w.enrol(fleet.Station, w.victim.server.Site).client)
}

// join changes the custodians while the victim is down and the others collect. It comes back empty.
func (w *window) join(func()) {
	defer w.collecting()()
	enrol := func() { w.traffic.Drive(w.enrol(fleet.Station, w.victim.server.Site).client) }
	if w.victim == w.machines[0] { // it invites
		w.harm(w.wipe)
		enrol()
	} else {
		w.harm(func() error { enrol(); return w.wipe() })
	}
}

// logs returns what each station has logged so far.
func (w *window) logs() map[*machine]string {
	logs := map[*machine]string{}
	for _, m := range w.machines {
		if m.client.Station {
			text, _ := os.ReadFile(m.server.LogPath()) // it is only counted
			logs[m] = string(text)
		}
	}
	return logs
}

// count records from the stations' logs whether the fault took an only copy, and what was done about it.
func (w *window) count(before, struck map[*machine]string) {
	var since string
	for m, text := range w.logs() {
		since += text[len(struck[m]):]
	}
	built := regexp.MustCompile(`msg=built epoch=\w+ stage=(documents|indexes)`).FindAllString(struck[w.victim][len(before[w.victim]):], -1)
	again := slices.ContainsFunc(built, func(job string) bool { return strings.Contains(since, job) })
	replayed := strings.Contains(since, replayLine)
	for what, happened := range map[string]bool{
		"windows":                                      true,
		"windows whose victim was the sequencer":       w.victim == w.sequencer,
		"windows whose victim had just built segments": len(built) > 0,
		"windows after which its jobs were done again": again,
		"windows after which commits were replayed":    replayed,
		"windows after which either happened":          again || replayed,
	} {
		if happened {
			w.history.Note(history.Count, "1 %s", what)
		}
	}
}

const (
	replayLine  = `msg="replaying commits`
	rebuildLine = "rebuilding it from the commits"
)

// countReplays goes by a station's log, as its metrics start again with each of its processes.
func (r *rig) countReplays(m *machine) {
	text, _ := os.ReadFile(m.server.LogPath()) // it is only counted
	for what, line := range map[string]string{"replays": replayLine, "rebuilds from all commits": rebuildLine} {
		if n := strings.Count(string(text), line); n > 0 {
			r.history.Note(history.Count, "%d %s", n, what)
		}
	}
}
