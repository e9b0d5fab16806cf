package sequencer

import (
	"slices"
	"time"

	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// longMerge is how long a small call waits for another root's commits before it is told that it waits for the large lane.
// Its station would otherwise depose this one, and the next would begin the merge again.
const longMerge = 10 * time.Second

const (
	// freshTimeout is how long a call is held back for a root that the witnesses
	// will call fresh, when they can be reached but aren't satisfied yet.
	freshTimeout = 10 * time.Second
	// votePause is the time between two votes on one root for the same calls.
	votePause = 250 * time.Millisecond
)

// voting is what waits for a vote, and what is in the one that is under way.
type voting struct {
	due    []*call
	landed []*flight // in the tip

	ballot         *epoch.Vote // nil between votes
	voters         []*call
	inVote         []*flight
	numberedAtVote uint64       // how many roots had been published when it began
	rejected       history.Root // the last root that was not found fresh
	revoteAt       epoch.Time
	spreadBy       epoch.Time // when the last new root should have reached every station
}

// vote puts the tip to the witnesses if anything is waiting for that.
func (s *Sequencer) vote() {
	if s.ballot != nil || len(s.due)+len(s.landed) == 0 || s.tip == s.rejected && s.now < s.revoteAt {
		return
	}
	s.flights++
	s.voters, s.inVote, s.due, s.landed = s.due, s.landed, nil, nil
	s.ballot = &epoch.Vote{Number: s.flights, Root: s.tip}
	for _, f := range s.inVote {
		if f.minor() { // the root may outlive this sequencer as soon as any station has it
			s.backUpPublished(f)
		}
		s.ballot.Flights = append(s.ballot.Flights, f.number)
		s.ballot.Locations = slices.Concat(s.ballot.Locations, f.locations, f.assembler.Locations())
		if root := *f.root(); root != s.tip && slices.ContainsFunc(s.inLanes(), func(later *flight) bool { return later.base == root }) {
			s.ballot.Bases = append(s.ballot.Bases, root)
		}
	}
	for _, c := range s.voters {
		s.ballot.Askers, s.ballot.Nonces = append(s.ballot.Askers, c.From()), append(s.ballot.Nonces, c.Nonce)
	}
	slices.SortFunc(s.ballot.Askers, member.ID.Compare)
	s.ballot.Askers = slices.Compact(s.ballot.Askers)
	s.numberedAtVote = s.numbered
	s.noteHeld(s.tip)
	s.out.Do(*s.ballot)
}

// Voted answers the calls that were due when the vote began, or keeps them for the next.
func (s *Sequencer) Voted(now epoch.Time, e epoch.Voted) {
	if s.now = now; s.term == nil || s.ballot == nil || s.ballot.Number != e.Number {
		return
	}
	ballot, voters, flights := s.ballot, s.voters, s.inVote
	s.ballot, s.voters, s.inVote = nil, nil, nil
	if len(flights) > 0 { // counted from now, as the broadcast starts only when the witnesses have the root
		s.spreadBy = now + epoch.SpreadTime + member.Slack(s.Size())
	}
	answers := map[member.ID][]epoch.Settled{}
	answer := func(spreading bool, calls ...epoch.Settled) epoch.Down {
		return epoch.Down{Answer: &epoch.Answer{Root: ballot.Root, Seal: e.Seal, Fresh: e.Fresh, Spreading: spreading, Calls: calls}}
	}
	for _, c := range voters {
		if c.staleAt == 0 || s.merging() {
			c.staleAt = now + freshTimeout
		}
		switch {
		case !e.Safe:
			s.giveBack(c, epoch.Failure{Why: "no second station has taken the root"})
		case e.Fresh || !e.Hopeful || c.Casual || now >= c.staleAt:
			if settled := (epoch.Settled{Call: c.Call, Conflicts: c.conflicts.Conflicts, Counted: c.counted, Freshness: e.Proofs[c.Nonce]}); c.Via.IsZero() {
				answers[c.Station] = append(answers[c.Station], settled)
			} else {
				s.send(c.Reply(answer(false, settled))) // its station may get no broadcast, and fetches the root from the relay
			}
			s.forget(c)
		default:
			s.due, s.rejected, s.revoteAt = append(s.due, c), ballot.Root, now+votePause
			if c.ticket == 0 && s.merging() && now-c.came > longMerge {
				c.ticket = max(s.served, 1)
				s.tellTicket(c)
			}
		}
	}
	for _, id := range ballot.Askers {
		if len(answers[id]) > 0 {
			s.send(id, answer(now < s.spreadBy, answers[id]...))
		}
	}
	adopted, latest := s.numbered > s.numberedAtVote, s.last
	if s.notePublished(ballot.Root, flights...); adopted {
		s.notePublished(latest) // it is the one that stations will say they have
	}
	if slices.ContainsFunc(flights, func(f *flight) bool { return f.large }) {
		s.backUp()
	}
	s.advance(now)
}
