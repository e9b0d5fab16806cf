package sequencer

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/net/member"
	"tidewater/internal/station/epoch"
	"tidewater/internal/store/chunk"
)

// A station may follow the sequencer and still be unable to do its part: its disk refuses writes, the others
// can't dial it to fetch what it has built, or what it makes is wrong. It then gets no job while any other
// station could do that, and the edits that it has sorted are sorted again.
//
// The sums show that an epoch went wrong, but not where. So all that took part in it are suspects, and the next try leaves
// some of them out. If that goes wrong too, the fault is among the suspects that took part again. If none
// is left, more than one station is at fault, and each try leaves out a half that is drawn by lot. Leaving a station out
// never decides whether a root is right: each is checked as before.

const (
	// reachTimeout is time enough for a station that has just come back, or has missed one ping, to answer the next.
	reachTimeout = 3 * time.Second
	// Of up to fewSuspects, one is left out at a time, so that the try which succeeds names the station. Of more, half are.
	fewSuspects = 6
	// When nothing has gone wrong for groupTime, half of a group that is left out comes back. The last one does after culpritTime.
	groupTime   = 2 * time.Minute
	culpritTime = 30 * time.Minute
	// retryTime is time enough for the work that went wrong to be asked for again.
	retryTime = 10 * time.Second
)

// An inquiry is the search for a station whose results are wrong.
type inquiry struct {
	suspects  []member.ID // that took part in every epoch that went wrong
	leftOut   []member.ID // of those
	outvoted  bool        // it is one, whose work a sealed root has shown to be wrong
	sides     bool        // it was they that did not agree, and not the sums
	leftOutAt epoch.Time
	until     epoch.Time
	// The only one that is left out may have opened a new stream. It still takes no part in the epochs that are cut before retryBy.
	reopened bool
	retryBy  epoch.Time
}

// inquire takes a flight that has failed.
func (s *Sequencer) inquire(f *flight) {
	if st := s.stations[f.failed().Lone]; st != nil {
		st.failedTo = s.now + suspectTime
	}
	if f.failed().Kind != epoch.Wrong {
		return
	}
	tookPart := f.assembler.Contributors()
	s.inquiry.sides = false
	suspects := slices.DeleteFunc(slices.Clone(s.suspects), func(id member.ID) bool { return !slices.Contains(tookPart, id) })
	if len(suspects) == 0 && len(s.leftOut) > 0 {
		lot := func(id member.ID) []byte { return new(chunk.Sum(fmt.Append(id[:], f.number)))[:] }
		all := slices.SortedFunc(slices.Values(s.succession), func(a, b member.ID) int { return bytes.Compare(lot(a), lot(b)) })
		s.leaveOut(all[:len(all)/2], len(all)/2)
		return
	} else if len(suspects) == 0 {
		suspects = tookPart
	}
	s.leaveOut(suspects, countToLeaveOut(suspects))
	if len(f.calls) == 0 || slices.ContainsFunc(f.calls, func(c *call) bool { return !slices.Contains(s.leftOut, c.From()) }) {
		s.retryBy = s.now + retryTime
	}
}

func countToLeaveOut(suspects []member.ID) int {
	if len(suspects) <= fewSuspects {
		return min(len(suspects), 1)
	}
	return len(suspects) / 2
}

func (s *Sequencer) leaveOut(suspects []member.ID, n int) {
	s.reopened, s.outvoted, s.leftOutAt = false, false, s.now
	if s.suspects, s.leftOut, s.until = suspects, suspects[:n], s.now+groupTime; n == 1 {
		s.until = s.now + culpritTime
	}
}

func (i *inquiry) what() string {
	if i.sides {
		return "sides"
	}
	return "sums"
}

func (f *fleet) isLeftOut(id member.ID) bool { return slices.Contains(f.leftOut, id) }

