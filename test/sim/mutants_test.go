package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const machines = "../../internal/station/"

// A mutant is a bug, put into one build of the simulator. The file itself is left alone.
type mutant struct {
	name, file, old, new string
	violation            string // that it must cause
}

var incompleteRows = mutant{"an index is built from the rows of a pull that broke", "owner/owner.go",
	"= false, e.Done, now+pullPause", "= false, e.Done || j.order.Stage == epoch.Indexes, now+pullPause", ""}

var mutants = []mutant{
	{"a root doesn't wait for second copies", "assembler/share.go",
		"sh.either(sh.copied, (*share).safe)", "sh.either(sh.result != nil, (*share).safe)", "unsafe root"},
	{"a rebase forgets the small calls of the meantime", "sequencer/lanes.go",
		"onto: done, carried: slices.Clone(s.recent[done.upTo:])", "onto: done", "lost commits"},
	{"a call is due before its epoch has landed", "sequencer/lanes.go",
		"case len(offer.Runs) == 0:", "case len(offer.Runs) <= 1:", "short answer"},
	{"a witness's objection is ignored", "quorum/tally.go",
		"b.Counts && len(b.Beyond) == 0", "b.Counts", "stale answer"},
	{"a witness votes before it has caught up", "quorum/witness.go",
		"Counts: w.caughtUp && ", "Counts: ", "stale answer"},
	{"calls aren't offered to the next sequencer", "intake/intake.go",
		"c.state, c.ticket = queued, 0", "c.ticket = 0", "stuck call"},
	{"jobs that a hello lists are never released", "sequencer/handover.go",
		"range hello.Jobs", "range hello.Jobs[:0]", "leak"},
}

func mustRun(t *testing.T, name string, args ...string) {
	t.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, args, err, out)
	}
}

// build returns the path of a simulator with the bug.
func (m mutant) build(t *testing.T) string {
	dir := t.TempDir()
	edited, overlay, binary := filepath.Join(dir, "edited"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim")
	text, err := os.ReadFile(machines + m.file)
	if n := strings.Count(string(text), m.old); err != nil || n != 1 {
		t.Fatalf("%s has %q %d times, not once (%v); make the mutant do the same to the code as it is now", m.file, m.old, n, err)
	}
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{machines + m.file: edited}}) // strings always encode
	for name, text := range map[string]string{edited: strings.Replace(string(text), m.old, m.new, 1), overlay: string(replace)} {
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	mustRun(t, "go", "build", "-overlay", overlay, "-o", binary, ".")
	return binary
}

// lastCaught has the seeds that last showed the bugs that few seeds show. They only save the search, until the machines change.
var lastCaught = map[string]int{"a witness votes before it has caught up": 139, "jobs that a hello lists are never released": 21}

// catch runs the first 300 seeds, from one of them on, until a violation of some kind shows, and returns the seed.
func catch(t *testing.T, binary, violation string, from int, flags ...string) (seed string) {
	for i := range 300 {
		seed := fmt.Sprint("-seed=", (max(from, 1)-1+i)%300+1)
		if out, _ := exec.Command(binary, append(flags, seed)...).Output(); strings.Contains(string(out), ": "+violation+":") {
			first, _, _ := strings.Cut(string(out), "\n")
			t.Log(first)
			return seed
		}
	}
	t.Fatalf("no seed shows %q", violation)
	return ""
}

func TestSeededBugsAreCaught(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			catch(t, m.build(t), m.violation, lastCaught[m.name])
		})
	}
}

func TestAnIndexFromIncompleteRowsIsStoppedByTheSumsOrElseCaught(t *testing.T) {
	t.Parallel()
	binary := incompleteRows.build(t)
	seed := catch(t, binary, "wrong root", 1, "-no-sums")
	// Sums that disagreed are reported last, once all other checks have passed.
	if out, _ := exec.Command(binary, seed).Output(); !strings.Contains(string(out), ": sums disagreed: the indexes") {
		t.Errorf("with the sums on, the same seed gave:\n%s", out)
	}
}
