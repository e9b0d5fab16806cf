package sequencer

import (
	"fmt"
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// If the sides come to different roots, the leads' accounts show who built the first segments that differ, and who gave
// them their rows. The same epoch is then made again on new sides, without some of those stations, so that others do their work.
// The root that is sealed in the end shows which account was wrong, and so which station.
//
// The same is done if one side's sums don't agree. But an edit of what a wrong base has lost spoils the sums wherever it is made.
// So nobody is in doubt until the other side has had its say, and nobody at all if that has built the same and failed likewise.
//
// An account is a lead's word, and a lead may spoil the root itself. So both leads are suspects too, and are the last to be left out.

// mostDisputes bounds how often one epoch is made again.
const mostDisputes = 8

// askOtherSide takes the flight at place i of a lane, whose sums have failed here. It reports whether it changed the lanes.
func (s *Sequencer) askOtherSide(l *lane, i int) bool {
	f := l.flights[i]
	if f.rootedAt == 0 {
		f.rootedAt, f.took = s.now, s.now-f.assignedAt
	}
	switch {
	case f.after != nil || !s.hasSides() || f.half == nil && f.refusal == nil && !s.isOverdue(f):
		return false
	case f.refusal != nil && f.account != nil && f.account.SameAs(f.assembler.Account()):
		s.fail(l, i, *f.failed()) // the sides stay, and so does the work of the other lane, which may be to replace that base
	default:
		s.dispute(l, i)
	}
	return true
}

// dispute takes the flight at place i of a lane, whose sums have failed here, or of which the partner has given an account.
func (s *Sequencer) dispute(l *lane, i int) {
	f, able := l.flights[i], s.able()
	suspects, why := s.hear(f)
	if f.disputes++; f.disputes > mostDisputes || len(able) <= 2 && f.disputes > 1 {
		s.fail(l, i, epoch.Failure{Why: why})
	} else {
		s.out.Do(epoch.Warn{Text: "an epoch went wrong, and is made again", Calls: len(f.calls), Why: why})
	}
	if f.disputes == 1 && slices.Equal(s.suspects, []member.ID{s.self}) && !s.outvoted {
		s.leaveOut(nil, 0) // a lead is always a suspect, so an earlier doubt of it proves nothing
	}
	if len(able) > 2 {
		s.narrow(among(suspects, able), (len(able)-1)/2, f.half != nil)
	}
	s.reviewSides(true)
}

// hear keeps the accounts that may be wrong, and returns whom they put in doubt, likeliest first.
func (s *Sequencer) hear(f *flight) (suspects []member.ID, why string) {
	ours := withLead(f.assembler.Account(), s.self)
	if s.inquiry.sides = f.failed() == nil && f.refusal == nil; f.failed() != nil {
		f.accounts = append(f.accounts, ours)
		return ours.Stations(), f.failed().Why
	}
	theirs := withLead(*f.account, s.Partner)
	if f.refusal != nil {
		theirs.Root = chunk.Hash{}
		f.accounts = append(f.accounts, theirs)
		return slices.Concat(theirs.Against(ours), theirs.Stations()), fmt.Sprintf("on the side of station %s, %s", s.Partner, f.refusal.Why)
	}
	if f.half != nil {
		theirs.Root = f.half.Terms.Root
	}
	f.accounts = append(f.accounts, ours, theirs)
	return slices.Concat(theirs.Against(ours), ours.Against(theirs), []member.ID{s.Partner, s.self}),
		fmt.Sprintf("the sides of stations %s and %s have made different roots; check their stations' memory and disks", s.self, s.Partner)
}

func withLead(a epoch.Account, lead member.ID) epoch.Account {
	a.Works = append(slices.Clip(a.Works), epoch.Work{Station: lead, Stage: leading})
	return a
}

// leading is the stage of a lead's own entry in an account.
const leading = epoch.Indexes + 1

// among returns those of some stations that are among others, each once.
func among(ids, others []member.ID) (both []member.ID) {
	for _, id := range ids {
		if slices.Contains(others, id) && !slices.Contains(both, id) {
			both = append(both, id)
		}
	}
	return both
}

// narrow leaves out up to so many of those that have been suspects each time. This station is the last. If it has
// been left out already, and the other side has made a root, then the fault lies in its leading, so it gives that up.
func (s *Sequencer) narrow(suspects []member.ID, most int, theyMadeOne bool) {
	self := []member.ID{s.self}
	if again := among(suspects, s.suspects); len(again) > 0 {
		suspects = again
	}
	suspects = among(append(slices.DeleteFunc(slices.Clone(suspects), s.isLeftOut), suspects...), suspects) // it did no good to leave those out
	switch others := slices.DeleteFunc(slices.Clone(suspects), func(id member.ID) bool { return id == s.self }); {
	case len(others) > 0:
		s.leaveOut(append(others, among(suspects, self)...), min(len(others), most))
	case !s.isLeftOut(s.self):
		s.leaveOut(suspects, len(suspects))
	case len(suspects) > 0 && theyMadeOne:
		s.seatStation(s.station(s.self), epoch.Outvoted)
		s.showBench()
	}
	s.retryBy = s.now + retryTime
}

// judge takes a flight that has been sealed, and names whoever made it wrongly before.
func (s *Sequencer) judge(f *flight) {
	if len(f.accounts) == 0 {
		return
	}
	truth := f.assembler.Account()
	var culprits []member.ID
	for _, account := range f.accounts {
		if account.Root == f.root().Hash {
			continue
		}
		found := account.Against(truth)
		if len(found) == 0 {
			found = account.Stations(leading)
		}
		if culprits = among(culprits, found); len(culprits) == 0 {
			culprits = among(found, s.succession)
		}
	}
	if f.accounts = nil; len(culprits) > 0 {
		s.leaveOut(culprits, countToLeaveOut(culprits))
		s.outvoted = len(culprits) == 1 && s.inquiry.sides
	}
}
