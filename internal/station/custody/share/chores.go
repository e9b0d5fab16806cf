package share

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// What a machine has found holds until something puts it in doubt. It then begins a round: it opens the heads again,
// and has its chores open the other roots, and go through the runs and the old logs.

const (
	// Daily is the time between two rounds that nothing calls for, and between two audits. The scrub can't find a node that a copy has left out.
	Daily = 24 * time.Hour
	// longestCalm bounds the wait for a large fleet's roster to stop changing.
	longestCalm = 16 * time.Second

	// Every station takes an inventory from the same few witnesses, so in a large fleet none may do so often.
	InventoryGap     = 10 * time.Second
	busyInventoryGap = time.Minute // while it has calls to serve, as the witnesses then have too
)

// A Doubt says what must be checked again. The zero value has every root listed, going by the marks.
type Doubt struct {
	Marks bool // the store has lost chunks
	Runs  bool // the saved marks of the runs and the old logs may be wrong
	// Routine has those marks ignored too, if the station can hear a custodian of every writer.
	Routine bool
	// Only a collection gives Except, which has the roots that it has allowed for. Runs and logs are then not in doubt.
	Except map[chunk.Hash]bool
}

// and returns the doubt that covers both. Either may be nil.
func (d *Doubt) and(other *Doubt) *Doubt {
	if d == nil || other != nil && d.Except != nil && other.Except == nil {
		return other
	} else if other == nil || other.Except != nil {
		return d
	}
	return &Doubt{Marks: d.Marks || other.Marks, Runs: d.Runs || other.Runs, Routine: d.Routine || other.Routine}
}

// An Urgency is how much the station needs to hear of roots that it may have missed.
type Urgency int

// The urgencies.
const (
	Sometime  Urgency = iota
	WhenQuiet         // as Soon, once the head has stood still for a moment
	Soon
	AtOnce // and it is a Problem if that fails
)

type chores struct {
	chore [steps]chore

	round        int
	doubted      *Doubt // since it began
	roundAt      epoch.Time
	roundHeads   int // Machine.numbered at the start of the first
	fullAt       epoch.Time
	auditAt      epoch.Time
	rosterMoving bool // nothing but copies begins until roundAt
	calm         time.Duration

	runsOf    history.Root // whose runs it holds; zero while that is in doubt
	inventory struct {
		urgency          Urgency
		routine, needed  epoch.Time // when the next of each kind may begin, but for its gap
		askedAt          epoch.Time // when somebody last waited for one
		beganAt, heardAt epoch.Time // the last began, and the last that ended well did
	}
}

type chore struct {
	record
	due   bool
	again bool // it has been asked for since its task began
	doubt *Doubt
}

func (c *chore) want(d *Doubt) { c.due, c.again, c.doubt, c.restUntil = true, true, c.doubt.and(d), 0 }

// isNext reports whether a chore is due, and has not been tried yet.
func (c *chore) isNext() bool { return c.due && c.problem == nil }

// choresDone reports whether nothing is in doubt, and none of some chores is due.
func (m *Machine) choresDone(steps ...Step) bool {
	return m.doubted == nil && !m.chore[Audit].due && !slices.ContainsFunc(steps, func(s Step) bool { return m.chore[s].due })
}

// Doubt has things checked again, soon.
func (m *Machine) Doubt(d Doubt) { m.doubted = m.doubted.and(&d) }

// RosterChanged stops all that was begun under the old roster. The first of many stations to join would otherwise go on to
// fetch the whole atlas, which was its share for a moment. Each change has every station go through its share, and ask the same
// few witnesses for an inventory. So in a large fleet it waits ever longer while changes keep coming.
func (m *Machine) RosterChanged(now epoch.Time) {
	m.Doubt(Doubt{})
	if m.rosterMoving {
		return
	}
	for _, t := range m.lanes {
		if t != nil && t.Step > Rescue && t.Step != Audit {
			m.cancel(t)
		}
	}
	if m.calm = min(2*m.calm, longestCalm); !m.Large || now > m.roundAt+m.calm/2 || m.calm == 0 {
		m.calm = Delay
	}
	m.rosterMoving, m.roundAt = true, now+m.calm
}

// WantInventory has one taken, if none is due sooner.
func (m *Machine) WantInventory(u Urgency) {
	if m.inventory.urgency = max(m.inventory.urgency, u); u == AtOnce {
		m.chore[Inventory].restUntil = 0
	}
	m.chore[Inventory].again = true
}

// WantsInventory reports whether one is due with some urgency, or more.
func (m *Machine) WantsInventory(u Urgency) bool { return m.inventory.urgency >= u }

// WantLogs says that the log of a collected root has been queued.
func (m *Machine) WantLogs() { m.chore[Logs].want(nil) }

// LogsQueued reports whether all the collected roots whose logs the station must look for have been queued.
func (m *Machine) LogsQueued() bool { return m.choresDone() && m.chore[Logs].doubt == nil }

// RunsHeld returns a root of whose runs the station holds its share, or zero.
func (m *Machine) RunsHeld() history.Root {
	if m.doubted != nil && m.doubted.Except == nil {
		return history.Root{}
	}
	return m.runsOf
}

