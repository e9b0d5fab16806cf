// Package share decides how a station comes to hold its share of the retained roots. It has no clock and does no I/O:
// [Machine.Next] hands out tasks, and [Machine.Ended] takes what came of them.
//
// A root is open until a listing of its trees finds no segment of the share unmarked. Nothing else closes it, so
// whatever goes wrong in another task costs only time. A new root is first copied from its builders (copies.go). What a
// listing then finds lacking goes down a ladder of ever dearer ways (ladder.go). Chores see to all but the trees (chores.go).
//
// No task waits for another. Each kind has a lane of its own, and takes all the roots that wait for it. The two that
// may hang on another station, a copy and a replay, keep their roots only until a deadline.
//
// journal/custody-as-a-machine.md has the reasons.
package share

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A Config is what a machine starts from.
type Config struct {
	Checkpoint []chunk.Hash  // the last heads that were found held
	AuditIn    time.Duration // until the marks are next due for an audit
	// InventoryInterval is the time between two routine inventories.
	InventoryInterval time.Duration
	// Once is for a repair that somebody waits for. It does one task at a time, tries everything once, and needs no
	// evidence of a loss. It is over when Next returns nothing, and no task is under way.
	Once bool
}

// A Situation is what the station knows at some moment, apart from its roots.
type Situation struct {
	Slack   time.Duration // see [member.Slack]
	Large   bool          // there are more than [member.SmallFleet] stations
	Serving bool          // a boat is waiting for this one
	Lost    []member.ID   // the stations that are down, or too slow to copy from; it matters only while Copying
}

// A Machine is one station's. It is not safe for concurrent use, and the times that it is given must not go back.
type Machine struct {
	Config
	Situation
	now epoch.Time
	out []Action

	roots   []*root // the open ones, in the order in which they were opened, but for the backlog
	byHash  map[chunk.Hash]*root
	backlog backlog

	tasks int
	lanes [2 * steps]*task

	Heads    []history.Root
	heads    []headsAt // that have yet to be found held, oldest first
	numbered int       // how many there have been
	passed   headsAt   // the newest whose first is held, or can't be fetched
	ready    bool
	failures int // of the last Complaint

	copies
	ladder
	chores
}

type headsAt struct {
	roots  []history.Root
	number int
	at     epoch.Time
}

type task struct {
	Task
	roots    []*root    // by the places of the shares; it is nil where the task no longer has a root
	deadline epoch.Time // for a copy or a replay to get somewhere
	void     bool       // nothing counts of how it ends
}

// New returns a machine that has everything to check. It must first be told of the heads.
func New(c Config) *Machine {
	m := &Machine{Config: c, byHash: map[chunk.Hash]*root{}}
	m.doubted, m.auditAt = &Doubt{Marks: c.Once, Routine: c.Once}, c.AuditIn
	return m
}

// Next returns what must be done now, in order. Call it after every event, and often while the machine is not Whole.
func (m *Machine) Next(now epoch.Time, s Situation) []Action {
	m.noteLosses(s.Lost)
	m.now, m.Situation = now, s
	m.moveCheckpoint()
	m.beginRound()
	m.copyNewRoots()
	m.wake()
	if !m.rosterMoving {
		m.climb(true)
		m.doChores()
		m.climb(false)
		m.remake()
	}
	m.complain()
	out := m.out
	m.out = nil
	return out
}

// Ended takes the result of a task. Every task must end, even one that was cancelled.
func (m *Machine) Ended(now epoch.Time, id int, result Result) {
	lane := slices.IndexFunc(m.lanes[:], func(t *task) bool { return t != nil && t.ID == id })
	t := m.lanes[lane]
	switch m.now, m.lanes[lane] = now, nil; {
	case t.void:
	case t.Step <= Rescue:
		m.copyEnded(t, result)
	case t.Step <= Search:
		m.rungEnded(t, result)
	case t.Step <= Rebuild:
		m.remakeEnded(t, result.Err)
	default:
		m.choreEnded(t, result)
	}
}

