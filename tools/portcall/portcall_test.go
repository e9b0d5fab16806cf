//go:build linux

package main

import (
	"encoding/json"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
		if err := run(t.Context(), args); err != nil {
			t.Fatal(err)
		}
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var r struct {
			EarlierWaves int `json:"earlier_waves"`
			Calls        []call
		}
		if err := json.Unmarshal(text, &r); err != nil || r.EarlierWaves != earlier || len(r.Calls) != 2 {
			t.Fatalf("run %d reports %+v, %v", earlier+1, r, err)
		}
		for _, c := range r.Calls {
			if c.Results == 0 || c.Link.Up.Bytes < c.SyncSent || c.Link.Down.Bytes == 0 || c.Floor == 0 {
				t.Errorf("implausible figures: %+v", c)
			}
		}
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
