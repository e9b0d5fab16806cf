package custody

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// A driver is the clock and the I/O of a share.Machine. A station has one that runs for good, and one more for each
// operator's repair.
type driver struct {
	*Custodian
	began  time.Time
	woken  chan struct{}               // of capacity one: the machine has had an event
	repair *attempts                   // nil unless it is for an operator
	audit  atomic.Pointer[chunk.Audit] // the last that has ended well, which the next Runs passes

	mu        sync.Mutex
	machine   *share.Machine
	rosterSum chunk.Hash // these three are as the machine last heard
	placement member.Placement
	losses    int64
	found     *findings
	cancels   map[int]context.CancelFunc // of the tasks under way
}

// inventoryInterval is the least time between a station's routine inventories.
const inventoryInterval = 5 * time.Minute

func (cu *Custodian) newDriver(c share.Config) *driver {
	c.Checkpoint, c.InventoryInterval = cu.Checkpoint(), inventoryInterval+rand.N(inventoryInterval/2) // so that stations fall out of step
	return &driver{Custodian: cu, began: time.Now(), woken: make(chan struct{}, 1), machine: share.New(c), found: new(findings),
		cancels: map[int]context.CancelFunc{}}
}

// tell gives the machine an event.
func (d *driver) tell(event func(m *share.Machine, now epoch.Time)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	event(d.machine, d.observe())
	task.Signal(d.woken)
}

// ask returns the machine's answer, as of this moment.
func ask[T any](d *driver, question func(*share.Machine) T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.observe()
	return question(d.machine)
}

// observe tells the machine what has changed by itself, and returns its time. A repair goes by how things were when it began.
// The caller holds mu.
func (d *driver) observe() epoch.Time {
	m, now := d.machine, time.Since(d.began)
	first := m.Heads == nil
	if d.repair != nil && !first {
		return now
	}
	roster, losses := d.roster(), d.store.Losses()
	switch placement := roster.Placement(); {
	case first:
		d.rosterSum, d.placement = roster.Digest(), placement
	case d.rosterSum != roster.Digest():
		d.rosterSum, d.placement = roster.Digest(), placement
		m.RosterChanged(now)
	case d.placement != placement:
		d.placement = placement
		m.Doubt(share.Doubt{})
	}
	if d.losses != losses {
		d.losses = losses
		m.Doubt(share.Doubt{Marks: true, Runs: true})
		task.Signal(d.woken)
	}
	m.HeadsChanged(now, d.host.Heads())
	return now
}

// idleTick is how often a machine that has nothing to do hears of the time.
const idleTick = 10 * time.Second

// run carries out what the machine says, until ctx ends or a repair is over.
func (d *driver) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ctx.Err() == nil {
		heads, roster := d.host.HeadsChanged(), d.x.Rosters.Changed()
		s := share.Situation{Slack: d.x.Slack(), Large: d.inLargeFleet(), Serving: d.repair == nil && d.host.ServingCalls()}
		if !d.x.Health.NoneLost() && ask(d, (*share.Machine).Copying) {
			s.Lost = slices.DeleteFunc(peers.Others(d.x), func(id member.ID) bool { return !d.isLost(id) })
		}
		d.mu.Lock()
		actions := d.machine.Next(d.observe(), s)
		over, tick := d.repair != nil && !d.machine.UnderWay(), epoch.TickInterval
		if d.machine.Whole() {
			tick = idleTick
		}
		if d.machine.OnlyNew() {
			d.found.marked.clear()
		}
		d.mu.Unlock()
		for _, action := range actions {
			d.carryOut(ctx, action, &tasks)
		}
		if over {
			return
		}
		select {
		case <-d.woken:
		case <-heads:
		case <-roster:
		case <-time.After(d.x.Node.OnBeat(tick)):
		case <-ctx.Done():
		}
	}
}

func (d *driver) isLost(id member.ID) bool { return d.x.Health.Down(id) || d.x.Health.Choked(id) }

func (d *driver) carryOut(ctx context.Context, action share.Action, tasks *sync.WaitGroup) {
	switch a := action.(type) {
	case share.Task:
		ctx, cancel := context.WithCancel(ctx)
		if d.found.round != a.Round {
			d.found = &findings{round: a.Round}
		}
		j := &job{driver: d, Task: a, findings: d.found}
		d.mu.Lock()
		d.cancels[a.ID] = cancel
		d.mu.Unlock()
		tasks.Go(func() {
			defer cancel()
			result := j.do(ctx)
			d.tell(func(m *share.Machine, now epoch.Time) {
				delete(d.cancels, a.ID)
				m.Ended(now, a.ID, result)
			})
		})
	case share.Cancel:
		d.mu.Lock()
		defer d.mu.Unlock()
		if cancel := d.cancels[a.ID]; cancel != nil {
			cancel()
		}
	case share.Holds:
		if d.repair == nil || d.serving.Load() == nil && d.placement == d.roster().Placement() {
			d.noteHeld(a.Heads)
		}
	case share.Complaint:
		if a.Err == nil {
			d.log.Info("this station holds its share again")
		} else {
			d.log.Warn("this station lacks part of its share", "attempts", a.Failures, "error", a.Err)
		}
	}
}

// A job is one task under way. Its shares are its own to change.
type job struct {
	*driver
	share.Task
	*findings
}

