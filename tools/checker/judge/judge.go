// Package judge checks a history against the promises in tools/checker/PROMISES.md. It has its own
// model of the merge rule and of filters, and imports nothing from the product.
package judge

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/checker/history"
)

// A Promise is a number in tools/checker/PROMISES.md.
type Promise int

// The promises that violations name.
const (
	Saved       Promise = 1
	SameRoot    Promise = 2
	Snapshot    Promise = 3
	IndexIsScan Promise = 4
	Conflicts   Promise = 5
	Atomic      Promise = 6
	Parents     Promise = 7
	HeadGrows   Promise = 8
	SyncSettles Promise = 9
	Fresh       Promise = 10
	HandedOver  Promise = 11
	MergeUnites Promise = 12
	Diff        Promise = 13
	Statuses    Promise = 14
	Available   Promise = 15
	Converges   Promise = 16
	Recovers    Promise = 17
	ShutOut     Promise = 26
	Refuses     Promise = 27
	Bounded     Promise = 31
	Listed      Promise = 41
	Upgrades    Promise = 49
	Sealed      Promise = 90
)

// A Violation is a broken promise, with the calls that show it.
type Violation struct {
	Promise Promise
	Text    string
}

// Totals say how much a history put to the test.
type Totals struct {
	Faults map[string]int // by kind
	Calls  map[string]int // that succeeded, by command
	Counts map[string]int // of what the faults brought about
	// Merged counts the commits in the final root, and InDoubt those of them whose call failed.
	Merged, InDoubt int
	// Records and ConflictLines count what was compared with the model.
	Records, ConflictLines int
	// Unread counts answers at roots whose markers were never read, and Unsure records that
	// depend on a commit whose past was never learned. Neither could be checked.
	Unread, Unsure int
	// Collected counts the calls that were told that their root had been collected.
	Collected int
	// Forged counts the commits that had to be refused. PeakMiB is the most memory that a
	// peer used before any member was hostile.
	Forged, PeakMiB int
}

// A Verdict is the result of a check.
type Verdict struct {
	Violations []Violation
	Totals
}

type judge struct {
	Verdict
	calls   []*history.Call
	reports map[*history.Call]history.Report
	slack   time.Duration
	foreign map[string]string
	// destroyed is when some data lost its last copy, if it did.
	destroyed time.Time
	share

	commits []*commit // by bit
	named   map[string]*commit
	sent    map[*history.Call]*commit
	records map[string]*record
	sorted  []*record // by id
	holds   map[string]set

	ranking   ranking
	docs      map[string]doc
	conflicts map[string]*conflict // by line
	fitted    map[fit]bool
	// later holds checks that wait until the ranking is complete. They are given the records in order.
	later []func([]*record) (done bool)
}

// Check judges a history. Its clocks may disagree by up to slack.
func Check(h *history.History, slack time.Duration) Verdict {
	reports := map[*history.Call]history.Report{}
	for _, c := range h.Calls {
		reports[c] = c.Report()
	}
	if slices.ContainsFunc(h.Notes, func(n history.Note) bool { return n.Kind == history.Drill }) {
		return checkDrill(h, reports)
	}
	shares := divide(h.Calls)
	j := newJudge(h.Calls, reports, shares[0])
	j.foreign, j.slack = h.Foreign, slack
	j.readMarkers()
	j.learnPasts()
	j.readNotes(h.Notes)
	for _, c := range j.calls {
		j.checkStatus(c)
		j.checkTime(c)
	}
	j.checkCommits()
	j.checkRoots()
	j.checkHeads()
	j.checkUnmoved()
	j.checkSyncs()
	j.checkRevoked()
	j.checkEnd()
	j.checkAnswers()
	j.checkAccounts()
	j.checkShares(shares[1:])
	return j.Verdict
}

// newJudge reads the edits of one share of the records.
func newJudge(calls []*history.Call, reports map[*history.Call]history.Report, s share) *judge {
	j := &judge{
		calls: calls, reports: reports, share: s,
		named: map[string]*commit{}, sent: map[*history.Call]*commit{}, records: map[string]*record{},
		holds: map[string]set{}, ranking: ranking{}, docs: map[string]doc{}, conflicts: map[string]*conflict{}, fitted: map[fit]bool{},
	}
	j.Faults, j.Calls, j.Counts = map[string]int{}, map[string]int{}, map[string]int{}
	for _, c := range j.calls {
		j.readCommit(c)
	}
	j.sorted = slices.SortedFunc(maps.Values(j.records), func(a, b *record) int { return strings.Compare(a.id, b.id) })
	return j
}

func (j *judge) fail(p Promise, text string, calls ...*history.Call) {
	for _, c := range calls {
		text += "\n    " + c.String()
	}
	j.Violations = append(j.Violations, Violation{p, text})
}

func (j *judge) readNotes(notes []history.Note) {
	falseRoots := map[string]bool{}
	defer j.checkFalseRoots(falseRoots)
	for _, n := range notes {
		switch n.Kind {
		case history.Destroyed:
			j.destroyed = n.Time
			fallthrough
		case history.Fault:
			kind, _, _ := strings.Cut(n.Text, " ")
			j.Faults[kind]++
		case history.Count:
			number, what, _ := strings.Cut(n.Text, " ")
			count, _ := strconv.Atoi(number) // it is only reported
			j.Counts[what] += count
		case history.Missed:
			number, what, _ := strings.Cut(n.Text, " ")
			promise, _ := strconv.Atoi(number) // it is a violation all the same
			j.fail(Promise(promise), what)
		case history.FalseRoot:
			falseRoots[n.Text] = true
		case history.Memory:
			j.checkMemory(n)
		case history.Changed:
			j.fail(Upgrades, n.Time.Format("15:04:05.000 ")+n.Text)
		case history.Trouble:
			j.fail(Recovers, n.Time.Format("15:04:05.000 ")+n.Text)
		}
	}
}

