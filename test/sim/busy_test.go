package main

import (
	"testing"
	"time"

	"tidewater/internal/station/epoch"
	"tidewater/test/knownbug"
)

// busySpell is about how long a sound station of one core may seem slow or silent in a burst, on real machines.
const busySpell = 4500 * time.Millisecond

func TestSlowStation_aBusySpellAmongHundredsCostsNoShare(t *testing.T) {
	t.Parallel()
	w, struck := loaded(1, 120, 2880), false
	w.observer = func(p *process, action epoch.Action) {
		if a, ok := action.(epoch.Build); ok && p.number == 20 && len(a.Order.Inputs) > 1 && !struck {
			struck = true
			w.after(busySpell, slowBy(10)(w, p.station))
		} else if a, ok := action.(epoch.SendDown); ok && a.Redoes != "" {
			w.violate("a share was done again: %s", a.Redoes)
		}
	}
	play(t, w, func() {
		for i := range 60 {
			w.newCall(w.fleet[30+i], documentsOf(w, i, 150), 200_000)
		}
		w.awaitCalls()
	})
}

// The simulator shows the mistake, but not what it costs on real machines. See journal/a-tenth-loses-power.md.
func TestKnownBugABusyStationAmongHundredsIsReplaced(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "took the lead", func(t *testing.T) {
		rush(t, config{seed: 1, stations: 120}, func(w *world) {
			w.after(3*time.Second, func() { w.after(busySpell, w.pause(w.fleet[0])) })
			w.observer = func(p *process, _ epoch.Action) {
				if p.number != 0 && p.machine.Leading() {
					w.violate("station %d took the lead", p.number)
				}
			}
		}, everywhere)
	})
}
