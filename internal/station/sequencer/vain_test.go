package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
	"tidewater/test/knownbug"
)

func TestASecondTryThatGetsNoFurtherRenewsNoTimeout(t *testing.T) { checkTwoVainTries(t, 1) }

func TestKnownBugALongSecondTryRenewsATimeout(t *testing.T) {
	knownbug.Expect(t, "a call that gets nowhere lasts", func(t *testing.T) { checkTwoVainTries(t, 2) })
}

// checkTwoVainTries has each try move so many times, just within the calls' timeout, and then fail for a segment that is lost.
func checkTwoVainTries(t *testing.T, moves int) {
	const timeout = 5 * time.Second
	w := newWorld(new(scenario.Script))
	do := func(line string) { w.Do(strings.Fields(line)) }
	told, ends := scenario.IDs("c")[0].String()+" small", timeout
	pass := func(d time.Duration) {
		for until := w.Now + d; w.Now < until; clear(w.moves) {
			w.Now += epoch.TickInterval
			if w.Tick(); w.moves[told] && w.Now < ends {
				ends = w.Now + timeout
			}
		}
	}
	for _, call := range []string{"b 1", "c 2", "c 3"} {
		do("offer " + call)
	}
	for _, try := range []string{"E1", "E2"} {
		pass(timeout - time.Second)
		for range moves {
			do("moves " + try)
			pass(500 * time.Millisecond)
		}
		do("block " + try + " for=d")
	}
	if ends > 2*timeout {
		t.Errorf("with a timeout of %v, a call that gets nowhere lasts %v", timeout, ends)
	}
}
