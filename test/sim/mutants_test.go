package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const machines = "../../internal/station/"

// A mutant is a bug, put into a build of the simulator. The file itself is left alone. All share one
// build, as that takes longer than catching them: bug(wrong, right) is right unless the run asks for that mutant.
type mutant struct {
	name, file, old, new string
	violation            string // that it must cause
}

var incompleteRows = mutant{"an index is built from the rows of a pull that broke", "owner/owner.go",
	"= false, e.Done, now+", "= false, bug(e.Done || j.order.Stage == epoch.Indexes, e.Done), now+", ""}

var mutants = []mutant{
	{"the checkpoint follows one group", "sequencer/checkpoint.go",
		"s.letGo(secured, keptUp)", "s.letGo(bug(s.securedIn(groups[0]), secured), keptUp)", "early checkpoint"},
	{"the checkpoint spares a station while another is down", "sequencer/checkpoint.go",
		"down := len(group) - len(up)", "down := bug(0, len(group)-len(up))", "early checkpoint"},
	{"a replay of an index skips the documents that aren't lost", "assembler/assign.go",
		"epoch.Documents && a.losesIndexes", "epoch.Documents && bug(false, a.losesIndexes)", "unreadable root"},
	{"a replay doesn't trouble with one segment", "sequencer/replay.go",
		"case len(e.Lost) == 0 &&", "case len(e.Lost) <= bug(1, 0) &&", "false replay"},
	{"lost top nodes are no cause for a replay", "sequencer/replay.go",
		"&& !e.TopLost:", "&& bug(true, !e.TopLost):", "false replay"},
	{"a replay of top nodes never ends", "assembler/assembler.go",
		"case a.RemakeRoot == nil:", "case bug(true, a.RemakeRoot == nil):", "stuck replay"},
	{"each word of an upload renews an epoch's wait", "sequencer/arrivals.go",
		"until := oldest.came +", "until := bug(s.now, oldest.came) +", "no progress"},
	{"the wait for a burst's last upload never ends", "sequencer/arrivals.go",
		"s.now < until && s.editsDue(min(s.now+burstGap, until)) > 0",
		"bug(s.editsDue(s.now+burstGap) > 0, s.now < until && s.editsDue(min(s.now+burstGap, until)) > 0)", "no progress"},
	{"an epoch that waits for uploads doesn't look again", "sequencer/arrivals.go",
		"if s.waiting && s.now < s.lookAt {", "if s.waiting && bug(s.lookAt > 0, s.now < s.lookAt) {", "no progress"},
	{"the next sequencer isn't asked for a replay", "shore/shore.go",
		"if m.replay != nil {", "if bug(false, m.replay != nil) {", "missing copy"},
	{"a replay never starts while its root is remembered", "sequencer/replay.go",
		"case s.holdsBack(r):\n", "case s.holdsBack(r) || bug(len(s.published) > 0, false):\n", "unreadable root"},
	{"a replay's jobs are never released", "sequencer/replay.go",
		"}); r.flight != nil {", "}); bug(false, r.flight != nil) {", "leak"},
	{"a rebase forgets the small calls of the meantime", "sequencer/lanes.go",
		"onto: done, carried: slices.Clone(s.recent[done.upTo:])", "onto: done, carried: bug(nil, slices.Clone(s.recent[done.upTo:]))", "lost commits"},
	{"a call is due before its epoch has landed", "sequencer/lanes.go",
		"case len(offer.Runs) == 0:", "case len(offer.Runs) <= bug(1, 0):", "short answer"},
	{"a witness's objection is ignored", "quorum/tally.go",
		"b.Counts && len(b.Beyond) == 0", "b.Counts && bug(true, len(b.Beyond) == 0)", "stale answer"},
	{"a witness votes before it has caught up", "quorum/witness.go",
		"Counts: w.caughtUp && ", "Counts: bug(true, w.caughtUp) && ", "stale answer"},
	{"stations that were all restored vouch for each other", "quorum/past.go",
		"= h.staysShort();", "= bug(false, h.staysShort());", "stale answer"},
	{"one that has kept its disk vouches for a restored majority", "quorum/loss.go",
		"proved) < blocking(len(witnesses))", "proved) < bug(1, blocking(len(witnesses)))", "stale answer"},
	{"a witness may be retired unheard beside rebooted ones", "quorum/loss.go",
		"remembering < count(set, h.heard) &&", "bug(false, remembering < count(set, h.heard)) &&", "stale answer"},
	{"one that has yet to catch up lifts the others' doubt", "quorum/loss.go",
		"return answer.Restored || ", "return bug(id == h.self && answer.Restored, answer.Restored) || ", "stale answer"},
	{"a revoked witness is not missed", "quorum/loss.go",
		"!forgetful && !slices.Contains(h.roster.Revoked, id)", "bug(true, !forgetful && !slices.Contains(h.roster.Revoked, id))", "stale answer"},
	{"three of six are enough to catch up from", "quorum/hearing.go",
		"if n == member.MaxWitnesses ||", "if bug(false, n == member.MaxWitnesses) ||", "stale answer"},
	{"three of six may be retired unheard", "quorum/hearing.go",
		"h.heard) >= Majority(len(set))", "h.heard) >= bug(blocking(len(set)), Majority(len(set)))", "stale answer"},
	{"six witnesses take over from three of five", "quorum/hearing.go",
		"len(h.roster.Witnesses) > n", "bug(false, len(h.roster.Witnesses) > n)", "stale answer"},
	{"an accepted loss stays with the other witnesses", "quorum/loss.go",
		"lapse != 0 &&", "bug(false, lapse != 0) &&", "no progress"},
	{"calls aren't offered to the next sequencer", "intake/intake.go",
		"c.state, c.ticket = queued, 0", "c.state, c.ticket = bug(c.state, queued), 0", "stuck call"},
	{"jobs that a hello lists are never released", "sequencer/handover.go",
		"range hello.Jobs", "range bug(nil, hello.Jobs)", "leak"},
}