func (m *Machine) beginRound() {
	if m.now >= m.auditAt {
		m.Doubt(Doubt{Marks: true})
	}
	if m.now >= m.fullAt+Daily {
		m.Doubt(Doubt{Routine: true})
	}
	// A listing of the heads may end first, or doubts that keep coming would keep the checkpoint from ever moving.
	if m.doubted == nil || m.now < m.roundAt || *m.lane(List, true) != nil {
		return
	}
	d := m.doubted
	m.round, m.doubted, m.roundAt, m.rosterMoving = m.round+1, nil, m.now+Delay, false
	m.cancel(*m.lane(List, false))
	for _, r := range m.roots {
		if r.task == nil {
			r.step, r.peeking = List, false
		}
	}
	m.heads = slices.DeleteFunc(m.heads, func(h headsAt) bool {
		return slices.ContainsFunc(h.roots, func(root history.Root) bool { return !m.isOpen(root) })
	})
	for _, head := range m.Heads {
		m.open(head).young = true
	}
	if n := len(m.heads); n == 0 || m.heads[n-1].number != m.numbered {
		m.awaitHeads()
	}
	if m.chore[Retained].want(d); !m.ready {
		m.roundHeads = m.numbered
	}
	if d.Marks {
		m.chore[Audit].want(nil)
		m.auditAt = m.now + Daily
	}
	if d.Except == nil {
		m.fullAt, m.runsOf = m.now, history.Root{}
		m.chore[Runs].want(d)
		m.chore[Logs].want(d)
		m.WantInventory(AtOnce)
	}
}

// redoFailedChores begins another round if a chore has failed. While a head is lost, they have little of a repair's time.
func (m *Machine) redoFailedChores() {
	if slices.ContainsFunc(m.chore[:], func(c chore) bool { return c.problem != nil }) {
		m.Doubt(Doubt{})
		m.roundAt = m.now
	}
}

func (m *Machine) doChores() {
	m.startChore(Task{Step: Audit})
	if m.chore[Audit].isNext() || m.doubted != nil && m.doubted.Except == nil || m.headsComeFirst() {
		return
	}
	stuck := m.stuck()
	// The runs follow the segments, and so give way to calls for as long.
	if runs := &m.chore[Runs]; m.passed.number > 0 {
		runs.due = runs.due || m.runsOf != m.passed.roots[0]
		m.startChore(Task{Step: Runs, Base: m.runsOf, Head: m.passed.roots[0], Stuck: stuck})
	}
	u, at := m.nextInventory()
	if m.chore[Inventory].due = m.now >= at; m.startChore(Task{Step: Inventory, Urgency: u, Stuck: stuck}) {
		m.inventory.beganAt = m.now
		if m.inventory.routine = m.now + m.InventoryInterval; u > Sometime {
			m.inventory.needed = m.now
		}
	}
	m.startChore(Task{Step: Retained})
	if !m.remakesHeads() {
		m.startChore(Task{Step: Logs})
	}
}

// nextInventory returns the urgency of the next, and when it is due.
func (m *Machine) nextInventory() (Urgency, epoch.Time) {
	switch u, in := m.inventory.urgency, &m.inventory; {
	case u == AtOnce:
		return u, 0
	case m.Once:
		return u, never
	case u == Sometime, u == WhenQuiet && (m.passed.number < m.numbered || m.now < m.passed.at+Delay):
		return u, in.routine
	case !m.Large:
		return Soon, in.needed + Delay
	case in.askedAt > in.needed:
		return Soon, in.needed + InventoryGap/2
	case m.Serving:
		return Soon, in.needed + busyInventoryGap
	default:
		return Soon, in.needed + InventoryGap
	}
}

func (m *Machine) startChore(t Task) bool {
	c := &m.chore[t.Step]
	if !c.due || m.now < c.restUntil || !m.mayStart(t.Step, false) {
		return false
	}
	c.again, t.Doubt = false, c.doubt
	m.start(t, nil)
	return true
}

func (m *Machine) choreEnded(t *task, result Result) {
	c := &m.chore[t.Step]
	for _, root := range result.Roots {
		if t.Doubt == nil || !t.Doubt.Except[root] {
			m.Named(root)
		}
	}
	if result.Err != nil && (t.Step != Inventory || t.Urgency == AtOnce) {
		m.fail(&c.record, result.Err)
		return
	}
	if c.record = (record{}); t.Step == Inventory {
		m.inventoryEnded(t, result, c.again)
		return
	} else if c.again {
		if t.Step == Logs && c.doubt == t.Doubt { // only more have been queued
			c.doubt = nil
		}
		return
	}
	switch c.due, c.doubt = false, nil; t.Step {
	case Audit:
		m.Doubt(Doubt{}) // by the marks that are left
		if !m.rosterMoving {
			m.roundAt = m.now
		}
	case Runs:
		m.runsOf = t.Head
	}
}

func (m *Machine) inventoryEnded(t *task, result Result, again bool) {
	if result.Err == nil && !result.Again {
		m.inventory.heardAt = m.inventory.beganAt
	}
	switch in := &m.inventory; {
	case again && t.Round != m.round && in.urgency == AtOnce:
	case result.Err == nil && result.Again:
		in.urgency = Soon
	case result.Err == nil && !again:
		in.urgency = Sometime
	default:
		in.urgency = min(in.urgency, Soon)
	}
}
