package judge

import (
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"tidewater/tools/checker/history"
)

// This file checks which commits each root holds; answers.go checks what it shows.

// held returns the commits in the root that a call returned, or nil.
func (j *judge) held(c *history.Call) set {
	if c.Exit != 0 {
		return nil
	}
	return j.holds[j.reports[c].Root]
}

func (j *judge) before(a, b *history.Call) bool {
	return !a.End.IsZero() && a.End.Add(j.slack).Before(b.Start)
}

// refusedAsRetired reports whether a station refused a write because it has retired, and had been told to by then.
func (j *judge) refusedAsRetired(c *history.Call) bool {
	return c.Exit == 2 && strings.Contains(c.Stderr, "this station has retired") && slices.ContainsFunc(j.calls, func(r *history.Call) bool {
		return r.Disk == c.Disk && slices.Equal(r.Args, []string{"retire"}) && !j.before(c, r)
	})
}

func (j *judge) checkCommits() {
	for _, c := range j.commits {
		bad, sure := j.badInput(c)
		switch s := j.held(c.call); {
		case sure && bad && c.call.Exit == 0:
			j.fail(Atomic, "bad input was committed", c.call)
		case j.refusedAsRetired(c.call):
		case sure && bad && c.call.Exit == 2 && (c.malformed() || c.call.MustNot == "") && !slices.Contains(j.firstBadLines(c), namedLine(c.call)):
			j.fail(Atomic, fmt.Sprint("the error doesn't name the first bad line, one of ", j.firstBadLines(c)), c.call)
		case sure && !bad && c.call.Exit == 2 && c.call.MustNot == "" && !c.call.Older:
			j.fail(Atomic, "a good commit was refused as bad input", c.call)
		case s != nil && c.past != nil && s.Cmp(with(c.past, c)) != 0:
			want := with(c.past, c)
			j.fail(Parents, fmt.Sprintf("a commit's root isn't its parent plus itself: it lacks %s and adds %s",
				j.names(minus(want, s)), j.names(minus(s, want))), c.call)
		case c.call.Args[0] == "import" && c.call.Exit == 0 && j.reports[c.call].Records != len(c.call.Stdin):
			j.fail(Atomic, "import miscounted its records", c.call)
		}
	}
}

var lineInError = regexp.MustCompile(`\bline (\d+)`)

func namedLine(c *history.Call) (line int) {
	if named := lineInError.FindStringSubmatch(c.Stderr); named != nil {
		fmt.Sscan(named[1], &line)
	}
	return line
}

// firstBadLines returns the lines that an error may name. A peer reads all lines before it applies any,
// so that is the first which is bad by itself, if there is one. Otherwise they are the first that follows a
// delete, and the first whose record doesn't exist, with any before it whose record may not.
func (j *judge) firstBadLines(c *commit) []int {
	if c.unreadable > 0 {
		return []int{c.unreadable}
	}
	lines := []int{c.misplaced}
	for _, id := range slices.SortedFunc(maps.Keys(c.needs), func(a, b string) int { return c.needs[a] - c.needs[b] }) {
		if c.past == nil || j.records[id].at(c.past).unsure {
			lines = append(lines, c.needs[id])
		} else if !j.records[id].at(c.past).live {
			lines = append(lines, c.needs[id])
			break
		}
	}
	return slices.DeleteFunc(lines, func(line int) bool { return line == 0 })
}

func (j *judge) badInput(c *commit) (bad, sure bool) {
	if c.malformed() {
		return true, true
	}
	sure = true
	for id := range c.needs {
		if c.past == nil || j.records[id].at(c.past).unsure {
			sure = false
		} else if !j.records[id].at(c.past).live {
			return true, true
		}
	}
	return false, sure
}

