package station

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/station/peers"
	"tidewater/internal/station/shore"
	"tidewater/internal/station/task"
	"tidewater/internal/store/chunk"
)

// A driver runs the shore's state machines on a real disk and network. It decides
// nothing: it turns each action into I/O, and the outcome into an event.
//
// Events are taken one at a time, under mu. An action is started under mu too, so
// that messages leave in order, and must not block: its work gets a goroutine.
type driver struct {
	*Station
	sequencer  atomic.Pointer[member.ID] // that the station follows
	copying    atomic.Bool               // custody has fetched something since watchFitness last looked
	stalled    atomic.Bool
	inDemand   atomic.Bool                        // it leads a side in an epoch of a large fleet, so that every station waits for this one
	passedOver atomic.Pointer[[]epoch.PassedOver] // by this station, as sequencer
	bench      atomic.Pointer[epoch.Bench]
	disk       diskWatch

	mu       sync.Mutex
	machine  *shore.Machine // nil unless the station has been started
	stepped  time.Time      // when it last took an event
	clock    epoch.Time     // what time that was to it
	dialled  map[member.ID]*mailbox
	callers  map[member.ID]*mailbox
	calls    map[uint64]*waiter
	lastCall uint64
	copied   []chunk.Hash // the heads of which the machine was last told that the station has its share
	copiedBy *member.Roster
	replayed chan epoch.Replayed // for the replay that custody waits for
}

func newDriver(s *Station) *driver {
	return &driver{Station: s, dialled: map[member.ID]*mailbox{}, callers: map[member.ID]*mailbox{},
		calls: map[uint64]*waiter{}, lastCall: rand.Uint64() >> 1}
}

// start makes the machine, and keeps it told of the time, the roster and the heads.
func (d *driver) start() {
	roster, heads := d.x.Rosters.Changed(), d.heads.changed.Listen()
	d.mu.Lock()
	d.machine = shore.New(d.self, d.roster(), d.heads.list())
	d.mu.Unlock()
	d.x.Node.Handle(followMethod, d.serveFollow)
	d.step(epoch.HoldsChanged{Roots: d.custody.Checkpoint(), Saved: true})
	d.step(epoch.Tick{})
	d.spawn(d.watchFitness)
	d.spawn(d.sendPulses)
	d.spawn(func(ctx context.Context) {
		tick := time.NewTimer(epoch.TickInterval)
		defer tick.Stop()
		for ready := false; ; {
			select {
			case <-roster:
				roster = d.x.Rosters.Changed()
				d.step(epoch.RosterChanged{Roster: d.roster()})
			case <-heads:
				heads = d.heads.changed.Listen()
				d.step(epoch.HeadsChanged{Heads: d.heads.list()})
			case <-tick.C:
				tick.Reset(d.x.Node.OnBeat(epoch.TickInterval))
				if now := d.caughtUp() && d.custody.Ready(); now != ready {
					ready = now
					d.step(epoch.ReadyChanged{Ready: ready})
				}
				d.step(epoch.Tick{})
			case <-ctx.Done():
				return
			}
		}
	})
}

// stop lets go of what the flights and jobs hold, once the station's goroutines have ended.
func (d *driver) stop() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.flights.Stop()
	d.builder.Stop()
}

func (d *driver) step(e epoch.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stepLocked(e)
}

func (d *driver) stepLocked(e epoch.Event) {
	defer task.CrashOnPanic()
	if d.ctx.Err() != nil {
		return
	}
	for _, action := range d.machine.Step(d.now(), e) {
		d.perform(action)
	}
	d.stalled.Store(d.machine.Stalled())
	if _, tick := e.(epoch.Tick); tick {
		d.inDemand.Store(d.machine.Sequencing() && len(d.roster().Stations()) > member.SmallFleet)
	}
	if id, known := d.machine.Sequencer(), d.sequencer.Load(); known == nil || *known != id {
		if d.sequencer.Store(&id); known != nil && (id == d.self || *known == d.self) && d.x.Slack() > 0 {
			d.log.Info("the sequencer has changed", "from", *known, "to", id)
		}
	}
}

// answer runs work in the background, and gives the machine the event that it ends in.
func (d *driver) answer(work func(context.Context) epoch.Event) {
	d.spawn(func(ctx context.Context) { d.step(work(ctx)) })
}

