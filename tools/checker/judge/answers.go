package judge

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/tools/checker/history"
)

// checkAnswers holds everything that was read against the model. It reports at most one
// wrong record for each call.
func (j *judge) checkAnswers() {
	for _, c := range j.calls {
		if c.Exit != 0 && !(c.Args[0] == "get" && strings.Contains(c.Stderr, "no such record")) {
			continue
		}
		switch c.Args[0] {
		case "query":
			j.checkQuery(c)
		case "get":
			j.checkGet(c)
		case "conflicts":
			j.checkConflicts(c)
		case "diff":
			j.checkDiff(c)
		}
	}
	// All checks take a few records in turn, which stay in the processor's cache meanwhile.
	for records := range slices.Chunk(j.sorted, 128) {
		j.later = slices.DeleteFunc(j.later, func(check func([]*record) bool) bool { return check(records) })
	}
}

// at returns the commits of a root at which something was read, or nil.
func (j *judge) at(root string) set {
	if j.holds[root] == nil {
		j.Unread++
	}
	return j.holds[root]
}

type fit struct {
	line string
	view *view
}

// misfit says what is wrong with a printed record, if anything, and learns from the values
// that it shows which commits beat which.
func (j *judge) misfit(line string, s set) string {
	d := j.doc(line)
	v := j.records[d.id].at(s)
	if v.unsure {
		j.Unsure++
		return ""
	}
	j.Records++
	if j.fitted[fit{line, v}] {
		return ""
	}
	if !v.live {
		return fmt.Sprintf("record %q doesn't exist at this root: %.200s", d.id, line)
	}
	for field, value := range d.values {
		if v.fields[field] == nil || field == deleted || value == null {
			return fmt.Sprintf("record %q shows %s=%.80s, which it doesn't have", d.id, field, value)
		}
	}
	for field, versions := range v.fields {
		if field != deleted && !j.shows(versions, d.value(field)) {
			return fmt.Sprintf("record %q shows %s=%.80s, which isn't the winner among %s", d.id, field, d.value(field), describe(versions))
		}
	}
	j.fitted[fit{line, v}] = true
	return ""
}

func (j *judge) shows(versions []version, value string) bool {
	winners := slices.DeleteFunc(slices.Clone(versions), func(x version) bool { return x.value != value })
	if len(winners) != 1 {
		return len(winners) > 1
	}
	return !slices.ContainsFunc(versions, func(x version) bool {
		return x.by != winners[0].by && !x.mayBeGone && !j.ranking.learn(winners[0].by, x.by)
	})
}

func describe(versions []version) string {
	var parts []string
	for _, x := range versions {
		parts = append(parts, fmt.Sprintf("%.80s by %s", x.value, x.by.name))
	}
	return "[" + strings.Join(parts, ", ") + "]"
}

func counts(c *history.Call) bool { return slices.Contains(c.Args, "--count") }

func (j *judge) checkQuery(c *history.Call) {
	root := j.reports[c].Root
	if asked, ok := c.Flag("root"); ok && asked != root && j.number == 0 {
		j.fail(Snapshot, "a query used another root than the one asked for", c)
	}
	s, f, printed := j.at(root), parseFilter(c), map[string]bool{}
	if s == nil || counts(c) {
		return
	}
	for _, line := range j.stdout[c] {
		d := j.doc(line)
		wrong := j.misfit(line, s)
		if printed[d.id] {
			wrong = fmt.Sprintf("record %q is printed twice", d.id)
		} else if !f.spans(d.id) || !f.passes(func(field string) []string { return []string{d.value(field)} }) {
			wrong = fmt.Sprintf("a record doesn't match the filter: %.300s", line)
		}
		if wrong != "" {
			j.fail(Snapshot, wrong, c)
			return
		}
		printed[d.id] = true
	}
	j.later = append(j.later, func(records []*record) (done bool) {
		start, _ := slices.BinarySearchFunc(records, f.idFrom, func(r *record, id string) int { return strings.Compare(r.id, id) })
		for _, r := range records[start:] {
			if !f.spans(r.id) {
				return true
			}
			if v := r.at(s); j.surelyMatches(v, f) && !printed[r.id] {
				j.fail(Snapshot, fmt.Sprintf("an answer of %d records lacks %q, last written by %s", len(c.Stdout), r.id, describe(v.fields[deleted])), c)
				return true
			}
		}
		return false
	})
}

func (j *judge) surelyMatches(v *view, f filter) bool {
	return v.live && f.passes(func(field string) []string { return j.ranking.options(v.fields[field]) })
}

func (j *judge) checkGet(c *history.Call) {
	root, _ := c.Flag("root")
	if s := j.at(root); s != nil && shareOf(strconv.Quote(c.Operands()[0])) == j.number {
		if wrong := j.misfitSide(c.Operands()[0], strings.Join(c.Stdout, "\n"), s); wrong != "" {
			j.fail(Snapshot, wrong, c)
		}
	}
}