// lane returns where the task of some kind is kept while it is under way.
func (m *Machine) lane(step Step, young bool) **task {
	if young {
		step += steps
	}
	return &m.lanes[step]
}

// UnderWay reports whether some task has yet to end.
func (m *Machine) UnderWay() bool {
	return slices.ContainsFunc(m.lanes[:], func(t *task) bool { return t != nil })
}

func (m *Machine) mayStart(step Step, young bool) bool {
	return *m.lane(step, young) == nil && !(m.Once && m.UnderWay())
}

func (m *Machine) start(what Task, roots []*root) *task {
	m.tasks++
	what.ID, what.Round = m.tasks, m.round
	t := &task{Task: what, roots: roots}
	*m.lane(t.Step, t.Young), m.out = t, append(m.out, what)
	return t
}

// cancel stops a task, if there is one, and frees its roots for another. Its lane stays taken until it has ended.
func (m *Machine) cancel(t *task) {
	if t != nil && !t.void {
		t.void, m.out = true, append(m.out, Cancel{t.ID})
		t.release()
	}
}

func (t *task) release() {
	for _, r := range t.roots {
		if r != nil && r.task == t {
			r.task = nil
		}
	}
	clear(t.roots)
}

// HeadsChanged takes the roots that no other known root contains. The first is the station's head.
func (m *Machine) HeadsChanged(now epoch.Time, heads []history.Root) {
	if slices.Equal(heads, m.Heads) {
		return
	}
	for _, head := range heads {
		if !slices.Contains(m.Heads, head) {
			m.open(head).young = true
		}
	}
	if m.now, m.Heads = now, heads; m.last.Hash.IsZero() {
		m.last, m.copied = heads[0], heads[0]
	}
	m.awaitHeads()
}

func (m *Machine) awaitHeads() {
	m.numbered++
	m.heads = append(m.heads, headsAt{m.Heads, m.numbered, m.now})
}

func (m *Machine) isOpen(root history.Root) bool { return m.Open(root.Hash) }

// moveCheckpoint says which are the newest heads that are held, whatever the roots before them lack.
func (m *Machine) moveCheckpoint() {
	for i, heads := range slices.Backward(m.heads) {
		if r := m.byHash[heads.roots[0].Hash]; heads.number > m.passed.number && (r == nil || r.problem != nil) {
			m.passed = headsAt{heads.roots, heads.number, m.now}
		}
		if m.rosterMoving || slices.ContainsFunc(heads.roots, m.isOpen) {
			continue
		}
		m.heads, m.Checkpoint = m.heads[i+1:], hashesOf(heads.roots)
		m.out = append(m.out, Holds{m.Checkpoint})
		for _, r := range m.roots {
			r.young = r.young && (r.stage != done || r.opened >= heads.at || slices.Contains(m.Heads, r.Root))
		}
		break
	}
	m.ready = m.ready || m.passed.number > 0 && m.choresDone(Runs, Retained) && m.inventory.urgency < AtOnce &&
		(m.numbered > m.roundHeads || m.Opened() == 0)
}

func hashesOf(roots []history.Root) (hashes []chunk.Hash) {
	for _, root := range roots {
		hashes = append(hashes, root.Hash)
	}
	return hashes
}

// Open reports whether a root has yet to be found held.
func (m *Machine) Open(root chunk.Hash) bool { return m.byHash[root] != nil || m.backlog.has[root] }

// Opened returns how many roots are open.
func (m *Machine) Opened() int { return len(m.roots) + m.backlog.len() }

// OnlyNew reports whether all is held but roots that are yet to be copied.
func (m *Machine) OnlyNew() bool {
	return m.choresDone(Retained) && m.backlog.len() == 0 && !slices.ContainsFunc(m.roots, func(r *root) bool { return r.stage == done })
}

// Holds reports whether a root that is retained has been found held, with nothing in doubt since.
func (m *Machine) Holds(root chunk.Hash) bool { return m.choresDone(Retained) && !m.Open(root) }

