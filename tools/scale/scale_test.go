//go:build linux

package main

import (
	"context"
	"flag"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const tiny = `--machines 5 --stations 3 --boats 2 --records 6000 --random-ids 30 --segment-bits 9 --load-over 0 --idle 10ms
	--ageing 2 --calls 2 --small 1 --burst 2 --every 200ms --spread 0 --edits 200 --results 200 --small-edits 20 --small-results 50
	--scattered-calls 50 --fault-calls 2 --probes 2 --faults-for 2s --lead 0`

func TestTheScenarioPassesAndItsJudgeCatchesLies(t *testing.T) {
	if _, err := exec.LookPath("zstd"); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	if err := localCommand(t.Context(), append(strings.Fields(tiny), "--dir", dir)); err != nil {
		t.Fatal(err)
	}
	if err := plotCommand(t.Context(), []string{"--out", dir, filepath.Join(dir, "summary.json")}); err != nil {
		t.Error(err)
	}
	find := func(r *record, step, kind string) *call {
		return r.calls[slices.IndexFunc(r.calls, func(c *call) bool { return c.Step == "1/"+step && c.Kind == kind })]
	}
	for _, lie := range []struct {
		caught string
		tell   func(*record)
	}{
		{"has the tally", func(r *record) { find(r, "calls", kindScattered).Answer.Sum++ }},
		{"has the tally", func(r *record) { find(r, "herd-same", kindHerd).Answer.Records-- }},
		{"lacks the boat's own voyage", func(r *record) { find(r, "calls", kindSmall).Root = find(r, "lone", kindSurvey).Root }},
		{"was called fresh", func(r *record) {
			c := find(r, "herd-different", kindHerd)
			c.Root, c.Began = find(r, "lone", kindSurvey).Root, c.Began.Add(time.Second)
		}},
		{"6 of 7 peers", func(r *record) { r.ends[0].Root = "another" }},
		{"or its log lacks", func(r *record) { find(r, "faults", kindSurvey).Commit = "lost" }},
		{"verify counted", func(r *record) {
			r.audits[slices.IndexFunc(r.audits, func(a audit) bool { return a.Check == auditVerify })].Records--
		}},
		{"promise 2", func(r *record) { // two settled roots with the same commits
			last := r.ends[0].Root
			twin := strings.Repeat("0", len(last))
			r.histories[0].text = strings.ReplaceAll(r.histories[0].text, last, twin)
			r.roots = append(r.roots, rootRow{twin, r.roots[slices.IndexFunc(r.roots, func(row rootRow) bool { return row.Root == last })].Holds})
		}},
		{"promise", func(r *record) { r.histories = r.histories[:1] }},
	} {
		r, err := readRecord(filepath.Join(dir, "journal.ndjson"))
		if err != nil {
			t.Fatal(err)
		}
		lie.tell(r)
		v, err := r.judge()
		if err != nil || !strings.Contains(strings.Join(v.Violations, "\n"), lie.caught) {
			t.Errorf("want a violation with %q, but got %q, %v", lie.caught, v.Violations, err)
		}
	}
}

func TestABarrierDoesNotWaitForTheDead(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	journal, served := filepath.Join(t.TempDir(), "journal"), make(chan error)
	go func() { served <- serveBoard(ctx, l, journal) }()
	defer func() { cancel(); <-served }()
	c := newClient(l.Addr().String())
	for _, a := range []arrival{
		{Name: "silent", Of: 2, Until: time.Now().Add(time.Hour)},
		{Name: "too slow", Of: 2, Until: time.Now(), Strict: true},
	} {
		closed, err := c.meet(ctx, a)
		a.Machine = 1
		if late, _ := c.meet(ctx, a); err != nil || !late.Equal(closed) {
			t.Errorf("%s: it closed at %v (%v), but a late machine was told %v", a.Name, closed, err, late)
		}
	}
}

func TestAtFullSizeEveryCallHasItsBoatAndItsPlot(t *testing.T) {
	s := new(script)
	s.addFlags(flag.NewFlagSet("", flag.PanicOnError))
	places := make([]place, s.Machines)
	for i := range places {
		places[i] = place{Index: i, Site: string(rune('a' + i/250)), Station: i%4 == 0}
	}
	l := newLayout(places, s)
	large, small, rest := l.cast(s.Calls, s.Small, "b")
	machines := map[int]bool{}
	for _, b := range large {
		machines[b.machine] = true
	}
	if len(machines) != s.Calls || len(small) != s.Small || len(rest) < s.Ageing || slices.ContainsFunc(small, func(b berth) bool { return machines[b.machine] }) {
		t.Errorf("%d machines have large calls, %d boats small ones, and %d are left", len(machines), len(small), len(rest))
	}
	w, err := s.worlds()
	if err != nil {
		t.Fatal(err)
	}
	c := w.catalogue([]wave{{"large", s.Calls + s.FaultCalls + 1, s.Edits, s.ScatteredCalls}, {"small", s.Small, s.SmallEdits, s.ScatteredCalls}, {"ageing", s.Ageing, ageingEdits, 0}})
	if c.surveyPlots > w.survey.Records || c.scatteredPlots > s.Records-w.survey.Records {
		t.Errorf("the plots take %d and %d records, more than there are", c.surveyPlots, c.scatteredPlots)
	}
}
