//go:build linux

package scale

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
)

// A machine plays its part of the script: as one station, or as some boats.
type machine struct {
	*script
	place
	folders
	board  client
	layout layout
	worlds worlds
	peers  []*peer

	older bool // the build is from before sync took filters and said whether it had handed over

	phase    phase
	allowed  time.Duration // for the phase
	deadline time.Time

	witness bool          // its station was one when the fleet had formed
	leads   bool          // its station was the sequencer when last asked
	logged  int64         // how much of the station's log has been reported
	cores   chan struct{} // has a token for each heavy job that is running

	flushing sync.Mutex // keeps the notes in order
	mu       sync.Mutex
	outbox   []note // sent when a step ends
	gauges   []gauge
	ticks    []tick
	known    map[string]bool // the roots whose markers have been read here
	held     rootRow         // the voyages that any of those holds
}

// heavy runs f when a core is free. A large commit also takes half a gigabyte.
func (m *machine) heavy(f func() error) error {
	m.cores <- struct{}{}
	defer func() { <-m.cores }()
	return f()
}

func runCommand(ctx context.Context, args []string) error {
	m := &machine{script: new(script)}
	fs := cli.Flags("run")
	m.addFlags(fs)
	addr := fs.String("board", "", "`HOST:PORT` of the board")
	fs.IntVar(&m.Index, "index", 0, "this machine's number, from 0")
	fs.StringVar(&m.Host, "host", "", "the name by which others reach this machine")
	fs.IntVar(&m.Port, "port", 7400, "a station's port; its metrics are at the next one, on loopback")
	fs.StringVar(&m.Site, "site", "", "this machine's site")
	// Off, as most machines run boats. Turn it on for those of the shore. The gain was not measured. See journal/scale.md.
	fs.BoolVar(&m.Station, "station", false, "run a station, and not boats")
	fs.StringVar(&m.binary, "binary", "tidewater", "the tidewater binary")
	fs.StringVar(&m.folders.data, "data", "", "the `folder` for the peers")
	fs.StringVar(&m.work, "work", "", "the `folder` for answers and this program's state, which must outlast a loss of power")
	fs.StringVar(&m.moveTo, "move-to", "", "the `folder` to which the phase move takes this machine's station")
	fs.Parse(args)
	if *addr == "" || m.Host == "" || m.folders.data == "" || m.work == "" {
		return errors.New("give --board, --host, --data and --work")
	}
	var err error
	if m.binary, err = fleet.Locate(ctx, m.binary, m.work); err != nil {
		return err
	}
	m.board = newClient(*addr)
	return m.run(ctx)
}

