package judge

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/tools/checker/history"
)

// A story is a history written by hand, whose calls can be found by label.
type story struct {
	history.History
	call map[string]*history.Call
}

func root(name string) string { return fmt.Sprintf("%064x", name) }

func (s *story) add(label, disk, args string, stdin []string, stdout ...string) *history.Call {
	start := time.Unix(int64(2*len(s.Calls)), 0)
	c := &history.Call{Disk: disk, Args: strings.Fields(args), Stdin: stdin, Stdout: stdout, Start: start, End: start.Add(time.Second)}
	s.Calls, s.call[label] = append(s.Calls, c), c
	return c
}

func markers(names string) (lines []string) {
	for _, name := range names {
		lines = append(lines, fmt.Sprintf(`{"occurrenceID":"~m/%c"}`, name))
	}
	return lines
}

func (s *story) query(label, at, flags string, stdout ...string) {
	s.add(label, "reader", "query --root="+root(at)+" "+flags, nil, stdout...).Stderr = "root " + root(at)
}

func (s *story) reveal(name, commits string) {
	s.query("markers of "+name, name, "--id-from=~m/ --id-to=~m0", markers(commits)...)
}

func (s *story) commit(disk, name, flags string, edits ...string) {
	edits = append(edits, `{"op":"put","doc":`+markers(name)[0]+`}`)
	s.add("commit "+name, disk, "commit - --json "+flags, edits, `{"root":"`+root(name)+`"}`)
}

func settled(name string) []string {
	return []string{`{"root":"` + root(name) + `","settled":true,"fresh":true,"handed_over":true}`}
}

const (
	cod0 = `{"occurrenceID":"x","scientificName":"cod","n":0,"m":0}`
	cod  = `{"occurrenceID":"x","scientificName":"cod","n":2,"m":2}`
	eel0 = `{"occurrenceID":"y","scientificName":"eel"}`
	eel  = `{"occurrenceID":"y","scientificName":"eel","n":2}`

	clash   = `{"id":"x","field":"n","values":[{"value":1,"time":"2020-01-01T00:00:00Z"},{"value":2,"time":"2020-01-02T00:00:00Z"}]}`
	revived = `{"id":"y","field":"_deleted","values":[{"value":true,"time":"2020-01-01T00:00:00Z"},{"value":false,"time":"2020-01-02T00:00:00Z"}]}`
)

// honest has two boats edit the same records, b and c being concurrent, and then call at port.
func honest() *story {
	s := &story{call: map[string]*history.Call{}}
	s.commit("one", "a", "", `{"op":"put","doc":`+cod0+`}`, `{"op":"put","doc":`+eel0+`}`)
	s.commit("one", "b", "", `{"op":"patch","id":"x","set":{"n":1}}`, `{"op":"delete","id":"y"}`)
	s.commit("two", "c", "--root="+root("a"), `{"op":"patch","id":"x","set":{"n":2,"m":2}}`, `{"op":"patch","id":"y","set":{"n":2}}`)
	s.commit("two", "d", "--root="+root("a"), `{"op":"delete","id":"absent"}`)
	s.call["commit d"].Exit, s.call["commit d"].Stderr = 2, "line 1: no such record"
	s.add("first sync", "one", "sync --json", nil, settled("S1")...)
	s.add("second sync", "two", "sync --json", nil, settled("S2")...)
	s.add("merge", "one", "merge --json "+root("b")+" "+root("c"), nil, settled("S2")...)
	for name, commits := range map[string]string{"a": "a", "b": "ab", "c": "ac", "S1": "ab", "S2": "abc", "twin": "abc", "stale": "ac"} {
		s.reveal(name, commits)
	}
	s.query("all", "S2", "--id-to=z", cod, eel)
	s.query("index", "S2", "--species=cod", cod)
	s.query("scan", "S2", "--species=cod --scan", cod)
	s.query("old", "a", "--id-to=z", cod0, eel0)
	s.add("conflicts", "one", "conflicts --root="+root("S2"), nil, clash, revived)
	s.add("diff", "one", "diff "+root("c")+" "+root("S2"), nil, `{"id":"~m/b","before":null,"after":{"occurrenceID":"~m/b"}}`)
	s.query("count", "S2", "--species=cod --count", "1")
	s.add("log", "one", "log --json --root="+root("S2"), nil, `{"commits":[{"message":"c"},{"message":"b"},{"message":"a"}]}`)
	s.add("history", "one", "history y --json --root="+root("b"), nil, `{"changes":[{"message":"b"},{"message":"a"}]}`)
	s.commit("two", "e", "", `{"op":"put","doc":{"occurrenceID":"x"}}`, `{"op":"put","doc":{"occurrenceID":"x","_n":1}}`)
	s.call["commit e"].Exit, s.call["commit e"].Stderr = 2, "line 2: a reserved name"
	s.commit("two", "h", "--root="+root("a"), `{"op":"patch","id":"y"}`, `{"op":"delete","id":"x"}`, `{"op":"patch","id":"x"}`, `{"op":`, `{"op":`)
	s.call["commit h"].Exit, s.call["commit h"].Stderr = 2, "line 4: not JSON"
	s.surveyed()
	s.query("where", "S2", "--id-to=z --where=n>=2 --where=n<2.000000000000000001 --where=m!=0", cod)
	s.sailed()
	s.recomputed()
	s.add("at anchor", "one", "status --json", nil, settled("S2")...)
	s.add("still at anchor", "one", "status --json", nil, settled("S2")...).Unmoved = true
	s.add("end of one", "one", "status --json", nil, settled("S2")...).Final = true
	s.add("end of two", "two", "status --json", nil, settled("S2")...).Final = true
	return s
}

