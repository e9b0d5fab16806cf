package main

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/internal/net/member"
)

// A storm is one seed's run: boats call while faults come and go, and then there is calm.
// Each seed draws its own fleet, data, load and kinds of fault, as a mixture of everything hides the bugs that need one thing often.
type storm struct {
	*world
	length     time.Duration
	faults     []fault
	faultGap   time.Duration // the longest between two faults
	faultTime  time.Duration // the longest that one lasts
	callGap    time.Duration // the longest between two of a boat's calls
	large      float64       // the share of commits that are
	forked     float64       // and of those that have a twin; a quarter as many recompute everything
	recomputes int           // how many more may do so besides
	active     []*func()     // what ends the faults that are under way
}

func newStorm(c config) *storm {
	dice := rand.New(rand.NewPCG(c.seed, 0))
	c.stations = pick(dice, 3, 4, 5, 6, 6, 7, 9, 12)
	if dice.IntN(50) == 0 {
		c.stations = 27 // so that the sequencer leaves the building to others
	}
	c.shape = shape{documents: pick(dice, 40, 150, 400), anchorEvery: pick[uint64](dice, 3, 8, 20), crowdedEvery: pick[uint64](dice, 0, 0, 10, 60)}
	c.costs = usualCosts
	if dice.IntN(3) == 0 {
		c.costs.leastRoundTrip, c.costs.mostRoundTrip = time.Millisecond, 20*time.Millisecond
	}
	s := &storm{world: newWorld(c), length: 2 * time.Minute,
		faultGap:  pick(dice, time.Second, 3*time.Second, 6*time.Second, 15*time.Second),
		faultTime: pick(dice, 2*time.Second, 8*time.Second, 20*time.Second, 45*time.Second),
		callGap:   pick(dice, 2*time.Second, 8*time.Second, 20*time.Second),
		large:     pick(dice, 0, 0.1, 0.3, 0.8), forked: pick(dice, 0, 0, 0.1), recomputes: pick(dice, 0, 0, 2)}
	for len(s.faults) == 0 {
		share := pick(dice, 0.15, 0.4, 1)
		s.faults = slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return dice.Float64() > share })
	}
	s.noise = noise{lost: pick(dice, 0, 0.001, 0.01), late: pick(dice, 0, 0.003, 0.03), repeated: pick(dice, 0, 0.02), failed: pick(dice, 0, 0, 0.02)}
	for range 2 + dice.IntN(9) {
		s.addBoat()
	}
	s.longestUpload, s.longestTopDelay = pick(dice, 0, 0, 0, 4*time.Second), pick(dice, 0, 0, 0, 4*time.Second)
	return s
}

// provoke runs one part of a seed, so as to bring about what few whole ones do.
func (s *storm) provoke(names []string) {
	losses := slices.DeleteFunc(slices.Clone(rootLosses), func(l rootLoss) bool { return !slices.Contains(names, l.name) })
	s.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(names, f.name) })
	switch {
	case slices.Contains(names, lostTop):
		s.loseTop()
	case len(losses) > 0:
		s.noise = noise{}
		s.run(3 * time.Second)
		s.checkEnd()
		s.loseRoot(losses)
	case len(s.faults) > 0:
		s.rage()
	default:
		s.violate("no fault or loss is named %q", names)
	}
	s.checkResults()
}

func (s *storm) blow() {
	if s.only != "" {
		s.provoke(strings.Split(s.only, ","))
		return
	}
	s.rage()
	s.loseTwo()
	s.hamperSequencer()
	if !s.noSums { // only the sums keep a station that loses rows from making a wrong root
		s.flawOne(pick(s.dice, flaws...), s.victim())
	}
	s.lie(pick(s.dice, lies...), s.victim())
	s.loseRoot(rootLosses)
	s.checkResults()
}

// rage is the time of the faults, and the calm after it.
func (s *storm) rage() {
	for _, b := range s.boats {
		s.every(s.callGap, func() { s.sail(b) })
	}
	s.every(s.faultGap, s.strike)
	s.run(s.length)
	s.noise = noise{}
	for len(s.active) > 0 {
		s.endFault(s.active[0])
	}
	s.record(s.fleet[0], "!", "calm")
	s.run(2 * silenceTimeout) // for the streams that have lost a message to break
	s.checkEnd()
}

// hamperSequencer checks that work goes on while the sequencer's disk stays hung, or one station can't reach it.
func (s *storm) hamperSequencer() {
	ids := s.roster().Succession()
	for _, id := range ids {
		s.station(id).process.refill()
	}
	first, other := s.station(ids[0]), s.station(pick(s.dice, ids[1:]...))
	name, begin := "link cut", func() func() { return s.split([]*station{first}, []*station{other}, s.chance(0.7)) }
	if s.chance(0.5) {
		name, begin = "disk hung", func() func() { return s.hangDisk(first) }
	}
	var end func()
	s.after(s.between(time.Second, 6*time.Second), func() {
		s.counts[name]++
		s.record(first, "!", name)
		end = begin()
	})
	s.run(time.Second)
	s.demandProgress("the sequencer's "+name, append(ids[1:], other.id, other.id))
	end()
	s.run(2 * silenceTimeout)
	s.checkEnd()
}

