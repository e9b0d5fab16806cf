//go:build linux

package scale

import (
	"errors"
	"flag"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

const tiny = `--machines 5 --stations 3 --boats 2 --records 12000 --segment-bits 9 --load-over 0 --idle 10ms
	--ageing 2 --calls 2 --small 1 --burst 1 --every 200ms --spread 0 --edits 200 --results 200 --small-edits 20 --small-results 50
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
	r, err := readRecord(filepath.Join(dir, "journal.ndjson"))
	if err != nil {
		t.Fatal(err)
	}
	var report strings.Builder
	r.summarize().print(&report, regexp.MustCompile("^$"))
	for _, want := range []string{
		"large calls that ended well: 2 (at least 2: met)", "survey, p99 of time - 1.5 F", "scattered with FILTERS, p99 of time - 1.5 F",
		"most up over 1.5 U + 1 MB: NOT MEASURED", "MB between stations until the root", "station CPU over that at a tenth of the records",
	} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &report)
		}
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
		{"lacks the boat's own voyage", func(r *record) { find(r, "calls", kindSmall).Root = find(r, "lone-survey", kindSurvey).Root }},
		{"was called fresh", func(r *record) {
			c := find(r, "herd-different", kindHerd)
			c.Root, c.Began = find(r, "lone-survey", kindSurvey).Root, c.Began.Add(time.Second)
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

func startBoard(t *testing.T, journal string) client {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- serveBoard(t.Context(), l, journal) }()
	t.Cleanup(func() { <-served })
	return newClient(l.Addr().String())
}

func TestOtherBoatsLoadTheRecordsOfAMachineThatDied(t *testing.T) {
	ctx, dir, s := t.Context(), t.TempDir(), new(script)
	fs := flag.NewFlagSet("", flag.PanicOnError)
	s.addFlags(fs)
	stations := fs.Int("stations", 0, "")
	fs.Parse(strings.Fields(tiny))
	binary, err := fleet.Build(ctx, dir)
	ports, noPorts := freePorts(*stations)
	if err := errors.Join(err, noPorts); err != nil {
		t.Fatal(err)
	}
	journal := filepath.Join(dir, "journal")
	// Each take has a new board, which has never heard of the dead and so doesn't wait for them.
	take := func(name, phases string, living int) {
		s.Take, s.Phases = name, phases
		board := startBoard(t, journal)
		if living < s.Machines {
			board.meet(ctx, arrival{Name: name + "/start"})
		}
		machines := localMachines(s, ports, binary, dir, board.addr)[:living]
		for _, m := range machines {
			board.ask(ctx, "/alive", m.Index, new(bool))
		}
		var g errgroup.Group
		for _, m := range machines {
			t.Cleanup(func() { m.down(ctx) })
			g.Go(func() error { return m.run(ctx) })
		}
		if err := g.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	take("1", "up", s.Machines)
	take("2", "load,end", s.Machines-1)
	r, err := readRecord(journal)
	if err != nil {
		t.Fatal(err)
	}
	v, err := r.judge()
	if want := s.Records + 4; err != nil || v.Ends[0].Verified != want { // with a marker for each boat's slice
		t.Errorf("want %d records at the end, but got %+v, %v", want, v, err)
	}
}

func TestVoyagesCorrectOnlyWhatIsLoadedAndNoRecordTwice(t *testing.T) {
	w, err := data{Seed: 1, Records: 400_003, RandomIDs: 50}.worlds()
	if err != nil {
		t.Fatal(err)
	}
	c := w.catalogue([]wave{
		{Count: 3, Tenth: true}, {Count: 4, Edits: 2000, Scattered: 50, Tenth: true},
		{Count: 7}, {Count: 4, Edits: 2000, Scattered: 50, Moves: true}, {Count: 140, Edits: 4000, Scattered: 50},
	})
	uses := make([]int, w.size) // once it is loaded, and once more if it is corrected
	use := func(v voyage, serial int64, want int) {
		if uses[serial]++; uses[serial] != want {
			t.Fatalf("%+v is use %d of record %d, not %d", v, uses[serial], serial, want)
		}
	}
	for _, v := range c.all {
		if v.Edits == 0 {
			w.eachPart(v, func(_ *survey.World, lo, hi int64) {
				for ; lo < hi; lo++ {
					use(v, lo, 1)
				}
			})
			continue
		}
		edits, err := w.edits(v)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range edits.Edits {
			if e.Record.Serial < w.size {
				use(v, e.Record.Serial, 2)
			}
		}
	}
	if slices.Contains(uses, 0) {
		t.Error("a record was never loaded")
	}
}

func TestAGrowingBacklogOrLagIsAMiss(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, grows := range []bool{false, true} {
		r, step := &record{usage: map[string][]usageRow{}}, stepSummary{Name: "1/calls", Start: start}
		for burst := range 6 {
			began, wait := start.Add(time.Duration(burst)*time.Minute+time.Second), 70*time.Second
			if grows {
				wait += time.Duration(burst*burst) * 20 * time.Second
			}
			for range 10 {
				r.calls = append(r.calls, &call{Step: step.Name, Kind: kindSurvey, Began: began, Synced: began.Add(wait)})
			}
			r.usage[step.Name] = append(r.usage[step.Name], usageRow{Gauges: []gauge{{At: began.Unix(), Lag: wait.Seconds()}}, HasLag: true})
		}
		step.addMinutes(r, time.Minute)
		var report strings.Builder
		step.printMinutes(&report, 6)
		if want := map[bool]int{true: 2}[grows]; strings.Count(report.String(), "MISSED") != want {
			t.Errorf("want %d misses in:\n%s", want, &report)
		}
	}
}

func TestABarrierDoesNotWaitForTheDead(t *testing.T) {
	ctx, c := t.Context(), startBoard(t, filepath.Join(t.TempDir(), "journal"))
	for _, a := range []arrival{
		{Name: "silent", Of: 2, Until: time.Now().Add(time.Hour)},
		{Name: "too slow", Of: 2, Until: time.Now(), Silence: forever},
	} {
		closed, err := c.meet(ctx, a)
		a.Machine = 1
		if late, _ := c.meet(ctx, a); err != nil || !late.At.Equal(closed.At) {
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
	c := w.catalogue([]wave{
		{Count: 2, Edits: s.Edits, Scattered: 50, Tenth: true}, {Count: s.Calls + s.FaultCalls + 2, Edits: s.Edits, Scattered: s.ScatteredCalls},
		{Count: s.Small, Edits: s.SmallEdits, Scattered: s.ScatteredCalls}, {Count: s.Ageing, Edits: ageingEdits},
	})
	if c.surveyPlots > w.survey.Records-w.tenth.survey.Records || c.scatteredPlots > s.Records-w.survey.Records {
		t.Errorf("the plots take %d and %d records, more than there are", c.surveyPlots, c.scatteredPlots)
	}
}