// surveyed adds two records of different shares, which commits f and g both write, neither knowing of the other.
func (s *story) surveyed() {
	edits := func(n int) []string {
		return []string{`{"op":"put","doc":` + fish(1, n) + `}`, `{"op":"put","doc":` + fish(2, n) + `}`}
	}
	s.commit("three", "f", "--root="+root("a"), edits(1)...)
	s.commit("four", "g", "--root="+root("a"), edits(2)...)
	s.reveal("S3", "afg")
	s.query("survey", "S3", "--species=ray", fish(1, 2), fish(2, 2))
	s.add("survey's conflicts", "one", "conflicts --root="+root("S3"), nil, fishClash(1), fishClash(2))
}

// sailed has a boat that holds commit b hand it over without waiting.
func (s *story) sailed() {
	s.add("before sailing", "five", "status --json", nil, `{"root":"`+root("b")+`","pending":1}`)
	s.add("no-wait", "five", "sync --json --no-wait", nil, `{"root":"`+root("b")+`","handed_over":true}`)
	s.add("quick", "five", "sync --json --quick", nil, `{"root":"`+root("b")+`","handed_over":true}`)
}

// recomputed gives the commits of S2 a second root, and then commits on that.
func (s *story) recomputed() {
	s.add("before recomputing", "station", "status --json", nil, settled("S2")...)
	s.add("recompute", "station", "recompute --json", nil, settled("R")...)
	s.commit("station", "i", "--root="+root("R"))
	s.add("after recomputing", "station", "status --json", nil, settled("R2")...)
	s.add("after recomputing, elsewhere", "six", "status --json", nil, settled("R2")...)
	s.add("not yet recomputed", "seven", "status --json", nil, settled("S1")...)
	for name, commits := range map[string]string{"R": "abc", "R2": "abci", "twin of R2": "abci", "twin of S1": "ab"} {
		s.reveal(name, commits)
	}
	s.add("later log", "six", "log --json --root="+root("R2"), nil, laterLog)
}

const laterLog = `{"commits":[{"message":"i"},{"message":"` + requestMessage + `"},{"message":"c"},{"message":"b"},{"message":"a"}]}`

func (s *story) destroyAfter(label string) {
	s.Notes = []history.Note{{Time: s.call[label].End, Kind: history.Destroyed}}
}

func fish(id, n int) string {
	return fmt.Sprintf(`{"occurrenceID":"s/%07d","scientificName":"ray","n":%d}`, id, n)
}

func fishClash(id int) string { return strings.Replace(clash, `"x"`, fmt.Sprintf(`"s/%07d"`, id), 1) }

func TestAnHonestHistoryPasses(t *testing.T) {
	if v := Check(&honest().History, 0); len(v.Violations) > 0 || v.Merged != 3 || v.Unread+v.Unsure > 0 {
		t.Fatalf("%+v", v)
	}
}

