package main

import "testing"

func TestWorthCollecting(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		lately, garbage, live, scanned uint64
		want                           bool
	}{
		"an idle boat after a sync":                {mib / 100, 20 * mib, 3 * mib, mib, true},
		"an idle station after a few roots":        {mib / 8, 6 * mib, 18 * mib, 14 * mib, false},
		"an idle station after a burst":            {mib / 8, 9000 * mib, 400 * mib, 100 * mib, true},
		"a large fleet's sequencer, now and then":  {4 * mib, 50 * mib, 85 * mib, 30 * mib, true},
		"but not at each look":                     {4 * mib, 8 * mib, 85 * mib, 30 * mib, false},
		"nor a station in the middle of its calls": {100 * mib, 900 * mib, 200 * mib, 50 * mib, false},
	} {
		if got := worthCollecting(c.lately, c.garbage, c.live, c.scanned); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
