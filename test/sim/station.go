package main

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/quorum"
	"tidewater/internal/station/shore"
)

// A station is a machine and its disk, which outlast its processes.
type station struct {
	w       *world
	number  int
	id      member.ID
	process *process // nil while none runs
	off     bool     // the machine doesn't even refuse a stream
	retired bool
	revoked bool // and retired
	gone    bool // for good, with its disk
	slow    int  // how many times longer its work takes
	hung    bool // its disk
	worn    bool // its disk is slow
	thin    bool // its link is
	flaw    flaw

	stoppedAt time.Duration

	items  map[*item]time.Duration // since when the disk has had each
	heads  []history.Root
	saved  []savedHeads // all that it has had, for going back to an old disk
	roster *roster
	marker quorum.RestartMarker // in volatile storage
	calls  uint64               // numbered so far
	busy   time.Duration

	restored    bool // it knows its disk to be old, until it has caught up
	wentBack    bool // it has been restarted on an old disk, and known it
	pasts       []savedPast
	markerPasts int          // how many of them the restart marker vouches for
	checkpoints []savedHeads // of which it has found that it has its share
}

type savedHeads struct {
	at    time.Duration
	heads []history.Root
}

// A process is one start of a station. It is the I/O layer of that station's state machines.
type process struct {
	*station
	started  time.Duration
	dead     bool
	paused   bool
	pausedAt time.Duration
	deferred []func() // until it is resumed
	stuck    []func() // until its disk works again
	core     core

	flushed             bool          // since the last pulse
	flushing, flushedBy time.Duration // since and until when a worn disk is at work
	bench               epoch.Bench

	machine   *shore.Machine
	ends      []*end
	up, down  map[member.ID]*end // the streams that it has dialled to sequencers, and has accepted as one
	flights   map[epoch.Flight]*flight
	jobs      map[epoch.Attempt]*job
	waiting   map[uint64]*call
	held      map[epoch.Name]*heldRows
	parts     map[*item]bool // the segments that it has built in part
	wrongRoot *history.Root  // the last that it has made as a liar
	notFound  map[*item]bool // by the last search
	// mayLose says that as sequencer it has had cause to move its tip to a root that lacks some of it.
	mayLose bool
	leads   bool
	voted   set // the commits of its last root in this term

	witness *quorum.Witness
	ballots map[uint64]func(quorum.Ballot)
	votes   uint64
	ready   bool
	// What its machine has been told of flaws.
	full      bool
	unreached []member.ID

	custody
	searching map[*item]bool
	attached  map[member.ID]bool // the stations that have said hello to it, as sequencer, on streams that are open
}

func (w *world) addStation() *station {
	st := &station{w: w, number: len(w.fleet), id: idOf(len(w.fleet)), slow: 1, items: map[*item]time.Duration{}}
	st.goBack(0)
	w.fleet = append(w.fleet, st)
	return st
}

func (st *station) start() {
	p := &process{station: st, started: st.w.now, machine: shore.New(st.id, st.roster, st.heads),
		up: map[member.ID]*end{}, down: map[member.ID]*end{}, flights: map[epoch.Flight]*flight{}, jobs: map[epoch.Attempt]*job{},
		waiting: map[uint64]*call{}, held: map[epoch.Name]*heldRows{}, notFound: map[*item]bool{}, ballots: map[uint64]func(quorum.Ballot){}}
	p.custody = custody{builders: map[string][]member.ID{}, learnedAt: map[history.Root]time.Duration{}, holds: map[history.Root]bool{}, previous: st.heads[0]}
	p.searching, p.parts, p.attached = map[*item]bool{}, map[*item]bool{}, map[member.ID]bool{}
	st.process, st.off = p, false
	p.startWitness()
	p.sayCheckpoint()
	p.after(st.w.between(0, epoch.TickInterval), p.tick)
	p.after(st.w.between(0, heartbeatInterval), p.heartbeat)
	p.after(st.w.between(0, time.Second), p.repair)
	p.after(st.w.between(0, epoch.PulseInterval), p.pulse)
}

// stop kills the process. If the power fails, nobody is told, and the witness's restart marker is lost.
func (st *station) stop(power bool) {
	p := st.process
	p.dead, st.process, st.off, st.hung = true, nil, power, false
	st.stoppedAt = st.w.now
	for _, e := range p.ends {
		if e.close(); power {
			e.stalled = true
		}
	}
	for _, b := range st.w.boats {
		if b.call != nil && b.call.at == p {
			b.call.end(nil)
		}
	}
	if power {
		st.marker = quorum.RestartMarker{}
	}
}

func (p *process) running() bool { return p != nil && !p.dead && !p.paused }

func (p *process) clock() epoch.Time { return p.w.now - p.started }

// do runs something in the process: at once, when it is resumed, or never.
func (p *process) do(f func()) {
	if p.running() {
		f()
	} else if !p.dead {
		p.deferred = append(p.deferred, f)
	}
}

func (p *process) after(d time.Duration, f func()) { p.w.after(d, func() { p.do(f) }) }

func (p *process) resume() {
	deferred := p.deferred
	p.paused, p.deferred = false, nil
	for _, f := range deferred {
		p.do(f)
	}
}

// onDisk runs something that reads or writes the disk.
func (p *process) onDisk(f func()) {
	p.after(times(p.slow, p.w.costs.disk), func() {
		if p.hung {
			p.stuck = append(p.stuck, f)
		} else {
			f()
		}
	})
}

func (st *station) unhang() {
	if st.hung = false; st.process != nil {
		for _, f := range st.process.stuck {
			st.process.onDisk(f)
		}
		st.process.stuck = nil
	}
}

