package judge

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"tidewater/tools/checker/history"
)

// This file judges drills, whose calls say how they must end, and times calls against their timeouts.

// overrun is how long after its timeout a call that gets nowhere may end.
const overrun = 1500 * time.Millisecond

// checkTime fails a call that is known to be stuck, and outlives its timeout. Any other that exits 3
// so late is only counted: it may have made progress first, which can't be seen from outside.
func (j *judge) checkTime(c *history.Call) {
	took := c.End.Sub(c.Start)
	late := c.Timeout > 0 && took > c.Timeout+overrun
	switch stuck := c.Want != nil && c.Want.Stuck; {
	case stuck && late:
		j.fail(Statuses, fmt.Sprintf("a call that could get nowhere took %.1f s, with a timeout of %v", took.Seconds(), c.Timeout), c)
	case stuck:
		j.Counts["calls that could get nowhere ended in time"]++
	case c.Exit == 3 && late:
		j.Counts["calls exited 3 over 1.5 s after their timeouts, perhaps after some progress"]++
	}
}

func checkDrill(h *history.History, reports map[*history.Call]history.Report) Verdict {
	j := newJudge(nil, reports, share{})
	j.readNotes(h.Notes)
	for _, c := range h.Calls {
		j.checkStatus(c)
		j.checkTime(c)
		if c.Want != nil {
			if wrong := j.unmet(c); wrong != "" {
				j.fail(Promise(c.Want.Promise), wrong+", although "+c.Want.Why, c)
			}
		}
	}
	return j.Verdict
}

// unmet says how a call falls short of what is wanted, if it does.
func (j *judge) unmet(c *history.Call) string {
	w, took := c.Want, c.End.Sub(c.Start)
	says, err := regexp.MatchString(w.Says, c.Stderr)
	switch {
	case !slices.Contains(w.Exits, c.Exit):
		return fmt.Sprintf("a call exited %d and not one of %v", c.Exit, w.Exits)
	case w.Within > 0 && took > w.Within:
		return fmt.Sprintf("a call took %.1f s and not %v at most", took.Seconds(), w.Within)
	case w.Never != "" && strings.Contains(strings.Join(c.Stdout, "\n"), w.Never):
		return "a call printed " + w.Never
	case c.Exit != 0 && (!says || err != nil):
		return "an error doesn't say " + w.Says
	case c.Exit != 0 && c.Exit != 3 && !strings.Contains(c.Stderr, w.UnlessUnreachable):
		return "a refusal doesn't say " + w.UnlessUnreachable
	case c.Exit != 0 || w.Lines == nil:
		return ""
	}
	surplus := map[string]int{}
	for _, line := range c.Stdout {
		if c.Args[0] == "conflicts" {
			line = briefConflict(line)
		}
		surplus[canonical(line)]++
	}
	for _, line := range w.Lines {
		if surplus[canonical(line)]--; surplus[canonical(line)] < 0 {
			return fmt.Sprintf("an answer of %d lines, for %d, lacks %.300s", len(c.Stdout), len(w.Lines), line)
		}
	}
	for line, n := range surplus {
		if n > 0 {
			return fmt.Sprintf("an answer adds %.300s", line)
		}
	}
	j.Records += len(w.Lines)
	return ""
}

// canonical sorts the keys of a line of JSON, and leaves any other as it is.
func canonical(line string) string {
	var value any
	decoder := json.NewDecoder(strings.NewReader(line))
	if decoder.UseNumber(); !json.Valid([]byte(line)) || decoder.Decode(&value) != nil {
		return line
	}
	sorted, _ := json.Marshal(value) // what was decoded can be encoded
	return string(sorted)
}

func briefConflict(line string) string {
	var c struct {
		ID, Field string
		Values    []struct{ Value json.RawMessage }
	}
	json.Unmarshal([]byte(line), &c) // garbage is a conflict that nobody wants
	var values []string
	for _, v := range c.Values {
		values = append(values, string(v.Value))
	}
	slices.Sort(values)
	return strings.Join(append([]string{c.ID, c.Field}, values...), " ")
}
