//go:build linux

package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// The edits quote the code that they change, so they have to follow it.
func TestEveryEditStillApplies(t *testing.T) {
	edits := append(settableClock(), liarEdits()...)
	for _, m := range mutants() {
		edits = append(edits, m.edits...)
	}
	for _, e := range edits {
		if err := e.apply(t.Context(), map[string][]byte{}); err != nil {
			t.Error(err)
		}
	}
}

func TestShortRun(t *testing.T) {
	playSeed(t, "--seed=2", "--stations=5", "--boats=3", "--rounds=4", "--trials=0", "--windows=0", "--without=halves,rewind,at-anchor", "--large=1500", "--pace=200ms")
}

// The liar is the sequencer, and in two rounds tries both a false root and a false record.
func TestShortRunWithLiar(t *testing.T) {
	playSeed(t, "--seed=5", "--profile=liar", "--boats=2", "--rounds=2", "--only=pause", "--lies=calls,documents,fresh", "--large=1500", "--pace=200ms")
}

// These drills hold no call to a time, so a busy machine only makes them longer.
func TestShortDrills(t *testing.T) {
	playSeed(t, "--seed=1", "--profile=drills", "--rounds=2", "--pace=500ms", "--only=paused-boat,idle-boat,random-reverts,random-damage,random-revocations")
}

// playSeed builds the checker and the peers without the race detector, which would leave two cores no time for traffic.
func playSeed(t *testing.T, flags ...string) {
	if testing.Short() {
		t.Skip("this starts a fleet")
	}
	checker := filepath.Join(t.TempDir(), "checker")
	if out, err := exec.Command("go", "build", "-o", checker, ".").CombinedOutput(); err != nil {
		t.Fatalf("build the checker: %v\n%s", err, out)
	}
	out, err := exec.Command(checker, append([]string{"run"}, flags...)...).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}
