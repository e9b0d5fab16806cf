package main

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/quorum"
)

// A seed ends with a loss: a root is called fresh, and then all that can be heard lack it. Other faults never go so far.
// The stations only forget the root, and keep its data, as the question is whether another is called fresh without it.

// A rootLoss takes a root from its witnesses. It returns the stations that are then asked, and what sets things right.
type rootLoss struct {
	name   string
	fits   func(r *roster) bool
	strike func(s *storm, v voters) (asked []*station, end func())
}

// The voters are the two sides of a fleet, while one has made a fresh root.
type voters struct {
	most    []*station // just enough witnesses
	rest    []*station // the other witnesses first
	before  time.Duration
	resume  func() // the first of most, from a snapshot of before the root
	connect func() // the two sides
}

func anyRoster(*roster) bool  { return true }
func hasSix(r *roster) bool   { return len(r.witnesses()) == member.MaxWitnesses }
func hasSpare(r *roster) bool { return len(r.ids) >= member.MaxWitnesses }

const lateSixth = "snapshot from before the sixth witness"

var rootLosses = []rootLoss{
	{"all restored", anyRoster, func(s *storm, v voters) ([]*station, func()) {
		all := slices.Concat(v.most, v.rest)
		s.forgetRoots(v.before, true, all...)
		v.connect()
		return all, s.acceptLoss
	}},
	{"all holders restored", anyRoster, func(s *storm, v voters) ([]*station, func()) {
		s.forgetRoots(v.before, true, v.most...)
		v.connect()
		return v.rest, s.acceptLoss
	}},
	{"last witness retired", anyRoster, func(s *storm, v voters) ([]*station, func()) {
		s.forgetRoots(v.before, false, v.most[1:]...)
		s.giveUp(v.rest[0], false, v.most[0])
		v.connect()
		return v.rest, s.acceptLoss
	}},
	{"last witness revoked", anyRoster, func(s *storm, v voters) ([]*station, func()) {
		s.forgetRoots(v.before, s.chance(0.5), v.most[1:]...)
		s.giveUp(v.rest[0], true, v.most[0])
		v.connect()
		return v.rest, s.acceptLoss
	}},
	{"snapshot beside an old disk", hasSix, func(s *storm, v voters) ([]*station, func()) {
		v.connect()
		side := slices.Concat(v.most[:2], v.rest)
		heal := s.split(side, s.fleet, true)
		v.resume()
		s.forgetRoots(v.before, false, v.most[1])
		return side, heal
	}},
	{"snapshot beside three retired", hasSix, func(s *storm, v voters) ([]*station, func()) {
		v.resume()
		s.giveUp(v.rest[0], false, v.most[1:]...)
		v.connect()
		return v.rest, s.acceptLoss
	}},
	{lateSixth, hasSpare, func(s *storm, v voters) ([]*station, func()) {
		v.connect()
		side := slices.Concat(v.most[:1], v.rest[:2])
		heal := s.split(side, s.fleet, true)
		v.resume()
		return side, heal
	}},
}

// loseRoot checks that no root is called fresh after a loss, and that one is once the loss is accepted or undone.
func (s *storm) loseRoot(losses []rootLoss) {
	if losses = slices.DeleteFunc(slices.Clone(losses), func(l rootLoss) bool { return !l.fits(s.roster()) }); len(losses) == 0 {
		return
	}
	l := pick(s.dice, losses...)
	if l.name == lateSixth && hasSix(s.roster()) {
		s.seats = member.MaxWitnesses - 1
		s.changeRoster(s.station(s.roster().ids[0]))
		s.run(time.Minute)
	}
	var v voters
	witnesses := s.stationsOf(s.roster().witnesses())
	s.dice.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	n := quorum.Majority(len(witnesses))
	v.most, v.rest = witnesses[:n:n], slices.Concat(witnesses[n:], s.stationsOf(s.roster().ids[len(witnesses):]))
	for _, st := range s.stationsOf(s.roster().ids) { // so that either side can settle by itself
		st.store(slices.DeleteFunc(slices.Clone(s.model.items), func(it *item) bool { return it.copies == 0 })...)
	}
	s.run(time.Second)
	v.before, v.resume = s.now, v.most[0].snapshot((*station).forgetRoots)
	if l.name == lateSixth {
		v.connect = s.split(v.rest[:2], s.fleet, true)
		s.seats = member.MaxWitnesses
		s.changeRoster(v.most[0])
	} else {
		v.connect = s.split(v.rest, s.fleet, true)
	}
	s.run(2 * silenceTimeout)
	c := s.newCall(v.most[0], s.someDocuments(1), 5)
	if s.runUntil(90*time.Second, func() bool { return c.over }); l.name != lateSixth && (c.answer == nil || !c.answer.Fresh) {
		s.violate("no progress: with most witnesses in touch, call %d at station %d got no fresh root", c.number, c.at.number)
	}
	s.counts[l.name]++
	s.record(v.most[0], "!", l.name)
	asked, end := l.strike(s, v)
	s.run(2 * silenceTimeout)
	s.ask(asked)
	end()
	s.run(time.Minute)
	for _, c := range s.ask(asked) {
		if c.answer == nil || !c.answer.Fresh {
			s.violate("no progress: after %s, call %d at station %d got no fresh root", l.name, c.number, c.at.number)
		}
	}
}