func (p *process) tick() {
	p.watchStreams()
	p.watchFlaws()
	p.step(epoch.Tick{})
	if p.witness.Deadline() <= p.clock() {
		p.witnessDoes(p.witness.Tick(p.clock()))
	}
	p.after(epoch.TickInterval, p.tick)
}

// step gives the machine an event, and carries out its actions. None of them leads straight to another step.
func (p *process) step(event epoch.Event) {
	actions := p.machine.Step(p.clock(), event)
	p.watch(event, actions)
	if _, tick := event.(epoch.Tick); !tick {
		p.core.owed += p.w.costs.event
		p.w.record(p.station, "<", event)
	}
	for _, action := range actions {
		if p.w.record(p.station, ">", action); p.w.observer != nil {
			p.w.observer(p, action)
		}
		if !p.doForStreams(action) && !p.doForSequencer(action) && !p.doForSeals(action) && !p.doForOwner(action) && !p.doForIntake(action) && !p.doForCustody(action) {
			p.w.violate("the simulator doesn't know the action %T", action)
		}
	}
	if !p.machine.Leading() {
		p.voted = nil
	}
}

func (p *process) doForStreams(action epoch.Action) bool {
	switch a := action.(type) {
	case epoch.Dial:
		if e := p.up[a.To]; e != nil && e.open {
			p.w.violate("station %d dialled station %d, to which it has a stream", p.number, numberOf(a.To))
		}
		p.up[a.To] = p.dial(p.w.station(a.To), func(far *end) { far.p.accept(far) }, func() { p.step(epoch.Broke(a)) })
	case epoch.HangUp:
		p.up[a.To].close()
	case epoch.CheckDisk:
		p.flush(0, func() { p.step(epoch.DiskChecked{}) })
	case epoch.Bench:
		p.setBench(a)
	case epoch.SendUp:
		e := p.up[a.To]
		e.send(0, func() { e.far.p.receive(e.far, epoch.GotUp{From: p.id, Up: a.Up}) })
	case epoch.SendDown:
		if a.Order != nil {
			a.Order = p.withInlineRows(a.Flight, *a.Order)
		} else if a.Answer != nil && p.w.checker.answerer[a.Answer] == nil { // a relay passes on the same one
			p.w.checker.answerer[a.Answer] = p
		}
		if p.meddle(&a); a.Order != nil && p.w.station(a.To).flaw == unsendable {
			p.cannotSend(a)
		} else if e := p.down[a.To]; e != nil {
			e.send(0, func() { e.far.p.step(epoch.GotDown{From: p.id, Down: a.Down}) })
		}
	default:
		return false
	}
	return true
}

func (p *process) accept(e *end) {
	from := e.far.at
	if old := p.down[from.id]; old != nil {
		old.close()
	}
	p.down[from.id], e.broke = e, func() { p.step(epoch.Closed{From: from.id, Silent: p.w.now-e.heard > silenceTimeout}) }
	p.step(epoch.Opened{From: from.id, Distance: p.w.roundTrip(p.station, from)})
}

// receive takes a message to the sequencer. Later ones may pass an offer, while the roots that it builds on are fetched.
func (p *process) receive(e *end, got epoch.GotUp) {
	if got.Offer == nil || !p.w.chance(3*p.w.noise.late) {
		p.step(got)
		return
	}
	p.w.counts["message reordered"]++
	p.after(p.w.between(0, 2*time.Second), func() {
		if e.open {
			p.step(got)
		}
	})
}

// A core shares its time among the work in hand, and gives large work only what small work leaves.
type core struct {
	queues [2][]*work // small and large
	busy   bool
	turns  int
	owed   time.Duration // for events, which are not held up themselves
}

type work struct {
	left    time.Duration
	large   bool
	rank    int
	dropped *bool  // may be nil
	moved   func() // likewise
	done    func()
}

const timeSlice = 20 * time.Millisecond

func (p *process) compute(x *work) {
	queue := &p.core.queues[0]
	if x.large {
		queue = &p.core.queues[1]
	}
	if *queue = append(*queue, x); !p.core.busy {
		p.core.busy = true
		p.after(0, p.runSlice)
	}
}

// take picks from a queue as package task does: the oldest epoch's work, but every eighth time what has waited longest.
func (c *core) take(queue int) *work {
	next, waiting := 0, c.queues[queue]
	if c.turns++; c.turns%8 != 0 {
		for i, x := range waiting {
			if x.rank < waiting[next].rank {
				next = i
			}
		}
	}
	x := waiting[next]
	c.queues[queue] = slices.Delete(waiting, next, next+1)
	return x
}

// rankOf numbers the large epochs as they begin, if streams slow each other. Otherwise all share a core evenly.
func (w *world) rankOf(order *epoch.Order) int {
	if order.Large && !order.Urgent && w.costs.byteTime > 0 && w.ranks[order.Epoch] == 0 {
		w.ranks[order.Epoch] = len(w.ranks) + 1
	}
	return w.ranks[order.Epoch]
}

func (p *process) runSlice() {
	i := slices.IndexFunc(p.core.queues[:], func(queue []*work) bool { return len(queue) > 0 })
	if p.core.busy = i >= 0; i < 0 {
		return
	}
	x := p.core.take(i)
	slice := min(x.left, timeSlice)
	took := times(p.slow, slice+p.core.owed)
	p.core.owed, p.station.busy = 0, p.station.busy+took
	p.after(took, func() {
		switch x.left -= slice; {
		case x.dropped != nil && *x.dropped:
		case x.left == 0:
			x.done()
		case p.hung:
			p.stuck = append(p.stuck, func() { p.compute(x) })
		default:
			if p.compute(x); x.moved != nil {
				x.moved()
			}
		}
		p.runSlice()
	})
}
