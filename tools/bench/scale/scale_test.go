//go:build linux

package scale

import (
	"errors"
	"flag"
	"net"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/survey"
)

const tiny = `--machines 5 --stations 3 --boats 3 --records 12000 --segment-bits 9 --load-over 0 --idle 10ms
	--ageing 2 --small 1 --burst 2 --minute 1s --spread 0 --edits 200 --results 200 --small-edits 20 --small-results 50
	--scattered-calls 50 --probes 2 --faults-for 2s --fault-after 0 --lead 0 --rate 2 --steady-for 4s --turnaround 1s --giants 1 --hot 50
	--phases up,tenth,load,lone,idle,burst,filters,power,move,slow,silent,cut,steady,herd,herd-many,end`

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
	r.printAccounts(&report, r.summarize())
	for _, want := range []string{
		"calls that ended well: 3 (at least 3: met)", "the slowest large call, s: ", "1 scattered with FILTERS", "wait for the root",
		"stations that the fault struck: 1 (at least 1: met)", "stations that the fault struck: 0 (at least 1: MISSED)", "epochs settled",
		"calls really offered a minute", "1 giant", "Where the time of 1/load went", "Where the time of 1/herd went", "| Boats, in a call |", "| `sync` |",
		"most up over 1.5 U + 1 MB: NOT MEASURED", "MB between stations until the root", "station CPU over that at a tenth of the records",
	} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("the report lacks %q:\n%s", want, &report)
		}
	}
	find := func(r *record, step, kind string) *call {
		return r.calls[slices.IndexFunc(r.calls, func(c *call) bool { return c.Step == "1/"+step && c.Kind == kind })]
	}
	forget := func(r *record, voyage int) { // at the last root
		for _, row := range r.roots {
			if row.Root == r.ends[0].Root {
				row.Holds[voyage/8] &^= 1 << (voyage % 8)
			}
		}
	}
	for _, lie := range []struct {
		caught string
		tell   func(*record)
	}{
		{"has the tally", func(r *record) { find(r, "burst", kindScattered).Answer.Sum++ }},
		{"has the tally", func(r *record) { find(r, "herd", kindHerd).Answer.Records-- }},
		{"has the tally", func(r *record) { find(r, "steady", kindSurvey).Answer.Sum++ }},
		{"has the tally", func(r *record) { find(r, "steady", kindGiant).Answer.Records++ }},
		{"without the same boat's earlier voyage", func(r *record) { forget(r, find(r, "burst", kindSurvey).Voyage) }},
		{"or its log lacks", func(r *record) { forget(r, find(r, "power", kindSurvey).Voyage) }},
		{"lacks the boat's own voyage", func(r *record) { find(r, "burst", kindSmall).Root = find(r, "lone-survey", kindSurvey).Root }},
		{"was called fresh", func(r *record) {
			c := find(r, "herd-many", kindHerd)
			c.Root, c.Began = find(r, "lone-survey", kindSurvey).Root, c.Began.Add(time.Second)
		}},
		{"8 of 9 peers", func(r *record) { r.ends[0].Root = "another" }},
		{"or its log lacks", func(r *record) {
			boat := find(r, "power", kindSurvey).Boat
			for _, c := range slices.Backward(r.calls) { // its earlier ones are not named in the log
				if c.Boat == boat && c.Commit != "" {
					c.Commit = "lost"
					break
				}
			}
		}},
		{"without the same boat's earlier voyage", func(r *record) { // at every root
			for _, row := range r.roots {
				if voyage := find(r, "burst", kindSurvey).Voyage; row.has(voyage) {
					row.Holds[voyage/8] &^= 1 << (voyage % 8)
				}
			}
		}},
		{"lacks the probe's commit", func(r *record) {
			r.audits[slices.IndexFunc(r.audits, func(a audit) bool { return a.Check == auditLog })].Tips = nil
		}},
		{"has no final root", func(r *record) { // after the first fault, although it has after the last
			for i, h := range r.histories {
				if h.step == r.histories[0].step {
					r.histories[i].text = strings.ReplaceAll(h.text, `"final":true`, `"final":false`)
				}
			}
		}},
		{"verify counted", func(r *record) {
			r.audits[slices.IndexFunc(r.audits, func(a audit) bool { return a.Check == auditVerify })].Records--
		}},
		{"promise 2", func(r *record) { // two settled roots with the same commits
			last, probe := "", &r.histories[len(r.histories)-1]
			probes, _ := loadProbes(r.histories)
			for _, c := range probes.Calls {
				if c.Final {
					last = c.Report().Root
				}
			}
			twin := strings.Repeat("0", len(last))
			probe.text = strings.ReplaceAll(probe.text, last, twin)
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
	if want := s.Records + 6; err != nil || v.Ends[0].Verified != want { // with a marker for each boat's slice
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

func usualScript(flags string) *script {
	s, fs := new(script), flag.NewFlagSet("", flag.PanicOnError)
	s.addFlags(fs)
	fs.Parse(strings.Fields(flags))
	return s
}

func TestAtFullSizeEveryCallHasItsBoatAndItsPlot(t *testing.T) {
	s := usualScript("--steady-for 10m")
	places := make([]place, s.Machines)
	for i := range places {
		places[i] = place{Index: i, Site: string(rune('a' + i/250)), Station: i%4 == 0}
	}
	l := newLayout(places, s)
	large, small, rest := l.cast(s.Burst, s.Small, "b")
	machines := map[int]bool{}
	for _, b := range large {
		machines[b.machine] = true
	}
	if len(machines) != s.Burst || len(small) != s.Small || len(rest) < s.Ageing || slices.ContainsFunc(small, func(b berth) bool { return machines[b.machine] }) {
		t.Errorf("%d machines have large calls, %d boats small ones, and %d are left", len(machines), len(small), len(rest))
	}
	w, err := s.worlds()
	if err != nil {
		t.Fatal(err)
	}
	c := w.catalogue([]wave{
		{Count: 2, Edits: s.Edits, Scattered: 50, Tenth: true}, {Count: 7 * s.Burst, Edits: s.Edits, Scattered: s.ScatteredCalls, Crew: crew(large)},
		{Count: 7 * s.Small, Edits: s.SmallEdits, Scattered: s.ScatteredCalls}, {Count: s.Ageing, Edits: ageingEdits},
		{Count: s.Giants, Edits: giantEdits * s.Edits},
		{Count: s.steadyCalls(s.SteadyFor), Edits: s.Edits, Scattered: s.ScatteredCalls, Crew: crew(l.berths(l.Harbours)[:s.steadyCalls(s.Turnaround)])},
	})
	if c.surveyPlots > w.survey.Records-w.tenth.survey.Records || c.scatteredPlots > s.Records-w.survey.Records {
		t.Errorf("the plots take %d and %d records, more than there are", c.surveyPlots, c.scatteredPlots)
	}
}

func TestABoatThatReturnsNeverRunsOutOrPatchesWhatIsMissing(t *testing.T) {
	w, err := data{Seed: 1, Records: 100_000, RandomIDs: 50}.worlds()
	if err != nil {
		t.Fatal(err)
	}
	c := w.catalogue([]wave{{Count: 20}, {Unloaded: []int{13, 17}}, {Count: 200, Edits: 2000, Scattered: 50, Hot: 10, Crew: []string{"a", "b"}}})
	missing := map[int64]bool{}
	for _, v := range c.all[20:] {
		edits, err := w.edits(v)
		if err != nil {
			t.Fatal(err)
		}
		corrections := slices.DeleteFunc(edits.Edits, func(e survey.Edit) bool { return e.Record.Serial >= w.size })
		if len(corrections) != w.corrections(v) {
			t.Fatalf("voyage %d has %d corrections, not %d", v.Number, len(corrections), w.corrections(v))
		}
		for _, e := range corrections {
			if _, unloaded := findGap(c.gaps, e.Record.Serial); unloaded || missing[e.Record.Serial] && e.Op != survey.Put {
				t.Fatalf("voyage %d corrects record %d, which is not there", v.Number, e.Record.Serial)
			}
			missing[e.Record.Serial] = e.Op == survey.Delete
		}
	}
}

func TestARunThatIsOutOfTimeStillEndsAndIsJudged(t *testing.T) {
	dir := t.TempDir()
	flags := " --phases up,load,burst,filters,steady,end --budget 20m --minutes burst=1ms,filters=1h,steady=1m --dir "
	if err := localCommand(t.Context(), append(strings.Fields(tiny+flags), dir)); err == nil || !strings.HasPrefix(err.Error(), "0 violations") {
		t.Fatalf("want failures but no violation, and got %v", err)
	}
	r, err := readRecord(filepath.Join(dir, "journal.ndjson"))
	if err != nil {
		t.Fatal(err)
	}
	if v, err := r.judge(); err != nil || len(v.Ends) != 1 || len(r.cuts) != 3 {
		t.Errorf("want an end and three phases cut short, but got %+v, %q and %v", v, r.cuts, err)
	}
}

func TestLateCallsLowerTheOfferedRateAndCountFromWhenTheyWereDue(t *testing.T) {
	step := stepSummary{Name: "1/steady", Start: time.Unix(1e9, 0)}
	r := &record{waves: []wave{{Name: step.Name, Count: 6, Crew: []string{"a", "b"}}}}
	for _, c := range []struct{ freed, due, began int64 }{{0, 0, 0}, {0, 30, 31}, {10, 60, 80}, {200, 90, 210}} {
		at := func(seconds int64) time.Time { return time.Unix(1e9+seconds, 0) }
		r.calls = append(r.calls, &call{Step: step.Name, Kind: kindSurvey, Freed: at(c.freed), Due: at(c.due), Began: at(c.began), Seconds: 10})
	}
	step.addOffer(r, *usualScript("--rate 2"))
	want := offer{Planned: 6, Minutes: 3, Begun: 3, LateByShore: 1, LateByBoats: 1, NeverBegun: 2, FromDue: step.Offer.FromDue}
	if !reflect.DeepEqual(*step.Offer, want) || want.FromDue.Max != 130 {
		t.Errorf("got %+v", step.Offer)
	}
}

func TestASuspicionIsFalseUnlessAFaultOfItsPhaseStruck(t *testing.T) {
	_, events := parseLog(`time=2027-01-08T10:00:14.000Z level=WARN msg="a station is slow, and others take over its work" peer=aaaaaaaa11 why="it has been silent"
time=2027-01-08T10:00:15.000Z level=WARN msg="a station does not answer" peer=bbbbbbbb22 error=EOF
`)
	step := stepSummary{Name: "1/slow", Start: time.Date(2027, 1, 8, 10, 0, 0, 0, time.UTC)}
	r := &record{
		layout: layout{Stations: []place{{Index: 0}, {Index: 1}, {Index: 2}}}, ids: map[string]int{"aaaaaaaa": 1, "bbbbbbbb": 2},
		usage: map[string][]usageRow{step.Name: {{Events: events}}}, barriers: map[string]closing{step.Name + phaseBegins: {At: step.Start}},
		marks: []mark{{At: step.Start.Add(-time.Minute), Victim: "s2"}, {At: step.Start.Add(time.Second), Victim: "s1"}},
	}
	step.addEvents(r, new(int))
	want := []suspicion{{"s1", benched, false, 14, 1, `why="it has been silent"`}, {"s2", takenDown, true, 15, 1, ""}}
	if !slices.Equal(step.Suspicions, want) {
		t.Errorf("got %+v", step.Suspicions)
	}
}
