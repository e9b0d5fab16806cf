package sequencer

import (
	"fmt"
	"slices"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
)

// If the sides come to different roots, the leads' accounts show who built the first segments that differ, and who gave
// them their rows. The same epoch is then made again on new sides, without some of those stations, so that others do their work.
// The root that is sealed in the end shows which account was wrong, and so which station.
//
// An account is a lead's word, and a lead may spoil the root itself. So both leads are suspects too, and are the last to be left out.

// mostDisputes bounds how often one epoch is made again.
const mostDisputes = 8

// dispute takes the flight at place i of a lane, of which the partner has given an account.
func (s *Sequencer) dispute(l *lane, i int) {
	f, partner := l.flights[i], s.Partner
	ours, theirs := f.assembler.Account(), *f.account
	ours.Works = append(ours.Works, epoch.Work{Station: s.self, Stage: leading})
	theirs.Works = append(theirs.Works, epoch.Work{Station: partner, Stage: leading})
	why := fmt.Sprintf("the sides of stations %s and %s have made different roots; check their stations' memory and disks", s.self, partner)
	suspects := slices.Concat(ours.Against(theirs), theirs.Against(ours), []member.ID{partner, s.self})
	if f.refusal != nil {
		why, suspects = fmt.Sprintf("on the side of station %s, %s", partner, f.refusal.Why), theirs.Stations()
	} else {
		f.accounts = append(f.accounts, ours, theirs)
	}
	able := s.able()
	if f.disputes++; f.disputes > mostDisputes || len(able) <= 2 && f.disputes > 1 {
		s.fail(l, i, epoch.Failure{Why: why})
	} else {
		s.out.Do(epoch.Warn{Text: "the sides differ, and the epoch is made again", Calls: len(f.calls), Why: why})
	}
	if len(able) > 2 {
		s.narrow(among(suspects, able), max((len(able)-1)/2, 1))
	}
	s.reviewSides(true)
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

// narrow leaves out up to so many of those that have been suspects each time. If that is only this station, it gives up the lead.
func (s *Sequencer) narrow(suspects []member.ID, most int) {
	if again := among(suspects, slices.DeleteFunc(slices.Clone(s.suspects), s.isLeftOut)); len(again) > 0 {
		suspects = again
	}
	others := slices.DeleteFunc(slices.Clone(suspects), func(id member.ID) bool { return id == s.self })
	if len(others) > 0 {
		s.leaveOut(append(others, among(suspects, []member.ID{s.self})...), min(len(others), most))
		s.retryBy = s.now + retryTime
	} else if len(suspects) > 0 {
		s.seatStation(s.station(s.self), epoch.Outvoted)
		s.showBench()
	}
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
	if left := among(culprits, s.leftOut); len(left) > 0 {
		culprits = left
	}
	if f.accounts = nil; len(culprits) > 0 {
		s.leaveOut(culprits, min(len(culprits), max((len(s.able())-1)/2, 1)))
		s.outvoted = len(culprits) == 1
	}
}