// run plays the phases of this take that the machine hasn't finished. So a machine that lost
// power is brought back by the command that first started it.
func (m *machine) run(ctx context.Context) error {
	if err := m.validate(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.cores, m.known = make(chan struct{}, runtime.GOMAXPROCS(0)+1), map[string]bool{}
	go m.board.beat(ctx, m.Index)
	m.post(speedTopic, strconv.Itoa(m.Index), speed{m.Index, runtime.NumCPU(), calibrate()})
	if err := m.open(ctx); err != nil {
		return err
	}
	prefetches, err := fleet.Offers(ctx, m.binary, "sync", "FILTERS")
	if err != nil {
		return err
	}
	m.older = !prefetches
	if err := m.learnLayout(ctx); err != nil {
		return err
	}
	phases, _ := m.timetable() // validate has tried it
	for _, next := range phases {
		if done := m.Take + "." + next.name; !m.did(done) {
			if m.play(ctx, next); ctx.Err() != nil {
				return context.Cause(ctx)
			}
			m.note(done)
		}
		for _, p := range m.peers {
			if !m.did(p.Name() + ".joined") { // it would hold up every step until its limit
				return fmt.Errorf("%s has not joined, so this machine leaves the run", p.Name())
			}
		}
	}
	m.post(pauseTopic+m.Take, finished, finished)
	m.announce(ctx, "take %s has finished %s", m.Take, m.Phases)
	return nil
}

// did reports whether note was called with this name, by this process or an earlier one.
func (m *machine) did(name string) bool {
	_, err := os.Stat(filepath.Join(m.work, name+".done"))
	return err == nil
}

func (m *machine) note(name string) {
	if err := os.WriteFile(filepath.Join(m.work, name+".done"), nil, 0o644); err != nil {
		log.Print(err)
	}
}

// learnLayout agrees on the fleet: the machines that came to the first barrier of the first take.
func (m *machine) learnLayout(ctx context.Context) (err error) {
	if err := m.board.write(ctx, newNote(placeTopic, strconv.Itoa(m.Index), m.place), newNote(scriptTopic, m.Take, m.script)); err != nil {
		return err
	}
	if _, err := m.meet(ctx, "start", arrival{Until: time.Now().Add(m.Limit), Silence: forever, Tail: m.ChoreLimit / 2}); err != nil {
		return err
	}
	// The machines take turns to propose it, as any of them may be missing.
	turn, cancel := context.WithTimeout(ctx, time.Duration(m.Index)*2*time.Second)
	defer cancel()
	if m.board.read(turn, setupTopic, layoutKey, &m.layout) != nil {
		var places []place
		if err := m.board.list(ctx, placeTopic, &places); err != nil {
			return err
		}
		if err := m.board.write(ctx, newNote(setupTopic, layoutKey, newLayout(places, m.script))); err != nil {
			return err
		}
		if err := m.board.read(ctx, setupTopic, layoutKey, &m.layout); err != nil {
			return err
		}
	}
	l := &m.layout
	switch {
	case len(l.Stations) == 0 || len(l.Harbours) == 0:
		return errors.New("the fleet needs a machine with a station, and one with boats")
	case l.Data != m.script.data || l.Boats != m.Boats:
		return fmt.Errorf("the fleet was set up with %+v and %d boats a machine: give the same flags", l.Data, l.Boats)
	case !slices.Contains(l.Stations, m.place) && !slices.Contains(l.Harbours, m.place):
		return errors.New("the fleet was set up without this machine")
	}
	m.worlds, err = l.Data.worlds()
	return err
}

func (m *machine) meet(ctx context.Context, name string, a arrival) (closing, error) {
	a.Name, a.Machine, a.Of, a.Silence = m.Take+"/"+name, m.Index, m.Machines, max(a.Silence, silence)
	return m.board.meet(ctx, a)
}

// A step is work that all machines begin at the same time.
type step struct {
	name  string // with the take
	start time.Time

	before reading
}

// wait sleeps until some time after the start, and reports false if ctx ends first.
func (s step) wait(ctx context.Context, after time.Duration) bool {
	return cli.Sleep(ctx, time.Until(s.start.Add(after)))
}

// grace is how long after a step's limit its results may take to reach the board.
const grace = 20 * time.Second

// step runs work that is on the clock between two barriers, for at most limit, and records what
// the peers used until every machine was done. If work fails, that is recorded and the script goes on.
func (m *machine) step(ctx context.Context, name string, limit time.Duration, work func(context.Context, step) error) {
	m.between(ctx, name, true, limit, work)
}

// chore is a step that the machines need not begin at the same instant.
func (m *machine) chore(ctx context.Context, name string, work func(context.Context, step) error) {
	m.between(ctx, name, false, m.ChoreLimit, work)
}

func (m *machine) between(ctx context.Context, name string, onClock bool, limit time.Duration, work func(context.Context, step) error) {
	done := m.Take + ".step-" + name
	if m.did(done) {
		return
	}
	lead := map[bool]time.Duration{true: m.Lead}[onClock]
	closed, err := m.meet(ctx, name+"/begin", arrival{Until: time.Now().Add(grace), Lead: lead})
	s := step{name: m.Take + "/" + name, start: closed.At}
	if err != nil || !s.wait(ctx, 0) {
		return
	}
	s.before = m.startMeter(ctx)
	stopWatching := m.watch(ctx, s, onClock)
	timed, cancel := context.WithDeadlineCause(ctx, s.start.Add(limit), fmt.Errorf("not done within the limit of %v", limit))
	defer cancel()
	if err := work(timed, s); err != nil {
		log.Printf("%s: %v", s.name, err)
		m.post(failureTopic, s.name+" "+strconv.Itoa(m.Index), failure{s.name, m.Index, fmt.Sprintf("%.1000v", err)})
	}
	m.flush(ctx)
	_, err = m.meet(ctx, name+"/end", arrival{Until: s.start.Add(limit + grace)})
	if stopWatching(); err == nil {
		m.postUsage(ctx, s.name, s.before)
		m.revive(ctx, s)
		m.flush(ctx)
		m.note(done)
	}
}

var errLeftBehind = errors.New("nearly all other machines had long finished")

// withMost ends work a while after all but a hundredth of the machines have finished theirs.
// Among a thousand, one that hangs would otherwise cost every step its whole limit.
func (m *machine) withMost(tail time.Duration, work func(context.Context, step) error) func(context.Context, step) error {
	return func(ctx context.Context, s step) error {
		name := strings.TrimPrefix(s.name, m.Take+"/") + "/most"
		working, cancel := context.WithCancelCause(ctx)
		go func() {
			if m.board.read(working, barrierTopic, m.Take+"/"+name, new(closing)) == nil {
				cancel(errLeftBehind)
			}
		}()
		err := work(working, s)
		cancel(nil)
		until, _ := ctx.Deadline()
		m.meet(ctx, name, arrival{Until: until, Tail: tail}) // if ctx ends first, the step's own barrier follows
		return err
	}
}

// revive reports the peers that have died, and serves them again.
func (m *machine) revive(ctx context.Context, s step) {
	ctx, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	for _, p := range m.peers {
		if m.did(p.Name()+".joined") && !p.Running() {
			m.post(failureTopic, s.name+" "+p.Name(), failure{s.name, m.Index, p.Name() + " died: " + p.LastWords()})
			p.serve(ctx) // if this fails too, the next step says so
		}
	}
}

// post queues a note for the end of the step.
func (m *machine) post(topic, key string, value any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.outbox = append(m.outbox, newNote(topic, key, value))
}

func (m *machine) flush(ctx context.Context) {
	m.flushing.Lock()
	defer m.flushing.Unlock()
	m.mu.Lock()
	notes := m.outbox
	m.outbox = nil
	m.mu.Unlock()
	if len(notes) > 0 && m.board.write(ctx, notes...) != nil { // ctx has ended, so they wait for the next flush
		m.mu.Lock()
		defer m.mu.Unlock()
		m.outbox = append(notes, m.outbox...)
	}
}

// announce has the board print a line, once.
func (m *machine) announce(ctx context.Context, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	m.post(newsTopic, text, text)
	m.flush(ctx)
}

// plan puts waves on the board, and returns the catalogue that has them.
func (m *machine) plan(ctx context.Context, waves ...wave) (*catalogue, error) {
	var notes []note
	for _, w := range waves {
		notes = append(notes, newNote(waveTopic, w.Name, w))
	}
	if err := m.board.write(ctx, notes...); err != nil {
		return nil, err
	}
	var all []wave
	if err := m.board.list(ctx, waveTopic, &all); err != nil {
		return nil, err
	}
	return m.worlds.catalogue(all), nil
}

// each runs f, all at once, for those of the berths that are on this machine.
func (m *machine) each(berths []berth, f func(i int, p *peer) error) error {
	errs := make([]error, len(berths))
	var wg sync.WaitGroup
	for i, b := range berths {
		if b.machine == m.Index {
			wg.Go(func() { errs[i] = f(i, m.peers[b.slot]) })
		}
	}
	wg.Wait()
	return errors.Join(errs...)
}

func (m *machine) allBoats() []berth { return m.layout.berths(m.layout.Harbours) }

// everyPeer lists this machine's station, or its boats.
func (m *machine) everyPeer() (berths []berth) {
	for slot := range m.peers {
		berths = append(berths, berth{m.Index, slot})
	}
	return berths
}
