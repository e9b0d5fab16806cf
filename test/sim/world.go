package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A config describes a fleet and its data.
type config struct {
	seed     uint64
	stations int
	costs    costs
	shape    shape
	noSums   bool      // the assembler's check of the sums always passes
	only     string    // see storm.provoke
	noPulses bool      // so no station is benched, and all count as equally fast
	digest   bool      // keep one of every event and action, which takes much of the time
	trace    io.Writer // gets every event and action, unless it is nil
}

// A world is a fleet, its network and its boats. All of it runs in one goroutine,
// takes its chances from one generator, and never depends on the order of a map.
type world struct {
	config
	dice   *rand.Rand
	now    time.Duration
	agenda agenda
	posted uint64

	model    *model
	rosters  []*roster  // every version, oldest first
	fleet    []*station // retired ones too
	boats    []*boat
	calls    []*call // that boats have made
	noise    noise
	cuts     []*cut
	history  recorder
	counts   map[string]int // of faults, and of what else is worth knowing
	checker  checker
	observer func(*process, epoch.Action) // may be nil

	longestUpload   time.Duration // of a large call; if 0, none is announced
	longestTopDelay time.Duration // from a large root's vote to its lowest top nodes; if 0, they go with the vote

	published []publication // oldest first
	late      []lateNodes
	ranks     map[epoch.Name]int
	readers   []*reader
	pulling   time.Duration // for how long any long pull of rows has been moving; those side by side count once
	pulled    time.Duration // when one last moved
	traps     []*trap
	seats     int  // for witnesses, in the next roster
	resumed   bool // a snapshot has been taken
}

func newWorld(c config) *world {
	w := &world{config: c, dice: rand.New(rand.NewPCG(c.seed, 1)), model: newModel(c.shape), counts: map[string]int{}, seats: member.MaxWitnesses}
	w.history.out, w.checker.answerer = c.trace, map[*epoch.Answer]*process{}
	w.ranks = map[epoch.Name]int{}
	w.checker.sealed = map[history.Root]bool{w.model.empty: true}
	w.publish(w.model.empty)
	for range c.stations {
		w.addStation()
	}
	w.rosters = []*roster{w.newRoster()}
	for _, st := range w.fleet {
		st.roster = w.rosters[0]
		st.start()
	}
	return w
}

func (w *world) roster() *roster { return w.rosters[len(w.rosters)-1] }

func (w *world) station(id member.ID) *station { return w.fleet[numberOf(id)] }

// after has something happen later. Things that are due together happen in the order in which they were posted.
func (w *world) after(d time.Duration, f func()) {
	w.posted++
	w.agenda.push(appointment{w.now + d, w.posted, f})
}

// runUntil goes on until a condition holds, which it tests ten times a second, and reports whether it did so in time.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.run(epoch.TickInterval) {
		if w.now >= end {
			return false
		}
	}
	return true
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		next := w.agenda.pop()
		w.now = next.at
		next.do()
	}
	w.now = end
}

// A violation ends a run, by way of a panic.
type violation string

func (w *world) violate(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// attempt runs a script, and returns the violation or the panic that ended it.
func (w *world) attempt(script func()) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", w.now.Round(time.Millisecond), r)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", w.now.Round(time.Millisecond), r, debug.Stack())
		}
	}()
	script()
	return nil
}

func (w *world) chance(p float64) bool { return p > 0 && w.dice.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.dice.Int64N(int64(most-least)+1))
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

type appointment struct {
	at    time.Duration
	order uint64
	do    func()
}

func (a appointment) before(b appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// An agenda is a binary heap. With container/heap, which allocates for each entry, it took a tenth of a run.
type agenda []appointment

func (a *agenda) push(x appointment) {
	*a = append(*a, x)
	a.raise(len(*a)-1, x)
}

// raise puts x in the free place i, or as far above that as it belongs.
func (a agenda) raise(i int, x appointment) {
	for ; i > 0 && x.before(a[(i-1)/2]); i = (i - 1) / 2 {
		a[i] = a[(i-1)/2]
	}
	a[i] = x
}

func (a *agenda) pop() appointment {
	h := *a
	first, last, free := h[0], len(h)-1, 0
	for child := 1; child < last; child = 2*free + 1 {
		if child+1 < last && h[child+1].before(h[child]) {
			child++
		}
		h[free], free = h[child], child
	}
	h.raise(free, h[last])
	*a = h[:last]
	return first
}