// demandProgress makes some calls at these stations, each of which must get a fresh root.
func (s *storm) demandProgress(fault string, at []member.ID) {
	if s.longestUpload > 0 {
		defer s.station(at[0]).process.trickle()()
	}
	var calls []*call
	for range 8 {
		edits := pick[uint64](s.dice, 5, 900, 5_000, 50_000)
		calls = append(calls, s.newCall(s.station(pick(s.dice, at...)), s.someDocuments(1+s.dice.IntN(20)), edits))
		s.run(s.between(0, 2*time.Second))
	}
	s.run(6 * time.Second)
	s.runUntil(84*time.Second, func() bool { return !slices.ContainsFunc(calls, func(c *call) bool { return !c.over }) })
	for _, c := range calls {
		if c.answer == nil || !c.answer.Fresh {
			s.violate("no progress: with %s, call %d at station %d got no fresh root in 90 s, and was last told %+v", fault, c.number, c.at.number, c.told)
		}
	}
}

// loseTwo checks that work goes on while any two stations stay down, from a state in which all data has its copies.
func (s *storm) loseTwo() {
	ids := s.roster().Succession()
	if len(ids) < 5 {
		return
	}
	for _, id := range ids {
		s.station(id).process.refill()
	}
	s.run(time.Second)
	s.dice.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	if s.chance(0.5) {
		i := slices.Index(ids, s.roster().ids[0])
		ids[0], ids[i] = ids[i], ids[0]
	}
	var ends []func()
	for _, id := range ids[:2] {
		s.after(s.between(0, 6*time.Second), func() {
			f := pick(s.dice, lastingFaults...)
			s.counts[f.name]++
			s.record(s.station(id), "!", f.name)
			ends = append(ends, f.begin(s.world, s.station(id)))
		})
	}
	s.demandProgress("two stations down", ids[2:])
	if !s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(s.readers, func(r *reader) bool { return len(r.wanted) > 0 }) }) {
		s.violate("no progress: with two stations down, a root that was returned can't be read")
	}
	for _, end := range ends {
		end()
	}
	s.run(2 * silenceTimeout)
	s.checkEnd()
}

// every does something again and again, until the storm is over.
func (s *storm) every(gap time.Duration, f func()) {
	s.after(s.between(0, gap), func() {
		if s.now < s.length {
			f()
			s.every(gap, f)
		}
	})
}

// maxFaults at once leaves the fleet able to get somewhere now and then.
const maxFaults = 4

func (s *storm) strike() {
	f, victim := pick(s.dice, s.faults...), s.victim()
	if len(s.active) >= maxFaults || f.name == amnesia && len(s.active) > 0 {
		return
	}
	leads := victim.process != nil && victim.process.machine.Sequencer() == victim.id
	end := f.begin(s.world, victim)
	if end == nil {
		return
	}
	if s.counts[f.name]++; leads {
		s.counts["victim was the sequencer"]++
	}
	s.record(victim, "!", f.name)
	ending := func() {
		s.record(victim, "!", "end of: "+f.name)
		end()
	}
	s.active = append(s.active, &ending)
	lasts := s.between(0, pick(s.dice, s.faultTime/8, s.faultTime))
	if f.name == amnesia {
		lasts = amnesiaTime
	}
	s.after(lasts, func() { s.endFault(&ending) })
}

func (s *storm) endFault(end *func()) {
	if i := slices.Index(s.active, end); i >= 0 {
		s.active = slices.Delete(s.active, i, i+1)
		(*end)()
	}
}

// sail is a boat's turn. It may give up its call. Otherwise it may swap with another boat, commits, and calls.
func (s *storm) sail(b *boat) {
	if b.call != nil {
		if s.chance(0.03) {
			b.call.end(nil)
		}
		return
	}
	other := pick(s.dice, s.boats...)
	var foreign set
	if s.chance(0.2) {
		foreign, b.known = other.known.minus(b.known), b.known.union(other.known)
	}
	for range s.dice.IntN(3) {
		c := s.someCommit(b)
		if c.recomputes = s.recomputes > 0 && s.chance(0.03); c.recomputes {
			s.recomputes--
		} else if s.forked > 0 {
			c.recomputes = s.chance(s.forked / 4)
		}
		if c.recomputes {
			c.info.Writer[0], c.info.Writer[1] = 0xff, 0xff // as history.Recomputes expects
		}
		if other != b && other.call == nil && s.chance(s.forked) {
			c.twin = s.someCommit(other)
			c.twin.twin = c
		}
	}
	runs := b.pending()
	if s.chance(0.3) {
		runs = runs.minus(foreign) // so it must wait for the other boat
	}
	if p := s.station(pick(s.dice, s.roster().ids...)).process; p.running() {
		b.callAt(p, runs)
	}
}

func (s *storm) someCommit(b *boat) *commit {
	if s.chance(s.large) {
		return b.commit(s.someDocuments(1+s.dice.IntN(40)), pick[uint64](s.dice, 5_000, 30_000, 100_000, 300_000))
	}
	return b.commit(s.someDocuments(1+s.dice.IntN(5)), pick[uint64](s.dice, 5, 100, 900))
}
