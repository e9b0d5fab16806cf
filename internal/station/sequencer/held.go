package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/station/assembler"
	"tidewater/internal/station/epoch"
)

// While a whole group of custodians is down, nearly every large call needs it, and halving an epoch of a hundred would
// fail two hundred times. So the calls that are likely to need the group are held together: each goes back to its
// station, and is returned at once whenever it is offered again, until some station comes up. As that is only a guess,
// one of them is tried alone now and then. If it gets through, all are let in again. Small calls that have been
// traced to the group are held likewise, but only the second time, as the first starts a search for other copies.

const (
	// A call is held if its part of an epoch's segments that are out of reach, going by its edits, is likelyBlocked or more.
	likelyBlocked = 2
	trialInterval = 10 * time.Second
)

type holding struct {
	onHold  map[epoch.Name]heldCall // by the name of their runs, which is the same at any station
	trial   *call
	trialAt epoch.Time
	warned  map[epoch.Name]bool // the small calls that have been traced to such a group
}

type heldCall struct {
	why   string
	tried bool
}

// hold takes a failed epoch, and returns those of its suspects that are to be cut again.
func (s *Sequencer) hold(f *flight, suspects []*call, failure epoch.Failure) []*call {
	if !f.large || failure.Kind != epoch.Missing || f.sealed || f.assembler == nil {
		return suspects
	}
	blocked, edits := uint64(f.assembler.Blocked()), uint64(0)
	for _, c := range suspects {
		edits += c.Edits()
	}
	return slices.DeleteFunc(suspects, func(c *call) bool {
		likely := c.Held && blocked*c.Edits() >= likelyBlocked*edits
		if likely {
			s.putOnHold(c, failure.Why)
		}
		return likely
	})
}

func (s *Sequencer) putOnHold(c *call, why string) {
	if s.onHold == nil {
		s.onHold = map[epoch.Name]heldCall{}
	}
	s.onHold[epoch.NameOfRuns(c.Runs)] = heldCall{why: why}
	if s.trialAt <= s.now {
		s.trialAt = s.now + trialInterval
	}
	s.giveBack(c, epoch.Failure{Why: why})
}

// turnAway gives back the small calls that need what their epoch has failed for.
func (s *Sequencer) turnAway(blocked []*call, failure epoch.Failure) {
	if s.warned == nil {
		s.warned = map[epoch.Name]bool{}
	}
	for _, c := range blocked {
		if name := epoch.NameOfRuns(c.Runs); c.need == assembler.NeedsGroup && s.warned[name] {
			s.putOnHold(c, failure.Why)
		} else {
			if c.need == assembler.NeedsGroup {
				s.warned[name] = true
			}
			s.giveBack(c, epoch.Failure{Why: failure.Why})
		}
	}
}

// takeHeld takes an offer that has been held, and reports whether this was one.
func (s *Sequencer) takeHeld(offer epoch.Offer) bool {
	h, held := s.onHold[epoch.NameOfRuns(offer.Runs)]
	if held && (h.tried || s.now < s.trialAt) {
		s.send(offer.Reply(epoch.Down{Returned: &epoch.Returned{Call: offer.Call, Why: h.why}}))
	} else if held {
		s.trial, s.trialAt = s.admit(offer), s.now+trialInterval
		s.trial.company = 1
		s.enqueue(s.trial)
	}
	return held
}

// endTrial takes a call that the sequencer is done with. One that is given back with stations to wait for is known to need them.
func (s *Sequencer) endTrial(c *call, failure *epoch.Failure) {
	switch {
	case c != s.trial:
	case failure == nil && !c.Held: // the others were not held on the same guess, but the next is tried at once
		delete(s.onHold, epoch.NameOfRuns(c.Runs))
		s.trial, s.trialAt = nil, s.now
	case failure == nil:
		s.holding = holding{}
	default:
		s.onHold[epoch.NameOfRuns(c.Runs)], s.trial = heldCall{failure.Why, len(failure.WaitsFor) > 0}, nil
	}
}