func (j *job) do(ctx context.Context) (r share.Result) {
	if j.Shares = slices.Clone(j.Shares); j.Step > share.Rescue {
		ctx = op.WithTimeout(ctx, op.Read(op.Within(ctx, peers.FetchTimeout(j.x))).Timeout)
	}
	switch r.Shares = j.Shares; j.Step {
	case share.Diff:
		j.diff(ctx)
	case share.Copy, share.Rescue:
		j.copy(ctx)
	case share.List:
		j.list(ctx)
	case share.Fetch:
		j.fetch(ctx)
	case share.Survey:
		j.survey(ctx)
	case share.Search:
		j.search(ctx)
	case share.Replay:
		r.Err = j.replayFromRecent(ctx, j.Shares[0])
	case share.Remake:
		r.Err = j.remake(ctx, j.Shares[0])
	case share.Rebuild:
		r.Err = j.rebuildIfLost(ctx, j.Shares[0])
	case share.Audit:
		began := j.store.BeginAudit()
		if r.Err = j.checks.Audit(ctx); r.Err == nil {
			j.audit.Store(&began)
		}
	case share.Runs:
		r.Err = j.runs(ctx)
	case share.Inventory:
		r.Again, r.Err = j.takeStock(ctx)
	case share.Retained:
		roots, err := j.shoreRoots()
		if r.Roots, r.Err = hashesOf(roots), err; err == nil && j.Doubt != nil && j.Doubt.Except == nil {
			r.Err = j.store.Room()
		}
	case share.Logs:
		r.Err = j.oldLogs(ctx)
	}
	return r
}

// ShareLoop keeps the station holding its share: as roots come, after it joined, was away or lost its disk, and when another has left.
func (cu *Custodian) ShareLoop(ctx context.Context) { cu.driver.run(ctx) }

// Repair makes this station hold its share, without trusting what it noted
// before. What no station in reach can supply is rebuilt at once.
func (cu *Custodian) Repair(ctx context.Context) error {
	cutOff := func(since time.Time) bool {
		return !peers.IsMajority(cu.x, func(id member.ID) bool { return id == cu.self || cu.x.Node.HeardSince(id, since) })
	}
	ctx, stop := op.EndIfStuck(ctx, cutOff, op.Unreachable("most witnesses don't answer, and the repair has got nowhere in time"))
	defer stop()
	d := cu.newDriver(share.Config{AuditIn: share.Daily, Once: true})
	d.repair = &attempts{timeout: op.Read(ctx).Timeout}
	defer cu.doubt(share.Doubt{}) // it may have taken marks, or made what the station was waiting for
	d.run(ctx)
	if err := cmp.Or(context.Cause(ctx), ask(d, (*share.Machine).Failure)); err != nil {
		return err
	} else if n := ask(d, (*share.Machine).Opened); n > 0 {
		return fmt.Errorf("the repair has not been through %d roots; run it again", n)
	}
	return nil
}

// Learned opens a root that is about to join the heads, or to be found superseded. Call it before the heads change.
func (cu *Custodian) Learned(root history.Root) {
	cu.inventory.recent.add(append(slices.Clip(cu.host.Heads()), root)...)
	summaries := cu.db.Ancestry().Summaries
	was, is := summaries.Of(cu.newest().Hash).Own, summaries.Of(root.Hash).Own
	cu.driver.tell(func(m *share.Machine, now epoch.Time) {
		if m.Learned(now, root); is.Line != was.Line || is.N != was.N+1 {
			m.WantInventory(share.WhenQuiet) // the roots between the two are retained too
		}
	})
}

// CopyToo has the share of some unpublished roots copied with that of the next root. Epochs in flight have started from them.
func (cu *Custodian) CopyToo(bases []history.Root) {
	cu.driver.tell(func(m *share.Machine, _ epoch.Time) { m.CopyToo(bases) })
}

// Hurry says that a call waits for a segment which may be lost.
func (cu *Custodian) Hurry() { cu.driver.tell((*share.Machine).Hurry) }

// WaitForCopier is for tests that must keep segments uncopied.
func (cu *Custodian) WaitForCopier() {
	cu.driver.tell(func(m *share.Machine, _ epoch.Time) { m.WaitForCopies() })
}

func (cu *Custodian) doubt(d share.Doubt) {
	cu.driver.tell(func(m *share.Machine, _ epoch.Time) { m.Doubt(d) })
}

// Damaged tells the station that its store has lost chunks.
func (cu *Custodian) Damaged() { cu.checks.Damaged() }

// Forgot tells the station that its store has lost notes, so that it must ask for all records again.
func (cu *Custodian) Forgot() {
	cu.inventory.forget()
	cu.records.changes.Add(1)
	cu.checks.Damaged()
}

// Ready reports whether the station has been through its share since it started, and lacks nothing that it has tried to get.
func (cu *Custodian) Ready() bool { return ask(cu.driver, (*share.Machine).Ready) }

// Whole reports whether this station holds its share of all that is retained.
func (cu *Custodian) Whole() bool {
	return !cu.collector.mayDropRetained() && ask(cu.driver, (*share.Machine).Whole)
}

// Problem returns why this station is without part of its share, if it has tried to get that and failed.
func (cu *Custodian) Problem() error { return ask(cu.driver, (*share.Machine).Problem) }
