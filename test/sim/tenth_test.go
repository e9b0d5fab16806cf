package main

import (
	"testing"
	"time"

	"tidewater/test/knownbug"
)

// Promise 15 says that calls go on with a tenth of the stations down. See journal/bugs/a-tenth-down-stops-work.md.
func TestKnownBugATenthOfTheStationsCanHoldAllThreeCopies(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "no progress: with a tenth down", func(t *testing.T) {
		s := &storm{world: loaded(1, 30, 2000)}
		play(t, s.world, func() {
			s.takeDown(false, s.groupOf(s.fleet[10])...)
			all := make([]int, s.shape.documents)
			for i := range all {
				all[i] = i
			}
			c := s.newCall(s.fleet[1], all, 10_000)
			if !s.runUntil(90*time.Second, func() bool { return c.answer != nil }) {
				s.violate("no progress: with a tenth down, the call was last told %+v", c.told)
			}
		})
	})
}
