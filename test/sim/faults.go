package main

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

// A fault begins something, and returns what ends it. It returns nil if it can't be done now.
type fault struct {
	name  string
	begin func(w *world, victim *station) (end func())
}

// lastingFaults take one station away altogether.
var lastingFaults = []fault{
	{"station killed", func(w *world, st *station) func() { return w.takeDown(false, st) }},
	{"station lost power", func(w *world, st *station) func() { return w.takeDown(true, st) }},
	{"station paused", (*world).pause},
	{"station cut off", func(w *world, st *station) func() { return w.split([]*station{st}, w.fleet, true) }},
}

var faults = append(slices.Clone(lastingFaults), []fault{
	{"station slowed", (*world).slowDown},
	{"link thinned", (*world).thinLink},
	{"disk slowed", (*world).wearDisk},
	{"disk hung", (*world).hangDisk},
	{"disk old", func(w *world, st *station) func() { return w.forget(st, w.between(0, w.now)) }},
	{"disk empty", func(w *world, st *station) func() { return w.forget(st, 0) }},
	{"group down", func(w *world, st *station) func() { return w.takeDown(w.chance(0.5), w.groupOf(st)...) }},
	{"link cut", func(w *world, st *station) func() { return w.split([]*station{st}, w.some(0.25), true) }},
	{"split", func(w *world, st *station) func() { return w.split(append(w.some(0.4), st), w.fleet, true) }},
	{"split one way", func(w *world, st *station) func() { return w.split(append(w.some(0.3), st), w.fleet, false) }},
	{amnesia, (*world).changeSides},
	{"stream reset", (*world).resetStream},
	{"station joined", (*world).join},
	{"snapshot taken", (*world).resumeOne},
	{"sixth witness came or went", (*world).reseat},
	{"station retired", (*world).retire},
	{"only holder destroyed", inWindow((*world).destroy)},
	{"only holder wiped", inWindow(func(w *world, st *station) func() { return w.forget(st, 0) })},
	{"only holder rolled back", inWindow((*world).rollBack)},
	{"all lost power before the copies", inWindow((*world).blackOut)},
}...)

// minorFaults are those of single messages and actions, which are counted apart.
var minorFaults = []string{"message lost", "message late", "message repeated", "message reordered", "action failed"}

// victim picks a station, and two times in five one that another follows as its sequencer.
func (w *world) victim() *station {
	st := w.station(pick(w.dice, w.roster().ids...))
	if st.process != nil && w.chance(0.4) {
		if id := st.process.machine.Sequencer(); !id.IsZero() {
			return w.station(id)
		}
	}
	return st
}

func (w *world) some(share float64) []*station {
	return slices.DeleteFunc(slices.Clone(w.fleet), func(*station) bool { return !w.chance(share) })
}

func (w *world) groupOf(st *station) (group []*station) {
	ids := w.roster().ids
	for k := range w.roster().Copies() {
		group = append(group, w.station(ids[(max(slices.Index(ids, st.id), 0)+k)%len(ids)]))
	}
	return group
}

func (w *world) takeDown(power bool, stations ...*station) (end func()) {
	stations = slices.DeleteFunc(stations, func(st *station) bool { return st.process == nil })
	if len(stations) == 0 {
		return nil
	}
	for _, st := range stations {
		st.stop(power)
	}
	return func() {
		for _, st := range stations {
			if !st.gone {
				st.start()
			}
		}
	}
}

func (w *world) pause(st *station) (end func()) {
	if !st.process.running() {
		return nil
	}
	st.process.paused, st.process.pausedAt = true, w.now
	return st.process.resume
}

func (w *world) slowDown(st *station) (end func()) {
	if st.slow > 1 {
		return nil
	}
	st.slow = pick(w.dice, 3, 10, 50)
	return func() { st.slow = 1 }
}

func (w *world) hangDisk(st *station) (end func()) {
	if st.hung || st.process == nil {
		return nil
	}
	st.hung = true
	return st.unhang
}

// canLose reports whether the promises outlive a station's disk: another has every run and every published top tree that was
// ever on two, and another witness has every root that was fresh. Segments have no such protection.
func (w *world) canLose(st *station) bool {
	last := func(it *item) bool { return it.twice && it.copies == 1 && st.has(it) }
	if slices.ContainsFunc(w.model.commits, func(c *commit) bool { return last(c.run) }) ||
		slices.ContainsFunc(w.published, func(pub publication) bool { return last(w.model.byHash[pub.root.Hash]) }) {
		return false
	}
	var anywhere, witnessed set
	for _, id := range w.roster().ids {
		for _, head := range w.station(id).heads {
			if id == st.id {
				continue
			}
			if anywhere = anywhere.union(w.model.commitsOf(head)); slices.Contains(w.roster().witnesses(), id) {
				witnessed = witnessed.union(w.model.commitsOf(head))
			}
		}
	}
	return anywhere.holds(w.checker.safe) && witnessed.holds(w.checker.fresh)
}

