package sequencer

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// Each epoch goes to the partner as soon as it is planned. The partner sends its half of the seal unasked, and the
// sequencer adds its own if both sides have made the same root. Only then does the epoch count as done.
//
// The partner is judged once the sequencer's own side has the root, which shows that the work can be done.

const (
	// mostUnsealed bounds how far one side may run ahead of the other, in epochs of a lane.
	mostUnsealed = 3
	// partnerStall is how long the other side may stand still. Its lead first waits 10 s for a job of its own that does.
	partnerStall = 12 * time.Second
	// While it moves, it gets partnerTime, and lagFactor times as long as the sequencer's side took. Each try gets twice that of the last.
	partnerTime = 30 * time.Second
	lagFactor   = 4
	// mostTries bounds the partners that may fail at one epoch.
	mostTries = 3
)

// sealing is a flight's dealings with the other side.
type sealing struct {
	after    *flight       // on whose root it builds, until that is sealed
	holding  *history.Root // as in epoch.Plan
	tries    int           // partners that have failed at it
	waits    int           // and that were only too slow, which never fails it
	disputes int
	accounts []epoch.Account // of the tries at which the sides differed
	sealed   bool
	try
}

// A try is what is forgotten when a flight is begun again.
type try struct {
	sides      epoch.Sides
	assignment *epoch.Assignment // once it is planned
	rootedAt   epoch.Time        // when this side had its root, or its sums failed
	took       time.Duration     // from the assignment until then
	answer
}

// An answer is what the present partner has said of a flight.
type answer struct {
	assignedAt, heardAt epoch.Time
	partnerLacks        string
	half                *epoch.Half
	refusal             *epoch.Failure
	account             *epoch.Account
	partly              [][]byte // until the assembler has it
	locations           []epoch.Location
	builders            []member.ID
	asked               bool // for the seal or the account
}

func (f *flight) isUnsealed() bool { return !f.sealed }

func (s *Sequencer) unsealed() []*flight {
	return slices.DeleteFunc(s.inLanes(), func(f *flight) bool { return f.sealed })
}

// newAssignment describes a flight that has just been planned.
func (f *flight) newAssignment(e epoch.Planned, offers []epoch.Offer) *epoch.Assignment {
	a := &epoch.Assignment{Flight: f.number, Holding: f.holding, Log: e.Log, Large: f.large}
	for i, o := range offers {
		if e.Verdicts[i].Used {
			o.Runs, o.WaitsFor = e.Verdicts[i].Held, nil
			a.Offers = append(a.Offers, o)
		}
	}
	if !f.large {
		a.Stamp = &epoch.Stamping{Holds: e.Holds}
	}
	return a
}

// assign gives a flight to the partner, and forgets what any has said of it.
func (s *Sequencer) assign(f *flight, again bool) {
	if f.answer = (answer{assignedAt: s.now, heardAt: s.now}); f.assignment == nil || s.Partner.IsZero() {
		return
	}
	a := *f.assignment
	if a.Base, a.Again = f.base, again || f.inherited; f.after != nil {
		a.After = f.after.number
	}
	a.HeldBy = s.rebalance.name
	s.sendMuster(f.large)
	s.send(s.Partner, epoch.Down{Assignment: &a})
}

// rewind takes a flight back to before its plan. Its base must be sealed.
func (s *Sequencer) rewind(f *flight) {
	ended := *f
	f.number, f.name, f.assembler, f.failure, f.taken, f.try = 0, epoch.Name{}, nil, nil, nil, try{}
	f.worked, f.lacking, f.stalled, f.orphaned = 0, 0, false, nil
	s.end(&ended)
}

// takeOutcome takes what the partner says of a flight.
func (s *Sequencer) takeOutcome(from member.ID, o epoch.Outcome) {
	f := s.flight(o.Flight)
	if from != s.Partner || f == nil || f.assignment == nil || f.sealed {
		return
	}
	switch f.partnerLacks = o.Lacks; {
	case o.Account != nil || o.Failure != nil:
		f.account, f.refusal = o.Account, o.Failure
	case o.Half != nil && f.half == nil:
		f.half, f.partly, f.locations, f.builders, f.heardAt = o.Half, o.Partly, o.Locations, o.Builders, s.now
	case o.Moved:
		s.notePartnerMoved(f)
	}
}

