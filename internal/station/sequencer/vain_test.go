package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/station/epoch"
	"tidewater/internal/station/scenario"
)

func TestASecondTryThatGetsNoFurtherRenewsNoTimeout(t *testing.T) { checkTwoVainTries(t, 1) }

func TestALongSecondTryRenewsNoTimeout(t *testing.T) { checkTwoVainTries(t, 2) }

func TestTheCallersOfASecondTryHearAtOnceThatItMoves(t *testing.T) {
	w := newWorld(new(scenario.Script))
	for _, line := range []string{"offer b 1", "offer c 2", "offer c 3", "moves E1", "block E1 for=d", "moves E2"} {
		clear(w.moves)
		w.Do(strings.Fields(line))
		for until := w.Now + time.Second/2; w.Now < until && line != "offer b 1" && line != "offer c 2"; w.Tick() {
			w.Now += epoch.TickInterval
		}
	}
	if c := scenario.IDs("c")[0].String(); len(w.moves) == 0 || !w.moves[c+" again"] || w.moves[c+" small"] {
		t.Errorf("the stations were told: %v", w.moves)
	}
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
