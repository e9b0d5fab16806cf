package sequencer_test

import (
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