func mustRun(t *testing.T, name string, args ...string) {
	t.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %q: %v\n%s", name, args, err, out)
	}
}

// switches is added to each package that has a mutant.
const switches = `package %s

import "os"

var seededBug = os.Getenv("SEEDED_BUG")

func bug[T any](name string, wrong, right T) T {
	if name == seededBug {
		return wrong
	}
	return right
}`

// buildMutants returns the path of a simulator that has all of them.
func buildMutants(t *testing.T) string {
	texts := map[string]string{}
	for _, m := range append(mutants, incompleteRows) {
		original, err := os.ReadFile(machines + m.file)
		text := cmp.Or(texts[m.file], string(original)) // an earlier mutant may have changed the same place
		if n := strings.Count(text, m.old); err != nil || n != 1 {
			t.Fatalf("%s has %q %d times, not once (%v); make the mutant do the same to the code as it is now", m.file, m.old, n, err)
		}
		texts[m.file] = strings.Replace(text, m.old, strings.Replace(m.new, "bug(", fmt.Sprintf("bug(%q, ", m.name), 1), 1)
		texts[filepath.Dir(m.file)+"/bug.go"] = fmt.Sprintf(switches, filepath.Dir(m.file))
	}
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name, text string) (path string) {
		path = filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for file, text := range texts {
		replace[machines+file] = write(strings.ReplaceAll(file, "/", "-"), text)
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	mustRun(t, "go", "build", "-overlay", write("overlay.json", string(overlay)), "-o", filepath.Join(dir, "sim"), ".")
	return filepath.Join(dir, "sim")
}

// run returns what the simulator prints with the bug switched on.
func (m mutant) run(binary string, flags ...string) string {
	cmd := exec.Command(binary, flags...)
	cmd.Env = append(os.Environ(), "SEEDED_BUG="+m.name)
	out, _ := cmd.Output()
	return string(out)
}

// provoking has the faults or the loss that bring out the bugs which few whole seeds show. At least one such seed in 30 does.
var provoking = map[string]string{
	"a replay of top nodes never ends":                          lostTop,
	"lost top nodes are no cause for a replay":                  lostTop,
	"a replay of an index skips the documents that aren't lost": "only holder wiped",
	"a replay never starts while its root is remembered":        lostTop,
	"a witness's objection is ignored":                          "split",
	"a witness votes before it has caught up":                   "snapshot beside an old disk",
	"three of six are enough to catch up from":                  "snapshot beside an old disk",
	"three of six may be retired unheard":                       "snapshot beside three retired",
	"six witnesses take over from three of five":                lateSixth,
	"jobs that a hello lists are never released":                "station killed",
}

// catch runs the first seeds until a violation begins with some words, and returns the seed.
func (m mutant) catch(t *testing.T, binary, violation string, flags ...string) (seed string) {
	for i := range 300 {
		seed := fmt.Sprint("-seed=", i+1)
		if out := m.run(binary, append(flags, seed)...); strings.Contains(out, ": "+violation) {
			first, _, _ := strings.Cut(out, "\n")
			t.Log(first)
			return seed
		}
	}
	t.Fatalf("no seed shows %q", violation)
	return ""
}

func TestSeededBugsAreCaught(t *testing.T) {
	t.Parallel()
	binary := buildMutants(t)
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			only := "-only=" + provoking[m.name]
			seed := m.catch(t, binary, m.violation+":", only)
			if out := (mutant{}).run(binary, only, seed); !strings.Contains(out, " 0 violations") {
				t.Errorf("without the bug, the same seed gave:\n%s", out)
			}
		})
	}
	t.Run("an index from incomplete rows is stopped by the sums, or else by the other side", func(t *testing.T) {
		t.Parallel()
		seed := incompleteRows.catch(t, binary, "sums disagreed: the sides made different roots", "-no-sums")
		// Sums that disagreed are reported last, once all other checks have passed.
		if out := incompleteRows.run(binary, seed); !strings.Contains(out, ": sums disagreed: the indexes") {
			t.Errorf("with the sums on, the same seed gave:\n%s", out)
		}
	})
}

func TestLostTopNodesAreReplayed(t *testing.T) {
	t.Parallel()
	const seeds = 40
	for _, only := range []string{lostTop, lostTop + ",station killed,station paused,station cut off,split,stream reset"} {
		outcomes, replayed := runSeeds(config{seed: 1, only: only}, seeds), 0
		for _, o := range outcomes {
			replayed += min(o.counts["replay planned for top nodes"], 1)
		}
		var out strings.Builder
		if !report(&out, outcomes) || replayed < seeds/2 {
			t.Errorf("%s: %d of %d seeds replayed top nodes:\n%s", only, replayed, seeds, &out)
		}
	}
}