func (d *driver) perform(action epoch.Action) {
	switch a := action.(type) {
	case epoch.Dial:
		d.dial(a.To)
	case epoch.HangUp:
		d.dialled[a.To].close()
		delete(d.dialled, a.To)
	case epoch.SendUp:
		if a.Report != nil && a.Report.Failure != nil {
			d.disk.doubt()
		}
		d.dialled[a.To].add(func() (any, error) { return a.Up, nil }, a.Routine() && d.x.Slack() > 0)
	case epoch.SendDown:
		d.sendDown(a)
	case epoch.CheckDisk:
		d.answer(func(context.Context) epoch.Event {
			if d.store.Sync() != nil { // which is free if nothing was written
				d.disk.doubt()
			}
			return epoch.DiskChecked{}
		})

	case epoch.Plan, epoch.Divide, epoch.Assemble, epoch.Sign, epoch.Countersign, epoch.End:
		d.flights.Perform(a)
	case epoch.Vote:
		frames, late := d.flights.TakeFrames(a.Flights)
		d.answer(func(ctx context.Context) epoch.Event { return d.publish(ctx, a, frames, late) })
	case epoch.Compare:
		d.answer(func(ctx context.Context) epoch.Event { return d.compare(ctx, a) })
	case epoch.Gather:
		d.answer(func(ctx context.Context) epoch.Event {
			if err := d.bringIn(ctx, a.Base, a.Root); err != nil && ctx.Err() == nil {
				d.log.Warn("can't bring in the commits of another root yet", "root", a.Root.Hash.Short(), "error", err)
			}
			return epoch.Gathered{Root: a.Root}
		})
	case epoch.Keep:
		d.spawn(func(ctx context.Context) { d.keep(ctx, a) })
	case epoch.Bench:
		d.setBench(a)
	case epoch.Held:
		d.custody.Press(2 * epoch.HeldInterval)
	case epoch.Lag:
		d.custody.SetShoreLag(time.Duration(a))
	case epoch.Replayed:
		d.replayed <- a
	case epoch.Overdue:
		d.log.Warn(a.Text, "awaited", a.Awaited)
	case epoch.Warn:
		d.disk.doubt()
		d.flights.CountFailure()
		d.log.Warn(a.Text, "calls", a.Calls, "error", a.Why)

	case epoch.Fetch, epoch.Pull, epoch.Build, epoch.Drop:
		d.builder.Perform(a)

	case epoch.Tell:
		d.calls[a.Call].tell(a)
	case epoch.Advanced:
		d.calls[a.Call].advance(a)
	case epoch.Finish:
		d.calls[a.Call].finish(a)
	}
}

// roots returns the roots that the sequencer is working on, which no other station may know of.
func (d *driver) roots() []history.Root {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.machine == nil {
		return nil
	}
	return d.machine.Roots()
}

// holds tells the machine of which heads the station has its share.
func (d *driver) holds(heads []chunk.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if roster := d.roster(); d.machine != nil && (!slices.Equal(heads, d.copied) || roster != d.copiedBy) {
		if roster != d.copiedBy {
			d.stepLocked(epoch.RosterChanged{Roster: roster}) // which it may not have heard yet
		}
		d.copied, d.copiedBy = heads, roster
		d.stepLocked(epoch.HoldsChanged{Roots: heads})
	}
}

// replay asks the sequencer for a replay, and waits for it. Calls must not overlap.
func (d *driver) replay(ctx context.Context, r epoch.Replay) error {
	replayed := make(chan epoch.Replayed, 1)
	d.mu.Lock()
	started := d.machine != nil
	if d.replayed = replayed; started {
		d.stepLocked(epoch.Missed{Replay: r})
	}
	if d.mu.Unlock(); !started {
		return errors.New("the station is not serving")
	}
	select {
	case answer := <-replayed:
		if answer.Err != "" {
			return errors.New(answer.Err)
		}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// now returns the machine's time. It gets ten ticks a second, so a long gap means that the station stood still.
// That is left out, as what the others have sent meanwhile is yet to be read, and they would all seem to have fallen silent.
func (d *driver) now() epoch.Time {
	now := time.Now()
	if d.stepped.IsZero() {
		d.clock = now.Sub(d.opened)
	} else {
		d.clock += min(now.Sub(d.stepped), peers.LongestStall)
	}
	d.stepped = now
	return d.clock
}
