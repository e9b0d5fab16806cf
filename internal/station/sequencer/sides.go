package sequencer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// The sequencer leads the side that it is on, and appoints a partner to lead the other. The sides change only where
// every base is sealed, or one station could spoil the base on one side and the epoch on the other. Better sides
// therefore wait until the epochs in flight have their seals, and a large one its rebase. Only if a side has nobody left to work are those begun again.
// Another partner needs no such wait, and finds its side's finished jobs by name.

// vacancyTimeout is how long calls are kept while there is no second station. That outlasts a restart.
const vacancyTimeout = 4 * time.Second

// settleTime is how long the workers must have been other than they were, before the sides are judged again. Most faults are over by then.
// A large fleet waits longer, as its builders then lack the latest segments.
const settleTime = 10 * time.Second

type siding struct {
	epoch.Appointment
	drawn    bool         // Sides counts
	alone    bool         // and was drawn for an only station
	workers  []member.ID  // as they were when the sides were last judged
	judgedBy epoch.Name   // and the roster
	sameAt   epoch.Time   // when they last were those
	next     *epoch.Sides // that wait for the seals
	mending
	vacancy   string // why there can't be two sides
	vacantAt  epoch.Time
	muster    epoch.Muster // as the partner was told
	musterFor uint64       // that appointment
}

// A fitness ranks a station for the work of a side, best first.
type fitness int

const (
	fit    fitness = iota
	spared         // or suspected
	slow
	doubtful // it is passed over
	failed   // as a lead, or as the only station of its side; or it is left out
	unable
)

func (s *Sequencer) fitnessOf(id member.ID) fitness {
	switch st := s.stations[id]; {
	case !s.Up(id) || st.disk != "":
		return unable
	case s.blamedAt(id) != 0:
		return failed
	case s.PassedOver(id):
		return doubtful
	case st.benched != 0:
		return slow
	case s.Spared(id) || st.suspect > 0 || s.isReserved(id):
		return spared
	}
	return fit
}

// isReserved reports whether a station is a witness of a large fleet. It builds, but may be the next sequencer, so the sides must do without it.
func (s *Sequencer) isReserved(id member.ID) bool {
	return s.Size() >= member.LargeFleet && slices.Contains(s.succession[:member.MaxWitnesses], id)
}

// blamedAt returns when a station has last failed or been left out, if that still counts.
// Any of those may be innocent, so they take turns if one is needed.
func (s *Sequencer) blamedAt(id member.ID) (at epoch.Time) {
	if st := s.stations[id]; s.now < st.failedTo {
		at = st.failedTo - suspectTime
	}
	if s.isLeftOut(id) {
		return max(at, s.leftOutAt)
	}
	return at
}

// A rating is all that two stations' fitness is compared by.
type rating struct {
	fitness
	blamedAt epoch.Time
}

func (s *Sequencer) ratingOf(id member.ID) rating { return rating{s.fitnessOf(id), s.blamedAt(id)} }

func (a rating) compare(b rating) int {
	return cmp.Or(cmp.Compare(a.fitness, b.fitness), cmp.Compare(a.blamedAt, b.blamedAt))
}

func (s *Sequencer) compareFitness(a, b member.ID) int { return s.ratingOf(a).compare(s.ratingOf(b)) }

// pickWorkers returns the stations that are as fit as the second fittest. It rates each once, as every tick calls it.
func (s *Sequencer) pickWorkers() []member.ID {
	able, ratings := make([]member.ID, 0, s.Size()), make([]rating, 0, s.Size())
	for _, id := range s.succession {
		if f := s.fitnessOf(id); f != unable {
			able, ratings = append(able, id), append(ratings, rating{f, s.blamedAt(id)})
		}
	}
	if len(able) <= 2 {
		return able
	}
	second, workers := slices.SortedFunc(slices.Values(ratings), rating.compare)[1], able[:0]
	for i, id := range able {
		if ratings[i].compare(second) <= 0 {
			workers = append(workers, id)
		}
	}
	return workers
}

// isOnly reports whether the atlas has no other station.
func (s *Sequencer) isOnly() bool {
	return len(s.groups) == 0 || !slices.ContainsFunc(s.succession, func(id member.ID) bool { return id != s.self })
}

// hasSides reports whether epochs can be cut.
func (s *Sequencer) hasSides() bool { return s.drawn && (s.alone || !s.Partner.IsZero()) }

