package main

import (
	"flag"
	"os"
	"runtime/debug"
	"strings"
	"testing"
)

// TestMain trades memory, of which a seed needs little, for time. So do the programs that the tests start.
func TestMain(m *testing.M) {
	if flag.Parse(); *halfPrices {
		halvePrices(&usualCosts)
	}
	debug.SetGCPercent(400)
	os.Setenv("GOGC", "400")
	m.Run()
}

func TestFixedSeeds(t *testing.T) {
	t.Parallel()
	outcomes := runSeeds(config{seed: 1}, 100)
	var out strings.Builder
	if !report(&out, outcomes) {
		t.Errorf("replay one with `make sim SEED=N TRACE=1`:\n%s", &out)
	}
	// Seeds that never came to these would prove little.
	wanted := append([]string{"victim was the sequencer", "pull resumed from a key", "job too early", "repair planned", "recomputation planned", "gathered another root",
		"only holder struck", "only holder struck with the sequencer", "old segment late", "checkpoint checked", "replay checked", "snapshot resumed",
		"upload announced"}, minorFaults...)
	for _, f := range faults {
		wanted = append(wanted, f.name)
	}
	for _, l := range rootLosses {
		wanted = append(wanted, l.name)
	}
	for _, name := range wanted {
		if !strings.Contains(out.String(), "  "+name+"\n") || strings.Contains(out.String(), " 0  "+name+"\n") {
			t.Errorf("no seed had: %s", name)
		}
	}
}

func TestOneSeedGivesOneHistory(t *testing.T) {
	t.Parallel()
	c := config{seed: 101, digest: true}
	first, again, digests := runSeeds(c, 12), runSeeds(c, 12), map[uint64]bool{}
	for i, o := range first {
		if digests[o.digest] = true; o.digest != again[i].digest {
			t.Errorf("seed %d gave two histories", o.seed)
		}
	}
	if len(digests) < len(first) {
		t.Error("two seeds gave one history")
	}
}