func (s *Sequencer) notePartnerMoved(f *flight) {
	s.noteMoved(f)
	for _, other := range s.unsealed() { // which may be waiting for the same cores
		other.heardAt = s.now
	}
}

// seekSeal takes a lane's first flight that is not sealed, once this side has its root. It reports whether it changed the lanes.
func (s *Sequencer) seekSeal(l *lane, i int) bool {
	f := l.flights[i]
	if f.rootedAt == 0 {
		f.rootedAt, f.took = s.now, s.now-f.assignedAt
	}
	agrees := s.alone || f.half != nil && f.half.Terms.Root == f.root().Hash
	if agrees && f.partly != nil {
		f.assembler.Complement(s.now, f.partly)
		f.partly = nil
	}
	switch {
	case !s.hasSides() || agrees && (f.asked || !f.assembler.Whole()):
	case agrees:
		f.asked = true
		s.out.Do(epoch.Countersign{Flight: f.number, Root: *f.root(), Sides: f.sides, Partner: s.Partner, Stamp: f.assignment.Stamp, Half: f.half})
	case f.account != nil:
		s.dispute(l, i)
		return true
	case f.refusal != nil && f.refusal.Kind == epoch.Missing && f.assembler.Blocked() > 0: // no other partner would find them
		s.fail(l, i, epoch.Failure{Kind: epoch.Missing, Why: f.refusal.Why})
		return true
	case f.refusal != nil:
		return s.blamePartner(l, i, f.refusal.Why)
	case f.half != nil && !f.asked:
		f.asked = true
		s.send(s.Partner, epoch.Down{Explain: new(f.number)})
	case s.partnerStands(f):
		return s.blamePartner(l, i, "it has stopped getting anywhere")
	case s.isOverdue(f):
		f.waits++
		s.replacePartner(f, s.accusePartner("it is far slower than this side"))
		return true
	}
	return false
}

func (s *Sequencer) partnerStands(f *flight) bool {
	return s.now-f.heardAt > partnerStall+member.Slack(s.Size()) && s.now-f.rootedAt > time.Second
}

func (s *Sequencer) isOverdue(f *flight) bool {
	return s.partnerStands(f) || s.now-max(f.assignedAt, f.rootedAt) > (partnerTime+member.Slack(s.Size())+lagFactor*f.took)<<(f.tries+f.waits)
}

// blamePartner has another station lead the other side. If none can, or several have tried, the epoch fails, so that its calls are told why.
func (s *Sequencer) blamePartner(l *lane, i int, why string) bool {
	f, why := l.flights[i], s.accusePartner(why)
	if f.tries++; f.tries < mostTries && len(s.able()) > 2 {
		s.replacePartner(f, why)
		return true
	}
	s.fail(l, i, epoch.Failure{Why: why})
	s.reviewSides(false)
	return true
}

// accusePartner ranks it after the others, and returns the whole reason.
func (s *Sequencer) accusePartner(why string) string {
	s.stations[s.Partner].failedTo = s.now + suspectTime
	return fmt.Sprintf("station %s, which leads the other side, has not made the root: %s", s.Partner, why)
}

func (s *Sequencer) replacePartner(f *flight, why string) {
	s.out.Do(epoch.Warn{Text: "the other side has failed at an epoch", Calls: len(f.calls), Why: why})
	appointment := s.Number
	if s.reviewSides(false); s.Number == appointment {
		s.appoint(s.Partner)
	}
}

// able lists the stations that can work at all.
func (s *Sequencer) able() []member.ID {
	return slices.DeleteFunc(slices.Clone(s.succession), func(id member.ID) bool { return s.fitnessOf(id) == unable })
}

// Sealed says that a flight has its seal, or why the partner's half is of no use.
func (s *Sequencer) Sealed(now epoch.Time, e epoch.Sealed) {
	f := s.flight(e.Flight)
	if s.now = now; f == nil || f.sealed {
		return
	}
	defer s.advance(now)
	if e.Err != "" {
		if f.asked {
			f.half, f.asked, f.refusal = nil, false, &epoch.Failure{Why: e.Err}
		}
		return
	}
	f.sealed, f.assignment.Offers = true, nil
	f.assembler.Twinned(f.locations, f.builders)
	for _, later := range s.inLanes() {
		if later.after == f {
			later.after = nil
		}
	}
	if f.large {
		s.notePace(f)
	}
	s.judge(f)
}