// reviewSides is called at each tick, and whenever a station is found at fault. With afresh, no unsealed work is kept.
func (s *Sequencer) reviewSides(afresh bool) {
	if s.mended = nil; s.isOnly() {
		if s.vacancy = ""; !s.alone {
			s.setSides(s.oneSide())
		}
		return
	}
	workers := s.pickWorkers()
	if len(workers) < 2 {
		s.noteVacancy(workers, afresh || s.alone)
		return
	}
	afresh = afresh || !s.drawn || s.alone || !s.isManned(workers) || s.isCrippled(workers)
	if slices.Equal(workers, s.workers) {
		s.sameAt = s.now
	}
	if s.vacancy = ""; afresh || s.sameAt < s.now && s.isTimeToJudge(workers) || s.judgedBy != s.rosterName {
		s.workers, s.judgedBy, s.sameAt, s.next = workers, s.rosterName, s.now, s.draw(workers, afresh)
	}
	if afresh {
		s.setSides(*s.next)
	} else if best := s.pickPartner(); best != s.Partner {
		s.appoint(best)
	}
	if s.mended = s.mend(); len(s.unsealed()) > 0 {
		s.sendMuster(false)
	}
}

// isTimeToJudge takes workers that are not those by which the sides were last judged. The epoch that takes the
// large calls which wait keeps its sides, so what it will lose by those counts as time already waited.
//
// A large fleet's new sides would forget who has built the latest segments, and fetch those for up to maxLag. So
// until the large epochs are copied, it keeps its sides unless they cost more than that.
func (s *Sequencer) isTimeToJudge(workers []member.ID) bool {
	waited, toCome := s.now-s.sameAt, s.timeFor(s.queuedEdits())
	switch {
	case s.next != nil && !s.isBetter(*s.next, workers):
		return true
	case s.Size() > member.SmallFleet && s.hasLargeFlights():
		return s.lossOn(workers, waited+toCome) > maxLag
	}
	return len(s.calls) == 0 || waited+s.lossOn(workers, toCome) > settleTime+member.Slack(s.Size())
}

// hasLargeFlights reports whether some large epoch is in flight, or not yet copied.
func (s *Sequencer) hasLargeFlights() bool {
	return slices.ContainsFunc(s.allFlights(), func(f *flight) bool { return f.large })
}

// isBetter reports whether some sides are worth a change from the present ones.
func (s *Sequencer) isBetter(sides epoch.Sides, workers []member.ID) bool {
	d := newDrawing(s.groupsToServe(), workers)
	return d.flawOf(sides)+d.groups/50 < d.flawOf(s.Sides)
}

// groupsToServe adds the groups before a rebalance, whose custodians still have the segments.
func (s *Sequencer) groupsToServe() [][]member.ID {
	if s.rebalance.from == nil {
		return s.groups
	}
	return slices.Concat(s.groups, s.rebalance.from.Groups())
}

// lossOn returns about how much longer some work takes on the present sides than on even ones.
func (s *Sequencer) lossOn(workers []member.ID, work time.Duration) time.Duration {
	var has [2]int
	for _, id := range workers {
		has[sideOf(s.Sides.OnSecond(id))]++
	}
	short, even := max(min(has[0], has[1]), 1), len(workers)/2
	return work * time.Duration(even-short) / time.Duration(short)
}

// inheritSides takes up the last sequencer's, and judges them no sooner than it would have after the loss of any other
// station. New sides would hold up the calls that wait, whose runs have been sorted for these.
func (s *Sequencer) inheritSides(sides epoch.Sides) {
	s.Sides, s.drawn, s.mending = sides, true, mending{asDrawn: sides}
	s.workers, s.judgedBy, s.sameAt = s.succession, s.rosterName, s.now
}

// isCrippled reports whether a side has just lost so many stations that it would take longer to finish than new sides to begin again.
// One that has been the smaller all along may be nearly done. A station that is only suspected is not lost.
func (s *Sequencer) isCrippled(workers []member.ID) bool {
	if slices.Equal(workers, s.workers) {
		return false
	}
	var had, has [2]int
	for _, id := range s.workers {
		side := sideOf(s.Sides.OnSecond(id))
		if had[side]++; s.fitnessOf(id) <= spared || slices.Contains(workers, id) {
			has[side]++
		}
	}
	crippled := func(side int) bool { return had[side]-has[side] > 1 && 2*has[side] <= min(had[side], has[1-side]) }
	return crippled(0) || crippled(1)
}

// oneSide returns the sides of an only station. They have a number, or one that has left could have had its jobs done from false rows.
func (s *Sequencer) oneSide() epoch.Sides {
	if len(s.succession) > 1 { // a roster without groups, as in the scenarios
		return epoch.Sides{}
	}
	return epoch.Sides{Number: s.newNumber()}
}

