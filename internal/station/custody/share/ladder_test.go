package share_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/station/custody/share"
	"tidewater/internal/station/scenario"
)

// A search in vain takes a whole timeout, and each fetch of what is lost puts time on the clock of a repair.
// See journal/bugs/repair-searches-for-each-batch.md.
func TestLadder_workFollowsTheLostRoots(t *testing.T) {
	const roots = 120
	for _, start := range []string{"start once", "start audited"} {
		s := &storm{world: newWorld(new(scenario.Script)), dice: rand.New(rand.NewPCG(0, 0))}
		for segment := range rune(roots) {
			r := s.root(s.addRoot("retained"))
			r.segments, r.topLost = string(segment+1), false
		}
		s.do("%s", start)
		if s.pass(time.Second); s.machine.Opened() > 0 || s.lacks() != "" {
			t.Fatalf("%s: %d roots are left open: %v", start, s.machine.Opened(), s.machine.Failure())
		}
		tasks, shares := map[share.Step]int{}, map[share.Step]int{}
		for _, task := range s.begun {
			tasks[task.Step]++
			shares[task.Step] += len(task.Shares)
		}
		if s.machine.Once && tasks[share.Search] != 1 {
			t.Errorf("%s: %d searches, one after another", start, tasks[share.Search])
		}
		// At first, when its turn comes, and once it is made. This world doesn't mark what it makes.
		if shares[share.Fetch] > 3*roots {
			t.Errorf("%s: %d roots were fetched %d times", start, roots, shares[share.Fetch])
		}
	}
}