// forget restarts a station on its disk as it was at some time.
func (w *world) forget(st *station, at time.Duration) (end func()) {
	if st.process == nil || !w.canLose(st) {
		return nil
	}
	end = w.takeDown(w.chance(0.5), st)
	st.goBack(at)
	st.restored = st.restored || w.chance(0.5)
	st.wentBack = st.wentBack || st.restored
	return end
}

// split parts some stations from those of the others that are not among them.
func (w *world) split(side, others []*station, bothWays bool) (end func()) {
	others = slices.DeleteFunc(slices.Clone(others), func(st *station) bool { return slices.Contains(side, st) })
	if len(others) == 0 {
		return nil
	}
	cuts := []*cut{{side, others}, {others, side}}
	if !bothWays {
		cuts = []*cut{pick(w.dice, cuts...)}
	}
	w.cuts = append(w.cuts, cuts...)
	w.record(side[0], "!", [][]member.ID{idsOf(cuts[0].from), idsOf(cuts[0].to)})
	return func() { w.cuts = slices.DeleteFunc(w.cuts, func(c *cut) bool { return slices.Contains(cuts, c) }) }
}

// amnesia is the fault of changeSides, which needs amnesiaTime for both sides to settle.
const (
	amnesia     = "witness forgot and changed sides"
	amnesiaTime = 40 * time.Second
)

// changeSides cuts off a minority of the witnesses. Once the others have had time to
// settle, one of those loses its disk and joins the minority, which then looks like a majority.
func (w *world) changeSides(*station) (end func()) {
	var side []*station
	witnesses := w.roster().witnesses()
	for _, i := range w.dice.Perm(len(witnesses))[:quorum.Majority(len(witnesses))] {
		side = append(side, w.station(witnesses[i]))
	}
	heal := w.split(side[1:], w.fleet, true)
	w.after(amnesiaTime/2, func() {
		if heal == nil {
			return
		}
		if restart := w.forget(side[0], 0); restart != nil {
			heal()
			heal = w.split(side, w.fleet, true)
			restart()
		}
	})
	return func() {
		heal()
		heal = nil
	}
}

func idsOf(stations []*station) (ids []member.ID) {
	for _, st := range stations {
		ids = append(ids, st.id)
	}
	return ids
}

// resetStream breaks all of a station's streams with some other, as when their connection fails.
func (w *world) resetStream(st *station) (end func()) {
	if st.process == nil || len(st.process.ends) == 0 {
		return nil
	}
	other := pick(w.dice, st.process.ends...).far.at
	if other == st {
		return nil
	}
	for _, e := range st.process.ends {
		if e.far.at == other {
			e.stalled, e.far.stalled = true, true
			w.after(0, e.reset)
			w.after(w.between(0, 2*time.Second), e.far.reset)
		}
	}
	return func() {}
}

// rosterIsSettled reports whether the last change is over. Freshness is not promised if the witnesses change twice while some are cut off.
func (w *world) rosterIsSettled() bool {
	return !slices.ContainsFunc(w.fleet, func(st *station) bool {
		return !st.gone && (st.roster != w.roster() || st.process != nil && !st.process.witness.CaughtUp())
	})
}

func (w *world) changeRoster(at *station) {
	w.rosters = append(w.rosters, w.newRoster())
	at.process.takeRoster(w.roster())
}

func (w *world) join(through *station) (end func()) {
	if !through.process.running() || through.retired || len(w.roster().ids) > w.stations+1 || !w.rosterIsSettled() {
		return nil
	}
	st := w.addStation()
	w.changeRoster(through)
	st.roster = w.roster()
	st.start()
	return func() {}
}

// retire takes a station off the roster, whether it is up or not. When the fault ends, it has handed over its data and is switched off.
func (w *world) retire(st *station) (end func()) {
	at := w.station(pick(w.dice, w.roster().ids...))
	if st.retired || at == st || !at.process.running() || len(w.roster().ids) <= max(member.MinCopies, w.stations-2) || !w.rosterIsSettled() || !w.canLose(st) {
		return nil
	}
	st.retired = true
	w.changeRoster(at)
	return func() {
		if st.process != nil {
			st.stop(true)
		}
		for _, it := range w.model.items {
			if st.has(it) && it.key != nil && it.twice {
				for _, id := range w.roster().custodians(it.key) {
					w.station(id).store(it)
				}
			}
		}
		for _, id := range w.roster().witnesses() {
			for _, pub := range w.published {
				if st.lists(pub.root) {
					w.station(id).store(w.model.byHash[pub.root.Hash])
				}
			}
			w.station(id).addHeads(st.heads)
		}
		st.gone = true
		st.goBack(0)
	}
}