// isManned reports whether each side has a sound station, or one of the workers.
func (s *Sequencer) isManned(workers []member.ID) bool {
	var manned [2]bool
	for _, id := range s.succession {
		if s.fitnessOf(id) <= spared || slices.Contains(workers, id) {
			manned[sideOf(s.Sides.OnSecond(id))] = true
		}
	}
	return manned[0] && manned[1]
}

// draw returns new sides. Unless it must, it does so only if they are worth a pause in the lanes.
func (s *Sequencer) draw(workers []member.ID, must bool) *epoch.Sides {
	groups, sides := s.groupsToServe(), s.Sides
	if len(sides.Second) == 0 && s.Size() > member.SmallFleet { // after a restart few are ready at first, and the rest would all be on one side
		all := newDrawing(groups, s.succession)
		all.search(s.roster, sides)
		sides = all.sides(0, s.succession, nil)
	}
	d := newDrawing(groups, workers)
	present := min(d.flawOf(s.asDrawn), d.flawOf(sides)) // loans end by themselves
	if !must && present <= d.groups/50 {                 // no search could gain enough, and one among 1,000 holds up the sequencer
		return nil
	}
	if d.search(s.roster, sides); !must && d.flaw()+d.groups/50 >= present {
		return nil
	}
	// One that is left out goes beside the fittest, where it is not needed. Any other may be back soon, and stays.
	beside := d.second[slices.Index(workers, slices.MinFunc(workers, s.compareFitness))]
	return new(d.sides(s.newNumber(), s.succession, func(id member.ID) bool {
		if id != s.self && s.isReserved(id) && s.fitnessOf(id) == spared {
			return d.shortSide(groups, id, sides.OnSecond(id))
		}
		return s.isLeftOut(id) && beside || !s.isLeftOut(id) && sides.OnSecond(id)
	}))
}

// newNumber returns one that no sequencer is likely to have used.
func (s *Sequencer) newNumber() uint64 {
	s.flights++
	return xxh3.Hash(fmt.Append(s.self[:], s.now, s.flights, s.tip.Hash))
}

// changeSides takes up better sides once all that is in flight is sealed. A rebase goes first, as only these sides know the builders of its base.
func (s *Sequencer) changeSides() {
	switch asDrawn := s.asDrawn; {
	case s.next == nil && s.mended == nil, s.vacancy != "", len(s.unsealed())+len(s.large.flights)+len(s.script) > 0:
	case s.next != nil:
		s.setSides(*s.next)
	default:
		s.setSides(*s.mended)
		s.asDrawn = asDrawn
	}
}

// awaitsSides reports whether a lane must not cut an epoch. Small calls go on for as long as a large epoch holds up the change.
func (s *Sequencer) awaitsSides(l *lane) bool {
	return !s.hasSides() || (s.next != nil || s.mended != nil) && len(s.script) == 0 && (l.large || len(s.large.flights) == 0)
}

// setSides begins again each lane's first epoch that is not sealed, and gives up those that build on it.
func (s *Sequencer) setSides(sides epoch.Sides) {
	s.adoptJobs()
	var again []*flight
	for _, l := range []*lane{&s.large, &s.small} {
		if i := slices.IndexFunc(l.flights, (*flight).isUnsealed); i >= 0 {
			s.abandon(l, i+1)
			l.noteFailed(s.now, l.flights[i])
			again = append(again, l.flights[i])
			s.rewind(l.flights[i])
		}
	}
	s.Sides, s.drawn, s.alone, s.next, s.mending = sides, true, s.isOnly(), nil, mending{asDrawn: sides}
	s.appoint(s.pickPartner())
	for _, f := range again {
		s.askForPlan(f)
	}
}

// pickPartner keeps the present one unless another is clearly fitter. In a large fleet the first in line have enough to do.
func (s *Sequencer) pickPartner() member.ID {
	var others []member.ID
	busy := map[member.ID]int{}
	for rank, id := range s.succession {
		if s.Sides.Apart(id, s.self) && s.fitnessOf(id) < unable {
			if others = append(others, id); rank < member.MaxWitnesses && s.Size() > member.SmallFleet {
				busy[id] = 1
			}
		}
	}
	if len(others) == 0 {
		return member.ID{}
	}
	best := slices.MinFunc(others, func(a, b member.ID) int {
		return cmp.Or(s.compareFitness(a, b), busy[a]-busy[b], cmp.Compare(s.Distance(a), s.Distance(b)))
	})
	if slices.Contains(others, s.Partner) && (s.fitnessOf(s.Partner) <= spared || s.partnerKeepsUp() || s.compareFitness(s.Partner, best) == 0) {
		return s.Partner
	}
	return best
}