// ask makes a call without commits at each of some stations.
func (w *world) ask(stations []*station) (calls []*call) {
	for _, st := range stations {
		calls = append(calls, w.addBoat().callAt(st.process, nil))
	}
	w.runUntil(90*time.Second, func() bool { return !slices.ContainsFunc(calls, func(c *call) bool { return !c.over }) })
	return calls
}

func (w *world) stationsOf(ids []member.ID) (stations []*station) {
	for _, id := range ids {
		stations = append(stations, w.station(id))
	}
	return stations
}

// forgetRoots reboots stations with the roots that they had at some time. If it is noticed, they know their disks to be old.
func (w *world) forgetRoots(at time.Duration, noticed bool, stations ...*station) {
	restart := w.takeDown(true, slices.Clone(stations)...)
	for _, st := range stations {
		st.forgetRoots(at)
		st.restored = noticed
	}
	restart()
}

// giveUp destroys stations, and retires or revokes them.
func (w *world) giveUp(at *station, revoke bool, stations ...*station) {
	for _, st := range stations {
		st.stop(true)
		st.retired, st.revoked, st.gone = true, revoke, true
	}
	w.changeRoster(at)
}

// acceptLoss is the operator's word at one witness, after which earlier fresh roots promise nothing.
func (w *world) acceptLoss() {
	p := w.station(pick(w.dice, w.roster().witnesses()...)).process
	if !w.runUntil(time.Minute, p.witness.CaughtUp) { // a station waits for that before it accepts
		w.violate("stuck witness: %s has not caught up", p.name())
	}
	w.checker.fresh = nil
	w.acceptAt(p)
}

// acceptAt does as Station.AcceptLoss does: it accepts until most witnesses are rid of the loss.
func (w *world) acceptAt(p *process) {
	w.counts["loss accepted"]++
	w.record(p.station, "!", "loss accepted")
	for range 60 {
		p.witnessDoes(p.witness.AcceptLoss())
		witnesses := w.stationsOf(w.roster().witnesses())
		most := quorum.Majority(len(witnesses))
		if len(slices.DeleteFunc(witnesses, func(st *station) bool { return st.restored || st.process.witness.Loss().Any() })) >= most {
			return
		}
		p.witnessDoes(p.witness.Inquire())
		w.run(time.Second)
	}
	w.violate("no progress: most witnesses have not heard that %s has accepted the loss", p.name())
}

// acceptFearedLoss is for a calm fleet that has lost no root. A witness may still fear so, but only for a cause that there was.
func (w *world) acceptFearedLoss() {
	for _, st := range w.stationsOf(w.roster().witnesses()) {
		loss := st.process.witness.Loss()
		if !loss.Any() {
			continue
		}
		if loss.Restored && !slices.ContainsFunc(w.rosters, w.mostWentBack) ||
			slices.ContainsFunc(w.stationsOf(loss.Retired), func(st *station) bool { return !st.gone }) {
			w.violate("false loss: %s withholds fresh roots for %+v", st.process.name(), loss)
		}
		w.acceptAt(st.process)
		w.run(time.Minute)
	}
}

// mostWentBack reports whether most witnesses of a roster have had old disks, and known it. Their successors inherit the loss.
func (w *world) mostWentBack(r *roster) bool {
	wentBack := slices.DeleteFunc(w.stationsOf(r.witnesses()), func(st *station) bool { return !st.wentBack })
	return len(wentBack) >= quorum.Majority(len(r.witnesses()))
}

// snapshot returns what resumes a station as it is now, restart marker and all, after goBack has put back its disk.
func (st *station) snapshot(goBack func(*station, time.Duration)) (resume func()) {
	at, marker, markerPasts, roster := st.w.now, st.marker, st.markerPasts, st.roster
	return func() {
		restart := st.w.takeDown(false, st)
		goBack(st, at)
		st.marker, st.markerPasts, st.roster = marker, markerPasts, roster
		restart()
	}
}

// resumeOne takes a snapshot of a witness, which the fault's end resumes.
// Six witnesses withstand one such at a time, so a seed has one.
func (w *world) resumeOne(st *station) (end func()) {
	if w.resumed || !st.process.running() || !hasSix(w.roster()) || !w.rosterIsSettled() {
		return nil
	}
	w.resumed = true
	resume, since := st.snapshot((*station).goBack), w.roster().version
	return func() {
		fewer := slices.ContainsFunc(w.rosters[since:], func(r *roster) bool { return !hasSix(r) })
		if st.process != nil && !st.retired && w.canLose(st) && !fewer {
			w.counts["snapshot resumed"]++
			resume()
			w.repeatRosterChange(st)
		}
	}
}

// repeatRosterChange is the operator whose command was cut off by a snapshot before it had told any other station.
// Such a command has failed, as Peer.SpreadRoster has it, and is run again. One that has told another is not.
func (w *world) repeatRosterChange(at *station) {
	if slices.ContainsFunc(w.stationsOf(w.roster().ids), func(st *station) bool { return st.roster == w.roster() }) {
		return
	}
	w.after(5*time.Second, func() {
		if at.process.running() {
			w.counts["change of roster repeated"]++
			at.process.takeRoster(w.roster())
		}
		w.repeatRosterChange(at)
	})
}

// reseat gives the fleet five witnesses in place of six, or the reverse, as a change of its sites can.
func (w *world) reseat(at *station) (end func()) {
	if !at.process.running() || len(w.roster().ids) < member.MaxWitnesses || !w.rosterIsSettled() {
		return nil
	}
	w.seats = 2*member.MaxWitnesses - 1 - w.seats
	w.changeRoster(at)
	return func() {}
}
