package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/station/epoch"
)

// While a whole group of custodians is down, nearly every large call needs it, and halving an epoch of a hundred would
// fail two hundred times. So the calls that are likely to need the group are held together: each goes back to its
// station, and is returned at once whenever it is offered again, until some station comes up. As that is only a guess,
// one of them is tried alone now and then. If it gets through, all are let in again.

const (
	// A call is held if its part of an epoch's segments that are out of reach, going by its edits, is likelyBlocked or more.
	likelyBlocked = 2
	trialInterval = 10 * time.Second
)

type holding struct {
	onHold  map[epoch.Name]heldCall // by the name of their rows, which is the same at any station
	trial   *call
	trialAt epoch.Time
}

type heldCall struct {
	why   string
	tried bool
}

// hold takes a failed epoch, and returns those of its suspects that are to be cut again.
func (s *Sequencer) hold(f *flight, suspects []*call, failure epoch.Failure) []*call {
	if !f.large || failure.Kind != epoch.Missing || f.root() != nil {
		return suspects
	}
	blocked, edits := uint64(f.assembler.Blocked()), uint64(0)
	for _, c := range suspects {
		edits += c.Edits()
	}
	if s.onHold == nil {
		s.onHold = map[epoch.Name]heldCall{}
	}
	return slices.DeleteFunc(suspects, func(c *call) bool {
		likely := c.Rows.Held() && blocked*c.Edits() >= likelyBlocked*edits
		if likely {
			s.onHold[c.Rows.Name], s.trialAt = heldCall{why: failure.Why}, s.now+trialInterval
			s.giveBack(c, epoch.Failure{Why: failure.Why})
		}
		return likely
	})
}

// takeHeld takes an offer that has been held, and reports whether this was one.
func (s *Sequencer) takeHeld(offer epoch.Offer) bool {
	h, held := s.onHold[offer.Rows.Name]
	if held && (h.tried || s.now < s.trialAt) {
		s.send(offer.Reply(epoch.Down{Returned: &epoch.Returned{Call: offer.Call, Why: h.why}}))
	} else if held {
		s.trial, s.trialAt = s.admit(offer), s.now+trialInterval
		s.trial.company = 1
		s.queueLarge(s.trial)
	}
	return held
}

// endTrial takes a call that the sequencer is done with. One that is given back with stations to wait for is known to need them.
func (s *Sequencer) endTrial(c *call, failure *epoch.Failure) {
	switch {
	case c != s.trial:
	case failure == nil:
		s.holding = holding{}
	default:
		s.onHold[c.Rows.Name], s.trial = heldCall{failure.Why, len(failure.WaitsFor) > 0}, nil
	}
}
