//go:build linux

package portcall

import (
	"encoding/json"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/netem"
)

func TestARunAndItsReuse(t *testing.T) {
	m, err := new(netem.Network).AddMachine(netip.MustParseAddr("10.0.0.1"), netem.Link{})
	if err != nil {
		t.Skip(err)
	}
	m.Close()
	if _, err := exec.LookPath("zstd"); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	binary, err := fleet.Build(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "report.json")
	args := append(strings.Fields("--records 5000 --stations 3 --earlier 6 --boats 2 --edits 500 --results 500 --rtt 10ms --station-rtt 10ms"),
		"--binary", binary, "--dir", dir, "--json", path)
	for earlier := range 2 {
		if err := Run(t.Context(), args); err != nil {
			t.Fatal(err)
		}
		r := readReport(t, path)
		if r.EarlierWaves != earlier || len(r.Calls) != 2 {
			t.Fatalf("run %d reports %+v", earlier+1, r)
		}
		checkShoreCosts(t, r)
		for _, c := range r.Calls {
			if c.Results == 0 || c.Link.Up.SentBytes*11/10 < c.SyncSent || c.Link.Down.Bytes == 0 || c.Floor == 0 {
				t.Errorf("implausible figures: %+v", c)
			}
		}
	}
	if err := Run(t.Context(), append(args, "--quick")); err != nil {
		t.Fatalf("quick syncs: %v", err)
	}
	checkProfiles(t, args)
	checkFaults(t, args, path)
	checkUpkeep(t, args, path)
	if err := Run(t.Context(), append(args, strings.Fields("--sustain 900ms --every 300ms --lead 1s --slice 600ms")...)); err != nil {
		t.Fatal(err)
	}
	r := readReport(t, path)
	if p := r.Periods; len(p) != 2 || p[0].Calls != 2 || p[1].Calls != 1 || p[1].DiskBytes == 0 {
		t.Errorf("a sustained run of three calls reports %+v", p)
	}
}

func checkProfiles(t *testing.T, args []string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cpu")
	if err := Run(t.Context(), append(args, "--cpu-profile", path, "--verify")); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{path, path + ".root"} {
		if out, err := exec.Command("go", "tool", "pprof", "-top", file).CombinedOutput(); !strings.Contains(string(out), "Type: cpu") {
			t.Errorf("%s is no CPU profile: %v: %s", file, err, out)
		}
	}
}

func checkFaults(t *testing.T, args []string, reportPath string) {
	t.Helper()
	faults := strings.Fields("--fault kill:sequencer,slow-disk --fault-at 1ms --fault-for 1s")
	if err := Run(t.Context(), append(args, faults...)); err != nil {
		t.Fatal(err)
	}
	if w := readReport(t, reportPath).Waves; len(w) != 2 || w[0].Victim == "" || w[1].Victim == "" || w[1].Fault != slowDisk {
		t.Errorf("a run of two faults reports %+v", w)
	}
}

func checkUpkeep(t *testing.T, args []string, reportPath string) {
	t.Helper()
	if err := Run(t.Context(), append(args, "--upkeep")); err != nil {
		t.Fatal(err)
	}
	if c := readReport(t, reportPath).Waves[0].Chores; len(c) != 2 || c[0].PeakMemory == 0 || c[1].DiskAfter == 0 {
		t.Errorf("a restart and a collection are reported as %+v", c)
	}
}

func checkShoreCosts(t *testing.T, r savedReport) {
	t.Helper()
	w := r.Waves[0]
	var sent, toBoats int64
	for _, s := range w.Stations {
		sent += s.SentBytes
	}
	for _, c := range r.Calls {
		toBoats += c.Link.Down.Bytes
	}
	if w.UntilRoot.BetweenStations <= 0 || w.UntilRoot.BetweenStations > w.InAll.BetweenStations || w.UntilRoot.CPU > w.InAll.CPU {
		t.Errorf("the cost until the root is %+v, and in all %+v", w.UntilRoot, w.InAll)
	}
	if w.InAll.BetweenStations > sent-toBoats/2 {
		t.Errorf("of %d bytes that stations sent, %d went to boats, but %d count as between stations", sent, toBoats, w.InAll.BetweenStations)
	}
}

type savedReport struct {
	Waves        []waveReport
	EarlierWaves int `json:"earlier_waves"`
	Calls        []call
	Periods      []period
}

func readReport(t *testing.T, path string) (r savedReport) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestPeriodsTakeInTheLeadAndTheTail(t *testing.T) {
	r := report{
		Options: &options{Sustain: 2 * time.Minute, Slice: time.Minute},
		Calls:   []*call{{Seconds: 5}, {DueSeconds: 60, Seconds: 7}, {DueSeconds: 90, Error: "wrong"}},
		Samples: []sample{
			{Seconds: -70, Unsettled: 3, DiskBytes: 9, Usage: fleet.Usage{Written: 1, PeakMemory: 8}},
			{Seconds: 59, DiskBytes: 7, Usage: fleet.Usage{Written: 2, PeakMemory: 4}},
			{Seconds: 200, Unsettled: 1, DiskBytes: 5},
		},
	}
	p := r.periods()
	if first := p[0]; first.MeanUnsettled != 1.5 || first.MostUnsettled != 3 || first.DiskBytes != 7 || first.Written != 3 || first.PeakMemory != 8 {
		t.Errorf("first period: %+v", first)
	}
	if last := p[1]; last.Calls != 1 || last.Large["seconds"].Worst != 7 || last.DiskBytes != 5 {
		t.Errorf("last period: %+v", last)
	}
}

func TestSpreadUsesNearestRanks(t *testing.T) {
	var calls []*call
	for i := range 200 {
		calls = append(calls, &call{Seconds: float64(200 - i)})
	}
	seconds := func(c *call) float64 { return c.Seconds }
	if got := spreadOf(calls, seconds); got != (spread{100, 198, 200}) {
		t.Errorf("of 1 to 200: %+v", got)
	}
	if got := spreadOf(calls[197:], seconds); got != (spread{2, 3, 3}) {
		t.Errorf("of 1 to 3: %+v", got)
	}
}

func TestCases(t *testing.T) {
	for _, p := range presets {
		if _, err := parseOptions([]string{"--case", p.name}); err != nil {
			t.Errorf("%s: %v", p.name, err)
		}
	}
	o, err := parseOptions(strings.Fields("--boats 9 --case quick,scattered --stations 3"))
	if err != nil || o.Boats != 2 || o.Stations != 3 || o.Corrections != 50 {
		t.Errorf("a case must override earlier flags, and yield to later ones: %+v, %v", o, err)
	}
}

func TestDigest(t *testing.T) {
	fast, slow := &digest{name: "fast", answers: 3}, &digest{name: "slow", answers: 1}
	for _, v := range []float64{30, 10, 12} {
		fast.note("CPU", v)
	}
	slow.note("CPU", 48)
	var out strings.Builder
	if err := printDigests(&out, []*digest{fast, slow}); err != nil {
		t.Fatal(err)
	}
	const want = "fast slow ratio CPU 12.0 (10.0-30.0) 48.0 0.25 all 4 answers are exactly right"
	if got := strings.Join(strings.Fields(out.String()), " "); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
