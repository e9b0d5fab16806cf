package main

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/test/knownbug"
)

// The tests' limits on time were set while the simulator built each edit once. With two sides some cases miss them: see
// journal/two-sides.md. Those still run at the true prices, for all their other checks. Most also run with cores that
// are twice as fast, where their limits must hold.

var halfPrices = flag.Bool("half-prices", false, "halve the prices of sorting and building")

// dearCases miss their limits at the true prices, and dearerCases at half of those too.
var (
	dearCases = []string{
		"TestWhatALostSequencerCosts/an_owner_stops",
		"TestWhatALostSequencerCosts/its_standby_can't_reach_it",
		"TestWhatASiteThatIsCutOffCosts/the_sequencer's",
		"TestWhatASiteThatIsCutOffCosts/the_standby's",
		"TestWhatASiteThatIsCutOffCosts/a_third",
		"TestAStationThatSeemsUpButHoldsUpJobsIsPassedOver/its_disk_hangs",
		"TestSlowStation_costs/6/owner/silent",
		"TestSlowStation_costs/6/owner/link",
		"TestSlowStation_costs/6/sequencer/silent",
		"TestSlowStation_costs/6/sequencer/disk",
		"TestSlowStation_returnsWithoutFlapping/disk/5",
	}
	dearerCases = []string{
		"TestSlowStation_costs/6/owner/disk",
		"TestSlowStation_costs/6/site/sequencer",
		"TestSlowStation_costs/26/site/sequencer",
		"TestSlowStation_costs/250/site/sequencer",
		"TestSlowStation_costs/250/owner/processor",
		"TestShares_followSpeed",
		"TestOverload_rootsKeepComing/a_tenth_loses_power/0", // see journal/one-budget.md
		"TestCongestion_redoingDoesNotFeedItself/0",          // see TestKnownBugBenchingCanCostACongestedFleetOverATenth
	}
)

// missLimit fails a test, unless it is known to miss its limit.
func missLimit(t *testing.T, format string, args ...any) {
	t.Helper()
	if known := slices.Contains(dearerCases, t.Name()) || !*halfPrices && slices.Contains(dearCases, t.Name()); known && os.Getenv(knownbug.Variable) == "" {
		t.Logf("known bug: "+format, args...)
	} else {
		t.Errorf(format, args...)
	}
}

func halvePrices(c *costs) {
	c.sortEdit, c.documentEdit, c.indexEdit, c.skipEdit, c.buildSegment = c.sortEdit/2, c.documentEdit/2, c.indexEdit/2, c.skipEdit/2, c.buildSegment/2
}

func TestDearCasesMeetTheirLimitsAtHalfPrices(t *testing.T) {
	t.Parallel()
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var patterns []string
	for _, name := range dearCases {
		patterns = append(patterns, "^"+strings.ReplaceAll(name, "/", "$/^")+"$")
	}
	mustRun(t, binary, "-half-prices", "-test.parallel=2", "-test.run="+strings.Join(patterns, "|"))
}

// This shows two of the cases. With the variable of package knownbug set, each fails in its own test.
func TestKnownBugTwoSidesMakeSomeFaultsDearer(t *testing.T) {
	for name, try := range map[string]func(*testing.T){
		"a site": func(t *testing.T) { checkCost(t, 6, 0, cutOffItsSite, 10*time.Second, 10*time.Second) },
		"speeds": checkSharesFollowSpeed,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, "that is too long|that gains too little", try)
		})
	}
}
