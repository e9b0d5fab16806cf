package judge

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"tidewater/tools/checker/history"
)

// This file checks what peers say about commits and answers, rather than the answers themselves.

func (j *judge) checkAccounts() {
	for _, c := range j.calls {
		if (c.Exit == 0 || j.reports[c].Truncated) && (c.Args[0] == "log" || c.Args[0] == "history") {
			j.checkListing(c)
		}
	}
	j.compareAnswers()
}

// checkListing checks that log, or history for one record, lists each commit of a root once.
// An import has no message to know it by, so imports are only counted.
func (j *judge) checkListing(c *history.Call) {
	root, _ := c.Flag("root")
	s, listed := j.at(root), append(j.reports[c].Commits, j.reports[c].Changes...)
	if s == nil {
		return
	}
	want, imports := new(big.Int), 0
	for _, commit := range j.commits {
		switch {
		case !has(s, commit) || c.Args[0] == "history" && commit.edits[c.Operands()[0]] == nil:
		case commit.call.Args[0] == "import":
			imports++
		default:
			want = with(want, commit)
		}
	}
	got, requests := new(big.Int), 0
	for _, entry := range listed {
		if entry.Message == requestMessage && c.Args[0] == "log" {
			requests++
		} else if commit := j.named[entry.Message]; commit == nil {
			imports--
		} else if has(got, commit) {
			j.fail(Listed, "commit "+commit.name+" is listed twice", c)
			return
		} else {
			got = with(got, commit)
		}
	}
	if c.Args[0] == "log" {
		j.checkRequests(c, s, requests)
	}
	if j.reports[c].Truncated {
		if !c.Forgetful || len(listed) == 0 || j.editsSent() <= mostSearched {
			j.fail(Listed, "a history is cut short without cause", c)
			return
		}
		want, imports = want.And(want, got), min(imports, 0)
	}
	if got.Cmp(want) != 0 || imports != 0 {
		j.fail(Listed, fmt.Sprintf("%s lacks %s and %d imports, and adds %s", c.Args[0], j.names(minus(want, got)), imports, j.names(minus(got, want))), c)
	}
}

// mostSearched is how many edits an atlas may have before history ends at a collected root; see docs/running.md.
const mostSearched = 250_000

// editsSent is the most edits that any root can hold.
func (j *judge) editsSent() (n int) {
	for _, c := range j.commits {
		n += len(c.edits) + len(c.call.Stdin) - len(j.stdin[c.call])
	}
	return n
}

// checkCount holds query --count against an answer to the same filter at the same root.
func (j *judge) checkCount(c, answer *history.Call) {
	if n, err := strconv.Atoi(strings.Join(c.Stdout, "")); err != nil || n != len(answer.Stdout) {
		j.fail(Snapshot, fmt.Sprintf("an answer of %d records is counted as %v", len(answer.Stdout), c.Stdout), answer, c)
	}
}

// checkUnmoved compares each status that says so with the one before it on its disk.
func (j *judge) checkUnmoved() {
	last := map[string]*history.Call{}
	for _, c := range j.calls {
		if c.Args[0] != "status" || c.Exit != 0 {
			continue
		}
		if before := last[c.Disk]; c.Unmoved && before != nil && (j.reports[before].Root != j.reports[c].Root || j.reports[before].Pending != j.reports[c].Pending) {
			j.fail(HeadGrows, "a head moved without a commit or a sync", before, c)
		}
		last[c.Disk] = c
	}
}

// The design allows a peer so many MiB, and the threat model says that a hostile member can add so many.
const mostMemory, mostFlood = 700, 1024

// checkMemory is called among the notes in their order, so it sees only the faults before.
func (j *judge) checkMemory(n history.Note) {
	var name string
	var mib int
	fmt.Sscan(n.Text, &name, &mib)
	limit := mostMemory + mostFlood
	if j.Faults["hostile"]+j.Faults["two-faced"]+j.Faults["hostile-boat"]+j.Faults["hostile-station"] == 0 {
		limit, j.PeakMiB = mostMemory, max(j.PeakMiB, mib)
	}
	if mib > limit {
		j.fail(Bounded, fmt.Sprintf("%s has used %d MiB of memory", name, mib))
	}
}
