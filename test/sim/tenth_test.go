package main

import (
	"testing"
	"time"

	"tidewater/test/knownbug"
)

// callEverything makes a call that touches every segment, while some stations are down.
func (s *storm) callEverything(down []*station) {
	s.takeDown(false, down...)
	all := make([]int, s.shape.documents)
	for i := range all {
		all[i] = i
	}
	c := s.newCall(s.fleet[1], all, 10_000)
	if !s.runUntil(90*time.Second, func() bool { return c.answer != nil }) {
		s.violate("no progress: with a tenth down, the call was last told %+v", c.told)
	}
}

func TestATenthOfThirtyStationsLeavesACopy(t *testing.T) {
	t.Parallel()
	s := &storm{world: loaded(1, 30, 2000)}
	play(t, s.world, func() { s.callEverything(s.groupOf(s.fleet[10])[:3]) })
}

// Promise 15 says that calls go on with a tenth of the stations down. See journal/bugs/a-tenth-down-stops-work.md.
func TestKnownBugATenthOfFortyStationsCanHoldAllFourCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no progress: with a tenth down", func(t *testing.T) {
		s := &storm{world: loaded(1, 40, 2000)}
		play(t, s.world, func() { s.callEverything(s.groupOf(s.fleet[10])) })
	})
}