// Whole reports whether the station holds its share of all that it knows to be retained.
func (m *Machine) Whole() bool {
	return m.Opened()+len(m.heads) == 0 && m.choresDone(Runs, Retained, Logs) && m.runsOf == m.Heads[0] &&
		m.inventory.urgency == Sometime
}

// A Moment is when a station was asked for its share.
type Moment struct {
	at    epoch.Time
	round int
}

// Asked returns the present moment. If the station may have missed roots, it takes an inventory soon, although it is busy.
func (m *Machine) Asked(now epoch.Time) Moment {
	if in := &m.inventory; in.urgency > Sometime {
		in.urgency, in.askedAt = max(in.urgency, Soon), now
	}
	return Moment{now, m.round}
}

// DoubtedSince reports whether all that was found by some moment has been put in doubt.
func (m *Machine) DoubtedSince(asked Moment) bool { return m.round != asked.round }

// WholeAsOf is Whole but for the runs, and for the roots that have been learned since some moment.
func (m *Machine) WholeAsOf(asked Moment) bool {
	heard := m.inventory.urgency == Sometime || m.inventory.urgency < AtOnce && m.inventory.heardAt >= asked.at
	older := func(r *root) bool { return !r.young || r.opened <= asked.at }
	return heard && !m.DoubtedSince(asked) && m.choresDone(Retained, Logs) && m.Problem() == nil && m.backlog.len() == 0 &&
		!slices.ContainsFunc(m.roots, older)
}

// keptUpTime is how far a station may lag, while it keeps up with small calls.
const keptUpTime = 5 * Delay

// KeepsUp reports whether new roots are coming, and the station is not far behind them.
func (m *Machine) KeepsUp(now epoch.Time) bool {
	return m.Ready() && now-m.learnedAt < keptUpTime && m.Lag(now) < keptUpTime && m.choresDone(Retained)
}

// Ready reports whether the station has been through its share once, and has no Problem.
func (m *Machine) Ready() bool { return m.ready && m.Problem() == nil }

// Problem returns why the station is without part of its share, if it has tried to get that and failed.
func (m *Machine) Problem() error { return m.worst().problem }

// Failure is Problem, with why that part could not be made again.
func (m *Machine) Failure() error { return errors.Join(m.worst().problem, m.worst().unmade) }

// A record is how the tries at a root or a chore have gone.
type record struct {
	problem, unmade error
	failures        int
	restUntil       epoch.Time
}

// longestRest is the most time between two tries.
const longestRest = 8 * time.Second

func (m *Machine) fail(r *record, err error) {
	r.problem, r.restUntil = err, m.now+min(max(time.Duration(r.failures)*time.Second, Delay), longestRest)
	if r.failures++; m.Once {
		r.restUntil = never
	}
}

const never = epoch.Time(1<<63 - 1)

// worst returns the record of a head that has a problem, or else of a chore or an older root.
func (m *Machine) worst() (worst record) {
	for _, r := range m.roots {
		if r.problem != nil && slices.Contains(m.Heads, r.Root) {
			return r.record
		} else if worst.problem == nil {
			worst = r.record
		}
	}
	for _, c := range m.chore {
		if c.problem != nil {
			return c.record
		}
	}
	return worst
}

// complain tells of a problem that lasts, ever less often, and of its end.
func (m *Machine) complain() {
	if worst := m.worst(); worst.problem == nil && m.failures > 0 {
		m.failures, m.out = 0, append(m.out, Complaint{})
	} else if worst.problem != nil && worst.failures >= 2*cmp.Or(m.failures, 1) {
		m.failures, m.out = worst.failures, append(m.out, Complaint{worst.failures, m.Failure()})
	}
}

// Lag returns the age of the oldest root that the station has yet to copy, or of the first heads after its checkpoint.
func (m *Machine) Lag(now epoch.Time) (lag time.Duration) {
	if i := slices.IndexFunc(m.roots, func(r *root) bool { return r.stage != done }); i >= 0 {
		lag = now - m.roots[i].opened
	}
	for _, heads := range m.heads {
		if !slices.Equal(hashesOf(heads.roots), m.Checkpoint) {
			return max(lag, now-heads.at)
		}
	}
	return lag
}
