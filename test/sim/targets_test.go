package main

import (
	"strings"
	"testing"
	"time"

	"tidewater/test/knownbug"
)

// These are the limits that the other tests of losses leave out. Each case ends at its first breach, as any change
// to the machines moves the moments that show one. See journal/bugs/a-loss-costs-more-than-its-targets.md.
func TestKnownBugALossCostsMoreThanItsTargets(t *testing.T) {
	atEachMoment := func(t *testing.T, try func(t *testing.T, at time.Duration)) {
		for at := 24 * time.Second; at > 0; at -= time.Second / 2 {
			try(t, at)
		}
	}
	for _, c := range []struct {
		name, reason string
		try          func(t *testing.T, at time.Duration)
	}{
		{"a silent owner", "a call took .* longer", func(t *testing.T, at time.Duration) {
			calm, w := loaded(uint64(at), 9, 400), loaded(uint64(at), 9, 400)
			play(t, calm, func() { loseOne(calm, calm.fleet[7], unharmed, at) })
			play(t, w, func() { loseOne(w, w.fleet[7], losses["stopped"], at) })
			others := func(st *station) bool { return st.number != 7 }
			usualSmall, usualLarge := slowest(calm, others)
			if small, large := slowest(w, others); max(small-usualSmall, large-usualLarge) > 8*time.Second {
				t.Fatalf("lost at %v: a call took %v longer", at, max(small-usualSmall, large-usualLarge))
			}
		}},
		{"a site that is cut off", "calls ended .* after the heal", func(t *testing.T, at time.Duration) {
			for site := range 3 {
				if _, late := cutOffSite(t, func(st *station) bool { return st.number%3 == site }, at, true); late > 30*time.Second {
					t.Fatalf("cut at %v: the site's calls ended %v after the heal", at, late)
				}
			}
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			knownbug.Expect(t, c.reason, func(t *testing.T) { atEachMoment(t, c.try) })
		})
	}
}

func TestCheckpoint_outlastsAChangeOfRoster(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	if !report(&out, runSeeds(config{seed: 8}, 384)) {
		t.Fatal(&out)
	}
}

func TestLostBuilder_failsNoEpoch(t *testing.T) {
	for at := 24 * time.Second; at > 0; at -= time.Second / 2 {
		t.Run(at.String(), func(t *testing.T) {
			t.Parallel()
			for i := range 9 * 8 { // a bug that one loss in 170 shows needs no luck among the 3,456 of all moments
				victim, w := i%9, loaded(uint64(at)+uint64(i/9), 9, 400)
				play(t, w, func() {
					if l := loseOne(w, w.fleet[victim], losses["stopped"], at); len(l.lacked) > 0 {
						t.Fatalf("with station %d lost, an epoch failed: %s", victim, l.lacked[0])
					}
				})
			}
		})
	}
}

// About one loss of the sequencer in 400 shows this, and a change to the machines may move those. So the search begins at seeds that did.
func TestKnownBugALossCanHoldUpCallsForOverAMinute(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a call at another station was not answered", func(t *testing.T) {
		for draw := range uint64(200) {
			for at := 14500 * time.Millisecond; at < 20*time.Second; at += time.Second / 2 {
				w := loaded(uint64(at)+21+draw, 9, 400)
				play(t, w, func() { loseOne(w, w.fleet[0], losses["stopped"], at) })
			}
		}
	})
}
