package station

import (
	"context"
	"fmt"
	"slices"

	"tidewater/internal/member"
	"tidewater/internal/prolly"
)

// Status is how a station is doing.
type Status struct {
	Coordinator member.ID
	Segments    int64 // of the head, in its custody
	Unsettled   int64 // runs in its inbox
	Whole       bool  // it holds its share of all that is retained
	Lacking     bool  // it has tried to fetch its share, and failed
	AllWhole    bool  // so does every other station, and all are up
	Waiting     []string
}

// Status reports how this station is doing. What it can't find out is a line of Waiting.
func (s *Station) Status(ctx context.Context) Status {
	st := Status{Coordinator: s.Coordinator(), Whole: s.whole()}
	wait := func(format string, args ...any) { st.Waiting = append(st.Waiting, fmt.Sprintf(format, args...)) }
	segments, _ := prolly.Segments(ctx, s.store, s.Head().Top, nil) // custody reports a top tree that is damaged
	st.Segments = int64(len(slices.DeleteFunc(segments, func(seg prolly.Subtree) bool { return !s.inCustody(seg.Anchor) })))

	s.custody.mu.Lock()
	if st.Lacking = s.custody.problem != nil; st.Lacking {
		wait("this station lacks part of its share: %v", s.custody.problem)
	} else if !st.Whole {
		wait("this station is checking its share")
	}
	s.custody.mu.Unlock()
	if s.retired() {
		wait("this station has retired; retire tells when it may be switched off")
	}
	if !s.caughtUp() {
		wait("this station has not heard from enough witnesses since it started")
	}
	if !s.isMajority(func(id member.ID) bool { return !s.x.Health.Down(id) }) {
		wait("most witnesses are down, so no sync is fresh and nothing is collected")
	}
	if heads := len(s.heads.list()); heads > 1 {
		wait("%d roots that were settled apart are waiting to be merged", heads)
	}
	others := s.others()
	if len(others) > smallFleet && st.Coordinator != s.self {
		if st.AllWhole = st.Whole && s.pulse.lastFrom(st.Coordinator).AllWhole; st.Whole && !st.AllWhole {
			wait("other stations are down or fetching their shares; status on %s lists them", st.Coordinator)
		}
	} else {
		behind := s.incomplete(others)
		st.AllWhole, st.Waiting = st.Whole && len(behind) == 0, append(st.Waiting, behind...)
	}
	runs, err := s.unsettled(ctx)
	if st.Unsettled = int64(len(runs)); err != nil {
		wait("the inbox can't be read: %v", err)
	}
	s.inbox.mu.Lock()
	defer s.inbox.mu.Unlock()
	for w, why := range s.inbox.waiting {
		if why != "" {
			wait("commits of writer %s: %s", w, why)
		}
	}
	return st
}

// incomplete says which of the stations are down, or lack part of their share of this one's head.
func (s *Station) incomplete(ids []member.ID) (reasons []string) {
	for _, id := range ids {
		if last := s.pulse.lastFrom(id); s.x.Health.Down(id) {
			reasons = append(reasons, fmt.Sprintf("station %s is down", id))
		} else if !last.Whole || last.Roster != s.roster().Digest() || len(last.Heads) == 0 || last.Heads[0] != s.Head() {
			reasons = append(reasons, fmt.Sprintf("station %s is still fetching its share", id))
		}
	}
	return reasons
}