// checkStatus checks what can be said of a call without knowing any data.
func (j *judge) checkStatus(c *history.Call) {
	command := c.Args[0]
	reads := slices.Contains([]string{"query", "get", "diff", "conflicts"}, command)
	namesRoot := slices.Contains([]string{"query", "commit", "import", "keep", "sync", "recompute", "merge", "status"}, command)
	cutShort := command == "history" && c.Exit == 3 && j.reports[c].Truncated && c.Forgetful // checkListing judges whether it may be
	switch {
	case c.Exit == history.Hung:
		j.fail(Statuses, "a call never ended", c)
	case c.Exit > 3 || strings.Contains(c.Stderr, "goroutine "):
		j.fail(Statuses, "a command crashed", c)
	case c.Exit != 3 && j.reports[c].Truncated && !c.Older:
		j.fail(Statuses, "a part of a history doesn't exit 3", c)
	case c.Exit != 0 && c.Must != "" && !cutShort:
		j.fail(Available, "a call failed, although "+c.Must, c)
	case c.Exit == 0 && c.MustNot != "":
		j.fail(Refuses, "a call succeeded, although "+c.MustNot, c)
	case c.Exit == 0 && c.MustBeFresh && !j.reports[c].Fresh:
		j.fail(Fresh, "a root isn't called fresh, although "+c.Must, c)
	case c.Exit > 0 && command == "query" && len(c.Stdout) > 0 && !slices.Contains(c.Args, "--stream"):
		j.fail(Snapshot, "a failed query printed records", c)
	case c.Exit == 2 && !c.Older && c.Want == nil && command != "get" && (reads || syncs(c)):
		j.fail(Statuses, "good input was called bad", c)
	case c.Exit == 0 && namesRoot && j.reports[c].Root == "":
		j.fail(Statuses, "a command named no root", c)
	case c.Exit == 0 && command == "verify" && !j.reports[c].OK:
		j.fail(Statuses, "verify exited 0 without ok", c)
	case c.Exit == 0:
		j.Calls[command]++
	case strings.Contains(c.Stderr, "was collected"):
		j.Collected++
	}
}

func (j *judge) readCommit(call *history.Call) {
	if call.Args[0] != "commit" && call.Args[0] != "import" {
		return
	}
	c := &commit{bit: len(j.commits), call: call, edits: map[string]*edit{}, needs: map[string]int{}}
	for i, line := range j.stdin[call] {
		c.add(i+1, line)
	}
	if call.Forged != "" {
		j.Forged++
	}
	for id, e := range c.edits {
		if name, ok := strings.CutPrefix(id, history.MarkerPrefix); ok {
			c.name = name
		}
		if j.records[id] == nil {
			j.records[id] = &record{id: id, views: map[string]*view{}}
		}
		j.records[id].edits = append(j.records[id].edits, e)
	}
	j.commits, j.named[c.name], j.sent[call] = append(j.commits, c), c, c
}

// readMarkers learns which commits each root holds, from the first answer that shows all its
// markers. Every other answer at that root is then held against this one.
func (j *judge) readMarkers() {
	for _, c := range j.calls {
		root := j.reports[c].Root
		if c.Args[0] != "query" || root == "" || j.holds[root] != nil || counts(c) {
			continue
		}
		if f := parseFilter(c); len(f.tests) > 0 || !f.spans(history.MarkerPrefix) || !f.spans(history.MarkerPrefix+"\x7f") {
			continue
		}
		s := new(big.Int)
		for _, line := range j.stdout[c] {
			if name, ok := strings.CutPrefix(j.doc(line).id, history.MarkerPrefix); ok && j.named[name] != nil {
				s.SetBit(s, j.named[name].bit, 1)
			}
		}
		j.holds[root] = s
	}
}

// learnPasts finds each commit's past: what the parent that it named holds, or else what its
// own root holds besides itself. The log gives the roots of commits whose answer was lost.
func (j *judge) learnPasts() {
	logged := map[string]string{}
	for _, c := range j.calls {
		for _, entry := range j.reports[c].Commits {
			logged[entry.Message] = entry.Root
		}
	}
	for _, c := range j.commits {
		root := j.reports[c.call].Root
		if root == "" {
			root = logged[c.name]
		}
		if parent, ok := c.call.Flag("root"); ok && j.holds[parent] != nil {
			c.past = j.holds[parent]
			if root != "" && j.holds[root] == nil {
				j.holds[root] = with(c.past, c)
			}
		} else if s := j.holds[root]; s != nil {
			c.past = new(big.Int).SetBit(s, c.bit, 0)
		}
	}
}

// names lists the first few commits of a set.
func (j *judge) names(s set) string {
	var names []string
	for _, c := range j.commits {
		if has(s, c) {
			names = append(names, c.name)
		}
	}
	return fmt.Sprintf("%d commits %v", len(names), names[:min(len(names), 6)])
}

// A doc is a record as it was printed.
type doc struct {
	id     string
	values map[string]string
}

func (d doc) value(field string) string {
	if value, ok := d.values[field]; ok {
		return value
	}
	return null
}

func (j *judge) doc(line string) doc {
	d, ok := j.docs[line]
	if !ok {
		var f fields
		json.Unmarshal([]byte(line), &f) // garbage is a record without an id, which fits nothing
		d = doc{f.id(), f.text()}
		j.docs[line] = d
	}
	return d
}
