package main

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var (
	waitingCalls = flag.Int("calls", -1, "for TestWaitingCalls: how many")
	waitingEdits = flag.Uint64("edits", 0, "for TestWaitingCalls: the edits of each")
	callGap      = flag.Duration("gap", 0, "for TestWaitingCalls: the time between two, while no copy is ever made")
)

// TestWaitingCalls is the run whose statements the next test counts.
func TestWaitingCalls(t *testing.T) {
	if *waitingCalls < 0 {
		t.Skip("run by TestTheSequencersWorkForACallDoesNotGrowWithTheQueue")
	}
	w := loaded(1, 26, 1000)
	play(t, w, func() {
		if *callGap > 0 {
			w.costs.copySegment = time.Hour
		}
		for i := range *waitingCalls {
			w.run(*callGap)
			w.newCall(w.fleet[i%len(w.fleet)], w.someDocuments(4), *waitingEdits)
		}
		w.awaitCalls()
	})
}

// Work is counted as the statements that the sequencer and the assembler execute, by a build
// for test coverage. A loop in the standard library counts only if it calls back into them.
func TestTheSequencersWorkForACallDoesNotGrowWithTheQueue(t *testing.T) {
	t.Parallel()
	binary, profile := filepath.Join(t.TempDir(), "counting"), filepath.Join(t.TempDir(), "profile")
	mustRun(t, "go", "test", "-c", "-vet=off", "-o", binary, "-covermode=count", "-coverpkg="+machines+"sequencer,"+machines+"assembler")
	count := func(calls, edits int, flags ...string) (statements int) {
		mustRun(t, binary, append(flags, "-test.run=^TestWaitingCalls$", "-test.coverprofile="+profile, fmt.Sprint("-calls=", calls), fmt.Sprint("-edits=", edits))...)
		text, err := os.ReadFile(profile)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			var block string
			var size, runs int
			fmt.Sscan(line, &block, &size, &runs) // the heading has neither
			statements += size * runs
		}
		return statements
	}
	setUp := count(0, 0)
	for _, edits := range []int{100, 4000} { // small calls and large ones
		least := math.MaxInt
		for _, calls := range []int{10, 100, 1000, 4000} {
			each := (count(calls, edits) - setUp) / calls
			t.Logf("%4d calls of %4d edits: %d statements each", calls, edits, each)
			if least = min(least, each); each > least*5/4 { // the slack is for how epochs happen to be cut
				t.Errorf("that has grown from %d", least)
			}
		}
	}
	least := math.MaxInt
	for _, calls := range []int{20, 80, 320} {
		each := (count(calls, 100, "-gap=500ms") - setUp) / calls
		t.Logf("%4d calls whose epochs all stay in flight: %d statements each", calls, each)
		if least = min(least, each); each > least*5/4 {
			t.Errorf("that has grown from %d", least)
		}
	}
}
