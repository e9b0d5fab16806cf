//go:build linux

package portcall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"slices"
	"strings"
	"time"

	"tidewater/tools/internal/cli"
	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/slow"
)

// scheduleOutage cuts a boat's link in the middle of its call. It returns a function that
// calls the outage off.
func (b *bench) scheduleOutage(t *boat) (cancel func()) {
	at := cmp.Or(b.OutageAt, transferTime(t.U, b.Up)/2)
	cut := time.AfterFunc(at, func() { t.machine.Cut(true) })
	restore := time.AfterFunc(at+b.Outage, func() { t.machine.Cut(false) })
	return func() {
		t.Outage = !cut.Stop()
		restore.Stop()
		t.machine.Cut(false)
	}
}

// The faults that a wave can have, and the stations that they can strike.
const (
	noFault  = "none"
	slowDisk = "slow-disk"
	siteCut  = "site"

	busiest   = "busiest" // of those that aren't the sequencer; it takes a large call
	idlest    = "idlest"  // likewise; it takes none, if any station takes none
	sequencer = "sequencer"
)

// strikes has a function for each fault, which lasts until the function that it returns is called.
var strikes = map[string]func(*blow) (heal func()){
	"kill":      (*blow).kill,
	"vanish":    (*blow).vanish,
	"pause":     func(w *blow) func() { return slow.Pause(w.shore.Fleet[w.victim].PID) },
	"slow-cpu":  func(w *blow) func() { return slow.CPU(w.shore.Fleet[w.victim].PID) },
	slowDisk:    func(w *blow) func() { return w.disks[w.victim].Slow() },
	"thin-link": func(w *blow) func() { return w.shore.machines[w.victim].Throttle(1) },
	siteCut:     (*blow).cutSite,
}

// A fault is written KIND or KIND:VICTIM.
type fault string

func (f fault) parts() (kind, victim string) {
	kind, victim, _ = strings.Cut(string(f), ":")
	return kind, cmp.Or(victim, busiest)
}

// A faultList is the flag --fault.
type faultList []fault

func (l *faultList) String() string { return fmt.Sprint([]fault(*l)) }

func (l *faultList) Set(text string) error {
	*l = nil
	for f := range strings.SplitSeq(text, ",") {
		kind, victim := fault(f).parts()
		if kind != noFault && strikes[kind] == nil || !slices.Contains([]string{busiest, idlest, sequencer}, victim) {
			return fmt.Errorf("no fault is called %q", f)
		}
		*l = append(*l, fault(f))
	}
	return nil
}

func (l faultList) has(kind string) bool {
	return slices.ContainsFunc(l, func(f fault) bool { k, _ := f.parts(); return k == kind })
}

// A blow is the fault of one wave.
type blow struct {
	*bench
	faultReport
	meter  *meter
	states []fleet.Report // of the stations, before the wave
	victim int
	err    error
}

// A faultReport says what struck a wave.
type faultReport struct {
	Fault     fault   `json:"fault,omitempty"`
	Victim    string  `json:"victim,omitempty"`
	AtSeconds float64 `json:"fault_at_seconds,omitempty"` // after link up
	// NamedSeconds is from then until another station's status named the victim; 0 if it never did.
	NamedSeconds float64 `json:"named_seconds,omitempty"`
}

// planBlow returns a wave's blow. It asks for the stations' status beforehand, as that is slow at the peak.
func (b *bench) planBlow(ctx context.Context, wave int) (w *blow, err error) {
	w = &blow{bench: b}
	if len(b.Faults) > 0 && wave >= b.WarmUp {
		w.Fault = b.Faults[(wave-b.WarmUp)%len(b.Faults)]
		w.states, err = b.shore.Do(ctx, "status")
	}
	return w, err
}

