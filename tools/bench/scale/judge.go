//go:build linux

package scale

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"tidewater/tools/checker/history"
	promises "tidewater/tools/checker/judge"
)

// clockSlack is how far the machines' clocks may disagree.
const clockSlack = 250 * time.Millisecond

// A verdict says what was checked, and what was wrong.
type verdict struct {
	Violations []string `json:"violations"`
	// Answers were compared with the model, with Records in all. Unchecked ones lack a tally,
	// or the markers of their root.
	Answers   int   `json:"answers"`
	Records   int64 `json:"records"`
	Unchecked int   `json:"unchecked"`
	// FreshRoots were checked to hold every commit whose fresh sync had ended.
	FreshRoots int              `json:"fresh_roots"`
	Probes     *promises.Totals `json:"probes,omitempty"`
	Ends       []ending         `json:"ends,omitempty"`
}

// An ending is the end phase of a take.
type ending struct {
	Take          string  `json:"take"`
	Root          string  `json:"root"`
	Peers         int     `json:"peers_at_root"`
	Verified      int64   `json:"verified_records"`
	VerifySeconds float64 `json:"verify_s"`
	Command       string  `json:"verify_command"`
	LogSeconds    float64 `json:"log_s"`
	Acknowledged  int     `json:"acknowledged_commits"`
	Logged        int     `json:"logged_commits"`
}

type judge struct {
	*record
	verdict
	model  *model
	probes *history.History
	holds  map[string]rootRow
}

func (j *judge) fail(format string, args ...any) {
	j.Violations = append(j.Violations, fmt.Sprintf(format, args...))
}

// judge checks the record, and shares no code with the product.
func (r *record) judge() (*verdict, error) {
	w, err := r.layout.Data.worlds()
	if err != nil {
		return nil, err
	}
	j := &judge{record: r, holds: map[string]rootRow{}}
	c, made := w.catalogue(r.waves), rootRow{}
	for _, row := range r.roots {
		made = made.with(row)
	}
	for _, call := range r.calls { // the roots alone would excuse a voyage that they all lack
		if call.Commit != "" {
			made = made.with(rootRow{Holds: append(make([]byte, call.Voyage/8), 1<<(call.Voyage%8))})
		}
	}
	if j.model, err = newModel(c, r.calls, made); err != nil {
		return nil, err
	}
	if j.probes, err = loadProbes(r.histories); err != nil {
		return nil, err
	}
	for _, row := range r.roots {
		if other, read := j.holds[row.Root]; read && !bytes.Equal(other.Holds, row.Holds) {
			j.fail("two peers read different markers at %s", row.Root)
		}
		j.holds[row.Root] = row
		j.checkOrder(c, row, made)
	}
	for _, c := range r.calls {
		j.checkCall(c)
	}
	for _, step := range r.steps {
		if _, over := r.barriers[step+"/end"]; over && step == takeOf(step)+"/verify" {
			j.checkEnd(takeOf(step))
		}
	}
	for i, h := range r.histories {
		if !slices.ContainsFunc(r.histories[i+1:], func(later probeHistory) bool { return later.step == h.step }) {
			probes, err := loadProbes(r.histories[:i+1])
			if err != nil {
				return nil, err
			}
			j.checkProbes(probes, h.step)
		}
	}
	return &j.verdict, nil
}

// checkOrder checks that a root with a boat's voyage has those that the boat made on that plot before.
func (j *judge) checkOrder(c *catalogue, root, made rootRow) {
	for _, v := range c.all {
		for _, n := range v.Earlier {
			if root.has(v.Number) && made.has(n) && !root.has(n) {
				j.fail("%s holds voyage %d without the same boat's earlier voyage %d", root.Root, v.Number, n)
				return
			}
		}
	}
}

func (j *judge) checkCall(c *call) {
	root, read := j.holds[c.Root]
	if c.Answered && (!read || c.Answer == nil) {
		j.Unchecked++
	}
	if !read {
		return
	}
	if c.Commit != "" && !root.has(c.Voyage) {
		j.fail("%s on %s: sync returned %s, which lacks the boat's own voyage %d", c.Step, c.Boat, c.Root, c.Voyage)
	}
	if c.Answer != nil {
		j.Answers, j.Records = j.Answers+1, j.Records+c.Answer.Records
		if want := j.model.answer(c.Filter, root); *c.Answer != want {
			j.fail("%s on %s: the answer to %q at %s has the tally %v, not %v", c.Step, c.Boat, c.Filter.Args(), c.Root, *c.Answer, want)
		}
	}
	if !c.Fresh {
		return
	}
	j.FreshRoots++
	for _, earlier := range j.calls {
		if earlier.Commit != "" && earlier.Fresh && !root.has(earlier.Voyage) && earlier.Synced.Add(clockSlack).Before(c.Began) {
			j.fail("%s on %s: %s was called fresh, but lacks voyage %d, which %s had synced", c.Step, c.Boat, c.Root, earlier.Voyage, earlier.Boat)
			return
		}
	}
}