// relent lets stations come back. The last stays a suspect, and is the first to be left out again.
func (s *Sequencer) relent() {
	if s.now >= s.until && len(s.leftOut) > 0 {
		s.leaveOut(s.leftOut, len(s.leftOut)/2)
	}
	if s.reopened && s.now >= s.retryBy && !slices.ContainsFunc(s.inLanes(), func(f *flight) bool { return f.cut < s.retryBy }) {
		s.leftOut, s.reopened = nil, false
	}
}

// pardon gives a station that has a new stream another chance, as it may have been repaired. It stays the first suspect.
// The others' work that it may have spoiled goes first, or one that kept opening streams would spoil every try.
func (s *Sequencer) pardon(id member.ID) {
	if slices.Equal(s.leftOut, []member.ID{id}) {
		s.reopened = true
		s.relent()
	}
}

// SetUnreached takes the stations that don't answer this one.
func (s *Sequencer) SetUnreached(ids []member.ID) { s.unreached = ids }

func (st *station) setMisses(ids []member.ID) {
	st.misses = slices.Compact(slices.SortedFunc(slices.Values(ids), member.ID.Compare))
}

// countMisses returns how many of the others can't reach each station. One that can't reach most has no say, as the fault is more likely its own.
func (s *Sequencer) countMisses() map[member.ID]int {
	counts := map[member.ID]int{}
	for _, st := range s.listed() {
		if !st.up || st.id == s.self || len(st.misses) == 0 {
			continue
		}
		missed := slices.DeleteFunc(slices.Clone(st.misses), func(id member.ID) bool { return !s.Up(id) || id == s.self })
		if 2*len(missed) < s.Size()-len(s.Down()) {
			for _, id := range missed {
				counts[id]++
			}
		}
	}
	return counts
}

// hidden lists the stations that are passed over because they can't be reached, or are benched for their links.
func (s *Sequencer) hidden() (ids []member.ID) {
	for _, st := range s.listed() {
		if st.unreached > reachTimeout || st.benched == epoch.ThinLink || st.absent && st.benched != 0 {
			ids = append(ids, st.id)
		}
	}
	return ids
}

// noteUnreached is called at each tick. If the other custodians of a segment can't reach its builder, it stays on one disk, and two stations may be those.
func (s *Sequencer) noteUnreached() {
	missedBy := s.countMisses()
	for _, st := range s.listed() {
		if !st.up || !slices.Contains(s.unreached, st.id) && missedBy[st.id] < member.MinCopies-1 {
			st.unreached = 0
		} else {
			st.unreached += epoch.TickInterval
		}
	}
}

func (f *fleet) PassedOver(id member.ID) bool { return f.whyPassedOver(id) != "" }

func (f *fleet) whyPassedOver(id member.ID) string {
	switch st := f.stations[id]; {
	case st == nil || !st.up:
		return ""
	case st.disk != "":
		return "it can't write: " + st.disk
	case st.unreached > reachTimeout && slices.Contains(f.unreached, id):
		return "the sequencer can't reach it at its address; check its --advertise and its firewall"
	case st.unreached > reachTimeout:
		return "some stations can't reach it at its address; check its --advertise and its firewall"
	case st.benched == epoch.Outvoted || f.outvoted && f.isLeftOut(id):
		return epoch.Outvoted.String()
	case f.isLeftOut(id) && len(f.leftOut) > 1:
		return fmt.Sprintf("the %s did not agree, and it is one of %d that are left out to find which is at fault", f.what(), len(f.leftOut))
	case f.isLeftOut(id):
		return "the " + f.what() + " did not agree when it took part; if commits settle without it, check its memory and disk, or retire it"
	}
	return ""
}

// ListPassedOver returns the stations that are passed over.
func (s *Sequencer) ListPassedOver() (list []epoch.PassedOver) {
	for _, st := range s.listed() {
		if why := s.whyPassedOver(st.id); why != "" {
			list = append(list, epoch.PassedOver{Station: st.id, Why: why})
		}
	}
	return list
}