// partnerKeepsUp reports whether the partner is benched only for being busy: its symptom is over,
// or its side has not taken twice as long over any epoch as this one.
func (s *Sequencer) partnerKeepsUp() bool {
	st := s.stations[s.Partner]
	if s.fitnessOf(s.Partner) != slow || st.benched.OutOfReach() {
		return false
	}
	return st.symptom == 0 || !slices.ContainsFunc(s.unsealed(), func(f *flight) bool { return f.rootedAt > 0 && s.now-f.rootedAt > max(f.took, time.Second) })
}

// appoint has a station, or none, lead the other side from now on, and gives it all that is not sealed.
func (s *Sequencer) appoint(partner member.ID) {
	if !s.Partner.IsZero() && partner != s.Partner && len(s.unsealed()) > 0 {
		s.out.Do(epoch.Overdue{Text: "the other side gets a new lead", Awaited: "station " + s.Partner.String()})
	}
	s.adoptJobs()
	s.Partner, s.Number = partner, s.newNumber()
	for _, st := range s.listed() {
		if st.attached && !s.alone {
			s.send(st.id, epoch.Down{Appointment: new(s.Appointment)})
		}
	}
	for _, f := range s.unsealed() {
		s.assign(f, true)
	}
}

// adoptJobs comes before a new appointment, at which the partner forgets who has its jobs. Those hold back collections,
// so the sequencer releases them itself when their epochs end.
func (s *Sequencer) adoptJobs() {
	for _, f := range s.allFlights() {
		if f.assembler != nil && f.assignment != nil {
			f.orphaned = slices.DeleteFunc(slices.Clone(s.succession), func(id member.ID) bool { return !f.sides.Apart(id, s.self) })
		}
	}
}

// attachToSides takes a station's hello. A partner that says it anew has dropped its assignments.
func (s *Sequencer) attachToSides(id member.ID) {
	if id == s.Partner {
		s.appoint(id)
	} else if s.drawn && !s.alone {
		s.send(id, epoch.Down{Appointment: new(s.Appointment)})
	}
}

// sendMuster tells the partner of any change in how the stations are. Among hundreds some speed changes at
// every tick, and only large epochs go by them. So a change of speeds alone is told only if asked for.
func (s *Sequencer) sendMuster(speeds bool) {
	muster := epoch.Muster{}
	for _, id := range s.succession {
		st := epoch.Standing{Station: id, Down: !s.Up(id)}
		if !st.Down {
			st.PassedOver, st.Suspected = s.PassedOver(id), s.stations[id].suspect > 0
			st.Filling = s.rebalance.from != nil && !s.stations[id].filled
			if st.Spared = s.Spared(id); s.Sides.Apart(id, s.self) {
				st.Slower = int8(math.Round((1 - s.Speed(id)) * epoch.SpeedSteps))
			}
		}
		if st != (epoch.Standing{Station: id}) {
			muster = append(muster, st)
		}
	}
	if s.musterFor != s.Number || !slices.Equal(muster, s.muster) && (speeds || s.Size() < member.LargeFleet || !slices.Equal(withoutSpeeds(muster), withoutSpeeds(s.muster))) {
		s.muster, s.musterFor = muster, s.Number
		s.send(s.Partner, epoch.Down{Muster: &muster})
	}
}

func withoutSpeeds(muster epoch.Muster) (rest epoch.Muster) {
	for _, st := range muster {
		if st.Slower = 0; st != (epoch.Standing{Station: st.Station}) {
			rest = append(rest, st)
		}
	}
	return rest
}

// noteVacancy takes fewer than two stations that can work. Their commits are safe, but can't be settled.
func (s *Sequencer) noteVacancy(workers []member.ID, atOnce bool) {
	if s.vacancy == "" {
		s.vacantAt = s.now
	}
	s.vacancy = "a root must be made by two stations, and no second one is in reach; start another, or retire those that are lost for good"
	if i := slices.IndexFunc(s.succession, func(id member.ID) bool { return s.Up(id) && !slices.Contains(workers, id) }); i >= 0 {
		s.vacancy = fmt.Sprintf("a root must be made by two stations, and station %s is given no work, as %s", s.succession[i], s.whyPassedOver(s.succession[i]))
	}
	if !s.Partner.IsZero() {
		s.appoint(member.ID{})
	}
	if atOnce || s.now-s.vacantAt >= vacancyTimeout {
		s.drawn, s.alone, s.next = false, false, nil
		s.abandon(&s.large, 0)
		s.abandon(&s.small, 0)
		for _, l := range []*lane{&s.small, &s.large} {
			for _, c := range l.queue {
				s.giveBack(c, epoch.Failure{Why: s.vacancy})
			}
			l.queue = nil
		}
	}
}