// compareAnswers needs no model: one filter at one root has one answer, by index or by scan.
func (j *judge) compareAnswers() {
	first := map[string]*history.Call{}
	for _, c := range j.calls {
		if c.Args[0] != "query" || c.Exit != 0 {
			continue
		}
		filters := slices.DeleteFunc(slices.Clone(c.Args), func(a string) bool {
			return a == "--scan" || a == "--stream" || a == "--count" || strings.HasPrefix(a, "--root=")
		})
		key := j.reports[c].Root + strings.Join(filters, " ")
		if other := first[key]; counts(c) {
			if other != nil {
				j.checkCount(c, other)
			}
		} else if other == nil {
			first[key] = c
		} else if !slices.Equal(slices.Sorted(slices.Values(c.Stdout)), slices.Sorted(slices.Values(other.Stdout))) {
			j.fail(IndexIsScan, fmt.Sprintf("one filter at one root has two answers, of %d and %d records", len(other.Stdout), len(c.Stdout)), other, c)
		}
	}
}

type conflict struct {
	ID, Field string
	Values    []struct {
		Value json.RawMessage
		Time  time.Time
	}
	garbled bool
	fits    map[*view]bool // with which it has been found to agree
}

func (j *judge) conflict(line string) *conflict {
	c := j.conflicts[line]
	if c == nil {
		c = &conflict{fits: map[*view]bool{}}
		c.garbled = json.Unmarshal([]byte(line), c) != nil
		j.conflicts[line] = c
	}
	return c
}

func (j *judge) checkConflicts(c *history.Call) {
	root, _ := c.Flag("root")
	s, printed := j.at(root), map[[2]string]bool{}
	if s == nil {
		return
	}
	for _, line := range j.stdout[c] {
		got := j.conflict(line)
		v, key := j.records[got.ID].at(s), [2]string{got.ID, got.Field}
		if v.unsure {
			j.Unsure++
			continue
		}
		if got.garbled || printed[key] || !v.live || !got.fits[v] && !j.sameConflict(got, v) {
			j.fail(Conflicts, fmt.Sprintf("the conflict %.600s should be %s, ranked as shown elsewhere", line, describe(v.fields[got.Field])), c)
			return
		}
		printed[key], got.fits[v] = true, true
		j.ConflictLines++
	}
	for _, r := range j.sorted {
		if len(r.edits) == 1 {
			continue
		}
		id, v := r.id, r.at(s)
		for field, versions := range v.fields {
			if v.live && v.differs(field) && !printed[[2]string{id, field}] {
				j.fail(Conflicts, fmt.Sprintf("no conflict is listed for %s of %q: %s", field, id, describe(versions)), c)
				return
			}
		}
	}
}

// sameConflict compares the values, and learns the order of their commits from their times.
func (j *judge) sameConflict(got *conflict, v *view) bool {
	versions, omitted := v.fields[got.Field], v.omitted[got.Field]
	writers, times := map[string][]*commit{}, map[string]time.Time{}
	for _, x := range versions {
		writers[x.value] = append(writers[x.value], x.by)
	}
	for _, x := range got.Values {
		times[string(x.Value)] = x.Time
	}
	isListed := func(value string) bool { _, is := times[value]; return is }
	if len(times) < 2 || omitted && !isListed(null) || !eachHasOne(versions, isListed) {
		return false
	}
	for value := range times {
		if writers[value] == nil && !(v.mayOmit[got.Field] && value == null) {
			return false
		}
	}
	maps.DeleteFunc(writers, func(value string, _ []*commit) bool { return !isListed(value) || v.mayOmit[got.Field] && value == null })
	for a, as := range writers {
		for b, bs := range writers {
			if len(as) == 1 && len(bs) == 1 && times[a].After(times[b]) && !j.ranking.learn(as[0], bs[0]) {
				return false
			}
		}
	}
	return true
}

func (j *judge) checkDiff(c *history.Call) {
	a, b, printed := j.at(c.Operands()[0]), j.at(c.Operands()[1]), map[string]bool{}
	if a == nil || b == nil {
		return
	}
	for _, line := range j.stdout[c] {
		var got struct {
			ID            string
			Before, After json.RawMessage
		}
		err := json.Unmarshal([]byte(line), &got)
		wrong := j.misfitSide(got.ID, string(got.Before), a) + j.misfitSide(got.ID, string(got.After), b)
		if err != nil || printed[got.ID] || maps.Equal(j.doc(string(got.Before)).values, j.doc(string(got.After)).values) {
			wrong = fmt.Sprintf("a line is repeated or is no change: %.300s", line)
		}
		if wrong != "" {
			j.fail(Diff, wrong, c)
			return
		}
		printed[got.ID] = true
	}
	j.later = append(j.later, func(records []*record) (done bool) {
		for _, r := range records {
			if !printed[r.id] && j.surelyChanged(r.at(a), r.at(b)) {
				j.fail(Diff, fmt.Sprintf("a diff lacks %q", r.id), c)
				return true
			}
		}
		return false
	})
}

func (j *judge) misfitSide(id, line string, s set) string {
	switch absent := line == "" || line == null; {
	case absent && j.records[id].at(s).live:
		return fmt.Sprintf("record %q is shown as absent. ", id)
	case absent:
		return ""
	case j.doc(line).id != id:
		return fmt.Sprintf("the line for %q shows another record. ", id)
	}
	return j.misfit(line, s)
}

func (j *judge) surelyChanged(a, b *view) bool {
	if a == b || a.unsure || b.unsure {
		return false
	}
	if !a.live || !b.live {
		return a.live != b.live
	}
	for _, side := range []*view{a, b} {
		for field := range side.fields {
			before := j.ranking.options(a.fields[field])
			if field != deleted && !slices.ContainsFunc(j.ranking.options(b.fields[field]), func(v string) bool { return slices.Contains(before, v) }) {
				return true
			}
		}
	}
	return false
}