func (j *judge) checkRoots() {
	type content struct {
		settled bool
		commits string
		foreign string
	}
	first, seen, requests := map[content][]*history.Call{}, map[string]bool{}, j.requests()
	for _, c := range j.calls {
		s, r := j.held(c), j.reports[c]
		if s == nil {
			continue
		}
		if !seen[r.Root] {
			seen[r.Root] = true
			j.checkMembers(c, s)
		}
		if c.Args[0] == "merge" {
			j.checkMerge(c, s)
		}
		if slices.Contains([]string{"sync", "recompute", "status", "merge", "commit", "import"}, c.Args[0]) {
			key := content{r.Settled || c.Args[0] == "merge", s.Text(62), j.foreign[r.Root]}
			if others := first[key]; slices.ContainsFunc(others, func(other *history.Call) bool { return j.reports[other].Root == r.Root }) {
				continue
			} else if len(others) < 1<<j.inDoubt(requests, c, s) {
				first[key] = append(others, c)
			} else {
				j.fail(SameRoot, fmt.Sprintf("roots %s and %s hold the same %s", j.reports[others[0]].Root, r.Root, j.names(s)), others[0], c)
			}
		}
	}
}

// checkFalseRoots checks that no peer has read or returned a root that a station forged, even if nothing wrong was shown of it.
func (j *judge) checkFalseRoots(forged map[string]bool) {
	for _, c := range j.calls {
		if c.Exit == 0 && forged[j.reports[c].Root] {
			j.fail(Sealed, "a peer took a root that one station had forged", c)
		}
	}
}

func (j *judge) checkMembers(call *history.Call, s set) {
	for _, c := range j.commits {
		switch {
		case !has(s, c):
			continue
		case c.call.Forged != "" || c.call.MustNot != "":
			j.fail(Refuses, "a root holds a commit that nobody may accept: "+c.call.Forged+c.call.MustNot, c.call, call)
		case c.call.Exit == 2 || c.malformed():
			j.fail(Atomic, "a root holds a refused commit", c.call, call)
		case j.before(call, c.call):
			j.fail(Snapshot, "a root gained a commit after it was returned", call, c.call)
		case c.past != nil && minus(c.past, s).Sign() != 0:
			j.fail(Parents, fmt.Sprintf("a root holds %s without its ancestors, %s", c.name, j.names(minus(c.past, s))), call)
		default:
			continue
		}
		return
	}
}

func (j *judge) checkMerge(c *history.Call, s set) {
	want := new(big.Int)
	for _, root := range c.Operands() {
		if j.holds[root] == nil {
			return
		}
		want = union(want, j.holds[root])
	}
	if s.Cmp(want) != 0 {
		j.fail(MergeUnites, fmt.Sprintf("a merge lacks %s and adds %s", j.names(minus(want, s)), j.names(minus(s, want))), c)
	}
}

// head returns what a call shows the peer's head to hold, or nil. If whole is false, the
// head may hold more.
func (j *judge) head(c *history.Call) (s set, whole bool) {
	if _, named := c.Flag("root"); c.Exit != 0 {
		return nil, false
	} else if commit := j.sent[c]; commit != nil && j.held(c) == nil {
		return with(new(big.Int), commit), false
	} else if commit != nil {
		return j.held(c), !named
	} else if !named && slices.Contains([]string{"status", "query", "sync", "recompute", "keep"}, c.Args[0]) {
		return j.held(c), true
	}
	return nil, false
}

// A claim is that some commits had reached a place by the end of a call.
type claim struct {
	call    *history.Call
	commits set
}

// expect checks that s, returned by c, bears out the claims that were made before c began.
func (j *judge) expect(p Promise, what string, claims []claim, c *history.Call, s set) {
	for _, earlier := range claims {
		if lost := minus(earlier.commits, s); lost.Sign() != 0 && j.before(earlier.call, c) {
			j.fail(p, fmt.Sprintf("%s lacks %s", what, j.names(lost)), earlier.call, c)
			return
		}
	}
}

func (j *judge) checkHeads() {
	claims := map[string][]claim{}
	for _, c := range j.calls {
		s, whole := j.head(c)
		if s == nil {
			continue
		}
		if whole {
			j.expect(HeadGrows, "a later head", claims[c.Disk], c, s)
		}
		claims[c.Disk] = append(claims[c.Disk], claim{c, s})
	}
}

func syncs(c *history.Call) bool { return c.Args[0] == "sync" || c.Args[0] == "recompute" }

