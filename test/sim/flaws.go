package main

import (
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// A flaw keeps a station from doing its part, while it stays up and follows the sequencer.
// Flaws come in a seed's last phase, so they change nothing that happens before it.
type flaw string

const (
	fullDisk   flaw = "disk full"              // its plans, top trees and jobs fail
	hidden     flaw = "station not dialled"    // it can only dial out
	halfHidden flaw = "station hardly dialled" // only the first in rank can dial it, as on one private network
	losesRows  flaw = "station loses rows"     // it ends each stream of rows as if it had none
	unsendable flaw = "orders can't be sent"   // to it, as if they were too large
)

var flaws = []flaw{fullDisk, hidden, halfHidden, losesRows, unsendable}

func (st *station) hiddenFrom(other *station) bool {
	return st != other && (st.flaw == hidden || st.flaw == halfHidden && other.id != st.w.roster().Succession()[0])
}

// missedAfter is when the others' pings have surely found that a station has stopped. No cost may rest on their finding it sooner.
const missedAfter = 20 * time.Second

// watchFlaws stands for the station's look at its disk, and for its pings.
func (p *process) watchFlaws() {
	if full := p.flaw == fullDisk; full && !p.full {
		p.step(epoch.DiskChanged{Why: "the disk is full"})
	} else if p.full && !full {
		p.step(epoch.DiskChanged{})
	}
	p.full = p.flaw == fullDisk
	var unreached []member.ID
	for _, st := range p.w.fleet {
		if st.hiddenFrom(p.station) || st.process == nil && !st.retired && p.w.now-st.stoppedAt > missedAfter {
			unreached = append(unreached, st.id)
		}
	}
	if !slices.Equal(unreached, p.unreached) {
		p.unreached = unreached
		p.step(epoch.ReachChanged{Unreached: unreached})
	}
}

func (p *process) cannotSend(a epoch.SendDown) {
	p.after(0, func() { p.step(epoch.GotUp{From: a.To, Up: a.Order.Failed("its order can't be sent")}) })
}

// flawOne checks that work goes on while one station has a flaw, and that the roots which were returned can be read.
func (s *storm) flawOne(f flaw, victim *station) {
	ids := s.roster().Succession()
	for _, id := range ids {
		s.station(id).process.refill()
	}
	s.counts[string(f)]++
	s.record(victim, "!", string(f))
	if victim.flaw = f; f == hidden || f == halfHidden { // it has been started at a wrong address
		s.takeDown(false, victim)()
		s.run(s.between(0, 10*time.Second))
	}
	s.demandProgress(string(f), slices.DeleteFunc(ids, func(id member.ID) bool { return id == victim.id && (f == fullDisk || f == hidden || f == halfHidden) }))
	if !s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(s.readers, func(r *reader) bool { return len(r.wanted) > 0 }) }) {
		s.violate("no progress: with %s, a root that was returned can't be read", f)
	}
	victim.flaw = ""
	s.run(2 * silenceTimeout)
	s.checkEnd()
}
