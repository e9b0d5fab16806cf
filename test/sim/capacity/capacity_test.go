package main

import (
	"math"
	"reflect"
	"testing"

	"tidewater/test/knownbug"
)

func fleetOf26(segments int) config {
	return config{seed: 1, stations: 26, segments: segments, bursts: 2, randomIDs: 0.11, costs: productCosts(), design: productDesign}
}

func playCleanly(t *testing.T, c config, s scenario, calls, seeds int) map[string][]float64 {
	t.Helper()
	runs, troubles := play(c, s, calls, seeds)
	if len(troubles) > 0 {
		t.Errorf("without any fault: %q", troubles)
	}
	return runs
}

// expectNear plays a burst on 26 stations. The costs were fitted to the run on 250, and not to these.
func expectNear(t *testing.T, figures map[string]float64) map[string][]float64 {
	c := fleetOf26(4900)
	c.bursts, c.costs, c.design = 1, fittedCosts, fittedDesign
	runs := playCleanly(t, c, bursts, 10, 3)
	for figure, real := range figures {
		if got := mean(runs[figure]); math.Abs(got/real-1) > 0.25 {
			t.Errorf("%s is %.1f, and was %.1f on real stations", figure, got, real)
		}
	}
	return runs
}

func TestKnownBugTheModelOverstatesAStationsCPU(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `own CPU a burst is 1[6-9]\.`, func(t *testing.T) {
		expectNear(t, map[string]float64{"own CPU a burst": 13}) // the mean of three runs at d110210
	})
}

// The first three figures are the means of the five runs in docs/scale.md, and the others those of three at d110210.
func TestTheModelIsNearWhatRealStationsDid(t *testing.T) {
	t.Parallel()
	runs := expectNear(t, map[string]float64{"survey p50": 30.3, "p99": 44, "small p99": 4.8, "small p50": 3.7, "MB a burst": 195})
	if lag := mean(runs["longest lag"]); lag > 60 {
		t.Errorf("a burst's copies are not made before the next: they lag by %.0f s", lag)
	}
}

func TestASmallCallsMessagesGrowLittleWithTheAtlas(t *testing.T) {
	t.Parallel()
	at := func(segments int) map[string][]float64 {
		c := fleetOf26(segments)
		c.stations = 250
		return playCleanly(t, c, smallCalls, 10, 1)
	}
	small, large := at(48_000), at(730_000)
	// The nodes of the top tree that every station stores do grow by more than twice. See journal/simulator.md.
	for _, figure := range []string{"station KB", "station events", "sequencer events"} {
		if growth := mean(large[figure]) / mean(small[figure]); !(growth <= 2) {
			t.Errorf("%s has grown %.2f times", figure, growth)
		}
	}
}

func TestOneSeedGivesOnePrediction(t *testing.T) {
	t.Parallel()
	c := fleetOf26(4900)
	if first, again := playCleanly(t, c, backlog(nil), 6, 1), playCleanly(t, c, backlog(nil), 6, 1); !reflect.DeepEqual(first, again) {
		t.Errorf("it gave %v, and then %v", first, again)
	}
}