func (j *judge) checkEnd(take string) {
	e, at, audits := ending{Take: take}, map[string]int{}, map[string]audit{}
	for _, row := range j.ends {
		if row.Take == take && row.Settled {
			if at[row.Root]++; at[row.Root] > e.Peers {
				e.Root, e.Peers = row.Root, at[row.Root]
			}
		}
	}
	if peers := len(j.layout.Stations) + len(j.layout.Harbours)*j.layout.Boats; e.Peers != peers {
		j.fail("take %s: %d of %d peers ended at %s; there were %d settled roots", take, e.Peers, peers, e.Root, len(at))
	}
	for _, a := range j.audits {
		if a.Take == take && a.Root == e.Root {
			audits[a.Check] = a
		}
	}
	for _, check := range []string{auditVerify, auditLog, auditOthers} {
		if audits[check].Check == "" {
			j.fail("take %s: the check %q of the last root did not pass", take, check)
		}
	}
	root, read := j.holds[e.Root]
	e.Verified, e.VerifySeconds = audits[auditVerify].Records, audits[auditVerify].Seconds
	e.Command, e.LogSeconds = audits[auditVerify].Command, audits[auditLog].Seconds
	if want := j.model.records(root) + audits[auditOthers].Records; read && e.Verified > 0 && e.Verified != want {
		j.fail("take %s: verify counted %d records, but there must be %d", take, e.Verified, want)
	}
	j.checkLogged(&e, audits[auditLog].Tips)
	j.checkProbesLogged(take, audits[auditLog].Tips)
	j.Ends = append(j.Ends, e)
}

// checkLogged looks for every commit that had been acknowledged in the markers and the log of a
// last root. The log names each writer's latest commit, which stands for the boat's earlier ones.
func (j *judge) checkLogged(e *ending, tips []string) {
	isTip, root, ended := map[string]bool{}, j.holds[e.Root], j.barriers[e.Take+"/verify/begin"].At
	for _, tip := range tips {
		isTip[tip] = true
	}
	probed := map[string]time.Time{} // by boat: when, as a probe, it made a commit that is a tip
	for _, c := range j.probes.Calls {
		if c.Args[0] == "commit" && isTip[c.Report().Root] {
			probed[c.Disk] = c.Start
		}
	}
	logged := map[string]bool{} // by boat: one of its later commits is a tip
	for _, c := range slices.Backward(j.calls) {
		if c.Commit == "" || j.barriers[takeOf(c.Step)+"/start"].At.After(ended) {
			continue
		}
		logged[c.Boat] = logged[c.Boat] || isTip[c.Commit] || probed[c.Boat].After(j.barriers[c.Step+"/begin"].At)
		if e.Acknowledged++; logged[c.Boat] && root.has(c.Voyage) {
			e.Logged++
		} else {
			j.fail("take %s: the last root or its log lacks %s, voyage %d of %s", e.Take, c.Commit, c.Voyage, c.Boat)
		}
	}
}

// checkProbesLogged looks for the probes' commits in the log of a last root, as other phases may have followed their last reads.
func (j *judge) checkProbesLogged(take string, tips []string) {
	ended := j.barriers[take+"/verify/begin"].At
	loggedTo := map[string]time.Time{} // by boat: when it began the latest commit that is a tip, or may be
	note := func(boat string, at time.Time) {
		if at.After(loggedTo[boat]) && at.Before(ended) {
			loggedTo[boat] = at
		}
	}
	for _, c := range j.calls {
		if slices.Contains(tips, c.Commit) {
			note(c.Boat, j.barriers[c.Step+"/begin"].At)
		}
	}
	commits := slices.DeleteFunc(slices.Clone(j.probes.Calls), func(c *history.Call) bool { return c.Args[0] != "commit" })
	for _, c := range commits {
		if c.Exit != 0 || slices.Contains(tips, c.Report().Root) {
			note(c.Disk, c.Start)
		}
	}
	for _, c := range commits {
		if c.Start.After(loggedTo[c.Disk]) && c.Start.Before(ended) {
			j.fail("take %s: the last root's log lacks the probe's commit %s of %s", take, c.Report().Root, c.Disk)
			return
		}
	}
}

// loadProbes reads the probes' histories as one.
func loadProbes(histories []probeHistory) (*history.History, error) {
	dir, err := os.MkdirTemp("", "scale")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var paths []string
	for i, h := range histories {
		paths = append(paths, filepath.Join(dir, strconv.Itoa(i)))
		if err := os.WriteFile(paths[i], []byte(h.text), 0o644); err != nil {
			return nil, err
		}
	}
	return history.Load(paths...)
}

// checkProbes hands the probes' history, up to the end of a step, to the promise checker's judge.
func (j *judge) checkProbes(h *history.History, step string) {
	// The records of earlier steps are still there, but those steps' roots were not the last.
	last := j.barriers[step+"/begin"].At
	for _, c := range h.Calls {
		c.Final = c.Final && c.Start.After(last)
	}
	// Roots with the same probes' commits may differ, but only by holding other voyages.
	h.Foreign = map[string]string{}
	for root, row := range j.holds {
		h.Foreign[root] = string(row.Holds)
	}
	v := promises.Check(h, clockSlack)
	for _, violation := range v.Violations {
		if text := fmt.Sprintf("promise %d: %s", violation.Promise, violation.Text); !slices.Contains(j.Violations, text) {
			j.fail("%s", text)
		}
	}
	j.Probes = &v.Totals
}