func (j *judge) checkSyncs() {
	var fresh []claim
	for _, c := range j.calls {
		if !syncs(c) || c.Exit != 0 || c.Other != "" {
			continue
		}
		r := j.reports[c]
		if !r.Settled && !slices.Contains(c.Args, "--no-wait") && !slices.Contains(c.Args, "--quick") {
			j.fail(SyncSettles, "sync with the shore exited 0 without a settled root", c)
		} else if !r.HandedOver && !c.Older {
			j.fail(SyncSettles, "sync with the shore exited 0 without having handed over", c)
		} else if r.Fresh && !r.Settled {
			j.fail(Fresh, "a pending root is called fresh", c)
		}
		// Witnesses that have all lost a root can't know that there was one.
		if s := j.held(c); s != nil && r.Fresh && (j.destroyed.IsZero() || c.End.Before(j.destroyed)) {
			j.expect(Fresh, "a root called fresh", fresh, c, s)
			fresh = append(fresh, claim{c, s})
		}
	}
}

// checkRevoked checks that a revoked member syncs with nobody, and that its commits get nowhere.
func (j *judge) checkRevoked() {
	barred := new(big.Int)
	for _, c := range j.commits {
		if c.call.Revoked {
			barred = with(barred, c)
		}
	}
	for _, c := range j.calls {
		if (c.Revoked || c.OtherRevoked) && c.Args[0] == "sync" && c.Exit == 0 {
			j.fail(ShutOut, "a revoked member synced", c)
		}
		if s := j.held(c); s != nil && !c.Revoked {
			if leaked := new(big.Int).And(s, barred); leaked.Sign() != 0 {
				j.fail(ShutOut, "a member's root holds what a revoked one wrote: "+j.names(leaked), c)
				return
			}
		}
	}
}

// saidHandedOver matches a sync that could hand over but not settle.
var saidHandedOver = regexp.MustCompile(`handed over and safe`)

// checkEnd checks that the disks that survived are at one root, which holds all that the
// fleet answered for. Only a commit that never left a lost disk may be missing.
func (j *judge) checkEnd() {
	survived := map[string]bool{}
	var last *history.Call
	for _, c := range j.calls {
		if !c.Final {
			continue
		}
		if r := j.reports[c]; !r.Settled || r.Pending != 0 {
			j.fail(Converges, "a peer ends with pending commits", c)
		} else if last != nil && r.Root != j.reports[last].Root {
			j.fail(Converges, "peers end at different roots", last, c)
		}
		survived[c.Disk], last = true, c
	}
	if last == nil || j.held(last) == nil {
		j.fail(Converges, "the history has no final root whose markers were read")
		return
	}
	var saved, handed []claim
	local := map[string][]claim{}
	for _, c := range j.calls {
		s, _ := j.head(c)
		if s != nil {
			local[c.Disk] = append(local[c.Disk], claim{c, s})
		}
		if s != nil && survived[c.Disk] {
			saved = append(saved, claim{c, s})
		}
		if c.Settled {
			handed = append(handed, claim{c, with(new(big.Int), j.sent[c])})
		}
		if j.delivered(c, survived) {
			handed = append(handed, claim{c, j.heldBefore(local[c.Disk], c)})
		}
	}
	final := j.held(last)
	j.expect(Saved, "the final root", saved, last, final)
	j.expect(HandedOver, "the final root", handed, last, final)
	for _, c := range j.commits {
		if has(final, c) {
			j.Merged++
			if c.call.Exit != 0 && j.reports[c.call].Root == "" { // a hostile member knows its roots
				j.InDoubt++
			}
		}
	}
}

// delivered reports whether a call put its peer's commits where they must survive.
func (j *judge) delivered(c *history.Call, survived map[string]bool) bool {
	switch {
	case !syncs(c):
		return false
	case c.Other != "":
		return c.Exit == 0 && survived[c.Other]
	}
	return c.Exit == 0 || c.Exit == 3 && saidHandedOver.MatchString(c.Stderr)
}

// heldBefore unites what a peer held when a sync began, and the settled root that it got.
// The head that --no-wait returns may also hold commits that were made during the call.
func (j *judge) heldBefore(claims []claim, sync *history.Call) set {
	s := new(big.Int)
	for _, c := range claims {
		if j.before(c.call, sync) || c.call == sync && sync.Other == "" && j.reports[sync].Settled {
			s = union(s, c.commits)
		}
	}
	return s
}