func TestEachLieIsCaught(t *testing.T) {
	prints := func(label string, lines ...string) func(*story) {
		return func(s *story) { s.call[label].Stdout = lines }
	}
	exits := func(label string, status int) func(*story) {
		return func(s *story) { s.call[label].Exit = status }
	}
	endAt := func(s *story, name string) {
		s.call["end of one"].Stdout, s.call["end of two"].Stdout = settled(name), settled(name)
	}
	for name, lie := range map[string]struct {
		promise Promise
		tell    func(*story)
	}{
		"a commit is lost":                  {Saved, func(s *story) { endAt(s, "S1") }},
		"one set has two roots":             {SameRoot, prints("merge", settled("twin")...)},
		"an answer is cut short":            {Snapshot, prints("all", cod)},
		"a record is repeated":              {Snapshot, prints("all", cod, eel, eel)},
		"a replaced value is back":          {Snapshot, prints("all", cod0, eel)},
		"an old root shows a new value":     {Snapshot, prints("old", cod0, eel)},
		"the winner changes":                {Snapshot, prints("scan", strings.Replace(cod, `"n":2`, `"n":1`, 1))},
		"a filter is ignored":               {Snapshot, prints("index", cod, eel)},
		"a failed query prints":             {Snapshot, exits("all", 3)},
		"an index update is skipped":        {IndexIsScan, prints("index")},
		"a concurrent value is dropped":     {Conflicts, prints("conflicts", revived)},
		"a concurrent delete is dropped":    {Conflicts, prints("conflicts", clash)},
		"the lesser dot is shown":           {Conflicts, prints("conflicts", strings.Replace(clash, "2020-01-01", "2021-01-01", 1), revived)},
		"a refused commit takes effect":     {Atomic, prints("markers of S2", markers("abcd")...)},
		"bad input is accepted":             {Atomic, exits("commit d", 0)},
		"good input is refused":             {Atomic, exits("commit c", 2)},
		"a commit ignores its parent":       {Parents, prints("markers of c", markers("abc")...)},
		"a root lacks an ancestor":          {Parents, prints("markers of S1", markers("b")...)},
		"a head goes back":                  {HeadGrows, prints("second sync", settled("S1")...)},
		"sync doesn't settle":               {SyncSettles, prints("first sync", `{"root":"`+root("b")+`"}`)},
		"a stale root is called fresh":      {Fresh, prints("second sync", settled("stale")...)},
		"a hand-over dies with its boat":    {HandedOver, func(s *story) { endAt(s, "stale"); s.call["end of one"].Final = false }},
		"a merge leaves a side out":         {MergeUnites, prints("merge", settled("S1")...)},
		"a diff leaves a change out":        {Diff, prints("diff")},
		"a call hangs":                      {Statuses, exits("merge", history.Hung)},
		"a port call fails in an outage":    {Available, func(s *story) { s.call["merge"].Exit, s.call["merge"].Must = 3, "two are down" }},
		"a revoked member syncs":            {ShutOut, func(s *story) { s.call["second sync"].Revoked = true }},
		"a revoked member's commit lands":   {ShutOut, func(s *story) { s.call["commit c"].Revoked = true }},
		"a member syncs with a revoked one": {ShutOut, func(s *story) { s.call["second sync"].OtherRevoked = true }},
		"a good sync is called bad":         {Statuses, exits("second sync", 2)},
		"a revoked boat is called a typo":   {Statuses, func(s *story) { s.call["second sync"].Exit, s.call["second sync"].OtherRevoked = 2, true }},
		"a forged commit lands":             {Refuses, func(s *story) { s.call["commit c"].Forged = "a wrong signature" }},
		"a reader writes":                   {Refuses, func(s *story) { s.call["commit a"].MustNot = "it is a reader" }},
		"a commit said to be settled isn't": {HandedOver, func(s *story) { s.call["commit d"].Settled = true }},
		"a forged root is read":             {Sealed, func(s *story) { s.Notes = []history.Note{{Kind: history.FalseRoot, Text: root("S1")}} }},
		"a whole shore isn't fresh": {Fresh, func(s *story) {
			s.call["second sync"].MustBeFresh, s.call["second sync"].Stdout = true, []string{`{"root":"` + root("S2") + `","settled":true}`}
		}},
		"a reserved name is accepted":      {Atomic, exits("commit e", 0)},
		"an error names the wrong line":    {Atomic, func(s *story) { s.call["commit e"].Stderr = "line 1: a reserved name" }},
		"an error names a good patch":      {Atomic, func(s *story) { s.call["commit h"].Stderr = "line 1: no such record" }},
		"an error passes over a like line": {Atomic, func(s *story) { s.call["commit h"].Stderr = "line 5: not JSON" }},
		"an error passes over bad JSON":    {Atomic, func(s *story) { s.call["commit h"].Stderr = "line 3: no such record" }},
		"a forbidden commit names no line": {Atomic, func(s *story) { s.call["commit e"].MustNot, s.call["commit e"].Stderr = "it is a reader", "no" }},
		"an error names no line":           {Atomic, func(s *story) { s.call["commit d"].Stderr = "no such record" }},
		"a count is wrong":                 {Snapshot, prints("count", "2")},
		"a head moves by itself":           {HeadGrows, prints("at anchor", `{"root":"`+root("S2")+`","settled":true,"pending":1}`)},
		"the log lacks a commit":           {Listed, prints("log", `{"commits":[{"message":"c"},{"message":"a"}]}`)},
		"a history ends early and silently": {Listed, func(s *story) {
			s.call["history"].Forgetful, s.call["history"].Stdout = true, []string{`{"changes":[{"message":"b"}]}`}
		}},
		"a history ends early in a small atlas": {Listed, func(s *story) {
			s.call["history"].Forgetful, s.call["history"].Stdout = true, []string{`{"changes":[{"message":"b"}],"truncated":true}`}
		}},
		"a history ends early with exit 0": {Statuses, prints("history", `{"changes":[{"message":"b"}],"truncated":true}`)},
		"a history ends early for no reason, with exit 3": {Listed, func(s *story) {
			s.call["history"].Exit, s.call["history"].Stdout = 3, []string{`{"changes":[{"message":"b"}],"truncated":true}`}
		}},
		"a history ends early for no reason": {Listed, prints("history", `{"changes":[{"message":"b"}],"truncated":true}`)},
		"an edit is listed twice":            {Listed, prints("history", `{"changes":[{"message":"b"},{"message":"b"},{"message":"a"}]}`)},
		"a peer outgrows its memory":         {Bounded, func(s *story) { s.Notes = []history.Note{{Kind: history.Memory, Text: "boat1 701"}} }},
		"an index lacks a surveyed record":   {Snapshot, prints("survey", fish(1, 2))},
		"a surveyed record is made up":       {Snapshot, prints("survey", fish(1, 2), fish(2, 2), fish(3, 2))},
		"a surveyed conflict is dropped":     {Conflicts, prints("survey's conflicts", fishClash(2))},
		"two shares rank commits differently": {Conflicts, func(s *story) {
			s.call["survey"].Stdout, s.call["survey's conflicts"].Exit = []string{fish(1, 1), fish(2, 2)}, 3
		}},
		"a condition is ignored":         {Snapshot, prints("where", cod, eel)},
		"a condition misses its edge":    {Snapshot, prints("where")},
		"no-wait hands nothing over":     {SyncSettles, prints("no-wait", `{"root":"`+root("b")+`"}`)},
		"no-wait drops the pending head": {HeadGrows, prints("no-wait", settled("stale")...)},
		"quick hands nothing over":       {SyncSettles, prints("quick", `{"root":"`+root("b")+`"}`)},
		"quick drops the pending head":   {HeadGrows, prints("quick", settled("stale")...)},
		"a boat sails and its commit is lost": {HandedOver, func(s *story) {
			s.call["before sailing"].Stdout = []string{`{"root":"` + root("f") + `"}`}
			s.call["no-wait"].Stdout = []string{`{"root":"` + root("f") + `","handed_over":true}`}
			s.call["quick"].Stdout = s.call["no-wait"].Stdout
		}},
		"recomputing loses a commit":                {HeadGrows, prints("recompute", settled("S1")...)},
		"a recomputed set has two roots":            {SameRoot, prints("after recomputing, elsewhere", settled("twin of R2")...)},
		"an earlier set gets a second root":         {SameRoot, prints("not yet recomputed", settled("twin of S1")...)},
		"a set has three roots":                     {SameRoot, prints("not yet recomputed", settled("twin")...)},
		"the log lacks a recomputation":             {Listed, prints("later log", strings.Replace(laterLog, `{"message":"`+requestMessage+`"},`, "", 1))},
		"an upgrade drops a tag":                    {Upgrades, func(s *story) { s.Notes = []history.Note{{Kind: history.Changed}} }},
		"an answer is cut short after a total loss": {Snapshot, func(s *story) { s.destroyAfter("commit a"); prints("all", cod)(s) }},
		"a root is stale before a total loss":       {Fresh, func(s *story) { s.destroyAfter("merge"); prints("second sync", settled("stale")...)(s) }},
		"peers end apart":                           {Converges, prints("end of one", settled("twin")...)},
		"a peer doesn't survive a restart":          {Recovers, func(s *story) { s.Notes = []history.Note{{Kind: history.Trouble}} }},
	} {
		s := honest()
		lie.tell(s)
		got := Check(&s.History, 0).Violations
		if !slices.ContainsFunc(got, func(v Violation) bool { return v.Promise == lie.promise }) {
			t.Errorf("%s: want promise %d broken, got %v", name, lie.promise, got)
		}
	}
}
