package sequencer_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/station/scenario"
)

// Copies give way to an epoch in flight, so one that counted until it was copied would hold up its own copies.
func TestInFlight_EndsBeforeTheCopies(t *testing.T) {
	w := newWorld(new(scenario.Script))
	for _, step := range []struct {
		command  string
		inFlight bool
	}{{"offer b 1", true}, {"build E1", true}, {"voted fresh uncopied", false}} {
		if w.Do(strings.Fields(step.command)); w.sequencer.InFlight() != step.inFlight {
			t.Errorf("after %q, an epoch is in flight: %t", step.command, !step.inFlight)
		}
	}
}

func TestRebase_keepsOnlySoManyBytesOfRows(t *testing.T) {
	w := newWorld(new(scenario.Script))
	w.Do(strings.Fields("offer b 1 large"))
	for i := 2; i <= 7; i++ {
		for _, command := range []string{fmt.Sprint("offer c ", i, " mib=10"), fmt.Sprint("build E", i), "voted fresh"} {
			w.Do(strings.Fields(command))
		}
	}
	w.Do(strings.Fields("build E1"))
	bytes := 0
	for _, o := range w.lastPlan.Offers {
		bytes += o.InlineBytes()
	}
	if w.Do(strings.Fields("build E8")); bytes != 30<<20 || w.sorted != "567" || scenario.Digits(w.ballot.Root) != "1234567" {
		t.Errorf("it kept %d MiB, had {%s} sorted again, and made %s", bytes>>20, w.sorted, scenario.Show(w.ballot.Root))
	}
}