// strikeAtPeak strikes as the uploads end, and heals when ctx ends with the calls. It is an error if
// they end first, as their figures would then pass for those of a fault.
func (w *blow) strikeAtPeak(ctx context.Context, large []*boat) error {
	kind, victim := w.Fault.parts()
	if strikes[kind] == nil {
		return nil
	}
	if w.FaultAt > 0 {
		cli.Sleep(ctx, w.FaultAt)
	} else {
		awaitUploads(ctx, large)
	}
	if ctx.Err() != nil {
		return errors.New("the calls ended before the fault was due: give an earlier --fault-at")
	}
	if w.victim = w.choose(victim, kind == siteCut); w.victim < 0 {
		return fmt.Errorf("by their status, none of the stations is the %s", victim)
	}
	w.Victim, w.AtSeconds = w.shore.Fleet[w.victim].Name(), time.Since(w.meter.start).Seconds()
	log.Printf("%s strikes %s, %.1f s after link up", w.Fault, w.Victim, w.AtSeconds)
	ctx, cancel := context.WithTimeout(ctx, w.FaultFor)
	defer cancel()
	heal := strikes[kind](w)
	w.NamedSeconds = w.awaitNaming(ctx)
	<-ctx.Done()
	heal()
	return w.err
}

// choose returns the victim's index, or -1. Unless it is to be the sequencer, a fault of a whole site spares that.
func (w *blow) choose(victim string, wholeSite bool) int {
	leader := slices.IndexFunc(w.states, func(s fleet.Report) bool { return s.Peer == s.Coordinator })
	if victim == sequencer || leader < 0 {
		return leader
	}
	used, chosen := w.meter.read(), -1
	for i, p := range w.shore.Fleet {
		spared := i == leader || wholeSite && p.Site == w.shore.Fleet[leader].Site
		if !spared && (chosen < 0 || (used[i].CPU > used[chosen].CPU) == (victim == busiest)) {
			chosen = i
		}
	}
	return chosen
}

// awaitNaming returns the seconds until a station at another site says that the victim is down or slow.
// That is 0 if ctx ends first.
func (w *blow) awaitNaming(ctx context.Context) float64 {
	victim, id, start := w.shore.Fleet[w.victim], w.states[w.victim].Peer, time.Now()
	elsewhere := func(p *fleet.Peer) bool { return p != victim && (p.Site != victim.Site || w.Sites < 2) }
	observer := w.shore.Fleet[slices.IndexFunc(w.shore.Fleet, elsewhere)]
	for cli.Sleep(ctx, time.Second) {
		s, _ := observer.Do(ctx, "status") // one that fails names nobody
		if slices.ContainsFunc(s.Peers, func(e fleet.RosterEntry) bool { return e.Peer == id && (!e.Up || e.Slow) }) {
			return time.Since(start).Seconds()
		}
	}
	return 0
}

// kill leaves the restart to restoreShore.
func (w *blow) kill() (heal func()) {
	w.meter.retire(w.victim)
	w.killed = w.shore.Fleet[w.victim]
	w.err = w.killed.Kill()
	return func() {}
}

// vanish is a loss of power, which resets no connection.
func (w *blow) vanish() (heal func()) {
	m := w.shore.machines[w.victim]
	m.Cut(true)
	w.kill()
	return func() { m.Cut(false) }
}

// cutSite cuts every station of the victim's site off, from the boats too.
func (w *blow) cutSite() (heal func()) {
	inside := map[netip.Addr]bool{}
	for i, p := range w.shore.Fleet {
		inside[w.shore.machines[i].Addr] = p.Site == w.shore.Fleet[w.victim].Site
	}
	w.network.Partition(inside)
	return func() { w.network.Partition(nil) }
}

// restoreShore restarts the station that was killed. Any other that is down has crashed.
func (b *bench) restoreShore(ctx context.Context) error {
	if p := b.killed; p != nil {
		b.killed = nil
		if err := p.Serve(ctx); err != nil {
			return err
		}
	}
	if b.shore.Crashes() != nil {
		return errors.New("a station ended by itself during the calls")
	}
	return nil
}
